package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.PeerSets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Starts ReadIndex rounds. A round must show that a majority had not left the leader's term when it
 * began (S8), for which the leader normally sends heartbeats. But with three voters, a follower and
 * the leader are a majority. Such a follower asks the leader only for its commit index, and then
 * checks that its own term is unchanged. Thread-safe.
 */
record ReadIndexRounds(
    RaftMember member,
    DurableState state,
    LeadershipTracker leadership,
    ConfirmationState confirmation) {
  /**
   * The library's name for a round without heartbeats. Safety does not depend on its lease, which
   * only decides whether the leader sends them anyway.
   */
  private static final ReadOnlyOption WITHOUT_HEARTBEATS = ReadOnlyOption.ReadOnlyLeaseBased;

  private static final int MAX_VOTERS_WITH_MAJORITY_OF_TWO = 3;

  /** Completes once the round's index is applied here. */
  CompletableFuture<Void> startRound() {
    Optional<Leader> leader = leadership.getLeader();
    return leader
        .filter(this::formsMajorityWith)
        .map(this::startRoundWithoutHeartbeats)
        .orElseGet(this::startRoundWithHeartbeats)
        .thenRun(() -> checkConfirmed(leader));
  }

  /** Another leader gives a read index only once the journal is confirmed. */
  private void checkConfirmed(Optional<Leader> leaderAtStart) {
    if (confirmation.isUnconfirmed() && leaderAtStart.filter(this::isFollowing).isPresent()) {
      confirmation.confirmJournal();
    }
    confirmation.checkConfirmed();
  }

  private boolean isFollowing(Leader leader) {
    return state.getMember().getTerm() == leader.term()
        && !leader.address().equals(PeerSets.getAddress(member.node().getServerId()));
  }

  private CompletableFuture<Void> startRoundWithHeartbeats() {
    return member.startReadIndex(ReadOnlyOption.ReadOnlySafe);
  }

  /**
   * The second check sees every configuration up to the leader's commit index. The leader can be
   * one change of one voter ahead, and then each majority still includes it or this member.
   */
  private CompletableFuture<Void> startRoundWithoutHeartbeats(Leader leader) {
    return member
        .startReadIndex(WITHOUT_HEARTBEATS)
        .thenCompose(
            _ ->
                formsMajorityWith(leader) ? CompletableFuture.allOf() : startRoundWithHeartbeats());
  }

  private boolean formsMajorityWith(Leader leader) {
    return isMajority(state.getLatestPeerSets(), member.node().getServerId(), leader.address())
        && !state.isRecovering()
        && state.getMember().getTerm() == leader.term();
  }

  /** Returns whether {@code follower} and the leader are two voters, and a majority. */
  static boolean isMajority(PeerSets peers, PeerId follower, String leaderAddress) {
    return peers.voters().size() <= MAX_VOTERS_WITH_MAJORITY_OF_TWO
        && peers.previousVoters().isEmpty()
        && peers.voters().contains(follower)
        && peers
            .findPeer(leaderAddress, MemberRole.VOTER)
            .filter(leader -> !leader.equals(follower))
            .isPresent();
  }
}
