package io.yardmaster.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A replica with its partition and tablet. */
public record PlacedReplica(Partition partition, int bucket, Replica replica) {
  /** Returns the replicas in partition and bucket order. */
  public static List<PlacedReplica> listReplicas(List<Partition> partitions) {
    List<PlacedReplica> replicas = new ArrayList<>();
    for (Partition partition : partitions) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        for (Replica replica : partition.layout().getTablet(bucket).replicas()) {
          replicas.add(new PlacedReplica(partition, bucket, replica));
        }
      }
    }
    return replicas;
  }

  public long tabletId() {
    return partition.layout().getTabletId(bucket);
  }

  /** Returns the version at which queries scan the replica. */
  public long visibleVersion() {
    return partition.getVisibleTabletVersion(bucket);
  }

  public static Map<Long, List<PlacedReplica>> groupByNode(List<PlacedReplica> replicas) {
    return replicas.stream()
        .collect(Collectors.groupingBy(placement -> placement.replica().nodeId()));
  }
}
