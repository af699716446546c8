package io.yardmaster.resultcache.delta;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.yardmaster.resultcache.proto.DeltaAcknowledgment;
import io.yardmaster.resultcache.proto.SubscribeRequest;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Which coordinators need the deltas of which partitions. Those of peers are leases, so a lost
 * message or a dead peer needs no other handling. Confined to the event loop, except for {@link
 * #subscribe} and {@link #listSubscribedPeers}.
 */
final class Subscriptions {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** Outlasts a restart, so that the peers still have the deltas that a coordinator missed. */
  private static final Duration LEASE_DURATION = Duration.ofSeconds(30);

  private static final RpcMethod<SubscribeRequest, DeltaAcknowledgment> SUBSCRIBE =
      new RpcMethod<>(
          "deltas.subscribe",
          SubscribeRequest.parser(),
          DeltaAcknowledgment.parser(),
          PeerTrafficClass.BULK);

  private final DeltaContext context;
  private final Multiset<Long> localPartitionIds = ConcurrentHashMultiset.create();

  /** The time of the last renewal, by the peer's address and the partition id. */
  private final Map<String, Map<Long, Long>> renewalNanosByPeer = new ConcurrentSkipListMap<>();

  private final List<Long> unannouncedPartitionIds = new ArrayList<>();

  Subscriptions(DeltaContext context) {
    this.context = context;
    context
        .cluster()
        .peerServer()
        .register(
            SUBSCRIBE,
            request -> CompletableFuture.supplyAsync(() -> addLeases(request), context.loop()));
  }

  DeltaSource.Subscription subscribe(long partitionId) {
    if (localPartitionIds.add(partitionId, 1) == 0) {
      context.loop().execute(() -> announcePartition(partitionId));
    }
    AtomicBoolean closed = new AtomicBoolean();
    return () -> {
      if (closed.compareAndSet(false, true)) {
        localPartitionIds.remove(partitionId);
      }
    };
  }

  boolean hasLocalSubscriber(long partitionId) {
    return localPartitionIds.contains(partitionId);
  }

  boolean hasSubscriber(long partitionId) {
    return hasLocalSubscriber(partitionId) || !listSubscribedPeers(partitionId).isEmpty();
  }

  Set<String> listSubscribedPeers(long partitionId) {
    return Maps.filterValues(renewalNanosByPeer, leases -> leases.containsKey(partitionId))
        .keySet();
  }

  /** Renews this coordinator's leases, and ends the expired ones of its peers. */
  void renewLeases() {
    sendSubscriptions(localPartitionIds.elementSet());

    long nowNanos = context.loop().nanoTime();
    for (Map<Long, Long> leases : renewalNanosByPeer.values()) {
      leases.values().removeIf(renewalNanos -> nowNanos - renewalNanos > LEASE_DURATION.toNanos());
    }
    renewalNanosByPeer.values().removeIf(Map::isEmpty);
  }

  /** A query subscribes to all its partitions at once, and they share one message. */
  private void announcePartition(long partitionId) {
    if (unannouncedPartitionIds.isEmpty()) {
      context
          .loop()
          .execute(
              () -> {
                sendSubscriptions(unannouncedPartitionIds);
                unannouncedPartitionIds.clear();
              });
    }
    unannouncedPartitionIds.add(partitionId);
  }

  private void sendSubscriptions(Collection<Long> partitionIds) {
    if (partitionIds.isEmpty()) {
      return;
    }
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscriberAddress(context.getOwnAddress())
            .addAllPartitionIds(partitionIds)
            .build();
    for (String address : context.cluster().listLivePeerAddresses()) {
      context.cluster().peerClient().call(address, SUBSCRIBE, request, RENEWAL_INTERVAL);
    }
  }

  private DeltaAcknowledgment addLeases(SubscribeRequest request) {
    Long nowNanos = context.loop().nanoTime();
    Map<Long, Long> leases =
        renewalNanosByPeer.computeIfAbsent(
            request.getSubscriberAddress(), _ -> new ConcurrentHashMap<>());
    request.getPartitionIdsList().forEach(partitionId -> leases.put(partitionId, nowNanos));
    return DeltaAcknowledgment.getDefaultInstance();
  }
}
