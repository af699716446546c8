package io.yardmaster.master.repair;

import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.metadata.proto.StorageNode;

/**
 * A rebalancing step: the tablet's replica on one node is replaced by one on another.
 *
 * @param retryCount how often its repair has been interrupted
 */
public record Move(
    TabletKey tablet,
    long sourceNodeId,
    StorageNode destination,
    MoveReason reason,
    int retryCount) {
  /** From then on, the destination is so slow that only a pause lets it catch up. */
  private static final int MAX_RETRY_COUNT_WITHOUT_PAUSE = 10;

  public Move(TabletKey tablet, long sourceNodeId, StorageNode destination, MoveReason reason) {
    this(tablet, sourceNodeId, destination, reason, 0);
  }

  /** Returns whether the move follows measured or forecast traffic, and not stored data. */
  public boolean followsHeat() {
    return reason == MoveReason.HEAT || reason == MoveReason.EXPECTED_HEAT;
  }

  boolean mayPauseCommits() {
    return !followsHeat() || retryCount >= MAX_RETRY_COUNT_WITHOUT_PAUSE;
  }

  Move withRetry() {
    return new Move(tablet, sourceNodeId, destination, reason, retryCount + 1);
  }
}
