package io.yardmaster.query.dispatch;

import static com.google.common.base.Preconditions.checkState;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Page;
import io.yardmaster.resultcache.store.ScanStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The rows of all fragments of a running stage, in arrival order.
 *
 * <p>It buffers at most one page per fragment, and fetches the next only when the reader has taken
 * that one. The public methods are thread-safe, but only one fetch may be outstanding.
 */
public final class StageOutput implements AutoCloseable {
  /** The statistics of a finished fragment, in the order of its plan. */
  public record FragmentStatistics(long nodeId, List<OperatorStatistics> operators) {}

  private record BufferedPage(RemoteFragment fragment, Page page) {}

  private final FragmentGroup group;
  private final List<BufferedPage> bufferedPages = new ArrayList<>();
  private final Queue<FragmentStatistics> statistics = new ConcurrentLinkedQueue<>();
  private @Nullable CompletableFuture<List<ColumnBatch>> pendingFetch;
  private @Nullable YardmasterException failure;
  private int unfinishedStreamCount;
  private boolean hasAllStreams;
  private boolean hasPausedStream;
  private volatile boolean isFinished;
  private volatile long incomingBytes;
  private volatile int fragmentsPerNode = 1;

  StageOutput(FragmentGroup group) {
    this.group = group;
    group.setFailureListener(this::fail);
  }

  /**
   * Returns the next batches, or an empty list after the last one. It fails with {@code
   * UNAVAILABLE} if the stage may succeed when started again. It may complete on an I/O thread.
   */
  public CompletableFuture<List<ColumnBatch>> fetchBatches() {
    CompletableFuture<List<ColumnBatch>> fetch = new CompletableFuture<>();
    group.execute(
        () -> {
          pendingFetch = fetch;
          completeFetch();
        });
    return fetch;
  }

  /** Returns about how many bytes of pages will have arrived by the next fetch. */
  public long estimateIncomingBytes() {
    return incomingBytes;
  }

  /** Returns the average, rounded up. It is final once a fetch has completed. */
  public int getFragmentsPerNode() {
    return fragmentsPerNode;
  }

  /** Returns the operator statistics of each finished fragment. */
  public List<FragmentStatistics> getStatistics() {
    return List.copyOf(statistics);
  }

  /** Returns whether {@link #getStatistics} has every fragment. */
  public boolean isFinished() {
    return isFinished;
  }

  /** Returns what the finished fragments have cost their nodes. */
  public ScanStatistics sumStatistics() {
    long scannedRowCount = 0;
    long nodeNanos = 0;
    for (FragmentStatistics fragment : statistics) {
      for (OperatorStatistics operator : fragment.operators()) {
        scannedRowCount += operator.getScannedRowCount();
        nodeNanos += operator.getElapsedNanos();
      }
    }
    return new ScanStatistics(scannedRowCount, nodeNanos);
  }

  /** Cancels the unfinished fragments. No fetch may follow. */
  @Override
  public void close() {
    group.execute(group::close);
  }

  void setFragmentsPerNode(int count) {
    fragmentsPerNode = count;
  }

  void addStream(RemoteFragment fragment, Page firstPage) {
    unfinishedStreamCount++;
    addPage(fragment, firstPage);
  }

  void finishAddingStreams() {
    hasAllStreams = true;
    completeFetch();
  }

  private void addPage(RemoteFragment fragment, Page page) {
    bufferedPages.add(new BufferedPage(fragment, page));
    if (page.getLast()) {
      unfinishedStreamCount--;
      statistics.add(new FragmentStatistics(fragment.getScan().nodeId(), page.getStatisticsList()));
    } else {
      hasPausedStream = true;
    }
    completeFetch();
  }

  private void fail(YardmasterException cause) {
    failure = cause;
    completeFetch();
  }

  /** Wakes the reader only at the end or for a paused stream: a small stage costs one wake-up. */
  private void completeFetch() {
    isFinished = hasAllStreams && unfinishedStreamCount == 0;
    CompletableFuture<List<ColumnBatch>> fetch = pendingFetch;
    if (fetch == null) {
      return;
    }
    if (failure != null) {
      fetch.completeExceptionally(failure);
    } else if (hasPausedStream || isFinished) {
      fetch.complete(takeBatches());
      pendingFetch = null;
    }
  }

  private List<ColumnBatch> takeBatches() {
    List<ColumnBatch> batches = new ArrayList<>();
    long maxPageBytes = 0;
    for (BufferedPage buffered : bufferedPages) {
      batches.addAll(buffered.page().getBatchesList());
      if (!buffered.page().getLast()) {
        // An empty list would end the result early.
        checkState(
            buffered.page().getBatchesCount() > 0, "A page other than the last has no batch");
        maxPageBytes = Math.max(maxPageBytes, buffered.page().getSerializedSize());
        RemoteFragment fragment = buffered.fragment();
        fragment.fetchPageAfter(buffered.page(), page -> addPage(fragment, page));
      }
    }
    incomingBytes = hasPausedStream ? maxPageBytes * group.countUnfinishedFragments() : 0;
    bufferedPages.clear();
    hasPausedStream = false;
    return batches;
  }
}
