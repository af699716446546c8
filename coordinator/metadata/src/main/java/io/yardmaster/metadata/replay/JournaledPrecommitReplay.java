package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lets exactly one transaction commit the rows of each of the {@link JournaledPrecommits}. */
record JournaledPrecommitReplay(MetadataDelta delta) {

  void checkFeatureLevel(Commit commit) {
    if (!commit.getRows().isEmpty() || JournaledPrecommits.isSecondPhase(commit)) {
      delta.toImage().requireFeature(Feature.JOURNALED_PRECOMMITS, "A journaled pre-commit");
    }
  }

  /** Returns the labels of a second phase whose pre-commits no longer await one. */
  List<LabelStatus> findDecidedLabels(Commit commit) {
    return commit.getLabelsList().stream()
        .filter(label -> !JournaledPrecommits.isJournaled(getUnfinished(label.getPrecommitTxnId())))
        .map(
            label ->
                LabelStatus.newBuilder()
                    .setLabel(label.getLabel())
                    .setTxnId(label.getPrecommitTxnId())
                    .setState(
                        delta.transactionStore.getTransaction(label.getPrecommitTxnId()).getState())
                    .build())
        .toList();
  }

  /**
   * Returns whether a second phase wrote as many rows to each partition as its pre-commits hold.
   */
  boolean hasMatchingRowCounts(Commit commit) {
    return sumRowCounts(
            commit.getPartitionsList().stream().filter(write -> !Companions.isSegmentWrite(write)))
        .equals(
            sumRowCounts(
                commit.getLabelsList().stream()
                    .flatMap(label -> listUnpurgedWrites(label.getPrecommitTxnId()).stream())));
  }

  /** Refuses a {@code CommitPrecommitted} that would assign a version to rows that no node has. */
  void requireNoUnwrittenRows(long txnId) {
    require(
        !JournaledPrecommits.isJournaled(getUnfinished(txnId))
            || listUnpurgedWrites(txnId).isEmpty(),
        ErrorCode.INVALID_TRANSACTION_STATE,
        "Cannot commit txnId=%d without writing its journaled rows",
        txnId);
  }

  /** Commits the pre-commits of a second phase whose own transaction has just committed. */
  void commitPrecommits(Commit commit) {
    long sharedTxnId = commit.getTxnId();
    List<Long> txnIds = Lists.transform(commit.getLabelsList(), LoadLabel::getPrecommitTxnId);
    for (long txnId : txnIds) {
      TransactionStatus status =
          getUnfinished(txnId).getStatus().toBuilder()
              .setState(TransactionState.COMMITTED)
              .setSharedTxnId(sharedTxnId)
              .setTimeMillis(delta.timeMillis)
              .setJournalIndex(delta.journalIndex)
              .clearPartitions()
              .addAllPartitions(listUnpurgedWrites(txnId))
              .build();
      new SumBoundReplay(delta).commitPrecommitted(status);
      new PrecommitRedoLogReplay(delta).removeTransaction(txnId);
      delta.writeTransactionStore(transactionStore -> transactionStore.putDecision(status));
    }
    delta.putTransaction(
        getUnfinished(sharedTxnId).toBuilder().addAllPrecommitTxnIds(txnIds).build());
  }

  private List<PartitionWrite> listUnpurgedWrites(long txnId) {
    return getUnfinished(txnId).getStatus().getPartitionsList().stream()
        .filter(write -> delta.partitions.containsKey(write.getPartitionId()))
        .toList();
  }

  private UnfinishedTransaction getUnfinished(long txnId) {
    return delta.transactions.getOrDefault(txnId, UnfinishedTransaction.getDefaultInstance());
  }

  private static Map<Long, Long> sumRowCounts(Stream<PartitionWrite> writes) {
    return writes.collect(
        Collectors.toMap(PartitionWrite::getPartitionId, PartitionWrite::getRowCount, Long::sum));
  }
}
