package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.check.TargetState.VersionSource;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.RowsetInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Derives from the nodes what has happened since an outdated manifest was written.
 *
 * <p>Only committed transactions are published (S2). So a transaction that any replica has
 * published is committed, and has to be completed on all its tablets, or queries would see a part
 * of it. One that no replica has published was never visible, and is left out as a whole.
 *
 * <p>Each version counter is recovered by itself, and only the txn_ids connect them.
 */
final class VersionRecovery {
  private final TargetState listed;
  private final Set<Long> reachedNodeIds;
  private final int unreachedNodeCount;
  private final List<Finding> findings;
  private final Map<Long, Map<Long, VersionSource>> versionsByCounter = new TreeMap<>();
  private final Set<Long> committedTxnIds = new HashSet<>();

  VersionRecovery(
      TargetState listed,
      Set<Long> reachedNodeIds,
      int unreachedNodeCount,
      List<Finding> findings) {
    this.listed = listed;
    this.reachedNodeIds = reachedNodeIds;
    this.unreachedNodeCount = unreachedNodeCount;
    this.findings = findings;
  }

  /** {@code loggedTxnIds} are later than the manifest, and a commit log has published them. */
  TargetState recoverState(Collection<Long> loggedTxnIds) {
    committedTxnIds.addAll(loggedTxnIds);
    listed
        .partitions()
        .values()
        .forEach(observed -> observed.listCounters().forEach(this::collectKnownVersions));
    Map<Long, ObservedPartition> partitions =
        new TreeMap<>(Maps.transformValues(listed.partitions(), this::recoverPartition));
    List<UnfinishedTransaction> precommitted = new ArrayList<>();
    Set<Long> lostTxnIds = new HashSet<>(listed.lostTxnIds());
    for (UnfinishedTransaction transaction : listed.transactions()) {
      TransactionStatus status = transaction.getStatus();
      if (status.getState() == TransactionState.COMMITTED
          || committedTxnIds.contains(status.getTxnId())) {
        continue;
      }
      // JournaledPrecommitRecovery decides the journaled ones.
      if (JournaledPrecommits.isJournaled(transaction)
          || listed.listPartitions(transaction).stream()
              .allMatch(observed -> isStillPrecommitted(observed, status))) {
        precommitted.add(transaction);
      } else {
        lostTxnIds.add(status.getTxnId());
        findings.add(
            Kind.LOST_PRECOMMIT.createFinding(
                "txn_id=%d was committed or aborted after the export; its label=%s becomes free",
                status.getTxnId(), status.getFirstLabel()));
      }
    }
    Set<Long> emptiedTableIds =
        listed.partitions().values().stream()
            .filter(this::isDropped)
            .map(observed -> observed.table().id())
            .collect(Collectors.toSet());
    return new TargetState(
        partitions, precommitted, versionsByCounter, lostTxnIds, emptiedTableIds);
  }

  private boolean isStillPrecommitted(ObservedPartition observed, TransactionStatus status) {
    return observed.isStagedInEveryWrittenBucket(status)
        && observed.listCounters().stream()
            .filter(counter -> counter.getStagedTxnIds().contains(status.getTxnId()))
            .allMatch(counter -> isUnpublished(counter, status.getTxnId()));
  }

  /** If two replicas disagree about a version, {@link VersionCheck} reports it. */
  private void collectKnownVersions(ObservedCounter counter) {
    Map<Long, VersionSource> versions = new TreeMap<>(listed.getVersions(counter));
    counter
        .streamNewRowsets()
        .filter(rowset -> rowset.getTxnId() != 0)
        .forEach(
            rowset ->
                versions.putIfAbsent(rowset.getEndVersion(), new VersionSource(rowset.getTxnId())));
    versions.values().forEach(source -> committedTxnIds.add(source.txnId()));
    versionsByCounter.put(counter.storagePartitionId(), versions);
  }

  private ObservedPartition recoverPartition(ObservedPartition observed) {

    if (isDropped(observed)) {
      findings.add(
          Kind.DROPPED_PARTITION.createFinding(
              "no node holds a usable replica of %s, which would become empty", observed));
      return observed.withVersions(
          Partition.INITIAL_VERSION, VersionCounters.createInitial(observed.listCounters().size()));
    }
    // The nodes do not know the logical version. It has advanced at least as far as any counter.
    Partition partition = observed.partition();
    long logicalVersion = partition.committedVersion();
    List<Long> lastVersions = new ArrayList<>();
    for (ObservedCounter counter : observed.listCounters()) {
      lastVersions.add(recoverCounter(counter));
      long addedCount = lastVersions.getLast() - counter.visibleVersion();
      logicalVersion = Math.max(logicalVersion, partition.visibleVersion() + addedCount);
    }
    // VersionCheck requires no usable majority of a partition without loads.
    if (logicalVersion == Partition.INITIAL_VERSION && observed.hasLoadedUnusableReplica()) {
      findings.add(
          Kind.TOO_FEW_REPLICAS.createFinding(
              "only corrupt or quarantined replicas hold loads of %s, which would become empty",
              observed));
    }
    return observed.withVersions(logicalVersion, VersionCounters.copyOf(lastVersions));
  }

