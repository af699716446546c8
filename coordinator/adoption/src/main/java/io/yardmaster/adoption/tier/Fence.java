package io.yardmaster.adoption.tier;

import io.yardmaster.common.Epochs;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Request;
import java.util.List;

/**
 * Raises the epoch of a tier's nodes beyond the reach of their current coordinator.
 *
 * <p>The nodes are the only record of a fence: its epoch is a multiple of 2^32, and its {@code
 * master_address} is one of the new coordinators. So fencing can be repeated, an adoption can tell
 * that it has happened, and two new clusters cannot adopt under one fence. The fence's epoch
 * becomes the new journal's epoch offset (S1).
 *
 * @param coordinatorAddresses the RPC addresses of the new coordinators
 */
public record Fence(List<String> coordinatorAddresses) {

  /** Returns whether {@code node} is fenced for these coordinators. */
  public boolean isInEffect(NodeInfo node) {
    return node.getEpoch() % Epochs.FENCE_STEP == 0
        && coordinatorAddresses.contains(node.getMasterAddress());
  }

  /** Returns the epoch of the fence that is in effect, or else that of the next one. */
  public long getEpoch(ProbeResult probe) {
    NodeInfo highest = probe.getHighestEpochNode();
    return isInEffect(highest) ? highest.getEpoch() : Epochs.getNextFenceEpoch(highest.getEpoch());
  }

  /** Fences the nodes that {@code probe} reached, and returns the epoch. */
  public long fenceNodes(StorageTier tier, ProbeResult probe) {
    NodeInfo highest = probe.getHighestEpochNode();
    boolean isRepeated = isInEffect(highest);
    long epoch = getEpoch(probe);
    String masterAddress =
        isRepeated ? highest.getMasterAddress() : coordinatorAddresses.getFirst();
    tier.mapNodes(
        "Raising the epoch to " + epoch,
        probe.nodes(),
        node -> {
          HeartbeatRequest.Builder heartbeat =
              HeartbeatRequest.newBuilder()
                  .setIncarnationId(node.info().getIncarnationId())
                  .setMasterAddress(masterAddress);
          return tier.callNode(node, Request.newBuilder().setEpoch(epoch).setHeartbeat(heartbeat));
        });
    return epoch;
  }
}
