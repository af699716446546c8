package io.yardmaster.master;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.google.protobuf.MessageLite;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ConnectionWarmer;
import io.yardmaster.cluster.CoordinatorHeartbeat;
import io.yardmaster.cluster.ExportService;
import io.yardmaster.cluster.LocalMetadataView;
import io.yardmaster.cluster.MasterChannel;
import io.yardmaster.cluster.MasterMethods;
import io.yardmaster.cluster.MetadataDigester;
import io.yardmaster.cluster.MetadataStateMachine;
import io.yardmaster.cluster.MinimumFeatureLevel;
import io.yardmaster.cluster.PeerHealth;
import io.yardmaster.cluster.RemoteMasterClient;
import io.yardmaster.cluster.StoredEpochClient;
import io.yardmaster.cluster.ownership.RendezvousOwnership;
import io.yardmaster.cluster.topology.ClusterTopology;
import io.yardmaster.cluster.topology.NodeProber;
import io.yardmaster.cluster.topology.OpenStreamService;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.LeadershipListener;
import io.yardmaster.consensus.MetadataJournal;
import io.yardmaster.consensus.PendingConfirmation;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.ExportedLabels;
import io.yardmaster.metadata.proto.ImportStep;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts an {@link ActiveMaster} whenever this coordinator leads the journal, and moves the calls
 * of coordinators and nodes onto its event loop.
 */
public final class Master implements LeadershipListener {
  private static final Logger logger = LoggerFactory.getLogger(Master.class);
  private static final Duration RESTART_DELAY = Duration.ofMillis(100);
  private static final Duration REPLICA_INDEX_INTERVAL = Duration.ofSeconds(1);

  private interface Handler<S, Q, R> {
    void handleRequest(S service, Q request, CompletableFuture<R> reply);
  }

  private final MasterEnvironment environment;
  private final Map<Long, CompletableFuture<?>> pendingReplies = new LinkedHashMap<>();

  private long nextCallId;
  private @Nullable MasterContext masterContext;
  private volatile @Nullable ActiveMaster activeMaster;
  private @Nullable MemberService memberService;

  @VisibleForTesting
  Master(MasterEnvironment environment) {
    this.environment = environment;
  }

  /** Starts both the master and the client side of one coordinator. Closing the loop stops them. */
  public static ClusterContext start(MasterEnvironment environment, BooleanSupplier isServing) {

    Master master = new Master(environment);
    master.register(MasterMethods.PROPOSE, ActiveMaster::propose);
    master.register(MasterMethods.AWAIT_VISIBLE, ActiveMaster::awaitVisible);
    master.register(
        MasterMethods.HEARTBEAT, () -> master.memberService, MemberService::recordHeartbeat);
    master.register(MasterMethods.THROTTLE, ActiveMaster::exchangeThrottleStatus);
    master.register(MasterMethods.PIN_REPLICAS, ActiveMaster::pinReplicas);
    master.register(
        MasterMethods.EXECUTE_ADMIN_REQUEST,
        () -> master.memberService,
        MemberService::executeAdminRequest);
    environment.peerServer().registerReportHandler(master::acceptReport);

    Settings settings = environment.settings();
    MetadataJournal<AppliedEntry> journal = environment.journal();
    EventLoop loop = environment.loop();
    MasterChannel channel = new MasterChannel(journal, environment.peerClient(), loop);
    journal.addListener(master);
    journal.addListener(channel);
    LocalMetadataView metadata = new LocalMetadataView(environment.stateMachine(), journal, loop);
    new ExportService(metadata, environment.backgroundExecutor())
        .register(environment.peerServer());
    MetadataDigester digester =
        new MetadataDigester(environment.stateMachine(), environment.backgroundExecutor());
    ClusterTopology topology = new ClusterTopology(metadata::getImage, loop);
    NodeProber prober =
        new NodeProber(
            topology,
            metadata::getImage,
            environment.stateMachine()::getReplicaIndex,
            environment.storageClient(),
            loop);
    CoordinatorHeartbeat heartbeat =
        new CoordinatorHeartbeat(
            settings, channel, metadata, topology, prober, digester, isServing);
    heartbeat.start();
    prober.start();
    String ownAddress = settings.get(CoordinatorSettings.RPC_ADDRESS);
    RemoteMasterClient client =
        new RemoteMasterClient(ownAddress, channel, metadata, loop, environment.random());
    client.openIdBlock();
    PeerHealth peerHealth =
        new PeerHealth(
            environment.peerClient(),
            environment.peerServer(),
            metadata,
            heartbeat,
            topology,
            loop);
    journal.addListener(peerHealth.createMasterListener(ownAddress));
    ClusterContext cluster =
        new ClusterContext(
            settings,
            environment.meterRegistry(),
            new StoredEpochClient(prober.getMonitoredClient()),
            environment.peerClient(),
            environment.peerServer(),
            metadata,
            client,
            heartbeat,
            peerHealth,
            topology,
            new RendezvousOwnership(
                ownAddress,
                heartbeat::getOwnerCandidates,
                peerHealth::checkHealth,
                loop,
                heartbeat.getOwnerExchange()),
            environment.stateMachine().getChanges());
    new ConnectionWarmer(cluster, loop).start();
    new OpenStreamService(cluster).registerMethod();
    master.updateReplicaIndex();
    return cluster;
  }

