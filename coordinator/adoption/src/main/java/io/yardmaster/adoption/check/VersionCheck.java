package io.yardmaster.adoption.check;

import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.check.TargetState.VersionSource;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.RowsetInfo;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Checks that the nodes hold exactly the versions of one partition that an adoption expects.
 *
 * @param unreachedDestinationCount the unreached nodes to which replicas may have moved since the
 *     manifest was written
 */
record VersionCheck(
    ObservedPartition observed,
    TargetState target,
    Set<Long> reachedNodeIds,
    int unreachedDestinationCount,
    List<Finding> findings) {

  void checkPartition() {
    if (observed.usableReplicas().isEmpty()) {
      findings.add(Kind.MISSING_VERSION.createFinding("%s has no tablets", observed));
    }
    observed.streamBuckets().forEach(this::checkTablet);
    observed.streamBuckets().forEach(this::reportLaggingReplicas);
    for (ObservedCounter counter : observed.listCounters()) {
      counter.streamUsableReplicas().forEach(replica -> checkPublishedVersions(counter, replica));
    }
    observed.unplacedReplicas().forEach(this::checkUnplacedReplica);
  }

  private void checkTablet(int bucket) {
    Partition partition = observed.partition();
    TabletLayout layout = partition.layout();
    // Replicas of a partition without loads may be missing because they were not created yet.
    boolean mayBeOutdated =
        partition.committedVersion() == Partition.INITIAL_VERSION
            ? layout.hasMajority(bucket, slot -> !reachedNodeIds.contains(layout.getNodeId(slot)))
                || (unreachedDestinationCount > layout.getReplicationFactor() / 2
                    && observed.mayHaveMajority(bucket, _ -> false))
            : observed.mayHaveMajority(bucket, _ -> false);
    if (mayBeOutdated) {
      findings.add(
          Kind.TOO_FEW_REPLICAS.createFinding(
              "tablet_id=%d of %s has %d usable replicas; the others may hold a later visible version",
              layout.getTabletId(bucket), observed, observed.usableReplicas().get(bucket).size()));
    } else if (observed.countUnusableReplicasAhead(bucket) >= observed.getReplicationMajority()) {
      findings.add(
          Kind.TOO_FEW_REPLICAS.createFinding(
              "only corrupt or quarantined replicas of tablet_id=%d of %s have a version above %d, and they are enough to have made it visible",
              layout.getTabletId(bucket), observed, partition.getCommittedTabletVersion(bucket)));
    } else if (unreachedDestinationCount > 0
        && unreachedDestinationCount + observed.countPossibleHoldersOfLaterLoad(bucket)
            >= observed.getReplicationMajority()) {
      // A node does not know that its replica is retired. The message names no tablet, so that
      // the report has it once.
      findings.add(
          Kind.TOO_FEW_REPLICAS.createFinding(
              "tablets with replication_num=%d may have moved to the %d unreached nodes after the export; their replicas on the other nodes would then be retired, and lack later loads",
              layout.getReplicationFactor(), unreachedDestinationCount));
    }
    long contiguousVersion =
        Math.max(Partition.INITIAL_VERSION, observed.getContiguousVersion(bucket));
    LongStream.rangeClosed(contiguousVersion + 1, partition.getCommittedTabletVersion(bucket))
        .filter(version -> !isObtainable(bucket, version))
        .findFirst()
        .ifPresent(
            version ->
                findings.add(
                    Kind.MISSING_VERSION.createFinding(
                        "no usable replica of tablet_id=%d of %s has published or staged version=%d. If the partition was purged since, remove its lines",
                        layout.getTabletId(bucket), observed, version)));
  }

  private void reportLaggingReplicas(int bucket) {
    TabletLayout layout = observed.partition().layout();
    long visibleVersion = observed.partition().getVisibleTabletVersion(bucket);
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      long version =
          observed
              .findReplica(bucket, slot)
              .map(replica -> replica.info().getContiguousVersion())
              .orElse(0L);
      if (version < visibleVersion && reachedNodeIds.contains(layout.getNodeId(slot))) {
        findings.add(
            Kind.NEEDS_REPAIR.createFinding(
                "the replica of tablet_id=%d on node_id=%d is %s",
                layout.getTabletId(bucket),
                layout.getNodeId(slot),
                version == 0
                    ? "missing, corrupt or quarantined"
                    : "at version=%d of %d".formatted(version, visibleVersion)));
      }
    }
  }

  private boolean isObtainable(int bucket, long version) {
    VersionSource source = target.getVersions(observed.getCounter(bucket)).get(version);
    return observed.usableReplicas().get(bucket).stream()
        .anyMatch(
            replica ->
                replica.hasPublished(version)
                    || (source != null && (source.isEmpty() || replica.hasStaged(source.txnId()))));
  }

  private void checkPublishedVersions(ObservedCounter counter, StoredReplica replica) {
    long committedVersion = counter.committedVersion();
    if (replica.info().getMaxVersion() > committedVersion) {
      findings.add(
          Kind.UNEXPLAINED_VERSION.createFinding(
              "%s has version=%d, but %s ends at version=%d",
              replica, replica.info().getMaxVersion(), observed, committedVersion));
    }
    for (RowsetInfo rowset : replica.info().getRowsetsList()) {
      VersionSource expected = target.getVersions(counter).get(rowset.getEndVersion());
      if (expected != null && rowset.getTxnId() != 0 && rowset.getTxnId() != expected.txnId()) {
        findings.add(
            Kind.UNEXPLAINED_VERSION.createFinding(
                "%s has txn_id=%d at version=%d, expected txn_id=%d",
                replica, rowset.getTxnId(), rowset.getEndVersion(), expected.txnId()));
      }
    }
  }

  private void checkUnplacedReplica(StoredReplica replica) {
    TabletLayout layout = observed.partition().layout();
    int bucket = layout.findBucket(replica.info().getTabletId());
    if (bucket < 0
        || observed.partition().getStoragePartitionId(bucket) != replica.info().getPartitionId()) {
      findings.add(
          Kind.UNKNOWN_TABLET.createFinding(
              "%s belongs to %s, which lacks that tablet", replica, observed));
    } else {
      findings.add(
          Kind.UNLISTED_REPLICA.createFinding("%s will be neither used nor dropped", replica));
      checkPublishedVersions(observed.getCounter(bucket), replica);
    }
  }
}
