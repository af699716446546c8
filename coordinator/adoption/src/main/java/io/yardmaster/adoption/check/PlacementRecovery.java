package io.yardmaster.adoption.check;

import com.google.common.collect.Sets;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes the replicas of a partition from the nodes, where repair may have moved them. */
final class PlacementRecovery {
  private PlacementRecovery() {}

  /** A partition without tablets gets those on the nodes, whose ids ascend in bucket order. */
  static Partition recoverLayout(
      Partition partition, List<StoredReplica> replicas, Set<Long> reachedNodeIds) {
    Map<Long, List<StoredReplica>> replicasByTablet =
        replicas.stream().collect(Collectors.groupingBy(replica -> replica.info().getTabletId()));
    List<Tablet> listedTablets =
        partition.layout().getBucketCount() > 0
            ? partition.layout().getTablets()
            : replicasByTablet.keySet().stream()
                .sorted()
                .map(id -> new Tablet(id, List.of()))
                .toList();
    List<Tablet> tablets =
        IntStream.range(0, listedTablets.size())
            .mapToObj(
                bucket ->
                    recoverTablet(
                        partition,
                        bucket,
                        listedTablets.get(bucket),
                        replicasByTablet.getOrDefault(listedTablets.get(bucket).id(), List.of())))
            .toList();
    if (isPurged(partition, replicasByTablet, reachedNodeIds)) {
      tablets =
          tablets.stream()
              .map(
                  tablet ->
                      quarantineLeftovers(
                          tablet, replicasByTablet.getOrDefault(tablet.id(), List.of())))
              .toList();
    }
    return recoverCounters(partition, tablets, replicas)
        .withDefinition(partition.definition().toBuilder().setBucketCount(tablets.size()).build())
        .withLayout(new TabletLayout(0, partition.layout().getReplicationFactor(), tablets));
  }

  /**
   * Returns whether only nodes that missed a purge can have the replicas: a majority of each
   * tablet's nodes answer without one, and some tablet has none that reaches the visible version.
   */
  private static boolean isPurged(
      Partition partition,
      Map<Long, List<StoredReplica>> replicasByTablet,
      Set<Long> reachedNodeIds) {
    TabletLayout layout = partition.layout();
    boolean isLoaded =
        replicasByTablet.values().stream()
            .flatMap(List::stream)
            .anyMatch(replica -> replica.info().getMaxVersion() > Partition.INITIAL_VERSION);
    boolean isIncomplete = false;
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      List<StoredReplica> stored =
          replicasByTablet.getOrDefault(layout.getTabletId(bucket), List.of());
      Set<Long> emptyNodeIds =
          Sets.difference(
              reachedNodeIds,
              stored.stream().map(replica -> replica.node().id()).collect(Collectors.toSet()));
      if (stored.size() >= layout.getMajority(bucket)
          || !layout.hasMajority(bucket, slot -> emptyNodeIds.contains(layout.getNodeId(slot)))) {
        return false;
      }
      // A tablet that is empty in the manifest may have had a part of a later load.
      isIncomplete |= isLoaded && stored.isEmpty();
      long version = partition.getVisibleTabletVersion(bucket);
      isIncomplete |=
          version > Partition.INITIAL_VERSION
              && stored.stream()
                  .allMatch(replica -> replica.info().getContiguousVersion() < version);
    }
    return isIncomplete;
  }

  private static Tablet quarantineLeftovers(Tablet tablet, List<StoredReplica> leftovers) {
    return new Tablet(
        tablet.id(),
        tablet.replicas().stream()
            .map(
                replica ->
                    leftovers.stream().anyMatch(stored -> stored.node().id() == replica.nodeId())
                        ? replica.withState(ReplicaState.QUARANTINED)
                        : replica)
            .toList());
  }

  /**
   * Only the nodes know whether the tablets of a partition that lists none have their own counters.
   */
  private static Partition recoverCounters(
      Partition partition, List<Tablet> tablets, List<StoredReplica> replicas) {
    if (partition.layout().getBucketCount() > 0
        || replicas.stream()
            .allMatch(replica -> replica.info().getPartitionId() == partition.id())) {
      return partition;
    }
    VersionCounters counters = VersionCounters.createInitial(tablets.size());
    return partition.withCounters(counters, counters);
  }

  private static Tablet recoverTablet(
      Partition partition, int bucket, Tablet listed, List<StoredReplica> storedReplicas) {
    Map<Long, Replica> replicasByNode = new LinkedHashMap<>();
    // A listed replica that was not found has moved, unless the tablet is incomplete without it.
    if (storedReplicas.size() < partition.layout().getReplicationFactor()) {
      listed.replicas().forEach(replica -> replicasByNode.put(replica.nodeId(), replica));
    }
    for (StoredReplica stored : storedReplicas) {
      replicasByNode.put(
          stored.node().id(),
          new Replica(
              stored.info().getReplicaId(),
              stored.node().id(),
              recoverState(partition.getVisibleTabletVersion(bucket), listed, stored.info())));
    }
    return new Tablet(listed.id(), List.copyOf(replicasByNode.values()));
  }

  private static ReplicaState recoverState(long visibleVersion, Tablet listed, ReplicaInfo info) {
    if (listed
        .findReplica(info.getReplicaId())
        .filter(replica -> replica.state() == ReplicaState.QUARANTINED)
        .isPresent()) {
      return ReplicaState.QUARANTINED;
    }
    return info.getContiguousVersion() >= visibleVersion
        ? ReplicaState.VOTING
        : ReplicaState.CATCHING_UP;
  }
}
