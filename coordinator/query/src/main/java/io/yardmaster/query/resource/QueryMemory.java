package io.yardmaster.query.resource;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.planner.EngineErrors;
import io.yardmaster.protocol.Status;
import io.yardmaster.query.QueryOptions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects the engine's memory pools to the memory tree. Thread-safe.
 *
 * <p>The engine's operators reserve only from a {@link MemoryPool}, which cannot be extended. So
 * one pool enforces the limit of {@link MemoryShare#QUERIES} exactly, and each query copies its
 * usage to the tree between batches.
 */
public final class QueryMemory {
  private static final String SHARED_LIMIT_NAME = "the coordinator's totalQueryMemoryBytes";

  /** A query that holds less may wait in a queue with its memory, and is never memory-intensive. */
  private static final long MIN_SIGNIFICANT_BYTES = 1 << 20;

  /** About two pages from each node. */
  private static final long EXPECTED_EXPORT_BYTES = 8 << 20;

  /** Larger sort buffers miss the CPU's caches more, and save little merging. */
  private static final long MAX_BUFFER_BYTES = 64 << 20;

  /** A plan can fill several buffers at once, and each can overshoot by half. */
  private static final int BUFFERS_PER_QUERY = 8;

  private final Budget queries;
  private final Budget unreadResults;
  private final Admission admission;
  private final MemoryPool sharedPool;

  public QueryMemory(Admission admission) {
    this.admission = admission;
    queries = admission.getMemory(MemoryShare.QUERIES);
    unreadResults = admission.getMemory(MemoryShare.UNREAD_RESULTS);
    sharedPool = new MemoryPool(SHARED_LIMIT_NAME, queries.getLimit());
  }

  /**
   * Returns {@code failure} with an error code. The engine names the full pool only in its message.
   */
  public RuntimeException translateFailure(RuntimeException failure) {
    if (!(failure instanceof EngineException engineFailure)) {
      return failure;
    }
    return engineFailure.getStatus() == Status.MEMORY_LIMIT
            && engineFailure.getMessage().contains(SHARED_LIMIT_NAME)
        ? queries.reject(
            RejectedException.Reason.EXHAUSTED, "other queries hold the memory that this one needs")
        : EngineErrors.translateFailure(engineFailure);
  }

  /** The memory of one attempt. Confined to the query's thread. */
  final class Account {
    private final String user;
    private final MemoryPool pool;
    private final long limitBytes;
    private final List<MemoryReservation> operatorReservations = new ArrayList<>();
    private final Reservation usage = new Reservation(queries);
    private @Nullable Reservation unreadResult;
    private boolean isAdmittedExport;

    Account(QueryOptions options) {
      user = options.user();
      // The last third keeps dashboards running beside one query that takes all it can.
      long maxBytes = queries.getLimit() / 3 * 2;
      boolean hasOwnLimit = options.memoryLimitBytes() > 0 && options.memoryLimitBytes() < maxBytes;
      limitBytes = hasOwnLimit ? options.memoryLimitBytes() : maxBytes;
      pool =
          sharedPool.createChild(
              hasOwnLimit
                  ? "exec_mem_limit"
                  : "two thirds of query_memory_percent, maxQueryMemoryBytes",
              limitBytes);
    }

    /** Returns how much an operator holds before it spills. */
    long getBufferBytes() {
      return Math.min(MAX_BUFFER_BYTES, limitBytes / BUFFERS_PER_QUERY);
    }

    MemoryReservation createReservation() {
      operatorReservations.add(pool.createReservation());
      return operatorReservations.getLast();
    }

    boolean holdsSignificantMemory() {
      return pool.getReservedBytes() > MIN_SIGNIFICANT_BYTES;
    }

    /**
     * Operators double their buffers, so the threshold leaves room for several to do so at once.
     */
    boolean isMemoryIntensive() {
      long byteCount = pool.getReservedBytes();
      return byteCount > MIN_SIGNIFICANT_BYTES
          && (!usage.tryGrowTo(byteCount, 0) || byteCount > queries.getFreeAmount() / 4);
    }

    /** Copies the operators' usage to the memory tree, or throws {@link RejectedException}. */
    void reportUsage() {
      long byteCount = pool.getReservedBytes();
      usage.shrinkTo(byteCount);
      usage.growTo(byteCount);
    }

    /** Reserves in advance, so that no node works for an export that has to wait (S12). */
    boolean tryAdmitExport() {
      isAdmittedExport =
          getUnreadResult()
              .tryGrowTo(Math.min(EXPECTED_EXPORT_BYTES, unreadResults.getLimit() / 16), 0);
      return isAdmittedExport;
    }

    RejectedException rejectExport() {
      return unreadResults.reject(
          RejectedException.Reason.QUEUE_TIMEOUT,
          "an export of user=%s has waited for clients to read other results".formatted(user));
    }

    /**
     * Declares that the memory stays reserved while the client reads, or throws {@link
     * RejectedException}.
     */
    void beginStreaming() {
      reportUsage();
      getUnreadResult().release();
      if (isAdmittedExport) {
        getUnreadResult().forceGrowTo(pool.getReservedBytes());
      } else {
        getUnreadResult().growTo(pool.getReservedBytes());
      }
    }

    void release() {
      operatorReservations.forEach(MemoryReservation::release);
      usage.release();
      if (unreadResult != null) {
        unreadResult.release();
      }
    }

    private Reservation getUnreadResult() {
      if (unreadResult == null) {
        unreadResult = admission.createUnreadResultReservation(user);
      }
      return unreadResult;
    }
  }
}
