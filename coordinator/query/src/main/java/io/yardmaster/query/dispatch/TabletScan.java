package io.yardmaster.query.dispatch;

import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.List;

/**
 * One tablet to read at its partition's visible version.
 *
 * @param layout that of the partition, or a newer one if the tablet has moved
 */
public record TabletScan(PartitionScan partitionScan, int bucket, TabletLayout layout) {
  static List<TabletScan> listTablets(List<PartitionScan> partitions) {
    List<TabletScan> tablets = new ArrayList<>(PartitionScan.countTablets(partitions));
    for (PartitionScan partition : partitions) {
      TabletLayout layout = partition.partition().layout();
      partition.buckets().forEach(bucket -> tablets.add(new TabletScan(partition, bucket, layout)));
    }
    return tablets;
  }

  public long getPartitionId() {
    return partitionScan.partition().id();
  }

  long getTabletId() {
    return layout.getTabletId(bucket);
  }

  long getVersion() {
    return partitionScan.partition().getVisibleTabletVersion(bucket);
  }

  long getReplicaId(long nodeId) {
    return layout.getReplicaId(layout.findSlot(bucket, nodeId));
  }
}
