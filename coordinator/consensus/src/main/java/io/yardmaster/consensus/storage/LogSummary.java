package io.yardmaster.consensus.storage;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.collect.Comparators;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberState;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Where a durable snapshot and log end, and the configurations in them. Not thread-safe. */
final class LogSummary {
  private final NavigableMap<Long, PeerSets> peerSetsByIndex = new TreeMap<>();
  private LogPosition snapshotPosition = LogPositions.START;
  private LogPosition lastEntryPosition = LogPositions.START;
  private LogPosition lastTermStart = LogPositions.START;
  private Optional<JournalIdentity> firstIdentity = Optional.empty();

  LogSummary(List<String> initialVoters) {
    peerSetsByIndex.put(0L, PeerSets.ofVoters(initialVoters));
  }

  void addSnapshot(SnapshotMeta meta) {
    long index = meta.getLastIncludedIndex();
    if (index > snapshotPosition.getIndex()) {
      snapshotPosition = LogPositions.of(meta.getLastIncludedTerm(), index);
      peerSetsByIndex.headMap(index).clear();
      peerSetsByIndex.put(index, PeerSets.of(meta));
    }
  }

  void addEntry(LogEntry entry) {
    lastEntryPosition = LogPositions.of(entry);
    if (lastEntryPosition.getTerm() != lastTermStart.getTerm()) {
      lastTermStart = lastEntryPosition;
    }
    if (firstIdentity.isEmpty()) {
      firstIdentity =
          JournalIdentities.parseEntry(
              lastEntryPosition.getTerm(), lastEntryPosition.getIndex(), entry.getData());
    }
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION
        && lastEntryPosition.getIndex() > snapshotPosition.getIndex()) {
      peerSetsByIndex.put(lastEntryPosition.getIndex(), PeerSets.of(entry));
    }
  }

  void removeEntriesAfter(LogPosition lastKeptPosition) {
    lastEntryPosition = lastKeptPosition;
    firstIdentity =
        firstIdentity.filter(
            identity -> identity.getPosition().getIndex() <= lastKeptPosition.getIndex());
    peerSetsByIndex
        .tailMap(Math.max(lastKeptPosition.getIndex(), snapshotPosition.getIndex()), false)
        .clear();
  }

  Optional<JournalIdentity> getFirstIdentity() {
    return firstIdentity;
  }

  /** Returns the first added entry that has the term of the last added one. */
  LogPosition getLastTermStart() {
    return lastTermStart;
  }

  LogPosition getSnapshotPosition() {
    return snapshotPosition;
  }

  long getSnapshotIndex() {
    return snapshotPosition.getIndex();
  }

  LogPosition getLastPosition() {
    return lastEntryPosition.getIndex() <= snapshotPosition.getIndex()
        ? snapshotPosition
        : Comparators.max(snapshotPosition, lastEntryPosition, LogPositions.ORDER);
  }

  /** Returns the configuration at {@code index}, or at the snapshot if that is later. */
  PeerSets getPeerSets(long index) {
    return requireNonNull(peerSetsByIndex.floorEntry(Math.max(index, getSnapshotIndex())))
        .getValue();
  }

  /**
   * Describes the log, given that the snapshot and the entries up to {@code appliedIndex} are
   * committed.
   */
  MemberState.Builder describeLog(long appliedIndex) {
    // A leader can apply an entry that only its followers have made durable so far.
    long committedIndex =
        Math.clamp(appliedIndex, getSnapshotIndex(), getLastPosition().getIndex());
    MemberState.Builder state =
        MemberState.newBuilder()
            .setLastLog(getLastPosition())
            .setCommittedVoters(getPeerSets(committedIndex).toVoterSet(committedIndex));
    peerSetsByIndex
        .tailMap(committedIndex, false)
        .forEach((index, peerSets) -> state.addLaterVoters(peerSets.toVoterSet(index)));
    return state;
  }
}
