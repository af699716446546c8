package io.yardmaster.adoption.tier;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the replicas of nodes. Schemas and rowsets would exceed the frame size limit, so a second
 * round fetches them only where a check needs them: for replicas that are ahead of the manifest,
 * and for one replica of each table on each node.
 */
public record ReplicaLister(StorageTier tier, MetadataImage manifest) {
  // With these bounds a reply stays below 16 MiB for tables of up to 4,000 columns.
  private static final int MAX_REPLICAS_PER_CALL = 128;
  private static final int MAX_ROWSETS_PER_CALL = 50_000;

  /** Returns the replicas by partition id. */
  public Map<Long, List<StoredReplica>> listReplicas(List<ReachedNode> nodes) {
    return tier.mapNodes("Listing the replicas", nodes, this::listNodeReplicas).stream()
        .flatMap(Collection::stream)
        .collect(Collectors.groupingBy(replica -> replica.info().getPartitionId()));
  }

  private Collection<StoredReplica> listNodeReplicas(ReachedNode node) {
    List<ReplicaInfo> summaries = fetchReplicas(node, GetReplicasRequest.newBuilder().setAll(true));
    Map<Long, StoredReplica> replicasByTablet = new HashMap<>();
    for (ReplicaInfo info : Iterables.concat(summaries, fetchDetails(node, summaries))) {
      replicasByTablet.put(info.getTabletId(), new StoredReplica(node, info));
    }
    return replicasByTablet.values();
  }

  private List<ReplicaInfo> fetchDetails(ReachedNode node, List<ReplicaInfo> summaries) {
    // The replica with the highest id is the most likely to have columns that were added later.
    Map<Long, ReplicaInfo> schemaSamples =
        summaries.stream()
            .collect(
                Collectors.toMap(
                    ReplicaInfo::getTableId,
                    Function.identity(),
                    BinaryOperator.maxBy(Comparator.comparingLong(ReplicaInfo::getReplicaId))));
    List<ReplicaInfo> selected =
        Stream.concat(schemaSamples.values().stream(), summaries.stream().filter(this::isAhead))
            .distinct()
            .toList();
    int maxRowsetCount =
        selected.stream().mapToInt(ReplicaInfo::getRowsetCount).reduce(1, Math::max);
    List<ReplicaInfo> details = new ArrayList<>();
    for (List<ReplicaInfo> batch :
        Lists.partition(
            selected,
            Math.clamp(MAX_ROWSETS_PER_CALL / maxRowsetCount, 1, MAX_REPLICAS_PER_CALL))) {
      details.addAll(
          fetchReplicas(
              node,
              GetReplicasRequest.newBuilder()
                  .addAllTabletIds(Lists.transform(batch, ReplicaInfo::getTabletId))
                  .setIncludeSchema(true)
                  .setIncludeRowsets(true)));
    }
    return details;
  }

  private boolean isAhead(ReplicaInfo replica) {
    Partition partition = manifest.partitions().get(replica.getPartitionId());
    return partition != null && replica.getMaxVersion() > partition.visibleVersion();
  }

  private List<ReplicaInfo> fetchReplicas(ReachedNode node, GetReplicasRequest.Builder request) {
    return tier.callNode(node, Request.newBuilder().setGetReplicas(request))
        .getGetReplicas()
        .getReplicasList();
  }
}
