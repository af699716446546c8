package io.yardmaster.ingest.group;

import io.yardmaster.ingest.proto.Probe;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a paused or cut-off coordinator without the master, which may be that very coordinator. A
 * forward can rightly wait for its group, so silence only starts a probe, and the probe decides.
 * Thread-safe without a lock, since event loops share it with thousands of virtual threads.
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

  /** Fails each pending forward, by its number. */
  private final ConcurrentNavigableMap<Long, Consumer<Throwable>> pendingForwards =
      new ConcurrentSkipListMap<>();

  private final AtomicLong nextForwardNumber = new AtomicLong();
  private final AtomicBoolean checking = new AtomicBoolean();
  private volatile boolean healthy = true;

  PeerWatchdog(TransactionContext context, String address) {
    this.context = context;
    this.address = address;
  }

  /** Returns false from a failed probe until one succeeds, and keeps probes going meanwhile. */
  boolean checkHealth() {
    if (!healthy) {
      scheduleCheck();
    }
    return healthy;
  }

  /** Returns a copy of {@code reply} that times out early if a probe fails. */
  <T> CompletableFuture<T> watchForward(CompletableFuture<T> reply) {
    CompletableFuture<T> watched = reply.copy();
    long forwardNumber = nextForwardNumber.getAndIncrement();
    pendingForwards.put(forwardNumber, watched::completeExceptionally);
    scheduleCheck();
    return watched.whenComplete((_, _) -> pendingForwards.remove(forwardNumber));
  }

  private void scheduleCheck() {
    if (checking.compareAndSet(false, true)) {
      long firstLaterNumber = nextForwardNumber.get();
      context.loop().schedule(CHECK_INTERVAL, () -> checkPeer(firstLaterNumber));
    }
  }

  private void checkPeer(long firstLaterNumber) {
    if (!healthy || pendingForwards.lowerKey(firstLaterNumber) != null) {
      context
          .cluster()
          .peerClient()
          .call(address, PROBE, Probe.getDefaultInstance(), PROBE_TIMEOUT)
          .whenComplete((_, failure) -> finishCheck(failure == null));
    } else {
      finishCheck(/* peerHealthy= */ true);
    }
  }

  private void finishCheck(boolean peerHealthy) {

    if (healthy && !peerHealthy) {
      logger.info("The coordinator at {} failed a probe; its tables' loads commit here", address);
    }
    healthy = peerHealthy;
    checking.set(false);
    List<Consumer<Throwable>> abandoned =
        peerHealthy ? List.of() : List.copyOf(pendingForwards.values());
    if (!pendingForwards.isEmpty()) {
      scheduleCheck();
    }
    for (Consumer<Throwable> failureHandler : abandoned) {
      failureHandler.accept(
          new RpcException(
              RpcException.Reason.TIMEOUT,
              "The coordinator at %s failed a probe".formatted(address)));
    }
  }
}
