package io.yardmaster.storagenode.query;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Page;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One output stream (Q4): its unread batches, its latest page, and the fetch that waits. */
final class PageStream {
  private static final long MAX_PAGE_BYTES = 1 << 20;

  /** The heap that the objects of an encoded column take, beyond its serialized size. */
  private static final long COLUMN_OBJECT_BYTES = 128;

  private record UnreadBatch(ColumnBatch batch, long reservedBytes) {}

  private final long executionId;
  private final long bufferBytes;
  private final MemoryReservation memory;
  private final Queue<UnreadBatch> unreadBatches = new ArrayDeque<>();
  private long unreadBytes;
  private long unreadReservedBytes;
  private long latestReservedBytes;
  private long nextPageIndex;
  private FragmentReply latestReply = FragmentReply.getDefaultInstance();

  /** Shared by all the fetches of the next page. */
  private @Nullable CompletableFuture<FragmentReply> waitingFetch;

  /** Present once the plan has ended. */
  private @Nullable List<OperatorStatistics> statistics;

  private @Nullable RequestException discardCause;

  PageStream(long executionId, long bufferBytes, MemoryPool memoryPool) {
    this.executionId = executionId;
    this.bufferBytes = bufferBytes;
    memory = memoryPool.createReservation();
  }

  boolean isFull() {
    return unreadBytes >= bufferBytes;
  }

  boolean isDone() {
    return discardCause != null || latestReply.getPage().getLast();
  }

  /** Throws MEMORY_LIMIT if this stream's share of {@code batch} cannot be reserved. */
  void addBatch(ColumnBatch batch, int sharerCount) {
    if (discardCause != null || batch.getRowCount() == 0) {
      return;
    }
    long reservedBytes =
        Math.ceilDiv(
            batch.getSerializedSize() + COLUMN_OBJECT_BYTES * (batch.getColumnsCount() + 1),
            sharerCount);
    memory.resize(latestReservedBytes + unreadReservedBytes + reservedBytes);
    unreadBatches.add(new UnreadBatch(batch, reservedBytes));
    unreadBytes += batch.getSerializedSize();
    unreadReservedBytes += reservedBytes;
  }

  void finish(List<OperatorStatistics> finalStatistics) {
    statistics = finalStatistics;
  }

  CompletableFuture<FragmentReply> addFetch(long pageIndex) {
    if (discardCause != null) {
      return CompletableFuture.failedFuture(discardCause);
    }
    if (latestReply.hasPage() && pageIndex == nextPageIndex - 1) {
      return CompletableFuture.completedFuture(latestReply);
    }
    if (pageIndex != nextPageIndex || isDone()) {
      return CompletableFuture.failedFuture(
          new RequestException(
              Status.INVALID_ARGUMENT,
              "page_index=%d is neither the latest nor the next page: %d have been fetched"
                  .formatted(pageIndex, nextPageIndex)));
    }
    if (waitingFetch == null) {
      waitingFetch = new CompletableFuture<>();
    }
    return waitingFetch;
  }

  /**
   * While more batches are expected, a page waits until it is full: a small result is one reply.
   */
  boolean isPageReady(boolean expectsBatches) {
    long minBytes = expectsBatches ? MAX_PAGE_BYTES : 1;
    return waitingFetch != null && (statistics != null || unreadBytes >= minBytes);
  }

  /** Builds the next page, and returns the action that completes the waiting fetch with it. */
  Runnable takePage() {
    Page.Builder page = Page.newBuilder().setExecutionId(executionId).setPageIndex(nextPageIndex++);
    latestReservedBytes = 0;
    long pageBytes = 0;
    while (!unreadBatches.isEmpty()
        && (pageBytes == 0
            || pageBytes + unreadBatches.element().batch().getSerializedSize() <= MAX_PAGE_BYTES)) {
      UnreadBatch unread = unreadBatches.remove();
      page.addBatches(unread.batch());
      pageBytes += unread.batch().getSerializedSize();
      latestReservedBytes += unread.reservedBytes();
    }
    unreadBytes -= pageBytes;
    unreadReservedBytes -= latestReservedBytes;
    memory.resize(latestReservedBytes + unreadReservedBytes);
    if (statistics != null && unreadBatches.isEmpty()) {
      page.setLast(true).addAllStatistics(statistics);
    }
    FragmentReply reply = FragmentReply.newBuilder().setPage(page).build();
    CompletableFuture<FragmentReply> fetch = Objects.requireNonNull(waitingFetch);
    latestReply = reply;
    waitingFetch = null;
    return () -> fetch.complete(reply);
  }

  /** Frees the stream's memory, and answers every waiting and later fetch with {@code cause}. */
  void discard(RequestException cause) {
    discardCause = cause;
    unreadBatches.clear();
    unreadBytes = 0;
    latestReply = FragmentReply.getDefaultInstance();
    memory.release();
    if (waitingFetch != null) {
      waitingFetch.completeExceptionally(cause);
      waitingFetch = null;
    }
  }
}
