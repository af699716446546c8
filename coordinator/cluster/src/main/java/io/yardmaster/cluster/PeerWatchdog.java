package io.yardmaster.cluster;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.Probe;
import io.yardmaster.common.EventLoop;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a paused or cut-off coordinator without the master, which may be that very coordinator. A
 * call can rightly take long, so a late reply only starts a probe, and the probe decides.
 * Thread-safe without a lock, since event loops share it with thousands of virtual threads.
 */
final class PeerWatchdog {
  /** The method keeps the name under which release 0.1.0 answers it (S14). */
  static final RpcMethod<Probe, Probe> PROBE =
      new RpcMethod<>("ingest.probe", Probe.parser(), Probe.parser());

  private static final Logger logger = LoggerFactory.getLogger(PeerWatchdog.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  /** Above the pauses of a busy coordinator, since a false alarm commits loads on two. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(700);

  /** Exceeds a jumbo frame. */
  private static final Probe PADDED_PROBE =
      Probe.newBuilder().setPadding(ByteString.copyFrom(new byte[10_000])).build();

  private final PeerClient client;
  private final EventLoop loop;
  private final String address;
  private final Consumer<String> failureListener;

  /** Fails each pending call, by its number. */
  private final ConcurrentNavigableMap<Long, Consumer<Throwable>> pendingCalls =
      new ConcurrentSkipListMap<>();

  private final AtomicLong nextCallNumber = new AtomicLong();
  private final AtomicBoolean checking = new AtomicBoolean();
  private volatile boolean healthy = true;
  private volatile boolean isSuspect;
  private volatile long lastReplyNanos;

  /** The connection that broke under a call, until it has carried {@link #PADDED_PROBE}. */
  private final AtomicReference<@Nullable PeerTrafficClass> brokenConnection =
      new AtomicReference<>();

  /** {@code failureListener} gets {@code address} whenever the peer stops being healthy. */
  PeerWatchdog(
      PeerClient client, EventLoop loop, String address, Consumer<String> failureListener) {
    this.failureListener = failureListener;
    this.client = client;
    this.loop = loop;
    this.address = address;
    lastReplyNanos = loop.nanoTime() - PROBE_TIMEOUT.toNanos();
  }

  /** Returns false from a failed probe until one succeeds, and keeps probes going meanwhile. */
  boolean checkHealth() {
    if (!healthy) {
      scheduleCheck();
    }
    return healthy && !isSuspect;
  }

  /** Probes the peer at once. Until its answer it gets no new work, but its calls continue. */
  void suspectPeer() {
    isSuspect = true;
    client
        .call(address, PROBE, Probe.getDefaultInstance(), PROBE_TIMEOUT)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                healthy = false;
              }
              isSuspect = false;
            });
  }

  /** Returns a copy of {@code reply} that times out early if a probe fails. */
  <T> CompletableFuture<T> watchCall(CompletableFuture<T> reply, PeerTrafficClass trafficClass) {
    CompletableFuture<T> watched = reply.copy();
    long callNumber = nextCallNumber.getAndIncrement();
    pendingCalls.put(callNumber, watched::completeExceptionally);
    scheduleCheck();
    return watched.whenComplete(
        (_, failure) -> {
          pendingCalls.remove(callNumber);
          if (failure == null) {
            lastReplyNanos = loop.nanoTime();
          } else if (Throwables.getRootCause(failure) instanceof RpcException cause
              && cause.getReason() == RpcException.Reason.CONNECTION_LOST) {
            brokenConnection.set(trafficClass);
            scheduleCheck();
          }
        });
  }

  private void scheduleCheck() {
    if (checking.compareAndSet(false, true)) {
      long firstLaterNumber = nextCallNumber.get();
      loop.schedule(CHECK_INTERVAL, () -> checkPeer(firstLaterNumber));
    }
  }

  private void checkPeer(long firstLaterNumber) {
    PeerTrafficClass trafficClass = brokenConnection.get();
    if (trafficClass != null) {
      RpcMethod<Probe, Probe> method =
          new RpcMethod<>(PROBE.name(), Probe.parser(), Probe.parser(), trafficClass);
      client
          .call(address, method, PADDED_PROBE, PROBE_TIMEOUT)
          .whenComplete(
              (_, failure) -> {
                if (failure == null) {
                  brokenConnection.compareAndSet(trafficClass, null);
                }
                finishCheck(failure == null);
              });
    } else if (!healthy || pendingCalls.lowerKey(firstLaterNumber) != null) {
      long startNanos = loop.nanoTime();
      client
          .call(address, PROBE, Probe.getDefaultInstance(), PROBE_TIMEOUT)
          .whenComplete(
              (_, failure) ->
                  finishCheck(failure == null || (healthy && isOnlyLate(failure, startNanos))));
    } else {
      finishCheck(/* peerHealthy= */ true);
    }
  }

  /**
   * Returns whether a probe has timed out while the peer answered other calls, or while this
   * process was stalled itself. Moving the tables of a busy peer would only add to the work of
   * both.
   */
  private boolean isOnlyLate(Throwable failure, long startNanos) {
    long timeoutNanos = PROBE_TIMEOUT.toNanos();
    return Throwables.getRootCause(failure) instanceof RpcException cause
        && cause.getReason() == RpcException.Reason.TIMEOUT
        && (lastReplyNanos - startNanos > timeoutNanos / 2
            || loop.nanoTime() - startNanos > timeoutNanos + CHECK_INTERVAL.toNanos());
  }

  private void finishCheck(boolean peerHealthy) {

    if (healthy && !peerHealthy) {
      failureListener.accept(address);
      logger.info(
          "The coordinator at {} failed a probe; this one does the work for its tables", address);
    }
    healthy = peerHealthy;
    checking.set(false);
    List<Consumer<Throwable>> abandoned =
        peerHealthy ? List.of() : List.copyOf(pendingCalls.values());
    if (!pendingCalls.isEmpty()) {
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
