package io.yardmaster.query;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a running query. Storage nodes pause while the reader does not ask for more.
 *
 * <p>One thread at a time reads and closes it, normally a virtual one. Any thread may cancel it.
 */
public interface QueryResult extends AutoCloseable {
  /**
   * Blocks until more rows are available.
   *
   * @return a batch with at least one row, or null after the last one
   * @throws YardmasterException if the query failed, timed out or was cancelled; the rows returned
   *     before are then an incomplete result
   */
  @Nullable Batch nextBatch();

  /** Makes the current or next {@link #nextBatch} fail with {@code CANCELLED}. Never blocks. */
  void cancel();

  /** Returns the plan with row counts and times, as far as it has run. */
  List<String> describeExecution();

  /**
   * Returns why the query has scanned rows on the nodes, or an empty string if it has not. The
   * reason can quote the query's literals.
   */
  String getScanReason();

  /** Returns how long the query has waited for admission. */
  Duration getQueueTime();

  /** Returns about how long the query has computed on this coordinator. */
  Duration getComputeTime();

  /** Cancels unfinished fragments and releases the query's memory. Idempotent. */
  @Override
  void close();
}
