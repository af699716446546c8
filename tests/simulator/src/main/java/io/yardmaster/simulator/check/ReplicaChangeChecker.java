package io.yardmaster.simulator.check;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionWrites;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.LongFunction;

/** Checks that a repair promotes only complete replicas, and keeps a complete majority (S9). */
record ReplicaChangeChecker(
    Scheduler scheduler,
    NodeEvidence evidence,
    LongFunction<List<PartitionWrite>> stagedWritesByTxnId) {
  void checkReplicaChange(MetadataImage before, MetadataImage image, ReplicaChange change) {
    scheduler.incrementCounter("replica change: " + change.getKindCase());
    Partition partition = image.getPartition(change.getPartitionId());
    Tablet previous = before.getPartition(partition.id()).layout().getTablet(change.getBucket());
    Tablet tablet = partition.layout().getTablet(change.getBucket());
    long visibleVersion = partition.getVisibleTabletVersion(change.getBucket());
    for (Replica voter : tablet.getVoters()) {
      scheduler.checkRule(
          previous.getVoters().contains(voter) || evidence.hasVersion(image, voter, visibleVersion),
          Rule.S9,
          "%s votes without visibleVersion=%d",
          voter,
          visibleVersion);
    }
    // No commit precedes a partition's creation, so until then a removal can lose nothing.
    scheduler.checkRule(
        !partition.created()
            || previous.getVoters().stream()
                .allMatch(voter -> tablet.findReplica(voter.id()).isPresent())
            || NodeEvidence.hasMajority(
                partition,
                tablet,
                replica -> isComplete(image, partition, change.getBucket(), replica)),
        Rule.S9,
        "A voter was removed without a complete majority in %s",
        tablet);
  }

  private boolean isComplete(
      MetadataImage image, Partition partition, int bucket, Replica replica) {
    for (long txnId : image.unfinishedTransactions().keySet()) {
      for (PartitionWrite write : stagedWritesByTxnId.apply(txnId)) {
        if (write.getPartitionId() != partition.id()
            || !PartitionWrites.includesBucket(write, bucket)) {
          continue;
        }
        long version = PartitionWrites.getTabletVersion(write, bucket);
        boolean published = version > 0 && evidence.hasVersion(image, replica, version);
        if (!published && !evidence.hasStaged(image, replica, txnId)) {
          return false;
        }
      }
    }
    return evidence.hasVersion(image, replica, partition.getVisibleTabletVersion(bucket));
  }
}