  /** Assigns a transaction to each version that is not merged, and returns the last version. */
  private long recoverCounter(ObservedCounter counter) {
    Map<Long, VersionSource> versions =
        requireNonNull(versionsByCounter.get(counter.storagePartitionId()));
    long lastVersion =
        counter
            .streamNewRowsets()
            .mapToLong(RowsetInfo::getEndVersion)
            .reduce(counter.committedVersion(), Math::max);
    // Versions are published in any order (P2), so some may be missing below the last one.
    List<Long> gaps =
        LongStream.range(getLastMergedVersion(counter) + 1, lastVersion)
            .filter(version -> !versions.containsKey(version))
            .boxed()
            .toList();
    Set<VersionSource> knownSources = Set.copyOf(versions.values());
    List<VersionSource> staged =
        counter.getStagedTxnIds().stream()
            .map(VersionSource::new)
            .filter(source -> !knownSources.contains(source))
            .toList();
    List<VersionSource> committed =
        staged.stream()
            .filter(
                source ->
                    committedTxnIds.contains(source.txnId())
                        && isUnpublished(counter, source.txnId()))
            .toList();
    if (gaps.size() == 1 && staged.size() == 1 && committed.size() == 1) {
      versions.put(gaps.getFirst(), committed.getFirst());
      return lastVersion;
    }
    // With several candidates, nothing tells which transaction had which version.
    reportUnknownVersions(counter.observed(), gaps.size(), committed);
    gaps.forEach(version -> versions.put(version, VersionSource.EMPTY));
    for (VersionSource source : committed) {
      versions.put(++lastVersion, source);
    }
    return lastVersion;
  }

  private void reportUnknownVersions(
      ObservedPartition observed, int gapCount, List<VersionSource> committed) {
    if (gapCount > committed.size()) {
      findings.add(
          Kind.LOST_COMMIT.createFinding(
              "%s loses a committed load that no node has published. Send the loads that ended with Publish Timeout again, unless their rows are there",
              observed));
    }
    if (!committed.isEmpty() && gapCount + committed.size() > 1) {
      findings.add(
          Kind.REORDERED_LOADS.createFinding(
              "%s gets the half-published txn_ids=%s last and in this order, which may not be that of their commits",
              observed, Lists.transform(committed, VersionSource::txnId)));
    }
  }

  /**
   * Decides whether a staged transaction that no rowset of the counter names is unpublished there,
   * or has lost its name in a merge and is left over on a replica that missed its publish. A merged
   * transaction was visible in all its tablets.
   */
  private boolean isUnpublished(ObservedCounter counter, long txnId) {
    ObservedPartition observed = counter.observed();
    IntFunction<PublishEvidence> countReplicas =
        bucket -> PublishEvidence.countReplicas(observed, bucket, txnId, unreachedNodeCount);
    if (getLastMergedVersion(counter) == counter.visibleVersion()
        || observed
            .streamBuckets()
            .mapToObj(countReplicas)
            .anyMatch(PublishEvidence::provesUnpublished)) {
      return true;
    }
    if (counter.streamBuckets().mapToObj(countReplicas).noneMatch(PublishEvidence::provesVisible)) {
      findings.add(
          Kind.AMBIGUOUS_TRANSACTION.createFinding(
              "the reached replicas cannot tell whether %s contains txn_id=%d. Start the unreached nodes, and stop the decommissioned ones",
              observed, txnId));
    }
    return false;
  }

  private boolean isDropped(ObservedPartition observed) {
    return (observed.partition().committedVersion() > Partition.INITIAL_VERSION
            || observed.hasLoadedUnusableReplica())
        && observed.hasOnlyLeftovers()
        && observed.partition().layout().getTablets().stream()
            .allMatch(
                tablet ->
                    tablet.replicas().stream()
                        .map(Replica::nodeId)
                        .anyMatch(reachedNodeIds::contains));
  }

  /** Returns the manifest's visible version if no later one is merged. */
  private static long getLastMergedVersion(ObservedCounter counter) {
    return counter
        .streamNewRowsets()
        .filter(rowset -> rowset.getTxnId() == 0)
        .mapToLong(RowsetInfo::getEndVersion)
        .reduce(counter.visibleVersion(), Math::max);
  }
}
