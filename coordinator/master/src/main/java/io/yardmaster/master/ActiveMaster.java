package io.yardmaster.master;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.FeatureLevelChange;
import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.AwaitVisibleRequest;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.balance.HeatBalancer;
import io.yardmaster.master.catalog.CatalogMaintenance;
import io.yardmaster.master.catalog.CommandExecutor;
import io.yardmaster.master.catalog.ExpiredPartitionCheck;
import io.yardmaster.master.catalog.PrecommitRedoLogCleaner;
import io.yardmaster.master.catalog.ReleasedLabelPurger;
import io.yardmaster.master.catalog.ReplicaCreator;
import io.yardmaster.master.catalog.RetiredReplicaScanner;
import io.yardmaster.master.compaction.CompactionMonitor;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.heat.HeatMonitor;
import io.yardmaster.master.member.CompactionHolds;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.member.OwnerMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.repair.PlacementScanner;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.master.repair.ReportReconciler;
import io.yardmaster.master.transaction.CommitAdmission;
import io.yardmaster.master.transaction.Publisher;
import io.yardmaster.master.transaction.RequestedHolds;
import io.yardmaster.master.transaction.TransactionManager;
import io.yardmaster.master.transaction.TransactionMonitor;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.rpc.EncodedReport;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The master's components during one term. It serves from the image at once, before any report. */
final class ActiveMaster implements MemberService {
  private static final int MAX_LISTED_ALERTS = 20;

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final CoordinatorMonitor coordinators;
  private final OwnerMonitor owners;
  private final CompactionMonitor compaction;
  private final HeatMonitor heatMonitor;
  private final RepairScheduler repairs;
  private final HeatBalancer heatBalancer;
  private final ReportReconciler reports;
  private final TransactionManager transactions;
  private final RequestedHolds requestedHolds;
  private final CommandExecutor commands;

  ActiveMaster(MasterContext masterContext) {
    this.masterContext = masterContext;
    nodes = new NodeMonitor(masterContext);
    coordinators = new CoordinatorMonitor(masterContext, nodes);
    owners = new OwnerMonitor(masterContext, coordinators);
    compaction = new CompactionMonitor(masterContext, nodes);
    heatMonitor = new HeatMonitor(masterContext, compaction);
    ReplicaPlacer placer = new ReplicaPlacer(masterContext, nodes, heatMonitor);
    NodeCommands nodeCommands =
        new NodeCommands(masterContext, new CompactionHolds(masterContext, nodes)::tryHoldTablet);
    repairs = new RepairScheduler(masterContext, nodes, placer, nodeCommands);
    heatBalancer = new HeatBalancer(masterContext, placer, repairs);
    reports = new ReportReconciler(masterContext, repairs, nodeCommands);
    transactions =
        new TransactionManager(
            masterContext,
            new Publisher(masterContext, nodes, repairs, nodeCommands, compaction, heatMonitor),
            new TransactionMonitor(masterContext, nodes, repairs, nodeCommands),
            new CommitAdmission(
                masterContext, repairs, new ExpiredPartitionCheck(masterContext, coordinators)),
            nodeCommands);
    requestedHolds = new RequestedHolds(masterContext, transactions);
    commands =
        new CommandExecutor(
            masterContext,
            nodes,
            coordinators,
            placer,
            new ReplicaCreator(masterContext, repairs, nodeCommands),
            new PrecommitRedoLogCleaner(masterContext, nodeCommands),
            transactions);

    nodes.start(reports::requestReport);
    transactions.start();
    commands.start();
    coordinators.start();
    owners.start();
    compaction.start();
    heatMonitor.start(heatBalancer::startRound);
    new PlacementScanner(masterContext, nodes, placer, repairs, heatMonitor).start();
    new CatalogMaintenance(masterContext, commands, coordinators).start();
    new ReleasedLabelPurger(masterContext).start();
    new RetiredReplicaScanner(masterContext, nodes, placer, nodeCommands).start();
  }

  void propose(JournalRecord record, CompletableFuture<OutcomeReply> reply) {
    if (masterContext.isJournalOverloaded()) {
      throw new YardmasterException(ErrorCode.OVERLOADED, "The journal's queue is full");
    }
    Consumer<Outcome> callback =
        outcome ->
            reply.complete(
                OutcomeReply.newBuilder()
                    .setOutcome(outcome)
                    .setJournalIndex(masterContext.getImage().journalIndex())
                    .build());
    switch (record.getKindCase()) {
      case COMMIT -> transactions.commit(record.getCommit(), callback);
      case COMMIT_PRECOMMITTED ->
          transactions.commitPrecommitted(record.getCommitPrecommitted(), callback);
      case ABORT -> transactions.abort(record.getAbort(), callback);
      case COMMAND -> commands.executeCommand(record.getCommand(), callback);
      case IMPORT_STEP -> proposeImportStep(record, callback);
      default ->
          throw new YardmasterException(
              ErrorCode.INVALID_ARGUMENT, "Only the master proposes " + record.getKindCase());
    }
  }

