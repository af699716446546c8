package io.yardmaster.resultcache.view;

/** The memory for computing one answer. Decoded rows can be far larger than their states. */
@FunctionalInterface
public interface WorkingMemory {
  WorkingMemory UNLIMITED = _ -> {};

  /** Adds {@code byteCount} until the answer is complete, or throws. */
  void reserveBytes(long byteCount);
}
