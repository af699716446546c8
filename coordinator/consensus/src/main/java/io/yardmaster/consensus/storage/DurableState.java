package io.yardmaster.consensus.storage;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.google.common.collect.Comparators;
import io.yardmaster.consensus.proto.JournalDescriptor;
import io.yardmaster.consensus.proto.JournalIdentity;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberRecord;
import io.yardmaster.consensus.proto.MemberState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What this member has fsynced. The storage classes report each change after its fsync and before
 * Raft acknowledges it, and each truncation before it happens, so the watermark always covers what
 * other members rely on.
 *
 * <p>A recovering member also has a <em>log floor</em>, which covers every entry that it may have
 * acknowledged and forgotten. There is no watermark until the log has reached it. Thread-safe; only
 * {@link #updateMember} waits for the disk.
 */
public final class DurableState {
  private final Path memberFile;
  private final WatermarkFile watermarkFile;
  private final LogSummary log;
  private final Object memberFileLock = new Object();
  private volatile MemberRecord member;
  private volatile long latestTerm;
  private volatile boolean storingMember;
  private @Nullable LogPosition logFloor;
  private @Nullable LogPosition lastLogBeforeLoss;
  private LogPosition lastLogAtStart;
  private boolean started;

  DurableState(
      Path memberFile,
      WatermarkFile watermarkFile,
      MemberRecord member,
      LogSummary log,
      @Nullable LogPosition lastLogBeforeLoss) {
    this.memberFile = memberFile;
    this.watermarkFile = watermarkFile;
    this.member = member;
    this.log = log;
    this.lastLogBeforeLoss = lastLogBeforeLoss;
    lastLogAtStart = log.getLastPosition();
  }

  /** Deletes the watermark of the previous process, before recovery changes the disk. */
  public synchronized void deleteWatermark() throws IOException {
    watermarkFile.deleteWatermark();
  }

  /**
   * Sets or replaces the log floor. The first call must precede the start of Raft. Once the log has
   * reached a floor, later calls have no effect.
   */
  public synchronized void setLogFloor(LogPosition floor) throws IOException {
    if (started && logFloor == null) {
      return;
    }

    started = true;
    logFloor = floor;
    updateWatermark();
  }

  public synchronized boolean isRecovering() {
    return !started || logFloor != null;
  }

  /**
   * Returns whether a log that ends at {@code position} may lack what this member has forgotten.
   */
  public synchronized boolean isBehindFloor(LogPosition position) {
    return logFloor != null && LogPositions.isBehind(position, logFloor);
  }

  public MemberRecord getMember() {
    return member;
  }

  /** Applies {@code update} to the member record, and returns once the result is durable. */
  public void updateMember(Consumer<MemberRecord.Builder> update) throws IOException {
    synchronized (memberFileLock) {
      MemberRecord.Builder builder = member.toBuilder();
      update.accept(builder);
      MemberRecord updatedMember = builder.build();
      latestTerm = updatedMember.getTerm();
      storingMember = true;
      try {
        ChecksummedFiles.overwriteMessage(memberFile, updatedMember);
      } finally {
        storingMember = false;
      }
      member = updatedMember;
      updateWatermark();
    }
  }

  /** Returns whether {@link #updateMember} is waiting for the disk. */
  public boolean isStoringMember() {
    return storingMember;
  }

  /** Returns whether a term after {@code term} has been stored, or is waiting for the disk. */
  public boolean hasLeftTerm(long term) {
    return term < latestTerm;
  }

  /** Stores the identity of an applied entry or snapshot, unless the journal already has one. */
  public void commitIdentity(JournalIdentity identity) throws IOException {
    if (!member.hasJournalIdentity()) {
      updateMember(builder -> builder.setJournalIdentity(identity));
    }
  }

  public Optional<JournalIdentity> getCommittedIdentity() {
    return Optional.of(member)
        .filter(MemberRecord::hasJournalIdentity)
        .map(MemberRecord::getJournalIdentity);
  }

  public synchronized JournalDescriptor describeJournal() {
    Optional<JournalIdentity> committedIdentity = getCommittedIdentity();
    JournalDescriptor.Builder journal =
        JournalDescriptor.newBuilder()
            .setIdentityCommitted(committedIdentity.isPresent())
            .setLastLog(log.getLastPosition())
            .setLossReportTerm(member.getLossReportTerm())
            .setLastTermStart(log.getLastTermStart())
            .setSnapshotIndex(log.getSnapshotIndex());
    committedIdentity.or(log::getFirstIdentity).ifPresent(journal::setIdentity);
    return journal.build();
  }

  /** Records a snapshot that has been moved to its final directory. */
  public synchronized void addSnapshot(SnapshotMeta meta) throws IOException {
    log.addSnapshot(meta);
    updateWatermark();
  }

  synchronized void addEntries(List<LogEntry> entries) throws IOException {
    entries.forEach(log::addEntry);
    updateWatermark();
  }

  synchronized void removeEntriesAfter(LogPosition lastKeptPosition) throws IOException {
    log.removeEntriesAfter(lastKeptPosition);
    lastLogAtStart = Comparators.min(lastLogAtStart, log.getLastPosition(), LogPositions.ORDER);
    updateWatermark();
  }

  public synchronized LogPosition getLastPosition() {
    return log.getLastPosition();
  }

  public synchronized LogPosition getSnapshotPosition() {
    return log.getSnapshotPosition();
  }

  public synchronized long getSnapshotIndex() {
    return log.getSnapshotIndex();
  }

  public synchronized PeerSets getLatestPeerSets() {
    return log.getPeerSets(Long.MAX_VALUE);
  }

  /** Returns whether the voters at {@code index} differ from those in the snapshot. */
  public synchronized boolean haveVotersChangedSinceSnapshot(long index) {
    return !log.getPeerSets(index).toVoterSet(0).equals(log.getPeerSets(0).toVoterSet(0));
  }

  /** Returns the answer to a recovering member's poll. */
  public synchronized MemberState describeMember(long appliedIndex) {
    MemberState.Builder state =
        log.describeLog(appliedIndex)
            .setTerm(member.getTerm())
            .setLastLogAtStart(lastLogAtStart)
            .setJournal(describeJournal())
            .addAllObserverAddresses(getLatestPeerSets().toMembership().observers());
    if (member.getDataLost() && isRecovering()) {
      state.setDataLost(true);
      if (lastLogBeforeLoss != null) {
        state.setLastLogBeforeLoss(lastLogBeforeLoss);
      }
    }
    return state.build();
  }

  private synchronized void updateWatermark() throws IOException {
    if (started && !isBehindFloor(log.getLastPosition())) {
      logFloor = null;
      watermarkFile.writeWatermark(member, log.getLastPosition());
    }
  }
}
