package io.yardmaster.query.execution;

import io.micrometer.core.instrument.Counter;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.cache.ConstantTimes;
import io.yardmaster.query.cache.LookUpCache;
import io.yardmaster.query.cache.RefreshHistory;
import io.yardmaster.query.lookup.LookUpHistory;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.query.resource.QueryServices;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.resultcache.view.DerivedData;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all queries of one coordinator share. Every component is thread-safe. */
record ExecutionServices(
    EventLoop clock,
    Supplier<MetadataImage> newestImage,
    ScanPruner pruner,
    PlanHistory planHistory,
    LookUpHistory lookUpHistory,
    DistributionLimits distributionLimits,
    long maxGatherBytes,
    long resultBufferBytes,
    QueryServices shared,
    @Nullable ResultCache resultCache,
    LookUpCache lookUpCache,
    DerivedData derivedData,
    RefreshHistory refreshHistory,
    ConstantTimes constantTimes,
    Counter restartCounter) {
  PhysicalPlan createPhysicalPlan(
      LogicalPlan plan, MetadataImage image, SizeFeedback feedback, boolean usesCache) {
    return new Fragmenter(
            image, pruner, distributionLimits, feedback, usesCache && resultCache != null)
        .createPhysicalPlan(plan);
  }
}
