package io.yardmaster.storagenode.store;

import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rpc.RequestException;

/** What the last accepted heartbeat assigned. Every number is 0 before the first one. */
public record NodeIdentity(long clusterId, long nodeId, long epoch, String masterAddress) {
  static final NodeIdentity UNASSIGNED = new NodeIdentity(0, 0, 0, "");

  /** Applies H1, once ids are assigned. */
  public void checkIds(long requestClusterId, long requestNodeId) {
    if (clusterId != 0 && requestClusterId != clusterId) {
      throw new RequestException(
          Status.WRONG_CLUSTER,
          "cluster_id=%d, expected %d".formatted(requestClusterId, clusterId));
    }
    if (nodeId != 0 && requestNodeId != nodeId) {
      throw new RequestException(
          Status.WRONG_NODE, "node_id=%d, expected %d".formatted(requestNodeId, nodeId));
    }
  }

  /** Applies O1 to the epoch of an order. */
  public void checkEpoch(long requestEpoch) {
    if (requestEpoch != epoch) {
      throw new RequestException(
          requestEpoch < epoch ? Status.STALE_EPOCH : Status.FUTURE_EPOCH,
          "epoch=%d, expected %d".formatted(requestEpoch, epoch));
    }
  }
}
