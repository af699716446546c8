package io.yardmaster.query.routing;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.EventLoop;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToDoubleFunction;

/**
 * Chooses between the owners of a query by their unanswered queries and their weights, so that one
 * which is paused, slow or still building an entry gets few. Thread-safe.
 */
final class OwnerSelector {
  /**
   * An owner is busier than another if it has twice as many running queries, and this many more.
   */
  private static final int MIN_RUNNING_DIFFERENCE = 4;

  /** An idle owner with a weight above two thirds keeps its callers, and so its entries. */
  private static final double MIN_WEIGHTED_DIFFERENCE = 0.5;

  /** An owner that has answered nothing for this long does no work that a hedge would repeat. */
  private static final Duration SILENCE = Duration.ofMillis(200);

  // Hedges to a responsive owner add at most this much work to an overloaded cluster.
  private static final int QUERIES_PER_HEDGE = 20;
  private static final int MAX_HEDGE_BURST = 50;

  private final String ownAddress;
  private final EventLoop clock;
  private final ToDoubleFunction<String> weights;
  private final Multiset<String> runningAddresses = ConcurrentHashMultiset.create();
  private final Map<String, Long> replyNanosByAddress = new ConcurrentHashMap<>();
  private final AtomicInteger hedgeCredit = new AtomicInteger(MAX_HEDGE_BURST * QUERIES_PER_HEDGE);

  /**
   * {@code weights} returns that of an owner's address, which is 1 unless the owner is slow or the
   * master.
   */
  OwnerSelector(String ownAddress, EventLoop clock, ToDoubleFunction<String> weights) {
    this.weights = weights;
    this.ownAddress = ownAddress;
    this.clock = clock;
  }

  /** Returns {@code owners}, of which there are one or two, in the order in which to ask them. */
  List<String> orderOwners(List<String> owners, WorkKey key, Route route) {
    hedgeCredit.updateAndGet(credit -> Math.min(credit + 1, MAX_HEDGE_BURST * QUERIES_PER_HEDGE));
    // Each coordinator has a fixed preference, and together they keep both owners' entries in use.
    boolean prefersLast =
        owners.contains(ownAddress)
            ? owners.getLast().equals(ownAddress)
            : HashCommon.murmurHash3(ownAddress.hashCode() + key.hashCode()) < 0;
    List<String> preferred = prefersLast ? owners.reversed() : owners;
    return isBusier(preferred.getFirst(), preferred.getLast(), route)
        ? preferred.reversed()
        : preferred;
  }

  /** Counts a query as running on {@code address} until {@code reply} is complete. */
  void trackQuery(String address, Route route, CompletableFuture<?> reply) {
    runningAddresses.add(address);
    route.getRunningAddresses().add(address);
    var _ =
        reply.whenComplete(
            (_, failure) -> {
              runningAddresses.remove(address);
              route.getRunningAddresses().remove(address);
              if (failure == null) {
                replyNanosByAddress.put(address, clock.nanoTime());
              }
            });
  }

  /**
   * Returns whether a query that is late on {@code address} may also go to the other owner, which
   * must not have a backlog of such queries itself.
   */
  boolean tryAcquireHedge(String address, String otherAddress, Route route) {
    if (route.getRunningAddresses().count(otherAddress) >= MIN_RUNNING_DIFFERENCE) {
      return false;
    }
    Long replyNanos = replyNanosByAddress.get(address);
    return replyNanos == null
        || clock.nanoTime() - replyNanos >= SILENCE.toNanos()
        || hedgeCredit.getAndUpdate(
                credit -> credit >= QUERIES_PER_HEDGE ? credit - QUERIES_PER_HEDGE : credit)
            >= QUERIES_PER_HEDGE;
  }

  private boolean isBusier(String address, String otherAddress, Route route) {
    Multiset<String> sameShape = route.getRunningAddresses();
    // The time until a further query would be answered, if the owners' speeds were their weights.
    double difference =
        (sameShape.count(address) + 1) / weights.applyAsDouble(address)
            - (sameShape.count(otherAddress) + 1) / weights.applyAsDouble(otherAddress);
    return Math.abs(difference) >= MIN_WEIGHTED_DIFFERENCE
        ? difference > 0
        : runningAddresses.count(address)
            >= 2 * runningAddresses.count(otherAddress) + MIN_RUNNING_DIFFERENCE;
  }
}
