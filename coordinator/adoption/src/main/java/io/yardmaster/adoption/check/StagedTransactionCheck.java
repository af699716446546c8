package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Compares the transactions that are staged on the nodes with those that an adoption expects. */
final class StagedTransactionCheck {
  private final List<Finding> findings;

  /** By txn_id: the partitions in which a transaction without a known outcome is staged. */
  private final Map<Long, List<ObservedPartition>> unlistedTransactions = new TreeMap<>();

  StagedTransactionCheck(TargetState target, List<Finding> findings) {
    this.findings = findings;
    for (ObservedPartition observed : target.partitions().values()) {
      observed
          .getStagedTxnIds()
          .forEach(
              txnId ->
                  unlistedTransactions
                      .computeIfAbsent(txnId, _ -> new ArrayList<>())
                      .add(observed));
    }
    target.transactions().stream()
        .filter(transaction -> !JournaledPrecommits.isJournaled(transaction))
        .forEach(
            transaction ->
                checkUnfinished(transaction.getStatus(), target.listPartitions(transaction)));
    target.getCommittedTxnIds().forEach(unlistedTransactions::remove);
  }

  /**
   * A label without an unfinished transaction claims that its load is visible, and the master will
   * discard what is still staged of it. That is refuted if a majority has not published it.
   */
  void checkLabel(ExportedLabel label) {
    List<ObservedPartition> partitions = unlistedTransactions.remove(label.getTxnId());
    if (partitions == null) {
      return;
    }
    for (ObservedPartition observed : partitions) {
      if (observed
          .streamBuckets()
          .anyMatch(
              bucket ->
                  observed.hasMajority(bucket, replica -> replica.hasStaged(label.getTxnId())))) {
        findings.add(
            Kind.MISSING_VERSION.createFinding(
                "label=%s is listed as visible, but its txn_id=%d is only staged in %s",
                label.getLabel(), label.getTxnId(), observed));
      }
    }
  }

  /** Call it after the last label. */
  void reportUnlistedTransactions() {
    unlistedTransactions.forEach(
        (txnId, partitions) ->
            findings.add(
                Kind.UNLISTED_TRANSACTION.createFinding(
                    "txn_id=%d stays staged in %d partitions, such as %s",
                    txnId, partitions.size(), partitions.getFirst())));
  }

  /** {@link VersionCheck} covers the partitions that a committed transaction lists. */
  private void checkUnfinished(TransactionStatus status, List<ObservedPartition> partitions) {
    long txnId = status.getTxnId();
    Set<Long> listedIds =
        Set.copyOf(Lists.transform(status.getPartitionsList(), PartitionWrite::getPartitionId));
    for (ObservedPartition observed : unlistedTransactions.getOrDefault(txnId, List.of())) {
      if (!listedIds.contains(observed.partition().id())) {
        findings.add(
            Kind.UNEXPLAINED_VERSION.createFinding(
                "txn_id=%d is also staged in %s, which it does not list", txnId, observed));
      }
    }
    unlistedTransactions.remove(txnId);
    for (ObservedPartition observed : partitions) {
      if (status.getState() == TransactionState.PRECOMMITTED
          && !observed.isStagedInEveryWrittenBucket(status)) {
        findings.add(
            Kind.MISSING_VERSION.createFinding(
                "the pre-committed txn_id=%d is not staged in every tablet of %s",
                txnId, observed));
      }
    }
  }
}
