package io.yardmaster.master.catalog;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Refuses a decommission that could never end. Replay counts the nodes without their state. */
final class DecommissionCheck {
  private DecommissionCheck() {}

  /** Throws unless the usable nodes of {@code image}, the result of {@code command}, suffice. */
  static void checkRemainingNodes(Command command, MetadataImage image, NodeMonitor nodes) {
    if (!command.hasDecommissionNodes() || command.getDecommissionNodes().getCancel()) {
      return;
    }
    List<StorageNode> remaining =
        image.nodes().values().stream().filter(node -> !node.getDecommissioning()).toList();
    List<String> unusableAddresses =
        remaining.stream()
            .filter(node -> node.getIncarnationId().isEmpty() || nodes.isExpired(node.getId()))
            .map(StorageNode::getAddress)
            .toList();
    int usableCount = remaining.size() - unusableAddresses.size();
    Map<Long, Integer> factorsByTableId = new HashMap<>();
    for (Partition partition : image.partitions().values()) {
      if (partition.definition().getReplicationFactor() > usableCount) {
        factorsByTableId.put(partition.tableId(), partition.definition().getReplicationFactor());
      }
    }
    for (Table table : image.catalog().tables().values()) {
      int factor =
          factorsByTableId.getOrDefault(table.id(), table.definition().getReplicationFactor());
      if (factor > usableCount) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "Cannot remove the backends: %d would remain, but table '%s' has replication_num=%d. The backends %s do not count, because they have never answered or have been dead for dead_node_grace_period"
                .formatted(usableCount, table.name(), factor, unusableAddresses));
      }
    }
  }
}
