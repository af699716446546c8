package io.yardmaster.ingest.group;

import io.yardmaster.ingest.proto.Probe;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a paused or cut-off coordinator without the master, which may be that very coordinator. A
 * forward can rightly wait for its group, so silence only starts a probe, and the probe decides.
 * Thread-safe.
 */
final class PeerWatchdog {
  static final RpcMethod<Probe, Probe> PROBE =
      new RpcMethod<>("ingest.probe", Probe.parser(), Probe.parser());

  private static final Logger logger = LoggerFactory.getLogger(PeerWatchdog.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Above the pauses of a busy coordinator, since a false alarm commits loads on two. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);

  private final TransactionContext context;
  private final String address;

  /** Fails each unanswered forward, by its number. */
  private final Map<Long, Consumer<Throwable>> pendingForwards = new LinkedHashMap<>();

  private long nextForwardNumber;
  private boolean checking;
  private boolean healthy = true;

  PeerWatchdog(TransactionContext context, String address) {
    this.context = context;
    this.address = address;
  }

  /** Returns false from a failed probe until one succeeds, and keeps probes going meanwhile. */
  synchronized boolean checkHealth() {
    if (!healthy) {
      scheduleCheck();
    }
    return healthy;
  }

  /** Returns a copy of {@code reply} that times out early if a probe fails. */
  <T> CompletableFuture<T> watchForward(CompletableFuture<T> reply) {
    CompletableFuture<T> watched = reply.copy();
    long forwardNumber = addForward(watched::completeExceptionally);
    return watched.whenComplete((_, _) -> removeForward(forwardNumber));
  }

  private synchronized long addForward(Consumer<Throwable> failureHandler) {
    pendingForwards.put(nextForwardNumber, failureHandler);
    nextForwardNumber++;
    scheduleCheck();
    return nextForwardNumber - 1;
  }

  private synchronized void removeForward(long forwardNumber) {
    pendingForwards.remove(forwardNumber);
  }

  private synchronized void scheduleCheck() {
    if (!checking) {
      checking = true;
      long firstLaterNumber = nextForwardNumber;
      context.loop().schedule(CHECK_INTERVAL, () -> checkPeer(firstLaterNumber));
    }
  }

  private void checkPeer(long firstLaterNumber) {
    if (needsProbe(firstLaterNumber)) {
      context
          .cluster()
          .peerClient()
          .call(address, PROBE, Probe.getDefaultInstance(), PROBE_TIMEOUT)
          .whenComplete((_, failure) -> finishCheck(failure == null));
    } else {
      finishCheck(/* peerHealthy= */ true);
    }
  }

  private synchronized boolean needsProbe(long firstLaterNumber) {
    return !healthy
        || (!pendingForwards.isEmpty()
            && pendingForwards.keySet().iterator().next() < firstLaterNumber);
  }

  private void finishCheck(boolean peerHealthy) {
    List<Consumer<Throwable>> abandoned;
    synchronized (this) {
      if (healthy && !peerHealthy) {
        logger.info("The coordinator at {} failed a probe; its tables' loads commit here", address);
      }
      healthy = peerHealthy;
      checking = false;
      abandoned = peerHealthy ? List.of() : List.copyOf(pendingForwards.values());
      if (!pendingForwards.isEmpty()) {
        scheduleCheck();
      }
    }
    for (Consumer<Throwable> failureHandler : abandoned) {
      failureHandler.accept(
          new RpcException(
              RpcException.Reason.TIMEOUT,
              "The coordinator at %s failed a probe".formatted(address)));
    }
  }
}
