package io.yardmaster.ingest.group;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.proto.ForwardReply;
import io.yardmaster.ingest.proto.ForwardedLoad;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the buffered loads of a table to one live coordinator, or to a few at a high byte rate, so
 * that they form one group there and not one on each. Safety never depends on it: if a forward is
 * not answered, the load is committed here under the same attempt id, and its label lets only one
 * of the two take effect. Thread-safe.
 */
public final class LoadForwarder implements LoadCommitter {
  private static final RpcMethod<ForwardedLoad, ForwardReply> FORWARD =
      new RpcMethod<>(
          "ingest.forward",
          ForwardedLoad.parser(),
          ForwardReply.parser(),
          PeerTrafficClass.FORWARD);
  private static final RpcMethod<ForwardedLoad, ForwardReply> BULK_FORWARD =
      new RpcMethod<>(
          FORWARD.name(),
          FORWARD.requestParser(),
          FORWARD.replyParser(),
          PeerTrafficClass.BULK_FORWARD);
  private static final long MAX_SMALL_LOAD_BYTES = 64 << 10;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  /** An owner at feature level 3 may write a load as one item, which must fit a frame (N4). */
  private static final long MAX_FORWARDED_BYTES = 8 << 20;

  private final TransactionContext context;
  private final LoadCommitter localCommitter;
  private final long maxGroupBytes;

  /**
   * {@code forwardCommitter} takes the loads that other coordinators send here, and reserves their
   * memory.
   */
  public LoadForwarder(
      TransactionContext context,
      LoadCommitter localCommitter,
      LoadCommitter forwardCommitter,
      long maxGroupBytes) {
    this.maxGroupBytes = maxGroupBytes;
    this.context = context;
    this.localCommitter = localCommitter;
    context
        .cluster()
        .peerServer()
        .registerReserving(FORWARD, load -> receiveLoad(load, forwardCommitter));
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    long rowBytes = load.rows().byteCount();
    String owner =
        context.cluster().ownership().routeLoad(load.schema().tableId(), rowBytes, maxGroupBytes);
    if (owner == null || rowBytes > MAX_FORWARDED_BYTES) {
      return localCommitter.commitLoad(load);
    }
    long startNanos = context.loop().nanoTime();
    Duration timeout =
        context.getRemainingTime(load.deadlineNanos()).plus(context.publishTimeout());
    return context
        .cluster()
        .peerHealth()
        .callPeer(
            owner,
            rowBytes > MAX_SMALL_LOAD_BYTES ? BULK_FORWARD : FORWARD,
            ForwardedLoads.encodeLoad(load, context),
            timeout)
        .thenApply(ForwardedLoads::decodeResult)
        .thenApply(
            result -> result.withRemainder(LoadPhase.FORWARD, context.getElapsedNanos(startNanos)))
        .exceptionallyCompose(thrown -> recoverForward(load, YardmasterException.from(thrown)));
  }

  private CompletableFuture<LoadResult> recoverForward(
      BufferedLoad load, YardmasterException failure) {
    if (failure.getCode() == ErrorCode.UNAVAILABLE
        || (failure.getCause() instanceof RpcException lost && !lost.isOutcomeUnknown())) {
      return localCommitter.commitLoad(load);
    }
    if (failure.getCode() != ErrorCode.INTERNAL_ERROR) {
      return CompletableFuture.failedFuture(failure);
    }
    // No reply came, so the forward can still commit whatever fails here (S5).
    return localCommitter
        .commitLoad(load)
        .exceptionally(
            localFailure -> {
              throw new YardmasterException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "The load went to a coordinator that did not answer, and then failed here: "
                      + YardmasterException.from(localFailure).getMessage(),
                  localFailure);
            });
  }

  private CompletableFuture<CompletableFuture<ForwardReply>> receiveLoad(
      ForwardedLoad load, LoadCommitter committer) {
    return context
        .cluster()
        .metadata()
        .awaitImage(image -> image.journalIndex() >= load.getJournalIndex(), CATCH_UP_TIMEOUT)
        .exceptionally(
            failure -> {
              throw new YardmasterException(
                  ErrorCode.UNAVAILABLE, "This coordinator's metadata is behind", failure);
            })
        .thenApplyAsync(
            _ ->
                committer
                    .commitLoad(ForwardedLoads.decodeLoad(load, context))
                    .thenApply(ForwardedLoads::encodeResult),
            context.getRowExecutor(load.getSerializedSize()));
  }
}