  /** Runs on every coordinator, so that a new master need not index the whole image first. */
  private void updateReplicaIndex() {
    MetadataStateMachine stateMachine = environment.stateMachine();
    environment
        .backgroundExecutor()
        .execute(
            () -> {
              var _ = stateMachine.getReplicaIndex(stateMachine.getImage());
              environment.loop().schedule(REPLICA_INDEX_INTERVAL, this::updateReplicaIndex);
            });
  }

  @Override
  public void onLeaderStart(long raftTerm) {
    environment.loop().execute(() -> beginTerm(raftTerm));
  }

  @Override
  public void onLeaderStop() {
    environment.loop().execute(this::endTerm);
  }

  private void beginTerm(long raftTerm) {
    MasterContext newContext = replaceContext(raftTerm);
    Optional<PendingConfirmation> confirmation = environment.journal().findPendingConfirmation();
    if (ForcedRecovery.isPending(newContext.getImage(), raftTerm)
        && confirmation.filter(PendingConfirmation::hasLossReport).isEmpty()) {
      logger.info("Reading the nodes' epochs after a forced recovery");
      new ForcedRecovery(
              newContext, epoch -> finishForcedRecovery(newContext, raftTerm, confirmation, epoch))
          .readEpochs();
    } else if (confirmation.isPresent()) {
      confirmAndBeginEpoch(newContext, raftTerm, confirmation.get());
    } else {
      beginEpoch(newContext, BeginEpoch.newBuilder());
    }
  }

  private void finishForcedRecovery(
      MasterContext checkContext,
      long raftTerm,
      Optional<PendingConfirmation> confirmation,
      long nodeEpoch) {
    Optional<String> evidence =
        ForcedRecovery.findTermReuse(checkContext.getImage(), raftTerm, nodeEpoch);
    if (confirmation.isPresent()
        && !confirmation.get().hasRecoveryOrder(raftTerm)
        && evidence.isPresent()) {
      confirmation.get().reportLoss(evidence.get());
      return;
    }
    confirmation.ifPresent(PendingConfirmation::confirmJournal);
    // The term is replaced because it takes the calls that read the epochs for first heartbeats.
    beginEpoch(
        replaceContext(raftTerm),
        BeginEpoch.newBuilder().setForcedRecovery(true).setHighestNodeEpoch(nodeEpoch));
  }

  private void confirmAndBeginEpoch(
      MasterContext checkContext, long raftTerm, PendingConfirmation confirmation) {
    // The nodes that showed the loss to an earlier master may be silent now.
    Optional<String> earlierReport =
        Optional.of("an earlier master has reported it").filter(_ -> confirmation.hasLossReport());
    new LostEntryCheck(checkContext)
        .findEvidence(
            evidence ->
                evidence
                    .or(() -> earlierReport)
                    .ifPresentOrElse(
                        confirmation::reportLoss,
                        () -> {
                          confirmation.confirmJournal();
                          beginEpoch(replaceContext(raftTerm), BeginEpoch.newBuilder());
                        }));
  }

  private MasterContext replaceContext(long raftTerm) {
    endTerm();
    MasterContext newContext =
        new MasterContext(environment, raftTerm, () -> restartTerm(raftTerm));
    masterContext = newContext;
    return newContext;
  }

