package io.yardmaster.server.http;

import java.util.concurrent.Semaphore;

/**
 * The memory of one connection's large headers. The decoder keeps its buffer, so the reservation
 * lasts until the connection closes. Confined to the channel's thread.
 */
final class HeaderMemory {
  /** The limit on connections bounds the memory of smaller headers. */
  private static final int UNRESERVED_BYTES = 32 << 10;

  /** Headers are in the decoder's buffer, in the request and in the call. */
  private static final int COPY_COUNT = 3;

  private final Semaphore sharedBytes;
  private int heldBytes;

  HeaderMemory(Semaphore sharedBytes) {
    this.sharedBytes = sharedBytes;
  }

  /** Returns the bytes that the connections of one server share. */
  static Semaphore createSharedBytes() {
    return new Semaphore(Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8 << 20, 1 << 30));
  }

  boolean tryReserve(int headerBytes) {
    int addedBytes = COPY_COUNT * (headerBytes - UNRESERVED_BYTES) - heldBytes;
    if (addedBytes > 0) {
      if (!sharedBytes.tryAcquire(addedBytes)) {
        return false;
      }
      heldBytes += addedBytes;
    }
    return true;
  }

  void release() {
    sharedBytes.release(heldBytes);
    heldBytes = 0;
  }
}
