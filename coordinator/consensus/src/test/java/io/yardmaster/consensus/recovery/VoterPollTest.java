package io.yardmaster.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Epochs;
import io.yardmaster.consensus.proto.JournalIdentity;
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

  @Test
  void findsOutdatedVotersOnlyIfTheyCanOverwriteAnotherLog() {
    MemberState current = createVoterState(3, 0);
    MemberState outdatedAhead = createVoterState(4, 4);
    MemberState outdatedBehind = createVoterState(2, 2);
    MemberState forced = createVoterState(FORCED_TERM, 4);

    assertThat(createPoll(current, current, outdatedAhead).findOutdatedVoters())
        .containsExactly("c:1");
    assertThat(createPoll(current, outdatedBehind, outdatedBehind).findOutdatedVoters())
        .containsExactly("b:1", "c:1");
    assertThat(createPoll(current, current, outdatedBehind).findOutdatedVoters()).isEmpty();
    assertThat(createPoll(outdatedAhead, outdatedAhead, current).findOutdatedVoters()).isEmpty();
    assertThat(createPoll(current, forced, forced).findOutdatedVoters()).isEmpty();
  }

  @Test
  void findsVoterWhoseLastTermNoMajorityHasStored() {
    MemberState restored = createState(1, 19, "a:1", "b:1", "c:1");
    MemberState laterTerm = createState(2, 16, "a:1", "b:1", "c:1");
    MemberState elector = restored.toBuilder().setTerm(2).build();
    MemberState oldDisk = createState(1, 10, "a:1", "b:1", "c:1");

    assertThat(createPoll(restored, restored, laterTerm).findOutdatedVoters())
        .containsExactly("c:1");
    assertThat(createPoll(restored, elector, laterTerm).findOutdatedVoters()).isEmpty();
    assertThat(createPoll(restored, oldDisk, laterTerm).findOutdatedVoters()).isEmpty();
    assertThat(createPoll(laterTerm, restored, restored).findOutdatedVoters()).isEmpty();
  }

  @Test
  void journalWithReportedLossReplacesNoOther() {
    MemberState own = addIdentity(createVoterState(1, 0), "own").build();
    MemberState intact = addIdentity(createVoterState(2, 0), "other").setLeader(true).build();
    MemberState outdated = addIdentity(createVoterState(2, 2), "other").setLeader(true).build();

    assertThat(createPoll(own, intact, intact).isJournalReplaced()).isTrue();
    assertThat(createPoll(own, outdated, outdated).isJournalReplaced()).isFalse();
  }

  private static MemberState createVoterState(long term, long lossReportTerm) {
    MemberState.Builder state = createState(term, 5, "a:1", "b:1", "c:1").toBuilder();
    state.getJournalBuilder().setLossReportTerm(lossReportTerm);
    return state.build();
  }

  private static MemberState.Builder addIdentity(MemberState state, String id) {
    MemberState.Builder builder = state.toBuilder();
    builder
        .getJournalBuilder()
        .setIdentity(JournalIdentity.newBuilder().setId(id))
        .setIdentityCommitted(true);
    return builder;
  }

  private static VoterPoll createPoll(MemberState own, MemberState second, MemberState third) {
    return VoterPoll.of("a:1", Map.of("a:1", own, "b:1", second, "c:1", third), List.of());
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
