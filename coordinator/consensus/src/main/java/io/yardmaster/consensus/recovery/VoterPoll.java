package io.yardmaster.consensus.recovery;

import static io.yardmaster.consensus.storage.JournalIdentities.areInConflict;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.yardmaster.common.Epochs;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.proto.VoterSet;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.consensus.storage.LossReports;
import io.yardmaster.consensus.storage.PeerSets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the members that answered have on their disks, and what follows from it for one that may
 * have forgotten something. Whatever it acknowledged came from a leader, and whatever it voted for
 * was a candidate, so the disks of <em>all</em> other voters cover both.
 *
 * @param statesByAddress the answers, this member's own included
 * @param foreignStates the answers from another journal, whose senders count as silent
 * @param configuredPeers the {@code peers} setting
 */
record VoterPoll(
    String ownAddress,
    Map<String, MemberState> statesByAddress,
    Map<String, MemberState> foreignStates,
    List<String> configuredPeers) {

  /**
   * Separates the answers that conflict with this member's journal. An empty disk conflicts with
   * none, so it takes a leader's journal, and without a leader neither of two.
   */
  static VoterPoll of(
      String ownAddress, Map<String, MemberState> answers, List<String> configuredPeers) {
    MemberState own = answers.getOrDefault(ownAddress, MemberState.getDefaultInstance());
    List<MemberState> candidates =
        answers.values().stream().filter(state -> !areInConflict(own, state)).toList();
    List<MemberState> leaders = candidates.stream().filter(MemberState::getLeader).toList();
    List<MemberState> references =
        own.getJournal().getIdentityCommitted()
            ? List.of()
            : leaders.isEmpty() ? candidates : leaders;
    Map<String, MemberState> states = new TreeMap<>();
    Map<String, MemberState> foreignStates = new TreeMap<>();
    answers.forEach(
        (address, state) -> {
          boolean foreign =
              areInConflict(own, state)
                  || references.stream().anyMatch(other -> areInConflict(other, state));
          (foreign ? foreignStates : states).put(address, state);
        });
    return new VoterPoll(ownAddress, states, foreignStates, configuredPeers);
  }

  /**
   * Returns whether another journal has a leader, no reported loss, and a majority of this
   * journal's voters.
   */
  boolean isJournalReplaced() {
    Set<String> voters = getVoterAddresses();
    List<JournalIdentity> voterIdentities =
        Maps.filterKeys(foreignStates, voters::contains).values().stream()
            .map(state -> state.getJournal().getIdentity())
            .toList();
    return foreignStates.values().stream()
        .filter(state -> state.getLeader() && state.getJournal().getIdentityCommitted())
        .filter(state -> !isLogOutdated(state))
        .anyMatch(
            leader ->
                Collections.frequency(voterIdentities, leader.getJournal().getIdentity())
                    > voters.size() / 2);
  }

  /** Returns the addresses of the voters, except those whose removal an answer shows committed. */
  Set<String> getVoterAddresses() {
    long committedIndex =
        streamStatesOfLatestFork()
            .mapToLong(state -> state.getCommittedVoters().getIndex())
            .max()
            .orElse(0);
    return streamStatesOfLatestFork()
        .flatMap(state -> listVoterSets(state).stream())
        .filter(voters -> voters.getIndex() >= committedIndex)
        .flatMap(voters -> voters.getPeerIdsList().stream())
        .map(peerId -> PeerSets.getAddress(JRaftUtils.getPeerId(peerId)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the addresses whose answers are still needed. */
  Set<String> getUnresponsiveAddresses() {
    return Sets.difference(getRequiredAddresses(), statesByAddress.keySet());
  }

  Set<String> getRequiredAddresses() {
    Set<String> addresses = getVoterAddresses();
    if (Set.of(ownAddress).containsAll(addresses)) {
      // The disk may be from before the other voters were added.
      addresses.addAll(configuredPeers);
      streamVoterStates().forEach(state -> addresses.addAll(state.getObserverAddressesList()));
    }
    return addresses;
  }

  long getFloorTerm() {
    return statesByAddress.values().stream().mapToLong(MemberState::getTerm).max().orElse(0);
  }

  LogPosition getLogFloor() {
    return streamVoterStates()
        .map(MemberState::getLastLog)
        .max(LogPositions.ORDER)
        .orElse(LogPositions.START);
  }

  /** Returns whether so many voters have lost entries that a committed one may be on no disk. */
  boolean hasMajorityLostData() {
    LogPosition floor = getLogFloor();
    if (getVoterAddresses().equals(Set.of(ownAddress))
        && streamStatesOfLatestFork()
            .anyMatch(
                state ->
                    Epochs.countForcedRecoveries(floor.getTerm(), state.getLastLog().getTerm()) > 0
                        || state.getCommittedVoters().getIndex() > floor.getIndex()
                        || LogPositions.isBehind(floor, state.getLastLogAtStart()))) {
      return true; // An observer has applied, or may have before its restart, more than the only
      // voter holds.
    }
    long lossCount =
        streamVoterStates()
            .filter(state -> state.getDataLost() || isBootstrappedLate(state.getTerm()))
            .filter(
                state ->
                    !state.hasLastLogBeforeLoss()
                        || LogPositions.isBehind(floor, state.getLastLogBeforeLoss()))
            .count();
    return lossCount > getVoterAddresses().size() / 2;
  }

  /**
   * Returns whether a voter in {@code term} has never taken part although the journal has entries.
   * It may have been bootstrapped again after the loss of its disk.
   */
  boolean isBootstrappedLate(long term) {
    return term == 0 && getLogFloor().getIndex() > 0;
  }

  /** Returns whether the floor covers everything that this member may have forgotten. */
  boolean isConclusive() {
    return !getVoterAddresses().isEmpty()
        && getUnresponsiveAddresses().isEmpty()
        && !hasMajorityLostData();
  }

  /**
   * Returns the voters whose log is known to lack committed entries, if they could replicate it
   * over this member's, which may hold those entries. A minority that neither leads nor reaches the
   * floor cannot.
   */
  Set<String> findOutdatedVoters() {
    MemberState own = statesByAddress.get(ownAddress);
    Predicate<MemberState> isOutdated =
        state -> isLogOutdated(state) || contradictsMajority(state.getLastLog());
    if (own != null && isOutdated.test(own)) {
      return Set.of();
    }
    Set<String> voters = getVoterAddresses();
    Map<String, MemberState> outdatedStates =
        Maps.filterValues(Maps.filterKeys(statesByAddress, voters::contains), isOutdated::test);
    LogPosition floor = getLogFloor();
    boolean canLead =
        outdatedStates.size() > voters.size() / 2
            || outdatedStates.values().stream()
                .anyMatch(
                    state ->
                        state.getLeader() || !LogPositions.isBehind(state.getLastLog(), floor));
    return canLead ? outdatedStates.keySet() : Set.of();
  }

  /**
   * Returns whether a majority holds another entry at {@code position}, and never stored its term.
   * That term was then elected on disks that have since been replaced.
   */
  private boolean contradictsMajority(LogPosition position) {
    return streamVoterStates()
            .filter(state -> !isLogOutdated(state) && !state.getDataLost())
            .filter(
                state ->
                    state.getTerm() < position.getTerm()
                        && state.getLastLog().getIndex() >= position.getIndex())
            .count()
        > getVoterAddresses().size() / 2;
  }

  private static boolean isLogOutdated(MemberState state) {
    return LossReports.isLogOutdated(state.getJournal().getLossReportTerm(), state.getLastLog());
  }

  boolean hasLeader() {
    return statesByAddress.values().stream().anyMatch(MemberState::getLeader);
  }

  /** Returns the peer index under which the most recent log lists this member as a voter. */
  Optional<Integer> findOwnPeerIndex() {
    MemberState latestState =
        Collections.max(
            statesByAddress.values(),
            Comparator.comparing(MemberState::getLastLog, LogPositions.ORDER)
                .thenComparingInt(state -> state.getCommittedVoters().getPeerIdsCount()));
    return listVoterSets(latestState).getLast().getPeerIdsList().stream()
        .map(JRaftUtils::getPeerId)
        .filter(peerId -> PeerSets.getAddress(peerId).equals(ownAddress))
        .map(PeerId::getIdx)
        .findAny();
  }

  /**
   * Combines this round with the next. Only members that answered both count, with the higher of
   * their two terms and logs.
   */
  VoterPoll mergeNextRound(VoterPoll next) {
    Map<String, MemberState> mergedStates = new TreeMap<>();
    next.statesByAddress.forEach(
        (address, state) -> {
          MemberState earlierState = statesByAddress.get(address);
          if (earlierState != null) {
            mergedStates.put(
                address,
                state.toBuilder()
                    .setTerm(Math.max(earlierState.getTerm(), state.getTerm()))
                    .setLastLog(
                        Comparators.max(
                            earlierState.getLastLog(), state.getLastLog(), LogPositions.ORDER))
                    .build());
          }
        });
    return new VoterPoll(ownAddress, mergedStates, next.foreignStates, configuredPeers);
  }

  /**
   * Omits the logs that end before the latest forced recovery, which may have reused their indexes.
   */
  private Stream<MemberState> streamStatesOfLatestFork() {
    long latestTerm =
        statesByAddress.values().stream()
            .mapToLong(state -> state.getLastLog().getTerm())
            .max()
            .orElse(0);
    return statesByAddress.values().stream()
        .filter(
            state -> Epochs.countForcedRecoveries(state.getLastLog().getTerm(), latestTerm) == 0);
  }

  private Stream<MemberState> streamVoterStates() {
    return Maps.filterKeys(statesByAddress, getVoterAddresses()::contains).values().stream();
  }

  private static List<VoterSet> listVoterSets(MemberState state) {
    return Stream.concat(Stream.of(state.getCommittedVoters()), state.getLaterVotersList().stream())
        .toList();
  }
}
