package io.yardmaster.query.dispatch;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.protocol.ReplicaResult;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The nodes and replicas that failed one query, which it does not try again. Thread-safe. */
public final class ReplicaFailures {
  private final Map<Long, String> reasonsByNodeId = new ConcurrentHashMap<>();
  private final Map<Long, String> reasonsByReplicaId = new ConcurrentHashMap<>();

  void addNode(long nodeId, String reason) {
    reasonsByNodeId.put(nodeId, reason);
  }

  boolean containsNode(long nodeId) {
    return reasonsByNodeId.containsKey(nodeId);
  }

  void addReplica(ReplicaResult fault) {
    reasonsByReplicaId.put(
        fault.getReplicaId(),
        "%s, contiguousVersion=%d".formatted(fault.getStatus(), fault.getContiguousVersion()));
  }

  /** Returns why the replica in {@code slot} cannot be read, or null if it may be tried. */
  @Nullable String findReason(TabletLayout layout, int slot) {
    if (!layout.isVoting(slot)) {
      return layout.getState(slot).name();
    }
    if (reasonsByNodeId.isEmpty() && reasonsByReplicaId.isEmpty()) {
      return null;
    }
    String reason = reasonsByReplicaId.get(layout.getReplicaId(slot));
    return reason != null ? reason : reasonsByNodeId.get(layout.getNodeId(slot));
  }

  /** Returns the refusal of a query for which every replica of {@code tablet} is ruled out. */
  YardmasterException createRefusal(TabletScan tablet, MetadataImage image) {
    TabletLayout layout = tablet.getLayout();
    StringJoiner reasons = new StringJoiner("; ");
    for (int slot = layout.getFirstSlot(tablet.bucket());
        slot < layout.getEndSlot(tablet.bucket());
        slot++) {
      String address = image.getNode(layout.getNodeId(slot)).getAddress();
      reasons.add(
          address + ": " + Objects.requireNonNullElse(findReason(layout, slot), "no reply"));
    }
    Partition partition = tablet.partitionScan().partition();
    return new YardmasterException(
        ErrorCode.REPLICA_UNAVAILABLE,
        "No replica of tabletId=%d (table '%s', partition '%s') can serve version=%d: %s"
            .formatted(
                tablet.getTabletId(),
                image.getTableOf(partition).name(),
                partition.definition().getName(),
                tablet.getVersion(),
                reasons));
  }
}
