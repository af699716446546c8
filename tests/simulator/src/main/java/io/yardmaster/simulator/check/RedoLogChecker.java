package io.yardmaster.simulator.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.Map;

/** Checks after each record that shared redo logs last exactly as long as they are needed. */
record RedoLogChecker(Scheduler scheduler) {

  void checkRecord(
      MetadataImage before, MetadataImage after, JournalRecord record, Outcome outcome) {
    Command command = record.getCommand().getCommand();
    scheduler.checkRule(
        before.supports(Feature.SHARED_REDO_LOGS)
            || !(record.getCommit().hasLoggedRows()
                || command.hasRelocateLoggedRows()
                || command.getCreatePrecommitRedoLog().getIsShared()),
        Rule.S14,
        "%s was journaled at featureLevel=%d",
        record,
        before.featureLevel());
    if (command.hasRelocateLoggedRows() && outcome.getErrorCode().isEmpty()) {
      scheduler.incrementCounter("logged pre-commit: relocated");
    }
    if (record.getCommit().hasLoggedRows()) {
      scheduler.incrementCounter("logged pre-commit: " + outcome.getTransaction().getState());
    }
    checkReferences(after);
  }

  private void checkReferences(MetadataImage image) {
    Map<Long, PrecommitRedoLog> redoLogsByTxnId =
        Maps.uniqueIndex(image.cluster().getPrecommitRedoLogsList(), PrecommitRedoLog::getTxnId);
    Multiset<Long> references = HashMultiset.create();
    for (UnfinishedTransaction transaction : image.unfinishedTransactions().values()) {
      for (LoggedRows.Extent extent : transaction.getLoggedRows().getExtentsList()) {
        references.add(extent.getRedoLogTxnId());
        PrecommitRedoLog redoLog = redoLogsByTxnId.get(extent.getRedoLogTxnId());
        scheduler.checkRule(
            redoLog != null
                && image.getPartition(redoLog.getPartitionId()).visibleVersion()
                    >= extent.getVersion(),
            Rule.S4,
            "txnId=%d is pre-committed without its %s",
            transaction.getStatus().getTxnId(),
            extent);
      }
    }
    for (PrecommitRedoLog redoLog : redoLogsByTxnId.values()) {
      int referenceCount = references.count(redoLog.getTxnId());
      scheduler.checkRule(
          redoLog.getReferenceCount() == referenceCount
              && (referenceCount > 0 || !redoLog.getIsSealed()),
          Rule.CONVERGENCE,
          "%s remains with referenceCount=%d",
          redoLog,
          referenceCount);
    }
  }
}
