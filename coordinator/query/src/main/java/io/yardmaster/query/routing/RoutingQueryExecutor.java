package io.yardmaster.query.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.SchedulingDelayMeter;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.Setting;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import io.yardmaster.query.plan.PlanShape;
import java.time.Duration;
import java.util.List;

/**
 * Sends the queries that the result cache can maintain over a large table to the two coordinators
 * that own them. Only those build and advance their entries, and get their table's changes. See
 * journal/query-owners.md.
 */
public final class RoutingQueryExecutor implements QueryExecutor {
  public static final Setting<Integer> MIN_ROW_COUNT =
      Setting.ofInt(
          "query_result_cache_min_routed_rows",
          100_000,
          0,
          "Cached queries of a table with at least this many rows run on the two coordinators that own them. Those of smaller tables are cached on each coordinator.");

  private static final int MAX_SHAPE_COUNT = 50_000;

  /** Tables grow, so a shape is analyzed again after this time. */
  private static final Duration DECISION_LIFETIME = Duration.ofSeconds(10);

  private final DistributedQueryExecutor localExecutor;
  private final RoutingServices services;
  private final WorkKeySelector keySelector;
  private final Cache<Long, Route> routesByShape =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_SHAPE_COUNT).build();

  public RoutingQueryExecutor(
      ClusterContext cluster,
      Admission admission,
      SchedulingDelayMeter delayMeter,
      DistributedQueryExecutor localExecutor) {
    this.localExecutor = localExecutor;
    services = new RoutingServices(cluster, admission, delayMeter, localExecutor);
    keySelector = new WorkKeySelector(localExecutor, cluster.settings().get(MIN_ROW_COUNT));
  }

  @Override
  public QueryResult execute(LogicalPlan plan, MetadataImage image, QueryOptions options) {
    return localExecutor.execute(plan, image, options);
  }

  @Override
  public QueryResult executeOnOwner(
      LogicalPlan plan, MetadataImage image, QueryOptions options, boolean needsProfile) {
    if (options.resultCacheEnabled()
        && image.supports(Feature.ROUTED_QUERIES)
        && services.cluster.health().getStatus().getCoordinatorsCount() > 1
        && PlanCodec.canEncode(plan)) {
      long shape = PlanShape.computeHash(plan);
      Route route = routesByShape.get(shape, _ -> new Route());
      long nowNanos = services.admission.getClock().nanoTime();
      if (route.isExpired(nowNanos)) {
        route.setKey(
            keySelector.findKey(plan, image, shape), nowNanos + DECISION_LIFETIME.toNanos());
      }
      WorkKey key = route.getKey();
      if (key != null) {
        return new RoutedQuery(
            services,
            new RoutedQuery.Request(plan, shape, image, options, needsProfile),
            key,
            route);
      }
    }
    return execute(plan, image, options);
  }

  @Override
  public List<String> explain(LogicalPlan plan, MetadataImage image) {
    return localExecutor.explain(plan, image);
  }
}
