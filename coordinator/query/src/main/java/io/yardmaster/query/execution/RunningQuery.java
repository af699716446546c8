package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Permit;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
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
import io.yardmaster.query.dispatch.TabletReader;
import io.yardmaster.query.keyed.KeyedSubplans;
import io.yardmaster.query.lookup.IndexPlanner;
import io.yardmaster.query.lookup.LookUpPlanner;
import io.yardmaster.query.plan.DimensionFinder;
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
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
  private final LookUpInputs lookUpInputs;
  private final LookUpPlanner lookUps;
  private final KeyedSubplans keyedSubplans;
  private final IndexPlanner indexes;
  private final Reservation entryMemory;
  private final PlanCost cost;
  private DispatchContext dispatchContext;
  private @Nullable Permit expressionPermit;
  private @Nullable QueryAttempt attempt;
  private boolean bypassesCache;
  private boolean joinsViews;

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
    this.keyedSubplans =
        new KeyedSubplans(
            options.resultCacheEnabled() && !cost.isHeavy() ? services.resultCache() : null,
            image,
            services.pruner());
    this.entryMemory = new Reservation(admission.getMemory(MemoryShare.QUERIES));
    this.indexes =
        new IndexPlanner(
            image,
            services.pruner(),
            services.lookUpHistory(),
            options.resultCacheEnabled() && services.resultCache() != null,
            this::tryReadEntries,
            entryMemory);
    this.lookUps = new LookUpPlanner(image, services.lookUpHistory(), indexes, this::tryReadInput);
    this.lookUpInputs = new LookUpInputs(services.distributionLimits().maxBroadcastBytes());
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
    return attempt == null
        ? List.of()
        : ImmutableList.copyOf(
            Iterables.concat(
                attempt.describeExecution(),
                keyedSubplans.describeExecution(),
                lookUpInputs.describeExecution(),
                indexes.describeExecution()));
  }

  /** The stages of a subplan that lacks its keyed view have a less specific reason. */
  @Override
  public String getScanReason() {
    String stageReason = attempt == null ? "" : attempt.getScanReason();
    return stageReason.isEmpty() ? "" : keyedSubplans.findMissReason().orElse(stageReason);
  }

  @Override
  public Duration getQueueTime() {
    return control.getQueueTime();
  }

  @Override
  public Duration getComputeTime() {
    return Duration.ofNanos(control.getComputeNanos());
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
    keyedSubplans.close();
    entryMemory.release();
    permit.release();
  }

  private @Nullable Batch readBatch() {
    return (attempt == null ? startResult() : attempt).readBatch();
  }

  /** Returns the first attempt that computes the start of the result. */
  private QueryAttempt startResult() {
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
    LogicalPlan remainingPlan = indexes.rewritePlan(keyedSubplans.substituteAnswers(plan, control));
    try {
      if (!tryJoinViews(remainingPlan)) {
        runAttempts(
            lookUps.rewritePlan(remainingPlan),
            QueryAttempt::fillBuffer,
            lookUps::revokeIfRequired);
        lookUps.recordSuccess();
      }
    } catch (LargeInputException _) {
      services.restartCounter().increment();
      runAttempts(remainingPlan, QueryAttempt::fillBuffer, _ -> false);
    }
    keyedSubplans.finishScans();
    return requireNonNull(attempt);
  }

  /** The table has every row, so a query outlives the loss of an index's replicas. */
  private boolean tryReadEntries(TabletReader.Request request, Predicate<Batch> consumer) {
    try {
      return new TabletReader(services.shared().dispatcher())
          .readRows(request, dispatchContext, control, consumer);
    } catch (YardmasterException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.REPLICA_UNAVAILABLE) {
        throw e;
      }
      return false;
    }
  }

  /** Runs the plan with a {@link PhysicalPlan.ViewJoin}, if it has one whose views are cached. */
  private boolean tryJoinViews(LogicalPlan logicalPlan) {
    joinsViews =
        usesCache()
            && !cost.isHeavy()
            && new DimensionFinder(dispatchContext.image()).hasCandidate(logicalPlan);
    try {
      if (joinsViews) {
        runAttempts(logicalPlan, QueryAttempt::fillBuffer, _ -> false);
      }
    } catch (MissingViewsException _) {
      joinsViews = false;
    }
    return joinsViews;
  }

  /** Returns all rows of a join input, or null if the join must run as planned. */
  private @Nullable List<Batch> tryReadInput(LogicalPlan input) {
    AtomicReference<@Nullable List<Batch>> rows = new AtomicReference<>();
    try {
      runAttempts(
          input, current -> rows.set(lookUpInputs.tryReadRows(current)), lookUps::revokeIfRequired);
      requireNonNull(attempt).close();
    } catch (YardmasterException e) {
      // The whole plan may never evaluate the failing row, and may spill or shuffle.
      if (e.getCode() != ErrorCode.EVALUATION_ERROR && e.getCode() != ErrorCode.MEMORY_LIMIT) {
        throw e;
      }
    }
    return rows.get();
  }

  /**
   * Applies {@code action} to new attempts of {@code logicalPlan} until one succeeds, which stays
   * open.
   *
   * @param isFatalIfLarge selects the operators whose {@link LargeInputException} is thrown
   */
  private void runAttempts(
      LogicalPlan logicalPlan,
      Consumer<QueryAttempt> action,
      Predicate<LogicalPlan> isFatalIfLarge) {
    PlanHistory.Expectation expectation =
        services.planHistory().getExpectation(PlanShape.computeHash(logicalPlan));
    SizeFeedback feedback =
        SizeFeedback.fromLargeIndexes(logicalPlan, expectation.largeOperatorIndexes());
    if (joinsViews) {
      feedback.allowViewJoins();
    }
    if (expectation.isLongComputation()) {
      control.markLongComputation();
    }
    while (true) {
      PhysicalPlan physicalPlan =
          services.createPhysicalPlan(logicalPlan, dispatchContext.image(), feedback, usesCache());
      if (joinsViews && !physicalPlan.hasViewJoin()) {
        throw new MissingViewsException();
      }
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
        if (lookUpInputs.getRetainedBytes() > 0) {
          resources.createReservation().resize(lookUpInputs.getRetainedBytes());
        }
        action.accept(current);
        services
            .planHistory()
            .recordRun(
                expectation, control.getComputeNanos(), feedback.listLargeIndexes(logicalPlan));
        return;
      } catch (RuntimeException e) {
        current.close();
        if (e instanceof LargeInputException large && isFatalIfLarge.test(large.getOperator())) {
          throw e;
        }
        prepareRestart(
            services.shared().memory().translateFailure(e), physicalPlan, feedback, resources);
        services.restartCounter().increment();
      }
    }
  }

  private boolean usesCache() {
    return options.resultCacheEnabled() && !bypassesCache;
  }

  /** Returns null if the query bypasses the cache. */
  private @Nullable Supplier<CacheReader> createCacheReaders(AttemptResources resources) {
    ResultCache cache = services.resultCache();
    if (cache == null || !usesCache()) {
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
      RuntimeException failure,
      PhysicalPlan failedPlan,
      SizeFeedback feedback,
      AttemptResources resources) {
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
            new ReplicaFailures())
        .withNewestImage(services.newestImage());
  }
}
