package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.List;
import java.util.Optional;

/**
 * A <i>companion</i> is internal data, such as an index, that the writers of a table maintain in
 * their own transactions. It is stored in <i>segments</i>: partitions that have the table's id, but
 * that no statement can name. One segment serves any number of the table's partitions.
 *
 * <p>A commit lists the companions that it has maintained. For any other, replay records a
 * <i>missed version</i> in each written partition. The companion must not be read for such a
 * partition until a job has caught up. So a writer that does not know a companion costs time, but
 * neither fails nor causes a wrong answer. journal/secondary-indexes.md has the alternatives.
 *
 * <p>A transaction's writes to segments become visible with its other writes or, if those are
 * stuck, before them. So a reader of a segment may find data of a committed version that is not yet
 * visible in its partition.
 */
public final class Companions {
  /**
   * The {@code table_id} of all segments on the nodes, which no journal allocates. It lets an
   * adoption, which rebuilds companions, recognize their replicas.
   */
  public static final long STORAGE_TABLE_ID = PrecommitRedoLogs.TABLE_ID - 1;

  private Companions() {}

  /** A previous coordinator could not take the segments back. */
  public static boolean areEnabled(MetadataImage image) {
    return image.supports(Feature.COMPANIONS) && image.isCutOverFinal();
  }

  public static boolean isSegment(Partition partition) {
    return partition.definition().getCompanionId() != 0;
  }

  public static boolean isSegmentWrite(PartitionWrite write) {
    return write.getCompanionId() != 0;
  }

  /** Returns whether the segments have the data of every committed version of the partition. */
  public static boolean isComplete(Companion companion, long partitionId) {
    return !companion.containsMissedVersions(partitionId);
  }

  /** Returns the id of the segment that a new transaction writes to. */
  public static long getWritableSegmentId(Companion companion, MetadataImage image) {
    List<Companion.Segment> segments = companion.getSegmentsList();
    // The replicas of a new segment take a moment to appear.
    return segments.reversed().stream()
        .filter(segment -> image.getPartition(segment.getPartitionId()).created())
        .findFirst()
        .orElse(segments.getLast())
        .getPartitionId();
  }

  public static Optional<Companion> findIndex(Table table, int columnId) {
    return table.companions().stream()
        .filter(companion -> companion.getIndexedColumnId() == columnId)
        .findAny();
  }

  /** Returns the indexed columns of {@code table} that are due a companion in {@code image}. */
  public static List<Integer> listColumnsWithoutIndex(Table table, MetadataImage image) {
    return table.definition().getIndexedColumnIdsList().stream()
        .filter(columnId -> areEnabled(image) && findIndex(table, columnId).isEmpty())
        .distinct()
        .toList();
  }

  /** Returns {@code transaction} with only its writes to the partitions of users. */
  public static TransactionStatus removeSegmentWrites(TransactionStatus transaction) {
    List<PartitionWrite> writes = transaction.getPartitionsList();
    return writes.stream().noneMatch(Companions::isSegmentWrite)
        ? transaction
        : transaction.toBuilder()
            .clearPartitions()
            .addAllPartitions(writes.stream().filter(write -> !isSegmentWrite(write)).toList())
            .build();
  }
}
