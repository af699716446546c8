package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.core.BallotBox;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The library's node, with the access to its internals that two of its defects require. */
final class RaftNode extends NodeImpl {
  RaftNode(String groupId, PeerId serverId) {
    super(groupId, serverId);
  }

  /** Returns whether the node's write lock was free at some time within {@code timeout}. */
  boolean awaitUnlocked(Duration timeout) throws InterruptedException {
    if (!readLock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return false;
    }
    readLock.unlock();
    return true;
  }

  /**
   * Lowers an observer's commit index to {@code snapshotIndex}. With one voter, the library starts
   * it at the end of the log, and applies nothing until the leader's has passed that. Call it after
   * {@link #init} and before the first request.
   */
  void resetCommitIndex(long snapshotIndex) {
    try {
      Field ballotBox = NodeImpl.class.getDeclaredField("ballotBox");
      Field commitIndex = BallotBox.class.getDeclaredField("lastCommittedIndex");
      ballotBox.setAccessible(true);
      commitIndex.setAccessible(true);
      commitIndex.setLong(ballotBox.get(this), snapshotIndex);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This version of SOFAJRaft has no BallotBox.lastCommittedIndex", e);
    }
  }
}
