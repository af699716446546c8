package io.yardmaster.adoption.check;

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
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes the replicas of a partition from the nodes, where repair may have moved them. */
final class PlacementRecovery {
  private PlacementRecovery() {}

  /** A partition without tablets gets those on the nodes, whose ids ascend in bucket order. */
  static Partition recoverLayout(Partition partition, List<StoredReplica> replicas) {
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
    return recoverCounters(partition, tablets, replicas)
        .withDefinition(partition.definition().toBuilder().setBucketCount(tablets.size()).build())
        .withLayout(new TabletLayout(0, partition.layout().getReplicationFactor(), tablets));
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
