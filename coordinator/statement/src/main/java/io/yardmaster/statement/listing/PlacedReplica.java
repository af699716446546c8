package io.yardmaster.statement.listing;

import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A replica with its partition and tablet. */
public record PlacedReplica(Partition partition, long tabletId, Replica replica) {
  /** Returns the replicas in partition and bucket order. */
  public static List<PlacedReplica> listReplicas(List<Partition> partitions) {
    List<PlacedReplica> replicas = new ArrayList<>();
    for (Partition partition : partitions) {
      for (Tablet tablet : partition.layout().getTablets()) {
        tablet
            .replicas()
            .forEach(replica -> replicas.add(new PlacedReplica(partition, tablet.id(), replica)));
      }
    }
    return replicas;
  }

  public static Map<Long, List<PlacedReplica>> groupByNode(List<PlacedReplica> replicas) {
    return replicas.stream()
        .collect(Collectors.groupingBy(placement -> placement.replica().nodeId()));
  }
}
