package io.yardmaster.query.execution;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.protocol.Status;

/**
 * The memory that the queries of one coordinator share. Thread-safe.
 *
 * <p>A result that is still streaming holds its memory for as long as its client takes to read it.
 * So such results have a limit of their own, below the total, and slow readers cannot take the
 * memory of short queries or of other users' results.
 */
final class QueryMemory {
  private static final String SHARED_LIMIT_NAME = "the coordinator's totalQueryMemoryBytes";

  /** Smaller queries do not contend for the lock of the shared pool at each batch. */
  private static final long MIN_INTENSIVE_BYTES = 1 << 20;

  private final MemoryPool sharedPool;
  private final long totalBytes;
  private final long maxQueryBytes;
  private final long maxStreamingBytes;
  private final ListMultimap<String, Long> resultSizesByUser = ArrayListMultimap.create();
  private long streamingBytes;

  QueryMemory(long totalBytes) {
    this.totalBytes = totalBytes;
    sharedPool = new MemoryPool(SHARED_LIMIT_NAME, totalBytes);
    // The remainder keeps dashboards running beside one query that takes all it can.
    maxQueryBytes = totalBytes / 3 * 2;
    maxStreamingBytes = totalBytes / 4 * 3;
  }

  /** Returns whether the failed query was within its own limit, so that a retry may succeed. */
  static boolean isCausedByOtherQueries(EngineException failure) {
    return failure.getStatus() == Status.MEMORY_LIMIT
        && failure.getMessage().contains(SHARED_LIMIT_NAME);
  }

  MemoryPool createQueryPool() {
    return sharedPool.createChild("the coordinator's maxQueryMemoryBytes", maxQueryBytes);
  }

  long getReservedBytes() {
    return sharedPool.getReservedBytes();
  }

  /** Operators double their buffers, so the threshold leaves room for several to do so at once. */
  boolean isMemoryIntensive(long queryBytes) {
    return queryBytes > MIN_INTENSIVE_BYTES && queryBytes > (totalBytes - getReservedBytes()) / 4;
  }

  /** Throws {@code OVERLOADED} unless another result like the largest of {@code user} would fit. */
  synchronized void checkCanStream(String user) {
    resultSizesByUser.get(user).stream()
        .max(Long::compare)
        .ifPresent(byteCount -> checkStreamingLimit(user, byteCount));
  }

  /** Throws {@code OVERLOADED} if less would stay free than {@code user} already holds. */
  synchronized void beginStreaming(String user, long byteCount) {
    checkStreamingLimit(user, byteCount);
    resultSizesByUser.put(user, byteCount);
    streamingBytes += byteCount;
  }

  synchronized void endStreaming(String user, long byteCount) {
    resultSizesByUser.remove(user, byteCount);
    streamingBytes -= byteCount;
  }

  private void checkStreamingLimit(String user, long byteCount) {
    long userBytes = resultSizesByUser.get(user).stream().mapToLong(Long::longValue).sum();
    if (maxStreamingBytes - streamingBytes - byteCount < userBytes) {
      throw new YardmasterException(
          ErrorCode.OVERLOADED,
          "Too many large results are being read: they hold streamingBytes=%d of maxStreamingBytes=%d, userBytes=%d of them for user=%s; retry later"
              .formatted(streamingBytes, maxStreamingBytes, userBytes, user));
    }
  }
}
