package io.yardmaster.consensus.recovery;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.proto.VoterSet;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.consensus.storage.PeerSets;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the members that answered have on their disks, and what follows from it for one that may
 * have forgotten something. Whatever it acknowledged came from a leader, and whatever it voted for
 * was a candidate, so the disks of <em>all</em> other voters cover both.
 *
 * @param statesByAddress the answers, this member's own included
 * @param configuredPeers the {@code peers} setting
 */
record VoterPoll(
    String ownAddress, Map<String, MemberState> statesByAddress, List<String> configuredPeers) {

  /** Returns the addresses of the voters, except those whose removal an answer shows committed. */
  Set<String> getVoterAddresses() {
    long committedIndex =
        statesByAddress.values().stream()
            .mapToLong(state -> state.getCommittedVoters().getIndex())
            .max()
            .orElse(0);
    return statesByAddress.values().stream()
        .flatMap(state -> listVoterSets(state).stream())
        .filter(voters -> voters.getIndex() >= committedIndex)
        .flatMap(voters -> voters.getPeerIdsList().stream())
        .map(peerId -> PeerSets.getAddress(JRaftUtils.getPeerId(peerId)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the addresses whose answers are still needed. */
  Set<String> getUnresponsiveAddresses() {
    Set<String> addresses = getVoterAddresses();
    if (Set.of(ownAddress).containsAll(addresses)) {
      // The disk may be from before the other voters were added.
      addresses.addAll(configuredPeers);
    }
    addresses.removeAll(statesByAddress.keySet());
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
    long lossCount =
        streamVoterStates()
            .filter(MemberState::getDataLost)
            .filter(
                state ->
                    !state.hasLastLogBeforeLoss()
                        || LogPositions.isBehind(floor, state.getLastLogBeforeLoss()))
            .count();
    return lossCount > getVoterAddresses().size() / 2;
  }

  /** Returns whether the floor covers everything that this member may have forgotten. */
  boolean isConclusive() {
    return !getVoterAddresses().isEmpty()
        && getUnresponsiveAddresses().isEmpty()
        && !hasMajorityLostData();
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
    return new VoterPoll(ownAddress, mergedStates, configuredPeers);
  }

  private Stream<MemberState> streamVoterStates() {
    return Maps.filterKeys(statesByAddress, getVoterAddresses()::contains).values().stream();
  }

  private static List<VoterSet> listVoterSets(MemberState state) {
    return Stream.concat(Stream.of(state.getCommittedVoters()), state.getLaterVotersList().stream())
        .toList();
  }
}
