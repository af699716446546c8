package io.yardmaster.resultcache.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.resultcache.proto.DeltaAcknowledgment;
import io.yardmaster.resultcache.proto.SubscribeRequest;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which coordinators need which columns of the deltas of which partitions. Those of peers are
 * leases, so a lost message or a dead peer needs no other handling. Confined to the event loop,
 * except for {@link #subscribe} and {@link #listSubscribedPeers}.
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

  /** {@code columnIds} is null if the peer needs all columns. */
  private record Lease(long renewalNanos, @Nullable List<Integer> columnIds) {}

  private final DeltaContext context;
  private final Multiset<Long> localPartitionIds = ConcurrentHashMultiset.create();

  private final Map<Long, Multiset<Integer>> localColumnIdsByPartitionId = new HashMap<>();

  /** By the peer's address and the partition id. */
  private final Map<String, Map<Long, Lease>> leasesByPeer = new ConcurrentSkipListMap<>();

  private final Set<Long> unannouncedPartitionIds = new LinkedHashSet<>();

  Subscriptions(DeltaContext context) {
    this.context = context;
    context
        .cluster()
        .peerServer()
        .register(
            SUBSCRIBE,
            request -> CompletableFuture.supplyAsync(() -> addLeases(request), context.loop()));
  }

  DeltaSource.Subscription subscribe(long partitionId, List<Column> columns) {
    List<Integer> columnIds = columns.stream().map(Column::getColumnId).toList();
    boolean isFirst = localPartitionIds.add(partitionId, 1) == 0;
    context.loop().execute(() -> addColumns(partitionId, columnIds, isFirst));
    AtomicBoolean closed = new AtomicBoolean();
    return () -> {
      if (closed.compareAndSet(false, true)) {
        localPartitionIds.remove(partitionId);
        // An entry that is rebuilt needs them again, and the key index would have lost them.
        context.loop().schedule(LEASE_DURATION, () -> removeColumns(partitionId, columnIds));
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
    return Maps.filterValues(leasesByPeer, leases -> leases.containsKey(partitionId)).keySet();
  }

  /** Returns the peers with any lease, which includes those that have just stopped or paused. */
  Set<String> listRecentPeers() {
    return leasesByPeer.keySet();
  }

  /** Returns the table's columns that have a subscriber, unless some subscriber names none. */
  Optional<List<Column>> findSubscribedColumns(long partitionId) {
    Table table = context.findTable(partitionId);
    IntSet columnIds = findSubscribedColumnIds(partitionId);
    return table == null || columnIds == null
        ? Optional.empty()
        : Optional.of(
            table.definition().getColumnsList().stream()
                .map(ColumnDefinition::getColumn)
                .filter(column -> columnIds.contains(column.getColumnId()))
                .toList());
  }

  /**
   * Returns a thread-safe test of whether any subscriber needs the column with an id. The delta of
   * an upsert also needs the key, the delete marker and the sequence value.
   */
  IntPredicate findNeededColumns(long partitionId) {
    return createColumnTest(addKeyColumns(partitionId, findSubscribedColumnIds(partitionId)));
  }

  /**
   * Returns the ids of the columns that the peer at {@code address} needs, or null for all. The
   * owner of the deltas, and a peer whose lease has not arrived, need those of all subscribers.
   */
  @Nullable IntSet findPeerColumnIds(long partitionId, String address) {
    IntSet allColumnIds = findSubscribedColumnIds(partitionId);
    Lease lease = leasesByPeer.getOrDefault(address, Map.of()).get(partitionId);
    boolean isNarrow =
        allColumnIds != null
            && lease != null
            && !context.findRemoteOwner(partitionId).equals(Optional.of(address));
    return addKeyColumns(
        partitionId,
        isNarrow
            ? new IntOpenHashSet(requireNonNull(requireNonNull(lease).columnIds()))
            : allColumnIds);
  }

  /** {@code columnIds} is null for all columns. */
  static IntPredicate createColumnTest(@Nullable IntSet columnIds) {
    return columnIds == null ? _ -> true : columnIds::contains;
  }

  private @Nullable IntSet addKeyColumns(long partitionId, @Nullable IntSet columnIds) {
    Table table = context.findTable(partitionId);
    if (table == null || columnIds == null) {
      return null;
    }
    TableDefinition definition = table.definition();
    if (definition.getKeyModel() != KeyModel.DUPLICATE) {
      table.getKeyColumns().forEach(column -> columnIds.add(column.getColumnId()));
    }
    if (definition.hasDeleteMarkerColumnId()) {
      columnIds.add(definition.getDeleteMarkerColumnId());
    }
    if (definition.hasSequenceColumnId()) {
      columnIds.add(definition.getSequenceColumnId());
    }
    return columnIds;
  }

  private @Nullable IntSet findSubscribedColumnIds(long partitionId) {
    if (!context.getImage().supports(Feature.SUBSCRIBED_COLUMNS)) {
      return null;
    }
    IntSet columnIds = new IntOpenHashSet(listLocalColumnIds(partitionId));
    for (Map<Long, Lease> leases : leasesByPeer.values()) {
      Lease lease = leases.get(partitionId);
      if (lease != null) {
        if (lease.columnIds() == null) {
          return null;
        }
        columnIds.addAll(lease.columnIds());
      }
    }
    return columnIds;
  }

  /** Renews this coordinator's leases, and ends the expired ones of its peers. */
  void renewLeases() {
    sendSubscriptions(localPartitionIds.elementSet());

    long nowNanos = context.loop().nanoTime();
    for (Map<Long, Lease> leases : leasesByPeer.values()) {
      leases.values().removeIf(lease -> nowNanos - lease.renewalNanos() > LEASE_DURATION.toNanos());
    }
    leasesByPeer.values().removeIf(Map::isEmpty);
  }

  private void addColumns(long partitionId, List<Integer> columnIds, boolean isFirstSubscription) {
    if (isFirstSubscription || !listLocalColumnIds(partitionId).containsAll(columnIds)) {
      announcePartition(partitionId);
    }
    localColumnIdsByPartitionId
        .computeIfAbsent(partitionId, _ -> LinkedHashMultiset.create())
        .addAll(columnIds);
  }

  private void removeColumns(long partitionId, List<Integer> columnIds) {
    localColumnIdsByPartitionId.computeIfPresent(
        partitionId,
        (_, localIds) -> {
          Multisets.removeOccurrences(localIds, columnIds);
          return localIds.isEmpty() ? null : localIds;
        });
  }

  private Set<Integer> listLocalColumnIds(long partitionId) {
    Multiset<Integer> columnIds = localColumnIdsByPartitionId.get(partitionId);
    return columnIds == null ? Set.of() : columnIds.elementSet();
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
    SubscribeRequest.Builder builder =
        SubscribeRequest.newBuilder()
            .setSubscriberAddress(context.getOwnAddress())
            .addAllPartitionIds(partitionIds);
    if (context.getImage().supports(Feature.SUBSCRIBED_COLUMNS)) {
      for (long partitionId : builder.getPartitionIdsList()) {
        builder.addColumnsBuilder().addAllColumnIds(listLocalColumnIds(partitionId));
      }
    }
    SubscribeRequest request = builder.build();
    for (String address : context.cluster().listLivePeerAddresses()) {
      context.cluster().peerClient().call(address, SUBSCRIBE, request, RENEWAL_INTERVAL);
    }
  }

  private DeltaAcknowledgment addLeases(SubscribeRequest request) {
    long nowNanos = context.loop().nanoTime();
    Map<Long, Lease> leases =
        leasesByPeer.computeIfAbsent(
            request.getSubscriberAddress(), _ -> new ConcurrentHashMap<>());
    for (int index = 0; index < request.getPartitionIdsCount(); index++) {
      leases.put(
          request.getPartitionIds(index),
          new Lease(
              nowNanos,
              request.getColumnsCount() == 0
                  ? null
                  : request.getColumns(index).getColumnIdsList()));
    }
    return DeltaAcknowledgment.getDefaultInstance();
  }
}
