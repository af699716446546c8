package io.yardmaster.ingest.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.ingest.transaction.TabletWrite.ReplicaWrite;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.protocol.Column;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The tablets on which one transaction has a rowset, and what the master is told about them. */
final class WrittenTablets {
  /** By partition id and bucket. */
  private final SortedMap<Long, SortedMap<Integer, TabletWrite>> tabletsByPartition =
      new TreeMap<>();

  private final List<TabletWrite> tablets = new ArrayList<>();
  private final Map<Long, List<Column>> columnsBySegmentId = new HashMap<>();

  List<TabletWrite> asList() {
    return tablets;
  }

  Set<Long> getPartitionIds() {
    return tabletsByPartition.keySet();
  }

  /** Tablets that share a version counter each need a rowset, if only an empty one (W2, P2). */
  void addTablets(Partition partition, Chunk chunk, MetadataImage image) {
    if (Companions.isSegment(partition)) {
      columnsBySegmentId.computeIfAbsent(
          partition.id(), _ -> image.getTableOf(partition).toStorageSchema().getColumnsList());
    }
    Map<Integer, TabletWrite> partitionTablets =
        tabletsByPartition.computeIfAbsent(partition.id(), _ -> new TreeMap<>());
    int lastBucket = partition.layout().getBucketCount() - 1;
    for (int bucket = 0; bucket <= lastBucket; bucket++) {
      // A commit that lists no bucket means all of them.
      boolean needsRowset =
          !partition.hasTabletCounters()
              || chunk.hasContent(partition.id(), bucket)
              || (bucket == lastBucket && partitionTablets.isEmpty());
      if (needsRowset && !partitionTablets.containsKey(bucket)) {
        TabletWrite tablet =
            new TabletWrite(partition, bucket, columnsBySegmentId.get(partition.id()));
        partitionTablets.put(bucket, tablet);
        tablets.add(tablet);
      }
    }
  }

  void updateLayouts(MetadataImage image) {
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          Partition partition = image.partitions().get(partitionId);
          if (partition != null) {
            partitionTablets.values().forEach(tablet -> tablet.updateLayout(partition.layout()));
          }
        });
  }

  /** Replay skips the writes to a segment that DROP INDEX has purged. */
  void abandonPurgedSegments(MetadataImage image) {
    for (long segmentId : columnsBySegmentId.keySet()) {
      if (isPurgedSegment(segmentId, image)) {
        requireNonNull(tabletsByPartition.get(segmentId)).values().forEach(TabletWrite::abandon);
      }
    }
  }

  private boolean isPurgedSegment(long partitionId, MetadataImage image) {
    return columnsBySegmentId.containsKey(partitionId)
        && !image.partitions().containsKey(partitionId);
  }

  boolean hasMajorities(Predicate<ReplicaWrite> test) {
    return tablets.stream().allMatch(tablet -> tablet.hasMajority(test));
  }

  /** Returns the request that keeps a majority of the replicas that pass {@code isWritten}. */
  ReplicaPins createPins(Predicate<ReplicaWrite> isWritten) {
    ReplicaPins.Builder pins =
        ReplicaPins.newBuilder()
            .addAllPartitionIds(
                Maps.filterValues(
                        tabletsByPartition,
                        partition ->
                            !partition.values().stream()
                                .allMatch(tablet -> tablet.survivesMove(isWritten)))
                    .keySet());
    tablets.stream()
        .flatMap(tablet -> tablet.getReplicas().stream())
        .filter(isWritten)
        .forEach(replica -> pins.addWrittenReplicaIds(replica.replicaId));
    return pins.build();
  }

  List<PartitionWrite> getPartitionWrites(MetadataImage image) {
    List<PartitionWrite> writes = new ArrayList<>();
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          if (isPurgedSegment(partitionId, image)) {
            writes.add(PartitionWrite.newBuilder().setPartitionId(partitionId).build());
            return;
          }
          Partition partition = PartitionGuard.getLivePartition(image, partitionId);
          PartitionWrite.Builder write =
              PartitionWrite.newBuilder()
                  .setPartitionId(partitionId)
                  .setRowCount(
                      partitionTablets.values().stream().mapToLong(TabletWrite::getRowCount).sum());
          if (partitionTablets.size() < partition.layout().getBucketCount()) {
            write.addAllBuckets(partitionTablets.keySet());
          }
          writes.add(write.build());
        });
    return writes;
  }

  /**
   * Returns the evidence for the commit, relative to {@code image}: its id limit must cover
   * partitions created during the load, so replicas added during the load are excluded one by one.
   *
   * @param incarnationIds by node id, the process that acknowledged items, or the empty string
   */
  StagedReplicas getStagedReplicas(MetadataImage image, Map<Long, ByteString> incarnationIds) {
    StagedReplicas.Builder evidence = StagedReplicas.newBuilder().setReplicaIdLimit(image.nextId());
    LongSet listedNodeIds = new LongOpenHashSet(incarnationIds.size());
    incarnationIds.forEach(
        (nodeId, incarnationId) -> {
          if (!incarnationId.isEmpty()) {
            listedNodeIds.add(nodeId.longValue());
            evidence
                .addNodeIds(nodeId)
                .addIncarnationHashes(StagedAcknowledgments.hashIncarnation(incarnationId));
          }
        });
    LongSet stagedReplicaIds = getStagedReplicaIds();
    tabletsByPartition.forEach(
        (partitionId, partitionTablets) -> {
          if (isPurgedSegment(partitionId, image)) {
            return;
          }
          TabletLayout layout = PartitionGuard.getLivePartition(image, partitionId).layout();
          for (int bucket : partitionTablets.keySet()) {
            for (int slot = layout.getFirstReplicaIndex(bucket);
                slot < layout.getEndSlot(bucket);
                slot++) {
              if (listedNodeIds.contains(layout.getNodeId(slot))
                  && !stagedReplicaIds.contains(layout.getReplicaId(slot))) {
                evidence.addExcludedReplicaIds(layout.getReplicaId(slot));
              }
            }
          }
        });
    return evidence.build();
  }

  private LongSet getStagedReplicaIds() {
    LongSet replicaIds = new LongOpenHashSet(tablets.size() * 3);
    for (TabletWrite tablet : tablets) {
      for (ReplicaWrite replica : tablet.getReplicas()) {
        if (replica.hasAllItems()) {
          replicaIds.add(replica.replicaId);
        }
      }
    }
    return replicaIds;
  }
}
