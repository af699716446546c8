package io.yardmaster.metadata;

import com.google.common.collect.Lists;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.KeyModel;
import java.util.Collections;
import java.util.Optional;

/**
 * A node copies only published rowsets (C3). So a two-phase load also publishes its write requests
 * in a hidden partition of one tablet, which repair keeps replicated like any other, and from which
 * the master repeats them to a replica that lacks the staged rowset.
 *
 * <p>These partitions are in the image, but their table is not in the catalog, so no statement can
 * name them. Replay purges one as soon as its transaction is visible or can no longer commit. The
 * table also has the {@link SharedRedoLogs}.
 */
public final class PrecommitRedoLogs {
  /** No journal allocates this id, which is the highest exact JSON integer. */
  public static final long TABLE_ID = (1L << 53) - 1;

  /** The version of a redo log's only load. */
  public static final long VERSION = Partition.INITIAL_VERSION + 1;

  private PrecommitRedoLogs() {}

  /** A previous coordinator could not take the hidden tablets back. */
  public static boolean areEnabled(MetadataImage image) {
    return image.supports(Feature.PRECOMMIT_REDO_LOGS) && image.isCutOverFinal();
  }

  public static boolean isRedoLog(Partition partition) {
    return partition.tableId() == TABLE_ID;
  }

  /** Returns the redo log of {@code txnId}, if it has one whose load is visible. */
  public static Optional<Partition> findRedoLog(MetadataImage image, long txnId) {
    int index = findIndex(image.cluster(), txnId);
    return index < 0
        ? Optional.empty()
        : Optional.ofNullable(
                image
                    .partitions()
                    .get(image.cluster().getPrecommitRedoLogs(index).getPartitionId()))
            .filter(partition -> partition.visibleVersion() == VERSION);
  }

  /** Searches the redo logs of {@code cluster} like {@link Collections#binarySearch}. */
  public static int findIndex(ClusterState cluster, long txnId) {
    return Collections.binarySearch(
        Lists.transform(cluster.getPrecommitRedoLogsList(), PrecommitRedoLog::getTxnId), txnId);
  }

  public static Table createTable(int replicationFactor) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder()
            .setKeyModel(KeyModel.DUPLICATE)
            .setKeyColumnCount(2)
            .addAllColumns(PrecommitRedoLogFormat.COLUMNS)
            .setReplicationFactor(replicationFactor);
    return new Table(
        TABLE_ID,
        /* databaseId= */ 0,
        "(pre-commit backups)",
        definition.build(),
        PartitionIndex.EMPTY);
  }

  /** At the initial {@code version}, the replicas are not created yet. */
  public static Partition createPartition(
      PrecommitRedoLog redoLog, TabletLayout layout, long version) {
    return new Partition(
        redoLog.getPartitionId(),
        TABLE_ID,
        PartitionDefinition.newBuilder()
            .setName("txn_" + redoLog.getTxnId())
            .setBucketCount(1)
            .build(),
        layout,
        /* created= */ version >= VERSION,
        version,
        version,
        PartitionStatistics.EMPTY);
  }
}
