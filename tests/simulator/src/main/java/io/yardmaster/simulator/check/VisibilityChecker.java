package io.yardmaster.simulator.check;

import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.HashSet;
import java.util.Set;

/** Checks that versions become visible in order, atomically and on a majority (S6). */
final class VisibilityChecker {
  private final Scheduler scheduler;
  private final NodeEvidence evidence;
  private final Set<Long> txnIdsWithVisibleSegments = new HashSet<>();

  VisibilityChecker(Scheduler scheduler, NodeEvidence evidence) {
    this.scheduler = scheduler;
    this.evidence = evidence;
  }

  void checkVisibleVersions(MetadataImage before, MetadataImage image) {
    for (Partition partition : image.partitions().values()) {
      Partition previous = before.partitions().get(partition.id());
      long previousVersion =
          previous == null ? Partition.INITIAL_VERSION : previous.visibleVersion();
      long version = partition.visibleVersion();
      if (version != previousVersion) {
        scheduler.checkRule(
            version == previousVersion + 1,
            Rule.S6,
            "partitionId=%d went from visibleVersion=%d to %d",
            partition.id(),
            previousVersion,
            version);
      }
      if (previous != null) {
        checkTabletVersions(image, previous, partition);
      }
    }
  }

  private void checkTabletVersions(MetadataImage image, Partition previous, Partition partition) {
    for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
      long previousVersion = previous.getVisibleTabletVersion(bucket);
      long version = partition.getVisibleTabletVersion(bucket);
      if (version != previousVersion) {
        Tablet tablet = partition.layout().getTablet(bucket);
        scheduler.checkRule(
            version == previousVersion + 1
                && NodeEvidence.hasMajority(
                    partition, tablet, replica -> evidence.hasVersion(image, replica, version)),
            Rule.S6,
            "version=%d became visible after version=%d without a majority of %s",
            version,
            previousVersion,
            tablet);
      }
    }
  }

  void checkAtomicVisibility(MetadataImage image, Visible record, TransactionStatus decision) {
    long txnId = record.getTxnId();
    boolean hadVisibleSegments = txnIdsWithVisibleSegments.remove(txnId);
    for (PartitionWrite write : decision.getPartitionsList()) {
      Partition partition = image.partitions().get(write.getPartitionId());
      if (partition == null) {
        continue;
      }
      long excess = partition.visibleVersion() - write.getVersion();
      // Only a segment that an earlier record has made visible may have gone on since.
      boolean isExpected =
          Companions.isSegment(partition)
              ? (hadVisibleSegments ? excess >= 0 : excess == 0)
              : (record.getSegmentsOnly() ? excess < 0 : excess == 0);
      scheduler.checkRule(
          isExpected,
          Rule.S6,
          "After %s, visibleVersion=%d does not match %s",
          record,
          partition.visibleVersion(),
          write);
    }
    if (record.getSegmentsOnly()) {
      txnIdsWithVisibleSegments.add(txnId);
      scheduler.incrementCounter("visible: segments only");
    }
  }
}
