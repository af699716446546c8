package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import java.util.List;
import java.util.Optional;

/**
 * The {@link PrecommitRedoLogs} to which a coordinator appends the compressed rows of many {@link
 * JournaledPrecommits}, in ordinary transactions without labels. They are never compacted, and are
 * dropped whole. See journal/shared-precommits.md.
 *
 * <p>Each is named by a txn_id of its writer that never commits. Aborting that id, or closing its
 * id block, seals the redo log. Replay purges a sealed one with the last pre-commit that names it.
 */
public final class SharedRedoLogs {

  private SharedRedoLogs() {}

  public static boolean areEnabled(MetadataImage image) {
    return image.supports(Feature.SHARED_REDO_LOGS) && image.isCutOverFinal();
  }

  public static Optional<PrecommitRedoLog> findRedoLog(
      ClusterState cluster, LoggedRows.Extent extent) {
    int index = PrecommitRedoLogs.findIndex(cluster, extent.getRedoLogTxnId());
    return index < 0
        ? Optional.empty()
        : Optional.of(cluster.getPrecommitRedoLogs(index)).filter(PrecommitRedoLog::getIsShared);
  }

  public static Optional<Partition> findPartition(MetadataImage image, LoggedRows.Extent extent) {
    return findRedoLog(image.cluster(), extent)
        .map(redoLog -> image.partitions().get(redoLog.getPartitionId()));
  }

  /** Returns whether {@code rows} has extents, and each of them is in a visible version. */
  public static boolean areExtentsVisible(MetadataImage image, LoggedRows rows) {
    return rows.getExtentsCount() > 0
        && rows.getExtentsList().stream()
            .allMatch(
                extent ->
                    findPartition(image, extent)
                        .filter(partition -> partition.visibleVersion() >= extent.getVersion())
                        .isPresent());
  }

  /** Returns the txn_ids of the pre-commits that have an extent in {@code partitionId}. */
  public static List<Long> listPrecommitIds(MetadataImage image, long partitionId) {
    return image.unfinishedTransactions().values().stream()
        .filter(
            precommit ->
                precommit.getLoggedRows().getExtentsList().stream()
                    .flatMap(extent -> findRedoLog(image.cluster(), extent).stream())
                    .anyMatch(redoLog -> redoLog.getPartitionId() == partitionId))
        .map(precommit -> precommit.getStatus().getTxnId())
        .toList();
  }

  /** Its writer is gone, so it is sealed. An import counts its references. */
  public static PrecommitRedoLog describeAdoptedLog(long txnId, long partitionId) {
    return PrecommitRedoLog.newBuilder()
        .setTxnId(txnId)
        .setPartitionId(partitionId)
        .setIsShared(true)
        .setIsSealed(true)
        .build();
  }

  /** Returns the size of the stream. */
  public static long sumBytes(LoggedRows rows) {
    return rows.getExtentsList().stream().mapToLong(LoggedRows.Extent::getByteCount).sum();
  }
}
