package io.yardmaster.query.dispatch;

import io.yardmaster.cluster.topology.ScanMeter;
import io.yardmaster.protocol.ScanReplicas;
import java.util.ArrayList;
import java.util.List;

/** The tablets that one fragment reads on one node, in the order of their stage's partitions. */
public record NodeScan(long nodeId, List<TabletScan> tablets) {
  /** A smaller scan costs less than its call, and spreading its partition would add calls. */
  private static final long MIN_RECORDED_ROW_COUNT = 5_000;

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

  /** Divides the fragment's {@code rowCount} among its partitions, by their sizes. */
  void recordScannedRows(long rowCount, ScanMeter meter) {
    if (rowCount < MIN_RECORDED_ROW_COUNT) {
      return;
    }
    double storedRowCount = estimateStoredRows();
    for (NodeScan share : splitByPartition()) {
      meter.recordScannedRows(
          share.tablets.getFirst().getPartitionId(),
          Math.round(rowCount * share.estimateStoredRows() / storedRowCount));
    }
  }

  private double estimateStoredRows() {
    return tablets.stream()
        .mapToDouble(tablet -> Math.max(1, tablet.partitionScan().estimateRowsPerTablet()))
        .sum();
  }
}
