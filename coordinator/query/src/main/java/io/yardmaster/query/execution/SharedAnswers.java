package io.yardmaster.query.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.pruning.PartitionScan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An experiment: the whole results of recent plans, each for the partition versions that it read.
 * It assumes deterministic plans, and reserves no memory. See journal/panel-path.md.
 */
final class SharedAnswers {
  static final boolean IS_ENABLED = Boolean.getBoolean("yardmaster.shareAnswers");

  private static final Logger logger = LoggerFactory.getLogger(SharedAnswers.class);
  private static final int LOG_INTERVAL = 10_000;
  private static final Cache<LogicalPlan, Result> RESULTS =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(20_000).build();
  private static final AtomicInteger requestCount = new AtomicInteger();
  private static final AtomicInteger hitCount = new AtomicInteger();

  private record Result(LongList versions, List<Batch> batches) {}

  private SharedAnswers() {}

  static @Nullable List<Batch> findResult(LogicalPlan plan, PhysicalPlan physicalPlan) {
    if (requestCount.incrementAndGet() % LOG_INTERVAL == 0) {
      logger.warn("Shared {} of {} answers", hitCount.getAndSet(0), LOG_INTERVAL);
    }
    Result result = RESULTS.getIfPresent(plan);
    if (result == null || !result.versions().equals(listVersions(physicalPlan))) {
      return null;
    }
    hitCount.incrementAndGet();
    return result.batches();
  }

  static void storeResult(LogicalPlan plan, PhysicalPlan physicalPlan, Collection<Batch> batches) {
    RESULTS.put(
        plan,
        new Result(listVersions(physicalPlan), batches.stream().map(Batch::compact).toList()));
  }

  private static LongList listVersions(PhysicalPlan plan) {
    LongList versions = new LongArrayList();
    for (PartitionScan scan : plan.listPartitionScans()) {
      versions.add(scan.partition().id());
      versions.add(scan.partition().visibleVersion());
    }
    return versions;
  }
}
