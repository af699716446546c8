package io.yardmaster.consensus.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.JournalStateMachine;
import io.yardmaster.consensus.JournalStatus;
import io.yardmaster.consensus.JournalStatus.State;
import io.yardmaster.consensus.Leader;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.Membership;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.recovery.VoterRecovery;
import io.yardmaster.consensus.storage.DiskInspection;
import io.yardmaster.consensus.storage.DiskSpace;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.JournalDirectory;
import io.yardmaster.consensus.storage.SnapshotVerifier;
import io.yardmaster.consensus.storage.WatermarkFile;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerServer;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@link MetadataJournal} of one coordinator. Its supervisor thread inspects the disk, waits
 * for recovery (S11), starts Raft, and then does the periodic work.
 */
public final class RaftJournal<R> implements MetadataJournal<R>, AutoCloseable {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(50);

  static {
    // Protobuf warns once per class that crafted input can slow down the library's old generated
    // parsers. They read only checksummed files and requests of authenticated coordinators.
    System.setProperty("com.google.protobuf.use_unsafe_pre22_gencode", "true");
  }

  private final JournalContext context;
  private final Consumer<Throwable> fatalErrorHandler;
  private final Closeable directoryLock;
  private final WatermarkFile watermarkFile;
  private final SnapshotVerifier snapshotVerifier;
  private final LeadershipTracker leadership;
  private final ThreadEventLoop barrierLoop = new ThreadEventLoop("journal-read-barrier");
  private final ReadBarrier readBarrier;
  private final JournalMetrics metrics;
  private final ConfirmationState confirmation;
  private final Thread supervisor =
      Thread.ofPlatform().name("journal-supervisor").daemon().unstarted(this::superviseMember);
  private final AtomicReference<@Nullable Throwable> fatalError = new AtomicReference<>();

  /**
   * Keeps {@link #close} from interrupting the library's start, which would leave its files open.
   */
  private final Object startLock = new Object();

  private volatile boolean closed;
  private volatile @Nullable VoterRecovery recovery;
  private volatile @Nullable DurableState state;
  private volatile @Nullable RunningJournal running;

  private RaftJournal(JournalContext context, Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.context = context;
    this.fatalErrorHandler = fatalErrorHandler;
    Settings settings = context.settings();
    directoryLock = context.directory().acquireLock();
    watermarkFile =
        new WatermarkFile(
            settings.get(ConsensusSettings.WATERMARK_DIRECTORY), context.ownAddress());
    snapshotVerifier = new SnapshotVerifier(context.directory(), context.stateMachine());
    leadership = new LeadershipTracker(context.ownAddress());
    metrics = context.metrics();
    readBarrier =
        new ReadBarrier(
            this::startReadIndex,
            barrierLoop,
            settings.get(ConsensusSettings.READ_BARRIER_TIMEOUT));
    confirmation = context.confirmation();
    leadership.addListener(confirmation);
    leadership.addListener(readBarrier);
  }

