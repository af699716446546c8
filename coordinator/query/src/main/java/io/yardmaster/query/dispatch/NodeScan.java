package io.yardmaster.query.dispatch;

import io.yardmaster.protocol.ScanReplicas;
import java.util.ArrayList;
import java.util.List;

/** The tablets that one fragment reads on one node, in the order of their stage's partitions. */
public record NodeScan(long nodeId, List<TabletScan> tablets) {
  /** Returns the node's share of each partition. */
  public List<NodeScan> splitByPartition() {
    List<NodeScan> shares = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= tablets.size(); end++) {
      if (end == tablets.size()
          || tablets.get(end).getPartitionId() != tablets.get(start).getPartitionId()) {
        shares.add(new NodeScan(nodeId, tablets.subList(start, end)));
        start = end;
      }
    }
    return shares;
  }

  /** Names the node's replica of each tablet, and the version to read. */
  public ScanReplicas toScanReplicas() {
    ScanReplicas.Builder replicas = ScanReplicas.newBuilder();
    for (TabletScan tablet : tablets) {
      replicas
          .addTabletIds(tablet.getTabletId())
          .addReplicaIds(tablet.getReplicaId(nodeId))
          .addVersions(tablet.getVersion());
    }
    return replicas.build();
  }
}
