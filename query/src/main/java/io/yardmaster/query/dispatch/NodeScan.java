package io.yardmaster.query.dispatch;

import io.yardmaster.protocol.ScanReplicas;
import java.util.List;

/** The tablets that one fragment reads on one node, in the order of their stage's partitions. */
public record NodeScan(long nodeId, List<TabletScan> tablets) {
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
