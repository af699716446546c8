package io.yardmaster.storagenode.query;

import io.yardmaster.protocol.FetchPageRequest;
import io.yardmaster.protocol.FragmentReply;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.NodeClient;
import io.yardmaster.storagenode.rpc.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;

/** Sends the FetchPage calls of Exchange operators to this node or another. Thread-safe. */
final class PageFetcher {
  /** Each call to another node occupies a thread and a connection. */
  private static final int MAX_REMOTE_CALL_COUNT = 4096;

  /** A fetch has no timeout of its own: it ends with the fragment that waits for it. */
  private static final Duration FETCH_TIMEOUT = Duration.ofDays(365);

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  private final FragmentRegistry localFragments;
  private final NodeClient client;
  private final Executor executor;
  private final Semaphore remoteCallPermits = new Semaphore(MAX_REMOTE_CALL_COUNT);

  PageFetcher(FragmentRegistry localFragments, NodeClient client, Executor executor) {
    this.localFragments = localFragments;
    this.client = client;
    this.executor = executor;
  }

  /** The result fails only with a {@link RequestException}. */
  CompletableFuture<FragmentReply> fetchLocalPage(FetchPageRequest request) {
    return localFragments.fetchPage(request);
  }

  /** Uses another thread, because the caller may hold the lock of its own fragment. */
  void closeLocalStream(FetchPageRequest request) {
    startTask(() -> localFragments.fetchPage(request));
  }

  /**
   * The result fails only with a {@link RequestException}, which {@code cancellationCheck} may
   * throw.
   */
  CompletableFuture<FragmentReply> callNode(
      String address, Request request, Runnable cancellationCheck) {
    if (!remoteCallPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new RequestException(
              Status.BUSY,
              "The node already waits for %d pages of other nodes"
                  .formatted(MAX_REMOTE_CALL_COUNT)));
    }
    CompletableFuture<FragmentReply> result = new CompletableFuture<>();
    boolean started =
        startTask(
            () -> {
              try {
                result.complete(awaitReply(address, request, cancellationCheck));
              } catch (RequestException refusal) {
                result.completeExceptionally(refusal);
              } catch (IOException | RuntimeException e) {
                result.completeExceptionally(
                    new RequestException(
                        Status.SOURCE_UNAVAILABLE,
                        "Cannot fetch a page from address=%.300s: %s".formatted(address, e)));
              } finally {
                remoteCallPermits.release();
              }
            });
    return started
        ? result
        : CompletableFuture.failedFuture(
            new RequestException(Status.CANCELLED, "The node is stopping"));
  }

  private boolean startTask(Runnable task) {
    try {
      executor.execute(task);
      return true;
    } catch (RejectedExecutionException _) {
      return false;
    }
  }

  private FragmentReply awaitReply(String address, Request request, Runnable cancellationCheck)
      throws IOException {
    Reply reply =
        client.call(
            address,
            request,
            request.getFetchPage().getClose() ? CLOSE_TIMEOUT : FETCH_TIMEOUT,
            cancellationCheck);
    if (reply.getStatus() == Status.OK) {
      return reply.getFetchPage();
    }
    // Passed on unchanged, these would describe the node that runs the Exchange.
    Status status =
        switch (reply.getStatus()) {
          case WRONG_CLUSTER, WRONG_NODE, NOT_REGISTERED, STATUS_UNSPECIFIED, UNRECOGNIZED ->
              Status.SOURCE_UNAVAILABLE;
          default -> reply.getStatus();
        };
    throw new RequestException(
        status, reply.getMessage(), reply.getFetchPage().getReplicaFaultsList());
  }
}
