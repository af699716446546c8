package io.yardmaster.adoption.check;

import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * A pre-commit that stays open is copied to another redo log, and the one that an earlier manifest
 * names is dropped. This finds the copy on the nodes, by the id of its stream.
 */
record RelocatedRowFinder(StorageTier tier, RedoLogAdopter redoLogs) {

  /** Returns {@code manifest} with the copies in place of the extents that no node has. */
  MetadataImage findRows(MetadataImage manifest) {
    Map<Long, UnfinishedTransaction> missingByStreamId = new HashMap<>();
    manifest.unfinishedTransactions().values().stream()
        .filter(transaction -> !redoLogs.hasLoggedRows(transaction, manifest.cluster()))
        .forEach(lost -> missingByStreamId.put(lost.getLoggedRows().getStreamId(), lost));
    MetadataImage result = manifest;
    for (StoredReplica log : redoLogs.listNewestCopies()) {
      for (long streamId :
          missingByStreamId.isEmpty()
              ? Set.<Long>of()
              : new RedoLogScanner(tier, log).listStreamIds()) {
        UnfinishedTransaction precommit = missingByStreamId.get(streamId);
        if (precommit != null && hasWholeStream(log, precommit.getLoggedRows())) {
          result = relocateRows(result, precommit, log.info());
          missingByStreamId.remove(streamId);
        }
      }
    }
    return result;
  }

  private boolean hasWholeStream(StoredReplica log, LoggedRows rows) {
    long byteCount = SharedRedoLogs.sumBytes(rows);
    return new RedoLogScanner(tier, log).readBytes(rows.getStreamId(), 0, byteCount).size()
        == byteCount;
  }

  /**
   * The nodes do not know the txn_id of a log, which only names it. No journal allocates these:
   * they descend from the highest exact JSON integer.
   */
  private static long findUnusedId(MetadataImage manifest) {
    long txnId = PrecommitRedoLogs.TABLE_ID;
    while (PrecommitRedoLogs.findIndex(manifest.cluster(), txnId) >= 0) {
      txnId--;
    }
    return txnId;
  }

  private static MetadataImage relocateRows(
      MetadataImage manifest, UnfinishedTransaction precommit, ReplicaInfo log) {
    long txnId = precommit.getStatus().getTxnId();
    PrecommitRedoLog redoLog =
        manifest.cluster().getPrecommitRedoLogsList().stream()
            .filter(listed -> listed.getPartitionId() == log.getPartitionId())
            .findAny()
            .orElseGet(
                () ->
                    SharedRedoLogs.describeAdoptedLog(
                        findUnusedId(manifest), log.getPartitionId()));
    ClusterState.Builder cluster = manifest.cluster().toBuilder();
    int index = PrecommitRedoLogs.findIndex(manifest.cluster(), redoLog.getTxnId());
    if (index < 0) {
      cluster.addPrecommitRedoLogs(-index - 1, redoLog);
    }
    UnfinishedTransaction.Builder relocated = precommit.toBuilder();
    relocated
        .getLoggedRowsBuilder()
        .clearExtents()
        .addExtentsBuilder()
        .setRedoLogTxnId(redoLog.getTxnId())
        .setVersion(log.getMaxVersion())
        .setByteCount(SharedRedoLogs.sumBytes(precommit.getLoggedRows()));
    return new MetadataImage(
        manifest.journalIndex(),
        cluster.build(),
        manifest.nodes(),
        manifest.catalog(),
        manifest.accounts(),
        manifest.partitions(),
        manifest.unfinishedTransactions().plus(txnId, relocated.build()),
        manifest.idBlocks(),
        manifest.jobs());
  }
}
