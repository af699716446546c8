package io.yardmaster.adoption.tier;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A replica as its node describes it. */
public record StoredReplica(ReachedNode node, ReplicaInfo info) {
  /** Returns them in ascending order. */
  public static Set<Long> collectStagedTxnIds(Stream<StoredReplica> replicas) {
    return replicas
        .flatMap(replica -> replica.info.getStagedTxnIdsList().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Removes and returns the partitions whose replicas all have {@code tableId}. */
  @CanIgnoreReturnValue
  public static Map<Long, List<StoredReplica>> extractTable(
      Map<Long, List<StoredReplica>> replicasByPartitionId, long tableId) {
    Map<Long, List<StoredReplica>> view =
        Maps.filterValues(
            replicasByPartitionId,
            replicas ->
                replicas.stream().allMatch(replica -> replica.info.getTableId() == tableId));
    Map<Long, List<StoredReplica>> extracted = new TreeMap<>(view);
    view.clear();
    return extracted;
  }

  public boolean hasStaged(long txnId) {
    return info.getStagedTxnIdsList().contains(txnId);
  }

  /** Above {@code contiguous_version} this needs the list of rowsets. */
  public boolean hasPublished(long version) {
    return version <= info.getContiguousVersion()
        || info.getRowsetsList().stream()
            .anyMatch(
                rowset -> rowset.getStartVersion() <= version && version <= rowset.getEndVersion());
  }

  @Override
  public String toString() {
    return "replica_id=%d of tablet_id=%d on %s"
        .formatted(info.getReplicaId(), info.getTabletId(), node.address());
  }
}
