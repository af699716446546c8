package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.EngineErrors;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.dispatch.DispatchContext;
import io.yardmaster.query.dispatch.ReplicaFailures;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SizeFeedback;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One query, from admission to its last batch.
 *
 * <p>Until it has returned a row, a query can start again from nothing, at the same image: with
 * another plan if an input was larger than assumed, without the nodes that failed it, or once
 * memory is free. After the first row a restart could repeat rows, so the query fails instead.
 */
final class RunningQuery implements QueryResult {
  private static final int MAX_NODE_FAILURE_RESTARTS = 4;

  /** The waits before all replicas are tried again; a node may have been restarting or busy. */
  private static final ImmutableList<Duration> REFUSAL_BACKOFFS =
      ImmutableList.of(Duration.ofMillis(50), Duration.ofMillis(450));

  /**
   * After its first rows, an export fills the buffers of its nodes and its socket, however slow its
   * client is. That is most of the work of a start, so its slot covers it
   * (journal/query-shapes.md).
   */
  private static final Duration EXPORT_READ_AHEAD_TIME = Duration.ofMillis(250);

  private final ExecutionServices services;
  private final LogicalPlan plan;
  private final QueryOptions options;
  private final QueryControl control;

  private final MemoryAdmission memoryAdmission;
  private final SizeFeedback feedback = new SizeFeedback();
  private DispatchContext dispatchContext;
  private AdmissionQueue.@Nullable Ticket ticket;
  private @Nullable QueryAttempt attempt;
  private boolean isExport;
  private int nodeFailureCount;
  private int refusalCount;

  RunningQuery(
      ExecutionServices services, LogicalPlan plan, MetadataImage image, QueryOptions options) {
    this.services = services;
    this.plan = plan;
    this.options = options;
    this.control = new QueryControl(services.clock(), options.timeout());
    this.memoryAdmission = new MemoryAdmission(services, options.user(), control);
    this.dispatchContext =
        new DispatchContext(image, control.getDeadlineNanos(), new ReplicaFailures());
  }

  @Override
  public @Nullable Batch nextBatch() {
    try {
      return attempt == null ? readFirstBatch() : attempt.readBatch();
    } catch (RuntimeException e) {
      close();
      throw e instanceof EngineException failure ? translateFailure(failure) : e;
    }
  }

  @Override
  public void cancel() {
    control.cancel();
  }

  @Override
  public List<String> describeExecution() {
    return requireNonNull(attempt, "The query has not started").describeExecution();
  }

  @Override
  public void close() {
    control.cancel();
    if (attempt != null) {
      attempt.close();
    }
    releaseSlot();
  }

  /**
   * No slot is held for as long as the client reads, so that slow readers cannot occupy all slots.
   */
  private @Nullable Batch readFirstBatch() {
    try {
      while (true) {
        QueryAttempt current = startAttempt();
        try {
          current.fillBuffer();
          return current.readBatch();
        } catch (LargeInputException e) {
          current.close();
          feedback.markLarge(e.getOperator());
        } catch (MemoryAdmission.SlotUnavailableException _) {
          current.close();
          releaseSlot(); // The memory slot replaces it.
          memoryAdmission.awaitSlot();
        } catch (EngineException e) {
          current.close();
          if (!QueryMemory.isCausedByOtherQueries(e)) {
            throw e;
          }
          memoryAdmission.awaitRetry(e);
        } catch (YardmasterException e) {
          current.close();
          prepareRestart(e);
        }
        services.restartCounter().increment();
      }
    } finally {
      memoryAdmission.releaseSlot();
      if (isExport && ticket != null) {
        services.clock().schedule(EXPORT_READ_AHEAD_TIME, ticket::release);
      } else {
        releaseSlot();
      }
    }
  }

  private void releaseSlot() {
    if (ticket != null) {
      ticket.release();
      ticket = null;
    }
  }

  private QueryAttempt startAttempt() {
    PhysicalPlan physicalPlan =
        services.createPhysicalPlan(plan, dispatchContext.image(), feedback);
    isExport = AdmissionController.isExport(physicalPlan);
    AdmissionQueue queue = attempt == null ? services.admission().selectQueue(physicalPlan) : null;
    if (queue != null) {
      ticket = queue.requestTicket(options.user());
      control.awaitResult(ticket.getAdmission());
    }
    if (isExport) {
      services.memory().checkCanStream(options.user()); // Before any node works for it (S12).
    }
    ResultCache cache = options.resultCacheEnabled() ? services.resultCache() : null;
    attempt =
        new QueryAttempt(
            services,
            physicalPlan,
            new QueryContext(options.user(), dispatchContext, control, memoryAdmission, cache));
    return attempt;
  }

  /** Throws {@code failure} unless another attempt may succeed. */
  private void prepareRestart(YardmasterException failure) {
    if (failure.getCode() == ErrorCode.EVALUATION_ERROR && feedback.revokeEagerAggregations()) {
      return;
    }
    if (failure.getCode() == ErrorCode.REPLICA_UNAVAILABLE
        && refusalCount < REFUSAL_BACKOFFS.size()) {
      control.sleep(REFUSAL_BACKOFFS.get(refusalCount++));
      MetadataImage pinned = dispatchContext.image();
      List<Long> partitionIds =
          services.createPhysicalPlan(plan, pinned, feedback).listPartitionScans().stream()
              .map(scan -> scan.partition().id())
              .toList();
      dispatchContext =
          new DispatchContext(
              pinned.withPlacementOf(services.newestImage().get(), partitionIds),
              control.getDeadlineNanos(),
              new ReplicaFailures());
    } else if (failure.getCode() != ErrorCode.UNAVAILABLE
        || ++nodeFailureCount > MAX_NODE_FAILURE_RESTARTS) {
      throw failure;
    }
  }

  private static YardmasterException translateFailure(EngineException failure) {
    return QueryMemory.isCausedByOtherQueries(failure)
        ? new YardmasterException(ErrorCode.OVERLOADED, failure.getMessage(), failure)
        : EngineErrors.translateFailure(failure);
  }
}
