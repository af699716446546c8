package io.yardmaster.query.execution;

import com.google.common.collect.Multiset;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.cache.PartitionSource;
import io.yardmaster.query.cache.RefreshHistory;
import io.yardmaster.query.dispatch.FragmentTemplate;
import io.yardmaster.query.view.StageViews;
import org.jspecify.annotations.Nullable;

/** How the result cache can serve one stage. */
sealed interface CacheMode {
  /** Its entries advance with each commit. */
  record Incremental(StageViews views) implements CacheMode {}

  /** Its entries serve only the version that was scanned. */
  record SingleVersion(String reason) implements CacheMode {}

  record Uncached(String reason) implements CacheMode {}

  /**
   * {@code isHeavy} is {@link PlanCost#isHeavy}: such expressions run only under a query's permit.
   */
  static CacheMode selectMode(
      FragmentTemplate template,
      LogicalPlan.@Nullable Aggregate consumer,
      boolean isCacheEnabled,
      boolean isHeavy) {
    if (!isCacheEnabled) {
      return new Uncached("the cache is turned off");
    }
    if (template.hasExchange()) {
      return new Uncached("the stage exchanges rows between nodes");
    }
    if (StageLauncher.isPreview(template)) {
      return new Uncached("a LIMIT without ORDER BY ends the scan early");
    }
    if (isHeavy) {
      return new SingleVersion("its expressions are too costly to evaluate for each load");
    }
    StageViews views =
        StageViews.analyze(template.getRoot(), template.getBroadcastRows(), consumer);
    String reason = views.getUnsupportedReason();
    return reason == null ? new Incremental(views) : new SingleVersion(reason);
  }

  /** Returns the text that EXPLAIN appends to the Gather of {@code stage}. */
  default String explainMode(
      FragmentTemplate stage, RefreshHistory history, boolean readsAllGroups) {
    if (!(this instanceof Incremental(StageViews views)) || views.findEmbeddedTime().isPresent()) {
      return describeMode();
    }
    return history
        .findCostlyReason(stage)
        .map(" cache=costly reason='%s'"::formatted)
        .or(
            () ->
                views
                    .findRefreshCondition()
                    .filter(_ -> readsAllGroups)
                    .map(" cache=conditional reason='%s'"::formatted))
        .orElseGet(this::describeMode);
  }

  /** Returns why a run with these {@code sources} has scanned, or an empty string. */
  default String getScanReason(Multiset<PartitionSource> sources) {
    boolean hasScanned =
        sources.contains(PartitionSource.SCANNED) || sources.contains(PartitionSource.BUILT);
    return switch (this) {
      case Uncached(String reason) -> reason;
      case SingleVersion(String reason) -> hasScanned ? reason : "";
      case Incremental _ when !hasScanned -> "";
      case Incremental(StageViews views) ->
          views.findEmbeddedTime().isPresent()
              ? "a time is inside an expression, so a run with another time is scanned"
              : "its entries are not built yet, were evicted, or would cost more than the scans";
    };
  }

  /** Returns the text of EXPLAIN ANALYZE, which goes on to show what the run has read. */
  default String describeMode() {
    return switch (this) {
      case Incremental(StageViews views) ->
          views
              .findEmbeddedTime()
              .map(
                  time ->
                      " cache=perLiteral reason='the time %s is inside an expression, so a run with another time is scanned'"
                          .formatted(time.value()))
              .orElse(" cache=incremental");
      case SingleVersion(String reason) -> " cache=singleVersion reason='%s'".formatted(reason);
      case Uncached(String reason) -> " cache=none reason='%s'".formatted(reason);
    };
  }
}