  private void beginEpoch(MasterContext newContext, BeginEpoch.Builder record) {
    if (MinimumFeatureLevel.isReached(newContext.getImage())) {
      proposeEpoch(newContext, record);
      return;
    }
    UpgradingMaster upgrade = new UpgradingMaster(newContext);
    memberService = upgrade;
    upgrade.raiseFeatureLevel(() -> proposeEpoch(newContext, record));
  }

  private void proposeEpoch(MasterContext newContext, BeginEpoch.Builder record) {
    record
        .setMasterAddress(newContext.getSetting(CoordinatorSettings.RPC_ADDRESS))
        .setClusterId(environment.random().nextInt(1, Integer.MAX_VALUE));
    boolean isNewCluster = newContext.getImage().epoch() == 0;
    newContext.propose(
        JournalRecord.newBuilder().setBeginEpoch(record),
        _ -> {
          logger.info("This coordinator is the master in epoch={}", newContext.getImage().epoch());
          activeMaster = new ActiveMaster(newContext);
          memberService = activeMaster;
        });
    int bootstrapLevel = newContext.getSetting(MasterSettings.BOOTSTRAP_FEATURE_LEVEL);
    if (isNewCluster) {
      // It shares the entry of BeginEpoch, so no failover can separate them.
      newContext.propose(JournalRecord.newBuilder().setRaiseFeatureLevel(bootstrapLevel), _ -> {});
    }
    if (isNewCluster && newContext.getSetting(MasterSettings.BOOTSTRAP_FOR_ADOPTION)) {
      ImportStep.Builder step =
          ImportStep.newBuilder()
              .setClusterId(MetadataImage.AWAITED_CLUSTER_ID)
              .setLabels(ExportedLabels.getDefaultInstance());
      newContext.propose(JournalRecord.newBuilder().setImportStep(step), _ -> {});
    }
  }

  /**
   * Rebuilds the soft state after an import, or after a defect that may have left it inconsistent.
   */
  private void restartTerm(long raftTerm) {
    endTerm();
    masterContext = new MasterContext(environment, raftTerm, () -> {});
    masterContext.schedule(RESTART_DELAY, () -> beginTerm(raftTerm));
  }

  private void endTerm() {
    if (masterContext != null) {
      masterContext.close();
    }
    masterContext = null;
    activeMaster = null;
    memberService = null;
    List<CompletableFuture<?>> replies = List.copyOf(pendingReplies.values());
    replies.forEach(Master::refuseAsNotMaster);
  }

  private <Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Handler<ActiveMaster, Q, R> handler) {
    register(method, () -> activeMaster, handler);
  }

  private <S, Q extends MessageLite, R extends MessageLite> void register(
      RpcMethod<Q, R> method, Supplier<@Nullable S> service, Handler<S, Q, R> handler) {
    environment
        .peerServer()
        .register(
            method,
            request -> {
              CompletableFuture<R> reply = new CompletableFuture<>();
              environment
                  .loop()
                  .execute(() -> dispatchRequest(service.get(), handler, request, reply));
              return reply;
            });
  }

  private <S, Q, R> void dispatchRequest(
      @Nullable S service, Handler<S, Q, R> handler, Q request, CompletableFuture<R> callerReply) {
    if (service == null) {
      refuseAsNotMaster(callerReply);
      return;
    }
    // Only the loop completes this future, whereas the caller's can time out on any thread.
    CompletableFuture<R> reply = new CompletableFuture<>();
    long callId = nextCallId++;
    pendingReplies.put(callId, reply);
    reply.whenComplete(
        (value, failure) -> {
          pendingReplies.remove(callId);
          if (failure == null) {
            callerReply.complete(value);
          } else {
            callerReply.completeExceptionally(failure);
          }
        });
    try {
      handler.handleRequest(service, request, reply);
    } catch (YardmasterException refusal) {
      reply.completeExceptionally(refusal);
    } catch (RuntimeException defect) {
      reply.completeExceptionally(defect);
      requireNonNull(masterContext).restart();
      throw defect;
    }
  }

  private Status acceptReport(EncodedReport report) {
    ActiveMaster master = activeMaster;
    return master != null && master.acceptReport(report) ? Status.OK : Status.BUSY;
  }

  static void refuseAsNotMaster(CompletableFuture<?> reply) {
    reply.completeExceptionally(
        new YardmasterException(ErrorCode.NOT_MASTER, "This coordinator is not the master"));
  }
}
