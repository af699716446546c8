package io.yardmaster.query.dispatch;

import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.List;

/** One tablet to read at its partition's visible version. */
public record TabletScan(PartitionScan partitionScan, int bucket) {
  static List<TabletScan> listTablets(List<PartitionScan> partitions) {
    List<TabletScan> tablets = new ArrayList<>(PartitionScan.countTablets(partitions));
    for (PartitionScan partition : partitions) {
      partition.buckets().forEach(bucket -> tablets.add(new TabletScan(partition, bucket)));
    }
    return tablets;
  }

  public long getPartitionId() {
    return partitionScan.partition().id();
  }

  TabletLayout getLayout() {
    return partitionScan.partition().layout();
  }

  long getTabletId() {
    return getLayout().getTabletId(bucket);
  }

  long getVersion() {
    return partitionScan.partition().getVisibleTabletVersion(bucket);
  }

  long getReplicaId(long nodeId) {
    return getLayout().getReplicaId(getLayout().findSlot(bucket, nodeId));
  }
}
