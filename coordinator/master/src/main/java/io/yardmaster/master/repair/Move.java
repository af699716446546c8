package io.yardmaster.master.repair;

import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.metadata.proto.StorageNode;

/**
 * A rebalancing step: the tablet's replica on one node is replaced by one on another.
 *
 * @param deniedPauseCount how many of its repairs have needed a pause of commits, and got none
 */
public record Move(
    TabletKey tablet,
    long sourceNodeId,
    StorageNode destination,
    MoveReason reason,
    int deniedPauseCount) {
  /**
   * About a minute of retries. From then on, the destination is so slow that only a pause lets it
   * catch up. journal/bugs/heat-tests-passed-by-seed.md has the distribution.
   */
  private static final int MAX_DENIED_PAUSE_COUNT = 60;

  public Move(TabletKey tablet, long sourceNodeId, StorageNode destination, MoveReason reason) {
    this(tablet, sourceNodeId, destination, reason, 0);
  }

  /** Returns whether the move follows measured or forecast traffic, and not stored data. */
  public boolean followsHeat() {
    return reason == MoveReason.HEAT || reason == MoveReason.EXPECTED_HEAT;
  }

  boolean mayPauseCommits() {
    return !followsHeat() || deniedPauseCount >= MAX_DENIED_PAUSE_COUNT;
  }

  Move withDeniedPause() {
    return new Move(tablet, sourceNodeId, destination, reason, deniedPauseCount + 1);
  }
}
