package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * A tablet in which a transaction has a rowset.
 *
 * @param version the rowset's tablet version, or 0 before the transaction commits
 */
public record WrittenTablet(Partition partition, int bucket, long version) {
  /** Returns them in partition and bucket order, without those of purged partitions. */
  public static List<WrittenTablet> listTablets(
      MetadataImage image, TransactionStatus transaction) {
    List<WrittenTablet> tablets = new ArrayList<>();
    for (PartitionWrite write : transaction.getPartitionsList()) {
      Partition partition = image.partitions().get(write.getPartitionId());
      // An aborted transaction keeps the invalid buckets for which replay refused it.
      if (partition != null && partition.acceptsBuckets(write)) {
        for (int bucket : partition.listWrittenBuckets(write)) {
          tablets.add(
              new WrittenTablet(
                  partition, bucket, PartitionWrites.getTabletVersion(write, bucket)));
        }
      }
    }
    return tablets;
  }

  public long storagePartitionId() {
    return partition.getStoragePartitionId(bucket);
  }

  public TabletLayout layout() {
    return partition.layout();
  }

  public Tablet tablet() {
    return layout().getTablet(bucket);
  }
}
