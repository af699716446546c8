package io.yardmaster.query.resource;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.ScanRate;
import io.yardmaster.resultcache.store.ScanStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The measured cost of the stages that have been scanned, by their {@link PlanShape}. Thread-safe.
 */
public final class ScanHistory {

  private static final int MAX_SHAPE_COUNT = 50_000;

  private final Cache<Long, ScanRate> ratesByShape =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPE_COUNT).build();

  /** The history of one stage, as one query sees it. */
  public final class Profile {

    private final long shape;
    private final ScanRate rate;
    private final KeyAccess access;

    private Profile(long shape, ScanRate rate, KeyAccess access) {
      this.shape = shape;
      this.rate = rate;
      this.access = access;
    }

    /** Returns whether the stage seeks to so few rows that no cache entry would pay. */
    public boolean isCheapSeek(List<PartitionScan> scans) {
      return access == KeyAccess.SELECTIVE_SEEK
          && rate.estimateScannedRowCount(PartitionScan.estimateRowCount(scans))
              <= ScanClassifier.MAX_POINT_ROW_COUNT;
    }

    /** Records a scan of {@code scans} that has ended. */
    void recordScan(List<PartitionScan> scans, ScanStatistics statistics) {
      if (statistics.nodeNanos() > 0) {
        ScanRate next =
            requireNonNullElse(ratesByShape.getIfPresent(shape), rate)
                .addSample(
                    statistics,
                    PartitionScan.estimateRowCount(scans),
                    PartitionScan.countTablets(scans));
        // A scan that only its LIMIT has ended early reads everything with the next literal.
        ratesByShape.put(shape, access == KeyAccess.NONE ? next.withFullScan() : next);
      }
    }
  }

  public static ScanRate getRate(@Nullable Profile profile) {
    return profile == null ? ScanRate.FULL_SCAN : profile.rate;
  }

  /** Returns null for a stage with an exchange, whose scans report to other nodes. */
  public @Nullable Profile findProfile(FragmentTemplate template) {
    if (template.hasExchange()
        || !(template.getPhysicalNodes().getFirst() instanceof PhysicalPlan.TableScan scan)) {
      return null;
    }
    long shape = template.computeShape();
    KeyAccess access = KeyAccess.analyzeScan(scan);
    ScanRate assumed = access == KeyAccess.SELECTIVE_SEEK ? ScanRate.SEEK : ScanRate.FULL_SCAN;
    return new Profile(
        shape, requireNonNullElse(ratesByShape.getIfPresent(shape), assumed), access);
  }
}
