package io.yardmaster.engine.operator;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.Status;
import org.jspecify.annotations.Nullable;

/** A memory budget, optionally part of a larger one (Q5). Thread-safe. */
public final class MemoryPool {
  private final String limitName;
  private final long limitBytes;
  private final @Nullable MemoryPool parent;
  private long reservedBytes;

  /** {@code limitName} names the setting behind {@code limitBytes} in error messages. */
  public MemoryPool(String limitName, long limitBytes) {
    this(limitName, limitBytes, null);
  }

  private MemoryPool(String limitName, long limitBytes, @Nullable MemoryPool parent) {
    this.limitName = limitName;
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  /** Returns a pool whose reservations count in this one too. */
  public MemoryPool createChild(String childLimitName, long childLimitBytes) {
    return new MemoryPool(childLimitName, childLimitBytes, this);
  }

  public MemoryReservation createReservation() {
    return new MemoryReservation(this);
  }

  /** Throws MEMORY_LIMIT, and reserves nothing, if this pool or an ancestor would overflow. */
  public synchronized void reserve(long byteCount) {
    if (byteCount > limitBytes - reservedBytes) {
      throw new EngineException(
          Status.MEMORY_LIMIT,
          "Memory limit exceeded: reservedBytes=%d + requestedBytes=%d exceeds %s=%d"
              .formatted(reservedBytes, byteCount, limitName, limitBytes));
    }
    if (parent != null) {
      parent.reserve(byteCount);
    }
    reservedBytes += byteCount;
  }

  public synchronized void release(long byteCount) {
    if (parent != null) {
      parent.release(byteCount);
    }
    reservedBytes -= byteCount;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }
}
