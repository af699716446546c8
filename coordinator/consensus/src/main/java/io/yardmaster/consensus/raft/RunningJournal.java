package io.yardmaster.consensus.raft;

import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.ConsensusSettings;
import io.yardmaster.consensus.MemberRole;
import io.yardmaster.consensus.proto.JoinRequest;
import io.yardmaster.consensus.proto.MemberRecord;
import io.yardmaster.consensus.proto.MemberState;
import io.yardmaster.consensus.recovery.MemberStateClient;
import io.yardmaster.consensus.storage.DurableState;
import io.yardmaster.consensus.storage.MemberRecords;
import io.yardmaster.consensus.storage.PeerSets;
import io.yardmaster.consensus.storage.TrackedStorageFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a member that exist only once recovery has let Raft start, and their upkeep. */
final class RunningJournal implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RunningJournal.class);
  private static final String GROUP_ID = "metadata";
  private static final Duration JOIN_INTERVAL = Duration.ofMillis(500);
  private static final Duration MIN_TRANSFER_INTERVAL = Duration.ofSeconds(30);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /**
   * A timeout restarts the copy. A member that stops closes its connection, which ends the call.
   */
  private static final Duration SNAPSHOT_TRANSFER_TIMEOUT = Duration.ofDays(1);

  private static final int MAX_UNAPPLIED_BYTES = 256 << 20;
  private static final int MAX_REQUEST_BYTES = 256 << 10;
  private static final int MAX_REQUESTS_IN_FLIGHT = 32;
  private static final int SNAPSHOT_CHUNK_BYTES = 1 << 20;
  private static final int CALLBACK_THREAD_COUNT = 6;
  private static final int TIMER_THREAD_COUNT = 2;

  private final JournalContext context;
  private final DurableState state;
  private final RaftNode node;
  private final MemberWatchdog watchdog;
  private final LeaderReachability reachability;
  private final RaftMember member;
  private final ReadIndexRounds readIndexRounds;
  private final SnapshotManager snapshots;
  private final StallMonitor stalls = new StallMonitor(Ticker.systemTicker());
  private final PreVoteArbiter preVoteArbiter = new PreVoteArbiter(Ticker.systemTicker());
  private final ElectionTimer electionTimer;
  private final RaftRequestHandler requestHandler;
  private final MembershipManager membership;

  private final Map<String, CompletableFuture<Empty>> joinCalls = new HashMap<>();
  private long nextJoinNanos = System.nanoTime();
  private CompletableFuture<?> leadershipTransfer = CompletableFuture.allOf();
  private boolean wasObserver;
  private volatile long appliedIndex;

  /** Starts Raft, and returns once the snapshot is loaded. */
  RunningJournal(
      JournalContext context,
      DurableState state,
      LeadershipTracker leadership,
      RaftRequestRouter router,
      Consumer<Throwable> fatalErrorHandler) {
    this.context = context;
    this.state = state;
    Settings settings = context.settings();
    MemberStateClient stateClient = new MemberStateClient(context.client());

    node =
        new RaftNode(
            GROUP_ID,
            MemberRecords.toPeerId(context.ownAddress(), state.getMember().getPeerIndex()));
    member = new RaftMember(node);
    readIndexRounds = new ReadIndexRounds(member, state, leadership, context.confirmation());
    watchdog =
        new MemberWatchdog(
            node,
            state,
            leadership,
            context.masterLoop(),
            settings.get(ConsensusSettings.ELECTION_TIMEOUT),
            fatalErrorHandler);
    reachability = new LeaderReachability(context.client(), state);
    snapshots =
        new SnapshotManager(
            settings,
            context.stateMachine(),
            member,
            context.directory(),
            state,
            fatalErrorHandler);
    electionTimer =
        new ElectionTimer(
            node, state, stateClient, stalls, settings.get(ConsensusSettings.ELECTION_TIMEOUT));
    membership = new MembershipManager(member, state, stateClient, context.stateMachine());

    NodeOptions options = createNodeOptions();
    options.setFsm(
        new StateMachineDriver<>(
            context.stateMachine(),
            member,
            state,
            snapshots,
            leadership,
            watchdog,
            fatalErrorHandler));
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!node.init(options)) {
      node.shutdown();
      throw new YardmasterException(
          ErrorCode.INTERNAL_ERROR,
          "Cannot open the journal in %s; the log has the cause"
              .formatted(context.directory().root()));
    }
    if (!state.getLatestPeerSets().voters().contains(node.getServerId())) {
      node.resetCommitIndex(state.getSnapshotIndex());
    }
    electionTimer.start();
    watchdog.start();
    requestHandler =
        new RaftRequestHandler(
            node,
            state,
            electionTimer,
            preVoteArbiter,
            context.confirmation(),
            reachability,
            new DivergenceCheck(node, state, context.directory(), fatalErrorHandler));
    requestHandler.registerMethods(router);
    context.server().register(MembershipManager.JOIN, membership::handleJoin);
    context.server().register(LeaderReachability.PING, CompletableFuture::completedFuture);
  }

  RaftMember getMember() {
    return member;
  }

  ReadIndexRounds getReadIndexRounds() {
    return readIndexRounds;
  }

  MembershipManager getMembershipManager() {
    return membership;
  }

  /** Returns the applied index as of the last maintenance. */
  long getAppliedIndex() {
    return appliedIndex;
  }

  /**
   * Answers a poll, and blocks until the in-memory log is durable: a leader sends entries before
   * its own write, so the asking member may have acknowledged some that are not on this disk yet.
   */
  MemberState describeMember() {
    long lastIndex = node.getLastLogIndex();
    while (state.getLastPosition().getIndex() < Math.min(lastIndex, node.getLastLogIndex())) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1));
    }
    return state.describeMember(node.getLastAppliedLogIndex()).toBuilder()
        .setPeerId(node.getServerId().toString())
        .setLeader(node.isLeader())
        .setMaxFormatVersion(context.stateMachine().getMaxFormatVersion())
        .build();
  }

  /** Call it periodically, from one thread, with the addresses at which a leader may be found. */
  void runMaintenance(Set<String> knownAddresses) throws IOException {
    appliedIndex = node.getLastAppliedLogIndex();
    snapshots.startSnapshotIfDue(appliedIndex);
    electionTimer.checkLeader();

    PeerSets peerSets = state.getLatestPeerSets();
    checkReachability(peerSets);
    wasObserver |= peerSets.observers().contains(node.getServerId());
    if (wasObserver
        && peerSets.voters().contains(node.getServerId())
        && electionTimer.isOverdue()) {
      // The library starts the election timer of a promoted observer only at the next term.
      wasObserver = false;
      member.abandonTerm(state.getMember().getTerm());
    }

    Optional<MemberRole> requestedRole =
        MemberRecords.parseRequestedRole(state.getMember().getRequestedRole());
    if (requestedRole.isPresent()
        && peerSets.getPeers(requestedRole.get()).contains(node.getServerId())) {
      state.updateMember(MemberRecord.Builder::clearRequestedRole);
    } else if (requestedRole.isPresent() || node.getLeaderId() == null) {
      sendJoinRequests(Iterables.concat(knownAddresses, peerSets.toMembership().voters()));
    }
  }

  private void checkReachability(PeerSets peerSets) {
    PeerId leader = node.getLeaderId();
    if (leader == null || !peerSets.voters().contains(node.getServerId())) {
      return;
    }
    if (!leader.equals(node.getServerId())) {
      reachability.pingLeader(leader);
    } else if (leadershipTransfer.isDone() && reachability.isUnreachableForMajority()) {
      logger.warn(
          "Most voters cannot reach rpc_address={}; transferring leadership", context.ownAddress());
      leadershipTransfer =
          membership
              .transferLeadership(Optional.empty())
              .handleAsync(
                  (_, _) -> null,
                  CompletableFuture.delayedExecutor(
                      MIN_TRANSFER_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
    }
  }

  /** Sleeps for {@code interval}, and notes how much longer that took. */
  void sleepUntilMaintenance(Duration interval) throws InterruptedException {
    stalls.recordSleep(interval);
    Thread.sleep(interval);
    stalls.recordWakeUp();
  }

  /** The leader sends nothing to a peer id that it does not list, so all voters are asked. */
  private void sendJoinRequests(Iterable<String> addresses) {
    if (System.nanoTime() - nextJoinNanos < 0) {
      return;
    }
    nextJoinNanos = System.nanoTime() + JOIN_INTERVAL.toNanos();
    JoinRequest request =
        JoinRequest.newBuilder()
            .setAddress(context.ownAddress())
            .setRequestedRole(state.getMember().getRequestedRole())
            .build();
    joinCalls.values().removeIf(CompletableFuture::isDone);
    for (String address : addresses) {
      joinCalls.computeIfAbsent(
          address,
          _ -> context.client().call(address, MembershipManager.JOIN, request, REQUEST_TIMEOUT));
    }
  }

  /** Stops Raft. A leader first tells the most up-to-date follower to start an election. */
  @Override
  public void close() {
    watchdog.close();
    node.shutdown();
    membership.close();
    requestHandler.close();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private NodeOptions createNodeOptions() {
    NodeOptions options =
        new MemberOptions(
            new RaftRequestSender(
                context, node, state, snapshots, preVoteArbiter, watchdog, reachability),
            electionTimer);
    options.setServiceFactory(new TrackedStorageFactory(state));
    options.setLogUri(context.directory().logDirectory().toString());
    options.setSnapshotUri(context.directory().snapshotsDirectory().toString());
    options.setInitialConf(
        JRaftUtils.getConfiguration(String.join(",", state.getMember().getInitialVotersList())));
    options.setFilterBeforeCopyRemote(true); // See ResumableSnapshotStorage.
    options.setSnapshotIntervalSecs(0); // SnapshotManager decides.
    options.setRpcDefaultTimeout(Math.toIntExact(REQUEST_TIMEOUT.toMillis()));
    options.setRpcInstallSnapshotTimeout(Math.toIntExact(SNAPSHOT_TRANSFER_TIMEOUT.toMillis()));
    options.setRpcProcessorThreadPoolSize(CALLBACK_THREAD_COUNT);
    options.setTimerPoolSize(TIMER_THREAD_COUNT);
    electionTimer.configureTimers(options);

    RaftOptions raftOptions = options.getRaftOptions();
    raftOptions.setSync(true);
    raftOptions.setSyncMeta(true);
    raftOptions.setEnableLogEntryChecksum(true);
    raftOptions.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    raftOptions.setOpenStatistics(false);
    raftOptions.setMaxLogsInMemoryBytes(MAX_UNAPPLIED_BYTES);
    raftOptions.setMaxBodySize(MAX_REQUEST_BYTES);
    raftOptions.setMaxReplicatorInflightMsgs(MAX_REQUESTS_IN_FLIGHT);
    raftOptions.setMaxByteCountPerRpc(SNAPSHOT_CHUNK_BYTES);
    return options;
  }
}
