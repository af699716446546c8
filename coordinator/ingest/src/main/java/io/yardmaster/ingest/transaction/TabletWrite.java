package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.version.ReplicaSample;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The progress of one transaction's rowset on the replicas of one tablet. */
final class TabletWrite {
  /** One replica's rowset. */
  final class ReplicaWrite {
    final long nodeId;
    final long replicaId;
    final long visibleVersion;
    int acknowledgedItemCount;
    @Nullable YardmasterException failure;

    ReplicaWrite(long nodeId, long replicaId, long visibleVersion) {
      this.nodeId = nodeId;
      this.replicaId = replicaId;
      this.visibleVersion = visibleVersion;
    }

    long getPartitionId() {
      return partitionId;
    }

    /** Returns the columns of an index's segment, or null for those of the transaction. */
    @Nullable List<Column> getSegmentColumns() {
      return segmentColumns;
    }

    boolean isUsable() {
      return failure == null;
    }

    boolean hasItems(int count) {
      return isUsable() && acknowledgedItemCount >= count;
    }

    boolean hasAllItems() {
      return hasItems(itemCount);
    }

    ReplicaSample createSample(WriteItem item, ReplicaResult result) {
      return new ReplicaSample(
          nodeId,
          replicaId,
          result.getContiguousVersion(),
          visibleVersion - result.getContiguousVersion(),
          result.getRowsetCount(),
          result.getStatus() == Status.TOO_MANY_VERSIONS,
          item.getSerializedSize());
    }
  }

  private final long partitionId;

  private final int bucket;
  private final @Nullable List<Column> segmentColumns;

  /** The replicas at the first chunk. A later one would lack rows. */
  private final List<ReplicaWrite> replicas = new ArrayList<>(3);

  private TabletLayout layout;
  private int itemCount;
  private long rowCount;
  private boolean isAbandoned;

  TabletWrite(Partition partition, int bucket, @Nullable List<Column> segmentColumns) {
    this.segmentColumns = segmentColumns;
    this.bucket = bucket;
    partitionId = partition.id();
    layout = partition.layout();
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      ReplicaWrite replica =
          new ReplicaWrite(
              layout.getNodeId(slot),
              layout.getReplicaId(slot),
              partition.getVisibleTabletVersion(bucket));
      if (!layout.isWritable(slot)) {
        replica.failure =
            new YardmasterException(ErrorCode.REPLICA_UNAVAILABLE, "the replica is quarantined");
      }
      replicas.add(replica);
    }
  }

  /**
   * The commit needs a majority of the current voters (S4), and not of those at the first chunk.
   */
  void updateLayout(TabletLayout currentLayout) {
    layout = currentLayout;
  }

  /** Returns whether every replica is written, and a majority is left if one of them moves. */
  boolean survivesMove(Predicate<ReplicaWrite> isWritten) {
    int firstReplicaIndex = layout.getFirstReplicaIndex(bucket);
    return IntStream.range(firstReplicaIndex, layout.getEndSlot(bucket))
            .allMatch(slot -> testSlot(slot, isWritten))
        && layout.hasMajority(bucket, slot -> slot != firstReplicaIndex);
  }

  long getPartitionId() {
    return partitionId;
  }

  TabletLayout getLayout() {
    return layout;
  }

  List<ReplicaWrite> getReplicas() {
    return replicas;
  }

  /** Returns as few replicas as form a majority while all of them vote. */
  List<ReplicaWrite> listFirstMajority() {
    return replicas.subList(0, Math.min(replicas.size(), layout.getMajority(bucket)));
  }

  long getRowCount() {
    return rowCount;
  }

  int getItemCount() {
    return itemCount;
  }

  boolean isOpen() {
    return itemCount > 0;
  }

  /**
   * Returns the tablet's next items, without a replica id. Each fits one request.
   *
   * @param required whether to return an item even if {@code chunk} has no content for the tablet
   */
  List<WriteItem> createItems(Chunk chunk, boolean required, boolean last) {
    EncodedBatch batch =
        chunk instanceof Chunk.Rows rows ? rows.findBatch(partitionId, bucket) : null;
    if (batch == null) {
      WriteItem.Builder item = WriteItem.newBuilder();
      if (chunk instanceof Chunk.Deletion deletion && deletion.hasContent(partitionId, bucket)) {
        item.setDeletePredicate(deletion.getTabletPredicate(partitionId, bucket));
      }
      return required ? List.of(finishItem(item, last)) : List.of();
    }
    if (!BatchSplitter.needsSplit(batch, NodeWriter.MAX_REQUEST_BYTES)) {
      rowCount += batch.rowCount();
      return List.of(finishItem(batch.createItem(), last));
    }
    List<ColumnBatch> parts =
        BatchSplitter.splitBatch(batch.parseMessage(), NodeWriter.MAX_REQUEST_BYTES);
    List<WriteItem> items = new ArrayList<>(parts.size());
    for (ColumnBatch part : parts) {
      rowCount += part.getRowCount();
      items.add(
          finishItem(
              WriteItem.newBuilder().setBatch(part), last && items.size() == parts.size() - 1));
    }
    return items;
  }

  private WriteItem finishItem(WriteItem.Builder item, boolean last) {
    return item.setTabletId(layout.getTabletId(bucket))
        .setSequence(itemCount++)
        .setLast(last)
        .setTotalRowCount(last ? rowCount : 0)
        .build();
  }

  /** Throws if so many replicas have failed that the rest are no majority. */
  void checkMajorityPossible() {
    if (hasMajority(ReplicaWrite::isUsable)) {
      return;
    }
    ErrorCode code = ErrorCode.REPLICA_UNAVAILABLE;
    StringJoiner causes =
        new StringJoiner("; ").setEmptyValue("they were replaced during the load");
    for (ReplicaWrite replica : replicas) {
      if (replica.failure != null) {
        causes.add("nodeId=%d: %s".formatted(replica.nodeId, replica.failure.getMessage()));
        if (replica.failure.getCode() != ErrorCode.REPLICA_UNAVAILABLE) {
          code = replica.failure.getCode();
        }
      }
    }
    throw new YardmasterException(
        code,
        "Cannot write to a majority of the replicas of tabletId=%d: %s"
            .formatted(layout.getTabletId(bucket), causes));
  }

  /** Lets the transaction proceed whatever becomes of this tablet's writes. */
  void abandon() {
    isAbandoned = true;
  }

  boolean hasMajority(Predicate<ReplicaWrite> test) {
    return isAbandoned || layout.hasMajority(bucket, slot -> testSlot(slot, test));
  }

  private boolean testSlot(int slot, Predicate<ReplicaWrite> test) {
    for (ReplicaWrite replica : replicas) {
      if (replica.replicaId == layout.getReplicaId(slot)) {
        return test.test(replica);
      }
    }
    return false;
  }
}
