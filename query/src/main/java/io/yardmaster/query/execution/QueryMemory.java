package io.yardmaster.query.execution;

import io.yardmaster.engine.operator.MemoryPool;

/** The memory that the queries of one coordinator share. Thread-safe. */
final class QueryMemory {
  private final MemoryPool sharedPool;
  private final long maxQueryBytes;

  QueryMemory(long totalBytes) {
    sharedPool = new MemoryPool("the coordinator's totalQueryMemoryBytes", totalBytes);
    // The remainder keeps dashboards running beside one query that takes all it can.
    maxQueryBytes = totalBytes / 3 * 2;
  }

  MemoryPool createQueryPool() {
    return sharedPool.createChild("the coordinator's maxQueryMemoryBytes", maxQueryBytes);
  }

  long getReservedBytes() {
    return sharedPool.getReservedBytes();
  }
}
