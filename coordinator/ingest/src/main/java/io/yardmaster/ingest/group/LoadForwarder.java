package io.yardmaster.ingest.group;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.proto.ForwardReply;
import io.yardmaster.ingest.proto.ForwardedLoad;
import io.yardmaster.ingest.proto.Probe;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.metadata.Feature;
import io.yardmaster.rpc.PeerLane;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sends all small loads of a table to one live coordinator, so that they form one group there and
 * not one on each. Safety never depends on it: if a forward is not answered, the load is committed
 * here under the same attempt id, and its label lets only one of the two take effect. Thread-safe.
 */
public final class LoadForwarder implements LoadCommitter {
  private static final RpcMethod<ForwardedLoad, ForwardReply> FORWARD =
      new RpcMethod<>(
          "ingest.forward", ForwardedLoad.parser(), ForwardReply.parser(), PeerLane.BULK);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMillis(200);

  private final TransactionContext context;
  private final LoadCommitter localCommitter;
  private final String ownAddress;
  private final Map<String, PeerWatchdog> watchdogs = new ConcurrentHashMap<>();

  /** {@code forwardCommitter} takes the loads that other coordinators send here. */
  public LoadForwarder(
      TransactionContext context, LoadCommitter localCommitter, LoadCommitter forwardCommitter) {
    this.context = context;
    this.localCommitter = localCommitter;
    ownAddress = context.cluster().settings().get(CoordinatorSettings.RPC_ADDRESS);
    context.cluster().peerServer().register(FORWARD, load -> receiveLoad(load, forwardCommitter));
    context.cluster().peerServer().register(PeerWatchdog.PROBE, this::answerProbe);
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    String address = chooseCoordinator(load.schema().tableId());
    if (address.equals(ownAddress)
        || (load.newKeyTime() != null && !context.getImage().supports(Feature.NEW_KEY_LOOKUP))) {
      return localCommitter.commitLoad(load);
    }
    PeerWatchdog watchdog =
        watchdogs.computeIfAbsent(address, _ -> new PeerWatchdog(context, address));
    if (!watchdog.checkHealth()) {
      return localCommitter.commitLoad(load);
    }
    Duration timeout =
        context.getRemainingTime(load.deadlineNanos()).plus(context.publishTimeout());
    return watchdog
        .watchForward(
            context
                .cluster()
                .peerClient()
                .call(address, FORWARD, ForwardedLoads.encodeLoad(load, context), timeout))
        .thenApply(ForwardedLoads::decodeResult)
        .exceptionallyCompose(thrown -> recoverForward(load, YardmasterException.from(thrown)));
  }

  /** Rendezvous hashing: when a coordinator comes or goes, only its own tables move. */
  private String chooseCoordinator(long tableId) {
    return context.cluster().health().getLiveCoordinators().stream()
        .map(CoordinatorStatus::getRpcAddress)
        .max(
            Comparator.comparingLong(
                address ->
                    HashCommon.murmurHash3(HashCommon.murmurHash3(tableId) + address.hashCode())))
        .orElse(ownAddress);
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

  private CompletableFuture<ForwardReply> receiveLoad(ForwardedLoad load, LoadCommitter committer) {
    return context
        .cluster()
        .metadata()
        .awaitImage(image -> image.journalIndex() >= load.getJournalIndex(), CATCH_UP_TIMEOUT)
        .exceptionally(
            failure -> {
              throw new YardmasterException(
                  ErrorCode.UNAVAILABLE, "This coordinator's metadata is behind", failure);
            })
        .thenComposeAsync(
            _ -> committer.commitLoad(ForwardedLoads.decodeLoad(load, context)),
            context.getRowExecutor(load.getSerializedSize()))
        .thenApply(ForwardedLoads::encodeResult);
  }

  private CompletableFuture<Probe> answerProbe(Probe probe) {
    return switch (context.cluster().health().getJournalStatus().state()) {
      case LEADER, FOLLOWER, OBSERVER -> CompletableFuture.completedFuture(probe);
      // An election must not fail the probe: every forwarded load would then be written twice.
      case NO_LEADER -> context.cluster().metadata().awaitReadBarrier().thenApply(_ -> probe);
      case RECOVERING, FAILED ->
          CompletableFuture.failedFuture(
              new YardmasterException(ErrorCode.UNAVAILABLE, "This coordinator has no master"));
    };
  }
}
