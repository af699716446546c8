package io.yardmaster.storagenode.query;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** The output streams of one fragment, whose lock guards them. */
final class OutputBuffers {
  private static final long DEFAULT_BUFFER_BYTES = 1 << 20;

  private final List<PageStream> streams = new ArrayList<>();
  private boolean finished;

  OutputBuffers(int streamCount, long bufferBytes, MemoryPool memory) {
    long executionId = ThreadLocalRandom.current().nextLong();
    for (int index = 0; index < streamCount; index++) {
      streams.add(
          new PageStream(
              executionId, bufferBytes == 0 ? DEFAULT_BUFFER_BYTES : bufferBytes, memory));
    }
  }

  boolean needsBatches() {
    for (PageStream stream : streams) {
      if (stream.isFull()) {
        return false;
      }
    }
    return !finished;
  }

  boolean areAllStreamsDone() {
    for (PageStream stream : streams) {
      if (!stream.isDone()) {
        return false;
      }
    }
    return true;
  }

  void addBatches(OutputEncoder.EncodedOutput output) {
    for (int index = 0; index < streams.size(); index++) {
      streams.get(index).addBatch(output.batches().get(index), output.sharerCount());
    }
  }

  void finishStreams(List<OperatorStatistics> statistics) {
    finished = true;
    streams.forEach(stream -> stream.finish(statistics));
  }

  /** Returns the reply to {@code request}, which {@link #takeReadyPages} may have to complete. */
  CompletableFuture<FragmentReply> addFetch(FetchPageRequest request) {
    int outputIndex = request.getOutputIndex();
    if (outputIndex < 0 || outputIndex >= streams.size()) {
      return CompletableFuture.failedFuture(
          new RequestException(
              Status.INVALID_ARGUMENT,
              "output_index=%d, but the fragment has %d streams"
                  .formatted(outputIndex, streams.size())));
    }
    if (request.getClose()) {
      streams
          .get(outputIndex)
          .discard(
              new RequestException(
                  Status.CANCELLED,
                  "The stream with output_index=%d is closed".formatted(outputIndex)));
      return CompletableFuture.completedFuture(FragmentReply.getDefaultInstance());
    }
    return streams.get(outputIndex).addFetch(request.getPageIndex());
  }

  /** Builds the pages that fetches wait for, and returns the actions that complete those. */
  List<Runnable> takeReadyPages() {
    boolean expectsBatches = needsBatches();
    List<Runnable> deliveries = new ArrayList<>();
    for (PageStream stream : streams) {
      if (stream.isPageReady(expectsBatches)) {
        deliveries.add(stream.takePage());
      }
    }
    return deliveries;
  }

  void discardStreams(RequestException cause) {
    streams.forEach(stream -> stream.discard(cause));
  }
}
