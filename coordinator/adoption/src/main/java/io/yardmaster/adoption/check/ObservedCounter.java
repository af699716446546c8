package io.yardmaster.adoption.check;

import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.protocol.RowsetInfo;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One version counter of a partition, with the replicas of the buckets that it counts for. */
public record ObservedCounter(ObservedPartition observed, int firstBucket, int endBucket) {
  public long storagePartitionId() {
    return observed.partition().getStoragePartitionId(firstBucket);
  }

  long visibleVersion() {
    return observed.partition().getVisibleTabletVersion(firstBucket);
  }

  long committedVersion() {
    return observed.partition().getCommittedTabletVersion(firstBucket);
  }

  IntStream streamBuckets() {
    return IntStream.range(firstBucket, endBucket);
  }

  public Stream<StoredReplica> streamUsableReplicas() {
    return observed.usableReplicas().subList(firstBucket, endBucket).stream().flatMap(List::stream);
  }

  /** Returns the live rowsets that end above the visible version. */
  Stream<RowsetInfo> streamNewRowsets() {
    return streamUsableReplicas()
        .flatMap(replica -> replica.info().getRowsetsList().stream())
        .filter(rowset -> rowset.getEndVersion() > visibleVersion());
  }

  Set<Long> getStagedTxnIds() {
    return StoredReplica.collectStagedTxnIds(streamUsableReplicas());
  }
}
