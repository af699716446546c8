package io.yardmaster.query.cache;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.query.dispatch.FragmentTemplate;
import java.util.Map;
import java.util.Optional;

/**
 * The stages that views can answer, but whose recent runs have been costly nevertheless. Only runs
 * can show that, since it depends on the data and on the other queries. Thread-safe.
 */
public final class RefreshHistory {
  /** The first runs of any plan scan, until its views are built. */
  private static final int MIN_CONSECUTIVE_RUN_COUNT = 5;

  // Each takes a core about 20 to 50 ms.
  private static final long MIN_SCANNED_ROW_COUNT = 500_000;
  private static final long MIN_WORKING_BYTES = 32 << 20;

  private static final int MAX_SHAPE_COUNT = 10_000;

  /**
   * The work of one run of a stage.
   *
   * @param scannedRowCount estimates the rows that nodes read for it, apart from builds
   * @param workingBytes the memory for decoding and merging cached rows
   */
  public record Cost(long scannedRowCount, long workingBytes) {}

  private record CostlyRuns(long count, Cost lastCost) {}

  private final Map<Long, CostlyRuns> runsByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_SHAPE_COUNT)
          .<Long, CostlyRuns>build()
          .asMap();

  public void recordRun(FragmentTemplate stage, Cost cost) {
    if (cost.scannedRowCount() >= MIN_SCANNED_ROW_COUNT
        || cost.workingBytes() >= MIN_WORKING_BYTES) {
      runsByShape.merge(
          stage.computeShape(),
          new CostlyRuns(1, cost),
          (known, _) -> new CostlyRuns(known.count() + 1, cost));
    } else if (!runsByShape.isEmpty()) {
      long shape = stage.computeShape();
      if (runsByShape.containsKey(shape)) {
        runsByShape.remove(shape);
      }
    }
  }

  /** Returns why the last runs of {@code stage}, with any literals, were costly. */
  public Optional<String> findCostlyReason(FragmentTemplate stage) {
    return Optional.ofNullable(runsByShape.get(stage.computeShape()))
        .filter(runs -> runs.count() >= MIN_CONSECUTIVE_RUN_COUNT)
        .map(
            runs ->
                runs.lastCost().scannedRowCount() >= MIN_SCANNED_ROW_COUNT
                    ? "its last %d runs found no entry, and scanned about %d rows each"
                        .formatted(runs.count(), runs.lastCost().scannedRowCount())
                    : "its last %d runs merged about %d MiB of cached rows each"
                        .formatted(runs.count(), runs.lastCost().workingBytes() >> 20));
  }
}
