package io.yardmaster.benchmark.driver;

import io.yardmaster.testing.history.LoadRecord;
import java.util.Map;
import java.util.Set;

/**
 * The result of all attempts to load one label. The times are those of {@link LoadRecord}.
 *
 * @param microsByPhase the phases that the {@code Success} reply reported, if there was one
 */
public record LoadOutcome(
    long sentNanos, long visibleNanos, Set<Long> transactionIds, Map<String, Long> microsByPhase) {
  public static final LoadOutcome NOT_SENT =
      new LoadOutcome(LoadRecord.NEVER, LoadRecord.NEVER, Set.of(), Map.of());

  public boolean succeeded() {
    return visibleNanos != LoadRecord.NEVER;
  }
}
