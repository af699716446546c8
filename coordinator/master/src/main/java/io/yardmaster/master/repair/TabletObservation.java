package io.yardmaster.master.repair;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.RowsetInfo;
import java.util.Map;
import java.util.Optional;

/**
 * What the nodes of one tablet answered to {@code GetReplicas}.
 *
 * @param image the image before the calls were sent
 * @param responses by node id, for the nodes that answered: the node's replica of the tablet, if
 *     any
 */
record TabletObservation(
    MetadataImage image, int bucket, Map<Long, Optional<ReplicaInfo>> responses) {
  /** Returns the state of {@code replica}, if its node answered and holds it. */
  Optional<ReplicaInfo> findInfo(Replica replica) {
    return findReplicaOnNode(replica).filter(info -> info.getReplicaId() == replica.id());
  }

  /** Returns whichever replica of the tablet is on the node of {@code replica}. */
  Optional<ReplicaInfo> findReplicaOnNode(Replica replica) {
    return responses.getOrDefault(replica.nodeId(), Optional.empty());
  }

  boolean isMissing(Replica replica) {
    return responses.containsKey(replica.nodeId()) && findInfo(replica).isEmpty();
  }

  boolean isCorrupt(Replica replica) {
    return findInfo(replica).filter(ReplicaInfo::getCorrupt).isPresent();
  }

  /** Returns the size of the largest observed replica. */
  long getMaxSizeBytes() {
    return responses.values().stream()
        .flatMap(Optional::stream)
        .mapToLong(ReplicaInfo::getSizeBytes)
        .max()
        .orElse(0);
  }

  /** Returns the size of the rowsets of {@code source} that end after {@code version}. */
  long getSizeBytesAfter(Replica source, long version) {
    return findInfo(source).orElseThrow().getRowsetsList().stream()
        .filter(rowset -> rowset.getEndVersion() > version)
        .mapToLong(RowsetInfo::getSizeBytes)
        .sum();
  }

  /** Returns whether {@code replica} was observed, and may hold its rowset of {@code write}. */
  boolean hasRowset(Replica replica, UnfinishedWrite write) {
    return findInfo(replica).filter(info -> !write.isMissingFrom(bucket, info)).isPresent();
  }

  /** Returns 0 for a replica that is unobserved or missing. */
  long getMaxVersion(Replica replica) {
    return findInfo(replica).map(ReplicaInfo::getMaxVersion).orElse(0L);
  }

  /** Returns 0 for a replica that is unobserved, missing or corrupt. */
  long getContiguousVersion(Replica replica) {
    return findInfo(replica)
        .filter(info -> !info.getCorrupt())
        .map(ReplicaInfo::getContiguousVersion)
        .orElse(0L);
  }
}