  /**
   * Locks the data directory and starts the member in the background.
   *
   * @param fatalErrorHandler called at most once, when the member cannot continue. It should end
   *     the process, and must not close the journal on the calling thread. A restart repairs
   *     damage.
   */
  public static <R> RaftJournal<R> start(
      Settings settings,
      JournalStateMachine<R> stateMachine,
      PeerClient client,
      PeerServer server,
      MeterRegistry registry,
      Consumer<Throwable> fatalErrorHandler) {
    String address = settings.get(CoordinatorSettings.RPC_ADDRESS);
    if (address.startsWith("[")) {
      // The library cannot parse one in the location of a snapshot, so no follower could copy it.
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "rpc_address=%s is an IPv6 literal; expected a host name or an IPv4 address"
              .formatted(address));
    }
    Path dataDirectory = settings.get(CoordinatorSettings.DATA_DIRECTORY);
    JournalDirectory directory = JournalDirectory.inDataDirectory(dataDirectory);
    JournalContext context =
        new JournalContext(
            settings,
            address,
            directory,
            stateMachine,
            client,
            server,
            new JournalMetrics(registry),
            new ConfirmationState(address, directory),
            new EventLoopProbe());
    RaftJournal<R> journal;
    try {
      journal = new RaftJournal<>(context, fatalErrorHandler);
    } catch (IOException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_SETTING,
          "Cannot open data_directory=%s: %s".formatted(dataDirectory, e),
          e);
    }
    journal.metrics.registerGauges(journal);
    journal.supervisor.start();
    return journal;
  }

  /** While the only thread of {@code loop} is blocked, this member leaves leadership to others. */
  public void watchMasterLoop(Executor loop) {
    context.masterLoop().watchLoop(loop);
  }

  @Override
  public CompletableFuture<R> append(long expectedTerm, byte[] entry) {
    checkArgument(entry.length > 0, "entry is empty");
    return metrics.timeAppend(
        () -> callRunningJournal(journal -> journal.getMember().appendEntry(expectedTerm, entry)));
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
    return callRunningJournal(
        journal -> journal.getMembershipManager().transferLeadership(targetAddress));
  }

  @Override
  public Membership getMembership() {
    DurableState currentState = state;
    return currentState == null
        ? new Membership(List.of(), List.of())
        : currentState.getLatestPeerSets().toMembership();
  }

  @Override
  public CompletableFuture<Void> addMember(String address, MemberRole role) {
    return callRunningJournal(journal -> journal.getMembershipManager().addMember(address, role));
  }

  @Override
  public CompletableFuture<Void> removeMember(String address) {
    return callRunningJournal(journal -> journal.getMembershipManager().removeMember(address));
  }

  @Override
  public CompletableFuture<Void> checkRemoval(String address) {
    return callRunningJournal(journal -> journal.getMembershipManager().checkRemoval(address));
  }

  @Override
  public JournalStatus getStatus() {
    Throwable error = fatalError.get();
    if (error != null) {
      return createStatus(State.FAILED, YardmasterException.from(error).getMessage());
    }
    VoterRecovery currentRecovery = recovery;
    if (currentRecovery == null || running == null) {
      String waitReason = currentRecovery == null ? "" : currentRecovery.getWaitReason();
      return createStatus(
          State.RECOVERING, waitReason.isEmpty() ? "Reading the journal." : waitReason);
    }
    Membership membership = getMembership();
    boolean voter = membership.voters().contains(context.ownAddress());
    if (requireNonNull(state).isRecovering()) {
      String waitReason = currentRecovery.getWaitReason();
      return createStatus(
          State.RECOVERING,
          waitReason.isEmpty()
              ? "Waiting for the master's journal entries. A new voter gets them once it has been added."
              : waitReason);
    }
    if (getLeader().isEmpty()) {
      return createStatus(
          State.NO_LEADER,
          "No master is known. One needs a majority of the voters %s, and must list this coordinator."
              .formatted(membership.voters()));
    }
    if (leadership.isLeading()) {
      return confirmation.isUnconfirmed()
          ? createStatus(State.RECOVERING, confirmation.describeWait())
          : createStatus(State.LEADER, "");
    }
    return createStatus(voter ? State.FOLLOWER : State.OBSERVER, "");
  }

  @Override
  public Optional<PendingConfirmation> findPendingConfirmation() {
    return confirmation.isUnconfirmed() ? Optional.of(confirmation) : Optional.empty();
  }

  @Override
  public void stopDivergedMember(String reason) {
    reportFatalError(DivergenceCheck.markDiverged(context.directory(), reason));
  }

  /** Stops the member. The state machine gets no call after this returns. */
  @Override
  public void close() {
    synchronized (startLock) {
      closed = true;
    }
    supervisor.interrupt();
    Uninterruptibles.joinUninterruptibly(supervisor);
    RunningJournal journal = running;
    if (journal != null) {
      journal.close();
    }
    readBarrier.close();
    barrierLoop.close();
    try (directoryLock) {
      watermarkFile.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void superviseMember() {
    try {
      RaftRequestRouter router = new RaftRequestRouter(context.server());
      VoterRecovery voterRecovery = inspectDisk();
      context
          .server()
          .register(MemberStateClient.GET_MEMBER_STATE, _ -> describeMember(requireNonNull(state)));
      while (!voterRecovery.tryPrepareStart(router::getSenderAddresses)) {
        voterRecovery = inspectDisk();
      }
      confirmation.recordRecoveryOrder(voterRecovery.getForcedTerm());
      DurableState durableState = requireNonNull(state);
      context.directory().createStorageDirectories();
      RunningJournal journal;
      synchronized (startLock) {
        if (closed) {
          return;
        }
        journal =
            new RunningJournal(context, durableState, leadership, router, this::reportFatalError);
      }
      running = journal;
      leadership.enableAppends();
      Thread.ofPlatform().name("journal-verifier").daemon().start(this::verifyDeferredFiles);
      LongConsumer termRaiser =
          term -> {
            confirmation.recordRecoveryOrder(term);
            journal.getMember().abandonTerm(term - 1);
          };
      while (!closed && fatalError.get() == null) {
        journal.runMaintenance(voterRecovery.getKnownAddresses());
        confirmation.storeLossReport(durableState);
        confirmation.deleteMarkerIfConfirmed();
        if (leadership.isLeading() && confirmation.hasLoss()) {
          voterRecovery.acceptLossIfForced(termRaiser);
        } else if (!durableState.isRecovering()) {
          voterRecovery.clearRecoveryState(confirmation.isUnconfirmed());
          if (getLeader().isEmpty()) {
            voterRecovery.checkJournalNotReplaced();
          }
        } else if (getLeader().isEmpty()) {
          voterRecovery.refreshLogFloor(termRaiser);
        }
        journal.sleepUntilMaintenance(MAINTENANCE_INTERVAL);
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      reportFatalError(e);
    }
  }

  private VoterRecovery inspectDisk() throws IOException {
    DiskInspection disk =
        DiskInspection.inspectDisk(context.directory(), watermarkFile, snapshotVerifier);
    VoterRecovery voterRecovery =
        new VoterRecovery(
            context.settings(), context.directory(), disk, new MemberStateClient(context.client()));
    confirmation.recordInspection(disk);
    state = disk.state();
    recovery = voterRecovery;
    return voterRecovery;
  }

  private void verifyDeferredFiles() {
    try {
      snapshotVerifier.verifyDeferredFiles();
    } catch (IOException | RuntimeException e) {
      reportFatalError(e);
    }
  }

  private CompletableFuture<MemberState> describeMember(DurableState durableState) {
    RunningJournal journal = running;
    return journal == null
        ? CompletableFuture.completedFuture(durableState.describeMember(0))
        : CompletableFuture.supplyAsync(journal::describeMember, Thread::startVirtualThread)
            .exceptionally(
                failure -> {
                  throw new YardmasterException(
                      ErrorCode.UNAVAILABLE,
                      "The journal has stopped: " + failure.getMessage(),
                      failure);
                });
  }

  private CompletableFuture<Void> startReadIndex() {
    return metrics.timeReadIndex(
        () -> callRunningJournal(journal -> journal.getReadIndexRounds().startRound()));
  }

  private <T> CompletableFuture<T> callRunningJournal(
      Function<RunningJournal, CompletableFuture<T>> call) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new YardmasterException(ErrorCode.NOT_MASTER, "The journal is closed"));
    }
    RunningJournal journal = running;
    return journal == null
        ? CompletableFuture.failedFuture(
            new YardmasterException(ErrorCode.NOT_MASTER, getStatus().detail()))
        : call.apply(journal);
  }

  private JournalStatus createStatus(State memberState, String detail) {
    DurableState currentState = state;
    RunningJournal journal = running;
    return new JournalStatus(
        memberState,
        currentState == null ? 0 : currentState.getMember().getTerm(),
        journal == null ? 0 : journal.getAppliedIndex(),
        detail);
  }

  private void reportFatalError(Throwable failure) {
    Throwable error = DiskSpace.explainFailure(failure, context.directory().root().toFile());
    if (!closed && fatalError.compareAndSet(null, error)) {
      snapshotVerifier.requestFullVerification();
      fatalErrorHandler.accept(error);
    }
  }
}
