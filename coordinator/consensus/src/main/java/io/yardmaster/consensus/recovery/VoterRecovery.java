package io.yardmaster.consensus.recovery;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Epochs;
import io.yardmaster.common.Settings;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.proto.LogPosition;
import io.yardmaster.consensus.proto.MemberRecord;
import io.yardmaster.consensus.storage.DiskInspection;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.LogPositions;
import io.yardmaster.consensus.storage.MemberRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides on what terms a member may take part in Raft after a start (S11).
 *
 * <ol>
 *   <li>A disk that holds its watermark starts as in plain Raft.
 *   <li>Otherwise the member polls all voters. It adopts their highest term with its vote already
 *       spent, and their highest log position as its floor.
 *   <li>If a voter stays silent while the others have a leader, the member takes a new peer id,
 *       which has no past to forget, and asks the leader to replace the old one.
 *   <li>If another journal has replaced this one on a majority of the voters, the member sets its
 *       files aside.
 *   <li>While voters with a reported loss could overwrite its log, the member does not start.
 * </ol>
 *
 * <p>Methods block, and run on one thread, except {@link #getWaitReason}.
 */
public final class VoterRecovery {
  private static final Logger logger = LoggerFactory.getLogger(VoterRecovery.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String OVERRIDE_ADVICE =
      "'yardmaster force-recovery --config FILE' continues with the disks that answer, and can lose acknowledged loads.";

  private final String ownAddress;
  private final boolean observer;
  private final Duration replacementDelay;
  private final JournalDirectory directory;
  private final DiskInspection disk;
  private final DurableState state;
  private final MemberStateClient client;
  private final ReplacedJournalCheck replacedJournalCheck;

  /** The {@code peers} setting, and the addresses that {@link #tryPrepareStart} has added. */
  private List<String> peers;

  private Set<String> polledVoters = Set.of();
  private volatile String waitReason = "";

  /** The term that separates a forced recovery from the entries that it may lose, or 0. */
  private long forcedTerm;

  public VoterRecovery(
      Settings settings,
      JournalDirectory directory,
      DiskInspection disk,
      MemberStateClient client) {
    this.ownAddress = settings.get(CoordinatorSettings.RPC_ADDRESS);
    this.peers = settings.get(ConsensusSettings.PEERS);
    this.observer = settings.get(ConsensusSettings.OBSERVER);
    this.replacementDelay = settings.get(ConsensusSettings.VOTER_REPLACEMENT_DELAY);
    this.directory = directory;
    this.disk = disk;
    this.state = disk.state();
    this.client = client;
    replacedJournalCheck = new ReplacedJournalCheck(client, state, ownAddress);
  }

  /**
   * Returns true once the member record and the log floor are such that Raft may start, or false if
   * the disk must be inspected again.
   *
   * @param senderAddresses the leaders and candidates that have called this member so far
   */
  public boolean tryPrepareStart(Supplier<Set<String>> senderAddresses)
      throws IOException, InterruptedException {
    if (disk.current()) {
      state.setLogFloor(LogPositions.START);
      return true;
    }
    Stopwatch leaderDuration = Stopwatch.createStarted();
    while (true) {
      VoterPoll poll = pollVoters();
      Set<String> outdatedVoters = poll.findOutdatedVoters();
      if (!outdatedVoters.isEmpty() && Files.notExists(directory.overrideFile())) {
        setWaitReason(
            "The voters %s have lost committed entries, and would overwrite the journal in %s. Restart each on its current data_directory, or on an empty one. If this disk is outdated too, 'yardmaster force-recovery --config FILE' here joins them, and can lose acknowledged loads."
                .formatted(outdatedVoters, directory.root()));
        leaderDuration.reset().start();
        Thread.sleep(POLL_INTERVAL);
        continue;
      }
      updateWaitReason(poll);
      if (poll.isJournalReplaced()) {
        logger.warn(
            "The coordinators {} have replaced this journal with another. Moved its files to {}",
            poll.foreignStates().keySet(),
            directory.quarantinePaths(
                List.of(
                    directory.logDirectory(),
                    directory.snapshotsDirectory(),
                    directory.overrideFile(),
                    directory.memberFile())));
        return false;
      }
      if (canTrustPoll(poll)) {
        adoptFloor(poll);
        break;
      }
      if (Set.of(ownAddress).containsAll(poll.getVoterAddresses())) {
        // The lost files may have been all that named the voters that were added later.
        peers = ImmutableSet.copyOf(Iterables.concat(peers, senderAddresses.get())).asList();
      }
      boolean voter = poll.getVoterAddresses().contains(ownAddress);
      if (!poll.hasLeader()) {
        leaderDuration.reset().start();
      } else if (!voter || leaderDuration.elapsed().compareTo(replacementDelay) >= 0) {
        adoptNewPeerId(voter);
        break;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    waitReason = "";
    if (!disk.damagedPaths().isEmpty()) {
      logger.warn("Moved the damaged files to {}", directory.quarantinePaths(disk.damagedPaths()));
    }
    return true;
  }

  /**
   * Replaces the log floor, even with a lower one. Call it while the member is behind and has no
   * leader: the floor may be an uncommitted entry that has since been truncated everywhere.
   *
   * @param termRaiser moves the running member to a term, asynchronously
   */
  public void refreshLogFloor(LongConsumer termRaiser) throws IOException, InterruptedException {
    VoterPoll poll = pollVoters();
    updateWaitReason(poll);
    if (!canTrustPoll(poll)) {
      return;
    }
    if (!poll.isConclusive()
        && state.isBehindFloor(poll.getLogFloor())
        && state.getMember().getTerm() < chooseForcedTerm(poll)) {
      termRaiser.accept(forcedTerm);
    } else {
      state.setLogFloor(poll.getLogFloor());
    }
  }

  /** Throws if another journal has replaced this one. Call it while the member has no leader. */
  public void checkJournalNotReplaced() throws IOException {
    replacedJournalCheck.checkJournal(peers);
  }

  /**
   * Starts a forced recovery if an operator has ordered one. Call it on a leader that awaits it.
   */
  public void acceptLossIfForced(LongConsumer termRaiser) throws IOException {
    if (Files.deleteIfExists(directory.overrideFile())) {
      termRaiser.accept(Epochs.getForcedRecoveryTerm(state.getMember().getTerm(), Instant.now()));
    }
  }

  /**
   * Clears what only a recovering member needs. Call it while the member is not recovering.
   *
   * @param unconfirmed whether {@link #acceptLossIfForced} may still need an unused order
   */
  public void clearRecoveryState(boolean unconfirmed) throws IOException {
    waitReason = "";
    if ((forcedTerm != 0 || !unconfirmed) && Files.exists(directory.overrideFile())) {
      Files.delete(directory.overrideFile());
      logger.info("Removed the force-recovery order, because this coordinator is not recovering");
    }
    if (state.getMember().getDataLost()) {
      state.updateMember(MemberRecord.Builder::clearDataLost);
    }
  }

  /** Returns the term that an operator's order has made this member start in, or 0. */
  public long getForcedTerm() {
    return forcedTerm;
  }

  /** Returns what the member waits for and what an operator can do, or an empty string. */
  public String getWaitReason() {
    return waitReason;
  }

  /** Returns the configured peers and the voters that the last poll found. */
  public Set<String> getKnownAddresses() {
    return Sets.union(Set.copyOf(peers), polledVoters);
  }

  private VoterPoll pollVoters() throws InterruptedException {
    VoterPoll poll = client.pollVoters(ownAddress, peers);
    polledVoters = poll.getVoterAddresses();
    return poll;
  }

  private void updateWaitReason(VoterPoll poll) {
    setWaitReason(poll.isConclusive() ? "" : describeWait(poll));
  }

  private void setWaitReason(String reason) {
    if (!reason.isEmpty() && !reason.equals(waitReason)) {
      logger.warn(reason);
    }
    waitReason = reason;
  }

  private boolean canTrustPoll(VoterPoll poll) {
    return poll.isConclusive()
        || (!poll.getVoterAddresses().isEmpty() && Files.exists(directory.overrideFile()));
  }

  /** A silent voter may know later terms. They must neither be used again, nor win an election. */
  private long chooseForcedTerm(VoterPoll poll) {
    if (forcedTerm == 0) {
      forcedTerm =
          Epochs.getForcedRecoveryTerm(
              Math.max(state.getMember().getTerm(), poll.getLogFloor().getTerm()), Instant.now());
    }
    return forcedTerm;
  }

  private void adoptFloor(VoterPoll poll) throws IOException {
    long term = Math.max(poll.getFloorTerm(), poll.isConclusive() ? 0 : chooseForcedTerm(poll));
    Optional<Integer> voterPeerIndex = poll.findOwnPeerIndex();
    int peerIndex = voterPeerIndex.orElse(state.getMember().getPeerIndex());
    boolean newObserver =
        observer && voterPeerIndex.isEmpty() && Files.notExists(directory.memberFile());
    LogPosition floor = poll.getLogFloor();
    logger.info(
        "Starting at term={} with a log floor of term={}, index={}",
        term,
        floor.getTerm(),
        floor.getIndex());
    updateIdentity(
        floor,
        member -> {
          member
              .setPeerIndex(peerIndex)
              .setDataLost(member.getDataLost() || poll.isBootstrappedLate(member.getTerm()))
              .setTerm(Math.max(member.getTerm(), term))
              .setVotedFor(MemberRecords.toPeerId(ownAddress, peerIndex).toString());
          if (newObserver) {
            member.setRequestedRole(MemberRole.OBSERVER.name());
          }
        });
  }

  private void adoptNewPeerId(boolean voter) throws IOException {
    logger.warn("Not all voters answer, so this coordinator joins the master under a new peer id");
    updateIdentity(
        LogPositions.START,
        member -> {
          member.setPeerIndex(MemberRecords.createPeerIndex()).clearVotedFor();
          if (voter || observer) {
            member.setRequestedRole((voter ? MemberRole.VOTER : MemberRole.OBSERVER).name());
          }
        });
  }

  /** A crash between the steps leaves no watermark, so the next start recovers again. */
  private void updateIdentity(LogPosition logFloor, Consumer<MemberRecord.Builder> update)
      throws IOException {
    state.deleteWatermark();
    state.updateMember(update);
    state.setLogFloor(logFloor);
  }

  private String describeWait(VoterPoll poll) {
    if (!poll.foreignStates().isEmpty()
        && (poll.getVoterAddresses().isEmpty()
            || !Collections.disjoint(
                poll.foreignStates().keySet(), poll.getUnresponsiveAddresses()))) {
      return "The coordinators %s hold another journal than %s or than each other, as from before a recovery. Start those with the outdated journal on their current data_directory, or on an empty one."
          .formatted(poll.foreignStates().keySet(), directory.root());
    }
    if (poll.getVoterAddresses().isEmpty()) {
      return "No journal was found in %s or on peers=%s. For a new cluster, run 'yardmaster bootstrap --config FILE' once for each voter, and start them again."
          .formatted(directory.root(), peers);
    }
    if (!poll.getUnresponsiveAddresses().isEmpty()) {
      return "The journal in %s cannot be proven current, so this coordinator waits for the %s %s. If they are lost for good, %s"
          .formatted(
              directory.root(),
              poll.getVoterAddresses().containsAll(poll.getUnresponsiveAddresses())
                  ? "voters"
                  : "coordinators",
              poll.getUnresponsiveAddresses(),
              OVERRIDE_ADVICE);
    }
    return "A majority of the voters %s have an empty, old or damaged journal. Restore their disks; otherwise %s"
        .formatted(poll.getVoterAddresses(), OVERRIDE_ADVICE);
  }
}
