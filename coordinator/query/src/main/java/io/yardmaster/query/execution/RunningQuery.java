package io.yardmaster.query.execution;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.cache.DispatchingViewScanner;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanCost;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.resource.AttemptResources;
import io.yardmaster.query.resource.QueryPermit;
import io.yardmaster.resultcache.store.CacheReader;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.resultcache.store.ViewScanner;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One query, from admission to its last batch.
 *
 * <p>Until it has returned a row, a query can start again from nothing, at the same image: with
 * another plan if an input was larger than assumed, without the nodes that failed it, without the
 * cache if its rows did not fit, or once memory is free. After the first row a restart could repeat
 * rows, so the query fails instead.
 */
final class RunningQuery implements QueryResult {
  private final ExecutionServices services;
  private final LogicalPlan plan;
  private final QueryOptions options;
  private final RequestControl control;
  private final QueryPermit permit;
  private final RetryPolicy retryPolicy;
  private final PlanHistory.Expectation expectation;
  private final SizeFeedback feedback;
  private final PlanCost cost;
  private DispatchContext dispatchContext;
  private @Nullable Permit expressionPermit;
  private @Nullable QueryAttempt attempt;
  private boolean bypassesCache;

  RunningQuery(
      ExecutionServices services, LogicalPlan plan, MetadataImage image, QueryOptions options) {
    this.services = services;
    this.plan = plan;
    this.options = options;
    Admission admission = services.shared().admission();
    this.control = new RequestControl(admission, options.user(), options.timeout());
    this.permit = new QueryPermit(services.clock(), control);
    this.retryPolicy = new RetryPolicy(control, admission.getMemory(MemoryShare.QUERIES));
    this.cost = PlanCost.estimate(plan, image.catalog());
    this.dispatchContext = createDispatchContext(image);
    this.expectation = services.planHistory().getExpectation(PlanShape.computeHash(plan));
    this.feedback = SizeFeedback.fromLargeIndexes(plan, expectation.largeOperatorIndexes());
    if (expectation.isLongComputation()) {
      control.markLongComputation();
    }
  }

  @Override
  public @Nullable Batch nextBatch() {
    permit.endClientWait();
    try {
      Batch batch = control.<@Nullable Batch, RuntimeException>callAsCurrent(this::readBatch);
      if (batch == null) {
        permit.release();
      } else {
        permit.beginClientWait();
      }
      return batch;
    } catch (RuntimeException e) {
      close();
      throw services.shared().memory().translateFailure(e);
    }
  }

  @Override
  public void cancel() {
    control.cancel();
  }

  @Override
  public List<String> describeExecution() {
    return attempt == null ? List.of() : attempt.describeExecution();
  }

  @Override
  public Duration getQueueTime() {
    return control.getQueueTime();
  }

  @Override
  public void close() {
    control.cancel();
    if (attempt != null) {
      attempt.close();
    }
    if (expressionPermit != null) {
      expressionPermit.close();
    }
    permit.release();
  }

  private @Nullable Batch readBatch() {
    return (attempt == null ? runAttempts() : attempt).readBatch();
  }

  /** Returns the first attempt that computes the start of the result. */
  private QueryAttempt runAttempts() {
    cost.checkLimits(
        services
            .shared()
            .admission()
            .getQueue(ResourceGroup.EXPRESSION_MEMORY)
            .getBudget()
            .getLimit());
    if (cost.getPermitBytes() > 0) {
      // It precedes every other permit, so queries cannot wait in a cycle.
      expressionPermit =
          control.awaitPermit(
              control.requestPermit(ResourceGroup.EXPRESSION_MEMORY, cost.getPermitBytes()));
    }
    while (true) {
      PhysicalPlan physicalPlan =
          services.createPhysicalPlan(plan, dispatchContext.image(), feedback);
      AttemptResources resources =
          new AttemptResources(
              services.shared(),
              physicalPlan,
              options,
              dispatchContext,
              control,
              permit,
              expectation.isLongComputation());
      QueryAttempt current =
          new QueryAttempt(
              services,
              physicalPlan,
              resources,
              createCacheReaders(resources),
              cost.isHeavy(),
              retryPolicy);
      attempt = current;
      try {
        current.fillBuffer();
        services
            .planHistory()
            .recordRun(expectation, control.getComputeNanos(), feedback.listLargeIndexes(plan));
        return current;
      } catch (RuntimeException e) {
        current.close();
        prepareRestart(services.shared().memory().translateFailure(e), physicalPlan, resources);
        services.restartCounter().increment();
      }
    }
  }

  /** Returns null if the query bypasses the cache. */
  private @Nullable Supplier<CacheReader> createCacheReaders(AttemptResources resources) {
    ResultCache cache = services.resultCache();
    if (cache == null || !options.resultCacheEnabled() || bypassesCache) {
      return null;
    }
    MetadataImage image = dispatchContext.image();
    ViewScanner scanner =
        new DispatchingViewScanner(
            services.shared().dispatcher(), _ -> resources.getDispatchContext());
    return () -> cache.openReader(image, scanner);
  }

  /** Throws {@code failure} unless another attempt may succeed. */
  private void prepareRestart(
      RuntimeException failure, PhysicalPlan failedPlan, AttemptResources resources) {
    switch (failure) {
      case LargeInputException e -> feedback.markLarge(e.getOperator());
      case QueryPermit.NotGrantedException _ -> permit.awaitGrant();
      case YardmasterException e when e.getCode() == ErrorCode.EVALUATION_ERROR -> {
        if (!feedback.revokeEagerAggregations()) {
          throw e;
        }
      }
      case YardmasterException e
          when e.getCode() == ErrorCode.MEMORY_LIMIT && feedback.revokeEagerAggregations() -> {}
      case YardmasterException e
          when e.getCode() == ErrorCode.MEMORY_LIMIT && resources.hasDecodedCachedRows() ->
          bypassesCache = true;
      case YardmasterException e -> {
        retryPolicy.awaitQueryRetry(e);
        if (e.getCode() == ErrorCode.REPLICA_UNAVAILABLE) {
          refreshPlacement(failedPlan);
        }
      }
      default -> throw failure;
    }
  }

  /** Keeps the versions, takes the newest replicas, and forgets which of them have failed. */
  private void refreshPlacement(PhysicalPlan failedPlan) {
    List<Long> partitionIds =
        failedPlan.listPartitionScans().stream().map(scan -> scan.partition().id()).toList();
    dispatchContext =
        createDispatchContext(
            dispatchContext.image().withPlacementOf(services.newestImage().get(), partitionIds));
  }

  private DispatchContext createDispatchContext(MetadataImage image) {
    return new DispatchContext(
        image,
        control.getDeadlineNanos(),
        options.memoryLimitBytes(),
        /* extraFragmentsAllowed= */ !cost.isHeavy(),
        new ReplicaFailures());
  }
}
