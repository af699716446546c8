package io.yardmaster.query.execution;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory that the queries of one coordinator share. Thread-safe.
 *
 * <p>A result that is still streaming holds its memory for as long as its client takes to read it.
 * So such results have a limit of their own, below the total, and slow readers cannot take the
 * memory of short queries or of other users' results.
 */
final class QueryMemory {
  private static final String SHARED_LIMIT_NAME = "the coordinator's totalQueryMemoryBytes";

  private final MemoryPool sharedPool;
  private final long maxQueryBytes;
  private final long maxStreamingBytes;
  private final Map<String, Long> streamingBytesByUser = new HashMap<>();
  private long streamingBytes;

  QueryMemory(long totalBytes) {
    sharedPool = new MemoryPool(SHARED_LIMIT_NAME, totalBytes);
    // The remainder keeps dashboards running beside one query that takes all it can.
    maxQueryBytes = totalBytes / 3 * 2;
    maxStreamingBytes = totalBytes / 4 * 3;
  }

  /** Returns whether the failed query was within its own limit, so that a retry may succeed. */
  static boolean isCausedByOtherQueries(EngineException memoryFailure) {
    return memoryFailure.getMessage().contains(SHARED_LIMIT_NAME);
  }

  MemoryPool createQueryPool() {
    return sharedPool.createChild("the coordinator's maxQueryMemoryBytes", maxQueryBytes);
  }

  long getReservedBytes() {
    return sharedPool.getReservedBytes();
  }

  /** Throws {@code OVERLOADED} if less would stay free than {@code user} already holds. */
  synchronized void beginStreaming(String user, long byteCount) {
    long userBytes = streamingBytesByUser.getOrDefault(user, 0L);
    if (maxStreamingBytes - streamingBytes - byteCount < userBytes) {
      throw new YardmasterException(
          ErrorCode.OVERLOADED,
          "Too many large results are being read: they hold streamingBytes=%d of maxStreamingBytes=%d, userBytes=%d of them for user=%s; retry later"
              .formatted(streamingBytes, maxStreamingBytes, userBytes, user));
    }
    addStreamingBytes(user, byteCount);
  }

  synchronized void endStreaming(String user, long byteCount) {
    addStreamingBytes(user, -byteCount);
  }

  private void addStreamingBytes(String user, long byteCount) {
    streamingBytes += byteCount;
    streamingBytesByUser.merge(user, byteCount, Long::sum);
    streamingBytesByUser.remove(user, 0L);
  }
}
