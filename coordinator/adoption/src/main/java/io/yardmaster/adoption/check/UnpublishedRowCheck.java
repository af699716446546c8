package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.ReplicaLister;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import java.util.List;
import java.util.Map;

/**
 * Checks the routing of committed rows that the nodes could not scan when {@code plan} was made.
 */
public record UnpublishedRowCheck(StorageTier tier, AdoptionPlan plan, boolean sampleOnly) {
  public boolean isNeeded() {
    return !listPartitions().isEmpty();
  }

  /** Call it once the committed versions are published. */
  public List<Finding> checkPartitions() {
    List<ObservedPartition> partitions = listPartitions();
    List<ReachedNode> nodes =
        partitions.stream()
            .flatMap(ObservedPartition::streamUsableReplicas)
            .map(StoredReplica::node)
            .distinct()
            .toList();
    Map<Long, List<StoredReplica>> replicas =
        new ReplicaLister(tier, plan.image()).listReplicas(nodes);
    return new RoutingCheck(tier, sampleOnly)
        .checkPartitions(
            Lists.transform(
                partitions,
                observed ->
                    ObservedPartition.joinReplicas(
                        observed.table(),
                        observed.partition(),
                        replicas.getOrDefault(observed.partition().id(), List.of()))));
  }

  private List<ObservedPartition> listPartitions() {
    return plan.target().partitions().values().stream()
        .filter(ObservedPartition::hasUnpublishedVersion)
        .toList();
  }
}
