package io.yardmaster.consensus.storage;

import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberRecord;
import io.yardmaster.consensus.proto.Watermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The result of reading a member's files at start. Nothing on the disk has been changed.
 *
 * @param state the intact part of the disk
 * @param current whether the disk holds everything in a watermark of this boot, so that the member
 *     has forgotten nothing and may start as in plain Raft
 * @param damagedPaths what must be moved away before Raft starts
 */
public record DiskInspection(DurableState state, boolean current, List<Path> damagedPaths) {
  private static final Logger logger = LoggerFactory.getLogger(DiskInspection.class);

  public static DiskInspection inspectDisk(
      JournalDirectory directory, WatermarkFile watermarkFile, SnapshotVerifier snapshotVerifier)
      throws IOException {
    Optional<MemberRecord> storedMember = readMember(directory.memberFile());
    Optional<Watermark> watermark =
        watermarkFile
            .readWatermark()
            .filter(found -> storedMember.isEmpty() || isApplicable(found, storedMember.get()));
    MemberRecord member =
        storedMember.orElseGet(
            () ->
                MemberRecords.createRecord()
                    .setPeerIndex(MemberRecords.createPeerIndex())
                    .setDataLost(true)
                    .build());
    LogPosition watermarkLog = watermark.map(Watermark::getLastLog).orElse(LogPositions.START);

    List<Path> damagedPaths = new ArrayList<>();
    LogSummary log = new LogSummary(member.getInitialVotersList());
    MemberRecord.Builder inspectedMember = member.toBuilder();
    try {
      snapshotVerifier.verifyAtStart().ifPresent(log::addSnapshot);
      Optional<SnapshotDirectory> snapshot = directory.findLatestSnapshot();
      if (snapshot.isPresent()) {
        snapshot.get().readIdentity().ifPresent(inspectedMember::setJournalIdentity);
      }
    } catch (DamagedFileException e) {
      logger.error(e.getMessage());
      damagedPaths.add(directory.snapshotsDirectory());
    }
    boolean hasWatermarkLog = false;
    try {
      // Only a member that has never taken part in an election may be without a log.
      boolean unused =
          member.getTerm() == 0 && Files.notExists(directory.logDirectory().resolve("CURRENT"));
      hasWatermarkLog =
          unused ? watermarkLog.getIndex() == 0 : readLog(directory, log, watermarkLog);
    } catch (DamagedFileException e) {
      logger.error(e.getMessage());
      damagedPaths.add(directory.logDirectory());
      log.removeEntriesAfter(LogPositions.START);
    }

    if (Files.exists(directory.divergenceMarkerFile())) {
      log = new LogSummary(List.of());
      // The marker moves last, so that a crash leaves no part of the journal in use.
      damagedPaths =
          List.of(
              directory.logDirectory(),
              directory.snapshotsDirectory(),
              directory.divergenceMarkerFile());
    }

    boolean rolledBack =
        watermark.isPresent()
            && !(hasWatermarkLog && hasTermAndVote(member, watermark.get().getMember()));
    boolean dataLost = member.getDataLost() || rolledBack || !damagedPaths.isEmpty();
    boolean current = watermark.isPresent() && !rolledBack && damagedPaths.isEmpty();
    DurableState state =
        new DurableState(
            directory.memberFile(),
            watermarkFile,
            inspectedMember
                .setTerm(Math.max(member.getTerm(), log.getLastPosition().getTerm()))
                .setDataLost(dataLost)
                .build(),
            log,
            watermark.isPresent() ? watermarkLog : null);
    return new DiskInspection(state, current, damagedPaths);
  }

  /** The watermark of an outdated log does not bind the disk that has replaced that log. */
  private static boolean isApplicable(Watermark watermark, MemberRecord storedMember) {
    MemberRecord watermarkMember = watermark.getMember();
    boolean outdatedLogReplaced =
        LossReports.isLogOutdated(watermarkMember.getLossReportTerm(), watermark.getLastLog())
            && storedMember.getLossReportTerm() == 0;
    return storedMember.getStorageId().equals(watermarkMember.getStorageId())
        && !outdatedLogReplaced;
  }

  private static Optional<MemberRecord> readMember(Path file) throws IOException {
    try {
      return Optional.of(ChecksummedFiles.readMessage(file, MemberRecord.parser()));
    } catch (DamagedFileException e) {
      if (Files.exists(file)) {
        logger.error(e.getMessage());
      }
      return Optional.empty();
    }
  }

  /**
   * Adds the log's entries to {@code log}, and returns whether it or the snapshot has {@code
   * position}.
   */
  private static boolean readLog(JournalDirectory directory, LogSummary log, LogPosition position)
      throws IOException {
    AtomicBoolean found = new AtomicBoolean(position.getIndex() <= log.getSnapshotIndex());
    LogScanner.scanLog(
        directory.logDirectory(),
        log.getLastPosition(),
        entry -> {
          log.addEntry(entry);
          if (LogPositions.of(entry).equals(position)) {
            found.set(true);
          }
        });
    return found.get();
  }

  private static boolean hasTermAndVote(MemberRecord stored, MemberRecord expected) {
    if (stored.getPeerIndex() != expected.getPeerIndex() || stored.getTerm() < expected.getTerm()) {
      return false;
    }
    return stored.getTerm() > expected.getTerm()
        || expected.getVotedFor().isEmpty()
        || stored.getVotedFor().equals(expected.getVotedFor());
  }
}
