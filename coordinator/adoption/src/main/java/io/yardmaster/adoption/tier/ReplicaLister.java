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
import java.util.SortedMap;
import java.util.TreeMap;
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

  /** Returns the replicas by the id of their partition in the catalog. */
  public Map<Long, List<StoredReplica>> listReplicas(List<ReachedNode> nodes) {
    SortedMap<Long, List<StoredReplica>> replicasByStorageId =
        tier.mapNodes("Listing the replicas", nodes, this::listNodeReplicas).stream()
            .flatMap(Collection::stream)
            .collect(
                Collectors.groupingBy(
                    replica -> replica.info().getPartitionId(), TreeMap::new, Collectors.toList()));
    Map<Long, List<StoredReplica>> replicasByPartition = new TreeMap<>();
    long precedingUnusedId = 0;
    for (Map.Entry<Long, List<StoredReplica>> entry : replicasByStorageId.entrySet()) {
      long storageId = entry.getKey();
      if (!replicasByStorageId.containsKey(storageId - 1)) {
        precedingUnusedId = storageId - 1;
      }
      // A tablet with its own counter is stored under its own id, and the ids of such tablets
      // follow their partition's.
      boolean hasOwnCounter =
          entry.getValue().stream().allMatch(replica -> replica.info().getTabletId() == storageId);
      long derivedId = hasOwnCounter ? precedingUnusedId : storageId;
      Partition listed = manifest.findPartitionByStorageId(storageId);
      replicasByPartition
          .computeIfAbsent(listed == null ? derivedId : listed.id(), _ -> new ArrayList<>())
          .addAll(entry.getValue());
    }
    return replicasByPartition;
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
    Partition partition = manifest.findPartitionByStorageId(replica.getPartitionId());
    int bucket = partition == null ? -1 : partition.layout().findBucket(replica.getTabletId());
    long listedVersion =
        partition == null || bucket < 0
            ? Partition.INITIAL_VERSION
            : partition.getVisibleTabletVersion(bucket);
    return replica.getMaxVersion() > listedVersion;
  }

  private List<ReplicaInfo> fetchReplicas(ReachedNode node, GetReplicasRequest.Builder request) {
    return tier.callNode(node, Request.newBuilder().setGetReplicas(request))
        .getGetReplicas()
        .getReplicasList();
  }
}
