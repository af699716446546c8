package io.yardmaster.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Epochs;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.proto.VoterSet;
import io.yardmaster.consensus.storage.LogPositions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VoterPollTest {
  private static final long FORCED_TERM = Epochs.FORCED_RECOVERY_STEP + 1;

  @Test
  void ignoresVotersOfLongerLogThatForcedRecoveryDiscarded() {
    VoterPoll poll =
        createPoll(
            createState(FORCED_TERM, 20, "a:1", "b:1", "d:1"),
            createState(1, 900, "a:1", "b:1", "c:1"));

    assertThat(poll.getUnresponsiveAddresses()).containsExactly("d:1");
  }

  @Test
  void onlyVoterHasLostDataIfObserverHasShorterLogOfForcedRecovery() {
    assertThat(
            createPoll(createState(1, 900, "a:1"), createState(FORCED_TERM, 20, "a:1"))
                .hasMajorityLostData())
        .isTrue();
  }

  @Test
  void onlyVoterIgnoresObserverEntriesThatForcedRecoveryDiscarded() {
    assertThat(
            createPoll(createState(FORCED_TERM, 20, "a:1"), createState(1, 900, "a:1"))
                .isConclusive())
        .isTrue();
  }

  @Test
  void secondRoundRaisesFloorTermAndDropsSilentVoters() {
    MemberState own = createState(1, 5, "a:1", "b:1");
    VoterPoll firstRound = createPoll(own, own);

    assertThat(
            firstRound
                .mergeNextRound(createPoll(own, own.toBuilder().setTerm(2).build()))
                .getFloorTerm())
        .isEqualTo(2);
    assertThat(
            firstRound
                .mergeNextRound(VoterPoll.of("a:1", Map.of("a:1", own), List.of()))
                .getUnresponsiveAddresses())
        .containsExactly("b:1");
  }

  private static VoterPoll createPoll(MemberState own, MemberState other) {
    return VoterPoll.of("a:1", Map.of("a:1", own, "b:1", other), List.of());
  }

  private static MemberState createState(long term, long index, String... voters) {
    return MemberState.newBuilder()
        .setTerm(term)
        .setLastLog(LogPositions.of(term, index))
        .setCommittedVoters(VoterSet.newBuilder().setIndex(index).addAllPeerIds(List.of(voters)))
        .build();
  }
}