  /**
   * The last step replaces the cluster id, the epoch offset and the nodes, so the term restarts.
   */
  private void proposeImportStep(JournalRecord record, Consumer<Outcome> callback) {
    var _ = masterContext.previewRecord(record);
    masterContext.propose(
        record.toBuilder(),
        outcome -> {
          callback.accept(outcome);
          if (record.getImportStep().hasFinish() && MasterContext.isAccepted(outcome)) {
            masterContext.execute(masterContext::restart);
          }
        });
  }

  void awaitVisible(AwaitVisibleRequest request, CompletableFuture<TransactionStatus> reply) {
    transactions.awaitVisible(
        request.getTxnId(),
        Duration.ofMillis(request.getTimeoutMillis()),
        state -> reply.complete(TransactionStatus.newBuilder().setState(state).build()));
  }

  @Override
  public void recordHeartbeat(CoordinatorStatus status, CompletableFuture<ClusterStatus> reply) {
    coordinators.recordHeartbeat(
        status.toBuilder().clearScans().clearWorkCosts().clearOwnerPlan().build());
    heatMonitor.recordScans(status.getScansList());
    ClusterStatus.Builder cluster =
        ClusterStatus.newBuilder()
            .addAllCoordinators(coordinators.listStatuses())
            .addAllNodes(nodes.listStatuses())
            .setRepair(
                repairs.getStatus().toBuilder()
                    .setLostZoneCount(nodes.getLostZoneCount())
                    .addAllAlerts(Iterables.limit(masterContext.getAlerts(), MAX_LISTED_ALERTS)));
    if (masterContext.getImage().supports(Feature.PARTITION_HEAT)) {
      cluster.setHeat(heatBalancer.getStatus()).addAllLastMoves(repairs.listLastMoves());
    }
    owners.recordHeartbeat(status, cluster);
    reply.complete(cluster.build());
  }

  void exchangeThrottleStatus(ThrottleRequest request, CompletableFuture<ThrottleStatus> reply) {
    reply.complete(compaction.exchangeStatus(request));
  }

  void pinReplicas(ReplicaPins request, CompletableFuture<ReplicaPins> reply) {
    repairs.pinReplicas(request, () -> reply.complete(ReplicaPins.getDefaultInstance()));
  }

  @Override
  public void executeAdminRequest(AdminRequest request, CompletableFuture<AdminReply> reply) {
    Runnable onSuccess = () -> reply.complete(AdminReply.getDefaultInstance());
    switch (request.getKindCase()) {
      case HOLD_COMMITS_TABLE_ID ->
          requestedHolds.holdCommits(
              request.getHoldCommitsTableId(),
              request.getHolderAttemptId(),
              Set.copyOf(request.getAwaitedPartitionIdsList()),
              onSuccess);
      case LOAD_FENCE -> requestedHolds.fenceLoads(request.getLoadFence(), onSuccess);
      case SWITCH_HOLD -> requestedHolds.holdForSwitch(request.getSwitchHold(), onSuccess);
      case FEATURE_LEVEL -> raiseFeatureLevel(request.getFeatureLevel(), onSuccess);
      case DISCARD_LOST_ROWS_TXN_ID ->
          transactions.discardLostRows(
              request.getDiscardLostRowsTxnId(), onSuccess, reply::completeExceptionally);
      case REPAIR_TABLE_ID -> {
        repairs.checkTable(request.getRepairTableId());
        onSuccess.run();
      }
      default -> coordinators.changeMembership(request, reply);
    }
  }

  private void raiseFeatureLevel(int level, Runnable onSuccess) {
    if (FeatureLevelChange.isRequired(
        masterContext.getImage(), level, coordinators.listStatuses())) {
      masterContext.propose(
          JournalRecord.newBuilder().setRaiseFeatureLevel(level), _ -> onSuccess.run());
    } else {
      onSuccess.run();
    }
  }

  /** Called on an I/O thread. Returns false if the node must send the report again. */
  boolean acceptReport(EncodedReport report) {
    return reports.acceptReport(report);
  }
}
