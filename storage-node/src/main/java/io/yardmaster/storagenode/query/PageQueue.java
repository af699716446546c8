package io.yardmaster.storagenode.query;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Page;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes fetched pages from any thread to an Exchange, and accounts for their memory. The first
 * failure overtakes them.
 *
 * @param <S> identifies the source of a page
 */
final class PageQueue<S> {
  record Arrival<S>(S source, Page page) {}

  private final MemoryReservation memory;
  private final Queue<Arrival<S>> arrivals = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable EngineException failure;
  private boolean closed;

  PageQueue(MemoryReservation memory) {
    this.memory = memory;
  }

  /** {@code fetch} fails only with a {@link RequestException}. */
  void addWhenComplete(S source, CompletableFuture<FragmentReply> fetch) {
    fetch.whenComplete(
        (reply, cause) -> {
          if (cause instanceof RequestException refusal) {
            fail(refusal);
          } else {
            addPage(source, reply.getPage());
          }
        });
  }

  /** Returns the next page, or null if none arrives in time. Throws the first failure. */
  synchronized @Nullable Arrival<S> pollPage(long timeoutMillis) {
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    try {
      while (arrivals.isEmpty() && failure == null && deadlineNanos - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("A fragment's thread was interrupted", e);
    }
    if (failure != null) {
      throw failure;
    }
    Arrival<S> arrival = arrivals.poll();
    if (arrival != null) {
      queuedBytes -= arrival.page().getSerializedSize();
      memory.resize(queuedBytes);
    }
    return arrival;
  }

  /** Drops the queued pages and those that arrive later. */
  synchronized void close() {
    closed = true;
    arrivals.clear();
    memory.release();
  }

  private synchronized void addPage(S source, Page page) {
    if (closed) {
      return;
    }
    try {
      memory.resize(queuedBytes + page.getSerializedSize());
      queuedBytes += page.getSerializedSize();
      arrivals.add(new Arrival<>(source, page));
      notifyAll();
    } catch (EngineException e) {
      fail(e);
    }
  }

  private synchronized void fail(EngineException cause) {
    if (failure == null) {
      failure = cause;
      notifyAll();
    }
  }
}
