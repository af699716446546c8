package io.yardmaster.simulator.journal;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.consensus.raft.LeadershipTracker;
import io.yardmaster.consensus.raft.ReadBarrier;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.runtime.VirtualProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * What one process knows of the {@link JournalModel}. A deposed leader goes on believing that it
 * leads until it hears of its successor or times out, so two masters act at once.
 */
public final class JournalMember implements MetadataJournal<AppliedEntry> {
  /** A member this far behind may get a snapshot in place of the entries. */
  private static final int MIN_SNAPSHOT_LAG = 10;

  private final JournalModel model;
  private final Scheduler scheduler;
  private final String address;
  private final VirtualProcess process;
  private final EventLoop applyLoop;
  private final MetadataStateMachine stateMachine;
  private final LeadershipTracker leadership;
  private final ReadBarrier readBarrier;
  private final Queue<CompletableFuture<AppliedEntry>> pendingAppends = new ArrayDeque<>();
  private final NavigableMap<Long, CompletableFuture<Void>> readsByIndex = new TreeMap<>();
  private long knownTerm;
  private long appliedIndex;
  private int replayStallCount;

  JournalMember(
      JournalModel model, Scheduler scheduler, Host host, MetadataStateMachine stateMachine) {
    this.model = model;
    this.scheduler = scheduler;
    this.stateMachine = stateMachine;
    address = host.getAddress();
    process = host.getProcess();
    applyLoop = process.createEventLoop();
    leadership = new LeadershipTracker(address);
    readBarrier =
        new ReadBarrier(
            this::startReadIndex,
            process.createEventLoop(),
            Settings.DEFAULTS.get(ConsensusSettings.READ_BARRIER_TIMEOUT));
    leadership.addListener(readBarrier);
    leadership.enableAppends();
  }

  /** Applies nothing more until the result is run. */
  public Runnable stallReplay() {
    replayStallCount++;
    return () -> replayStallCount--;
  }

  @Override
  public CompletableFuture<AppliedEntry> append(long expectedTerm, byte[] entry) {
    if (!leadership.isLeading() || expectedTerm != knownTerm) {
      return CompletableFuture.failedFuture(createNotMasterFailure());
    }
    CompletableFuture<AppliedEntry> result = new CompletableFuture<>();
    pendingAppends.add(result);
    model.appendEntry(expectedTerm, entry);
    return result;
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    return readBarrier.awaitBarrier();
  }

  @Override
  public Optional<Leader> getLeader() {
    return leadership.getLeader();
  }

  @Override
  public void addListener(LeadershipListener listener) {
    leadership.addListener(listener);
  }

  @Override
  public CompletableFuture<Void> transferLeadership(Optional<String> targetAddress) {
    return model.tryTransferLeadership(this, targetAddress)
        ? CompletableFuture.allOf()
        : CompletableFuture.failedFuture(createNotMasterFailure());
  }

  @Override
  public Membership getMembership() {
    return new Membership(model.getVoterAddresses(), List.of());
  }

  @Override
  public CompletableFuture<Void> addMember(String memberAddress, MemberRole role) {
    throw new UnsupportedOperationException("The journal model has fixed members");
  }

  @Override
  public CompletableFuture<Void> removeMember(String memberAddress) {
    throw new UnsupportedOperationException("The journal model has fixed members");
  }

  @Override
  public CompletableFuture<Void> checkRemoval(String memberAddress) {
    return removeMember(memberAddress);
  }

  @Override
  public JournalStatus getStatus() {
    JournalStatus.State state =
        getLeader()
            .map(
                _ ->
                    leadership.isLeading()
                        ? JournalStatus.State.LEADER
                        : JournalStatus.State.FOLLOWER)
            .orElse(JournalStatus.State.NO_LEADER);
    return new JournalStatus(state, knownTerm, appliedIndex, "");
  }

  @Override
  public void stopDivergedMember(String reason) {
    process.kill();
  }

  static YardmasterException createNotMasterFailure() {
    return new YardmasterException(ErrorCode.NOT_MASTER, "No majority confirms the leader");
  }

  String getAddress() {
    return address;
  }

  boolean isRunning() {
    return process.isRunning();
  }

  /**
   * Learns, after {@code latency}, that {@code leader} leads {@code term} and has committed so far.
   */
  void receiveState(Duration latency, JournalMember leader, long term, long commitIndex) {
    if (term > knownTerm || commitIndex > appliedIndex) {
      applyLoop.schedule(
          latency,
          () -> {
            if (term >= knownTerm && replayStallCount == 0) {
              applyState(leader, term, commitIndex);
            }
          });
    }
  }

  /** Lets this leader notice by itself, some time later, that it has lost {@code term}. */
  void stepDownLater(long term) {
    applyLoop.schedule(
        scheduler.drawDuration(100, 5_000),
        () -> {
          if (knownTerm == term) {
            forgetLeader();
          }
        });
  }

  private void applyState(JournalMember leader, long term, long commitIndex) {
    boolean newTerm = term > knownTerm;
    knownTerm = term;
    if (newTerm) {
      forgetLeader();
    }
    if (newTerm && !leader.address.equals(address)) {
      leadership.setLeader(Optional.of(new Leader(leader.address, term)));
    }
    if (leader.appliedIndex - appliedIndex >= MIN_SNAPSHOT_LAG && scheduler.drawBoolean(0.5)) {
      installSnapshot(leader);
    }
    while (appliedIndex < commitIndex) {
      JournalModel.Entry entry = model.getEntry(++appliedIndex);
      AppliedEntry outcome =
          stateMachine.apply(entry.index(), entry.term(), ByteBuffer.wrap(entry.data()));
      if (leadership.isLeading()) {
        pendingAppends.remove().complete(outcome);
      }
    }
    if (newTerm && leader.equals(this)) {
      checkState(leadership.tryStartLeading(term), "term=%s was led before", term);
    }
    while (!readsByIndex.isEmpty() && readsByIndex.firstKey() <= appliedIndex) {
      requireNonNull(readsByIndex.pollFirstEntry()).getValue().complete(null);
    }
  }

  private void forgetLeader() {
    leadership.setLeader(Optional.empty());
    while (!pendingAppends.isEmpty()) {
      pendingAppends.remove().completeExceptionally(createNotMasterFailure());
    }
  }

  private void installSnapshot(JournalMember source) {
    scheduler.incrementCounter("journal: snapshot installed");
    try (FileSystem memory = Jimfs.newFileSystem(Configuration.unix())) {
      Path directory = memory.getPath("/");
      source.stateMachine.captureSnapshot().writeTo(directory);
      stateMachine.loadSnapshot(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    appliedIndex = source.appliedIndex;
    scheduler.checkRule(
        stateMachine.getImage().equals(source.stateMachine.getImage()),
        Rule.REPLAY,
        "The snapshot at index=%d differs from its source",
        appliedIndex);
  }

  private CompletableFuture<Void> startReadIndex() {
    return getLeader()
        .map(leader -> model.fetchReadIndex(this, leader))
        // The barrier starts another round when a leader appears.
        .orElseGet(CompletableFuture::new)
        .thenComposeAsync(
            index ->
                index <= appliedIndex
                    ? CompletableFuture.allOf()
                    : readsByIndex.computeIfAbsent(index, _ -> new CompletableFuture<>()),
            applyLoop);
  }
}
