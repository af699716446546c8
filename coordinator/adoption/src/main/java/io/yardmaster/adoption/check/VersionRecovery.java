package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.check.TargetState.VersionSource;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.RowsetInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Derives from the nodes what has happened since an outdated manifest was written.
 *
 * <p>Only committed transactions are published (S2). So a transaction that any replica has
 * published is committed, and has to be completed on all its tablets, or queries would see a part
 * of it. One that no replica has published was never visible, and is left out as a whole.
 */
final class VersionRecovery {
  private final TargetState listed;
  private final Set<Long> reachedNodeIds;
  private final List<Finding> findings;
  private final Map<Long, Map<Long, VersionSource>> versionsByPartition = new TreeMap<>();
  private final Set<Long> committedTxnIds = new HashSet<>();

  VersionRecovery(TargetState listed, Set<Long> reachedNodeIds, List<Finding> findings) {
    this.listed = listed;
    this.reachedNodeIds = reachedNodeIds;
    this.findings = findings;
  }

  TargetState recoverState() {
    listed.partitions().values().forEach(this::collectKnownVersions);
    Map<Long, ObservedPartition> partitions =
        new TreeMap<>(Maps.transformValues(listed.partitions(), this::recoverPartition));
    List<UnfinishedTransaction> precommitted = new ArrayList<>();
    Set<Long> lostTxnIds = new HashSet<>();
    for (UnfinishedTransaction transaction : listed.transactions()) {
      TransactionStatus status = transaction.getStatus();
      if (status.getState() == TransactionState.COMMITTED
          || committedTxnIds.contains(status.getTxnId())) {
        continue;
      }
      if (JournaledPrecommits.isJournaled(transaction)) {
        precommitted.add(transaction);
        reportPossibleCommit(transaction);
      } else if (listed.listPartitions(transaction).stream()
          .allMatch(
              observed ->
                  observed.isStagedInEveryBucket(status.getTxnId())
                      && isUnpublished(observed, status.getTxnId()))) {
        precommitted.add(transaction);
      } else {
        lostTxnIds.add(status.getTxnId());
        findings.add(
            Kind.LOST_PRECOMMIT.createFinding(
                "txn_id=%d was committed or aborted after the export; its label=%s becomes free",
                status.getTxnId(), status.getFirstLabel()));
      }
    }
    return new TargetState(partitions, precommitted, versionsByPartition, lostTxnIds);
  }

  /** A journaled pre-commit is written under another txn_id, so any later version may hold it. */
  private void reportPossibleCommit(UnfinishedTransaction precommit) {
    if (listed.listPartitions(precommit).stream()
        .flatMap(VersionRecovery::streamNewRowsets)
        .findAny()
        .isPresent()) {
      findings.add(
          Kind.AMBIGUOUS_TRANSACTION.createFinding(
              "txn_id=%d with label=%s may have committed after the export. It stays pre-committed: abort it if its rows are in the table",
              precommit.getStatus().getTxnId(), precommit.getStatus().getFirstLabel()));
    }
  }

  /** If two replicas disagree about a version, {@link VersionCheck} reports it. */
  private void collectKnownVersions(ObservedPartition observed) {
    Map<Long, VersionSource> versions = new TreeMap<>(listed.getVersions(observed));
    streamNewRowsets(observed)
        .filter(rowset -> rowset.getTxnId() != 0)
        .forEach(
            rowset ->
                versions.putIfAbsent(rowset.getEndVersion(), new VersionSource(rowset.getTxnId())));
    versions.values().forEach(source -> committedTxnIds.add(source.txnId()));
    versionsByPartition.put(observed.partition().id(), versions);
  }

  private ObservedPartition recoverPartition(ObservedPartition observed) {
    Map<Long, VersionSource> versions =
        requireNonNull(versionsByPartition.get(observed.partition().id()));
    if (isDropped(observed)) {
      findings.add(
          Kind.DROPPED_PARTITION.createFinding(
              "no node holds a replica of %s, which would become empty", observed));
      return observed.withVersion(Partition.INITIAL_VERSION);
    }
    long lastVersion =
        streamNewRowsets(observed)
            .mapToLong(RowsetInfo::getEndVersion)
            .reduce(observed.partition().committedVersion(), Math::max);
    // Versions are published in any order (P2), and nothing tells which transaction a gap was for.
    for (long version = getLastMergedVersion(observed) + 1; version < lastVersion; version++) {
      versions.putIfAbsent(version, VersionSource.FILLER);
    }
    Set<VersionSource> knownSources = Set.copyOf(versions.values());
    for (long txnId : observed.getStagedTxnIds()) {
      VersionSource source = new VersionSource(txnId);
      if (committedTxnIds.contains(txnId)
          && !knownSources.contains(source)
          && isUnpublished(observed, txnId)) {
        versions.put(++lastVersion, source);
      }
    }
    return observed.withVersion(lastVersion);
  }

  /**
   * Decides whether a staged transaction that no rowset of the partition names is unpublished
   * there, or has lost its name in a merge and is left over on a replica that missed its publish. A
   * merged transaction was visible, so that a majority has published it and only a minority has it
   * staged.
   */
  private boolean isUnpublished(ObservedPartition observed, long txnId) {
    Predicate<StoredReplica> hasStaged = replica -> replica.hasStaged(txnId);
    if (getLastMergedVersion(observed) == observed.partition().visibleVersion()
        || observed.streamBuckets().anyMatch(bucket -> observed.hasMajority(bucket, hasStaged))) {
      return true;
    }
    if (observed.streamBuckets().allMatch(bucket -> observed.mayHaveMajority(bucket, hasStaged))) {
      findings.add(
          Kind.AMBIGUOUS_TRANSACTION.createFinding(
              "only the unreached replicas can tell whether %s contains txn_id=%d",
              observed, txnId));
    }
    return false;
  }

  private boolean isDropped(ObservedPartition observed) {
    return observed.partition().committedVersion() > Partition.INITIAL_VERSION
        && observed.storedReplicaCount() == 0
        && observed.partition().layout().getTablets().stream()
            .allMatch(
                tablet ->
                    tablet.replicas().stream()
                        .map(Replica::nodeId)
                        .anyMatch(reachedNodeIds::contains));
  }

  /** Returns the manifest's visible version if no later one is merged. */
  private static long getLastMergedVersion(ObservedPartition observed) {
    return streamNewRowsets(observed)
        .filter(rowset -> rowset.getTxnId() == 0)
        .mapToLong(RowsetInfo::getEndVersion)
        .reduce(observed.partition().visibleVersion(), Math::max);
  }

  private static Stream<RowsetInfo> streamNewRowsets(ObservedPartition observed) {
    return observed.streamRowsetsAbove(observed.partition().visibleVersion());
  }
}
