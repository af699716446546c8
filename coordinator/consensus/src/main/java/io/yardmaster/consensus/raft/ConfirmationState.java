package io.yardmaster.consensus.raft;

import io.yardmaster.common.Epochs;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.consensus.proto.JournalDescriptor;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.RaftReply;
import io.yardmaster.consensus.storage.DiskInspection;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.consensus.storage.LossReports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this member's journal is known to be complete. A poll of the voters cannot show that,
 * because all their disks may be old. So a member that starts without a watermark is unconfirmed
 * until it has confirmed the journal as the leader, or another leader has given it a read index. A
 * candidate inherits the state with a vote, since every majority then includes it. Thread-safe.
 */
final class ConfirmationState implements PendingConfirmation, LeadershipListener {
  private static final Logger logger = LoggerFactory.getLogger(ConfirmationState.class);

  private final String ownAddress;
  private final Path markerFile;
  private volatile boolean unconfirmed;
  private volatile String lossEvidence = "";
  private volatile long lossReportTerm;
  private volatile long orderedTerm;
  private long lastLedTerm;

  ConfirmationState(String ownAddress, JournalDirectory directory) {
    this.ownAddress = ownAddress;
    markerFile = directory.unconfirmedMarkerFile();
  }

  /** Call it before a watermark is written. The marker needs no fsync: a reboot loses both. */
  void recordInspection(DiskInspection disk) throws IOException {
    if (!disk.current()) {
      Files.write(markerFile, new byte[0]);
    }
    unconfirmed = Files.exists(markerFile);
    lossReportTerm = disk.state().getMember().getLossReportTerm();
  }

  /** A follower holds its leader's log, so a reported loss applies to it too. */
  void recordLeaderJournal(JournalDescriptor journal) {
    lossReportTerm = journal.getLossReportTerm();
  }

  /** Writes a new or withdrawn report to the member record, from which other members learn it. */
  void storeLossReport(DurableState state) throws IOException {
    long term = lossReportTerm;
    if (state.getMember().getLossReportTerm() != term) {
      state.updateMember(member -> member.setLossReportTerm(term));
    }
  }

  void deleteMarkerIfConfirmed() throws IOException {
    if (!unconfirmed && Files.exists(markerFile)) {
      Files.delete(markerFile);
    }
  }

  /** A vote that arrives after this member has started to lead was not needed for its majority. */
  synchronized void recordVote(long term, LogPosition ownLastLog, RaftReply vote) {
    if (term <= lastLedTerm) {
      return;
    }
    if (vote.getUnconfirmed()) {
      unconfirmed = true;
    }
    // The voter's report applies to an equal log, whose member may have been down at the time.
    JournalDescriptor journal = vote.getJournal();
    if (journal.getLastLog().equals(ownLastLog)
        && LossReports.isLogOutdated(journal.getLossReportTerm(), ownLastLog)) {
      lossReportTerm = journal.getLossReportTerm();
    }
  }

  boolean isUnconfirmed() {
    return unconfirmed;
  }

  boolean hasLoss() {
    return unconfirmed && !lossEvidence.isEmpty();
  }

  void checkConfirmed() {
    if (unconfirmed) {
      throw new YardmasterException(ErrorCode.UNAVAILABLE, describeWait());
    }
  }

  String describeWait() {
    String evidence = lossEvidence;
    return evidence.isEmpty()
        ? "Comparing the journal with the storage nodes, because voters have rebooted or lost files."
        : "The journal has lost committed entries: %s. Restore the current disks of all voters; otherwise 'yardmaster force-recovery --config FILE' on the coordinator at %s continues without those entries."
            .formatted(evidence, ownAddress);
  }

  /** Records the term that this member chose for an operator's order; 0 means none. */
  void recordRecoveryOrder(long term) {
    orderedTerm = term;
  }

  @Override
  public boolean hasRecoveryOrder(long term) {
    return orderedTerm != 0 && Epochs.countForcedRecoveries(orderedTerm, term) == 0;
  }

  @Override
  public synchronized boolean hasLossReport() {
    return LossReports.isLogOutdated(lossReportTerm, LogPositions.of(lastLedTerm, /* index= */ 0));
  }

  @Override
  public void confirmJournal() {
    unconfirmed = false;
    lossReportTerm = 0;
  }

  @Override
  public synchronized void reportLoss(String evidence) {
    lossReportTerm = lastLedTerm;
    lossEvidence = evidence;
    logger.error(describeWait());
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    lastLedTerm = term;
    if (lossReportTerm != 0) {
      unconfirmed = true;
    }
    lossEvidence = "";
  }
}
