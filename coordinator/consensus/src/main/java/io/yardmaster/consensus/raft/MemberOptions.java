package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.option.NodeOptions;

/** The library's options, extended with the member's transport and its varying election timeout. */
final class MemberOptions extends NodeOptions {
  private final RaftRequestSender sender;
  private final ElectionTimer electionTimer;

  MemberOptions(RaftRequestSender sender, ElectionTimer electionTimer) {
    this.sender = sender;
    this.electionTimer = electionTimer;
  }

  RaftRequestSender getSender() {
    return sender;
  }

  @Override
  public int getElectionTimeoutMs() {
    return electionTimer.getTimeoutMillis();
  }

  /**
   * Reads use no lease, so a leader may wait for a majority as long as its followers wait for it.
   */
  @Override
  public int getLeaderLeaseTimeoutMs() {
    return getElectionTimeoutMs();
  }
}
