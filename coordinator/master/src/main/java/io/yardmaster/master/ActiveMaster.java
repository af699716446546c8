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
import io.yardmaster.master.catalog.CatalogMaintenance;
import io.yardmaster.master.catalog.CommandExecutor;
import io.yardmaster.master.catalog.PrecommitBackupCleaner;
import io.yardmaster.master.catalog.ReplicaCreator;
import io.yardmaster.master.catalog.RetiredReplicaScanner;
import io.yardmaster.master.compaction.CompactionMonitor;
import io.yardmaster.master.member.CoordinatorMonitor;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.master.repair.PlacementScanner;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.master.repair.ReportReconciler;
import io.yardmaster.master.term.Term;
import io.yardmaster.master.transaction.Publisher;
import io.yardmaster.master.transaction.TransactionManager;
import io.yardmaster.master.transaction.TransactionMonitor;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.rpc.EncodedReport;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The master's components during one term. It serves from the image at once, before any report. */
final class ActiveMaster {
  private static final int MAX_LISTED_ALERTS = 20;

  private final Term term;
  private final NodeMonitor nodes;
  private final CoordinatorMonitor coordinators;
  private final CompactionMonitor compaction;
  private final RepairScheduler repairs;
  private final ReportReconciler reports;
  private final TransactionManager transactions;
  private final CommandExecutor commands;

  ActiveMaster(Term term) {
    this.term = term;
    nodes = new NodeMonitor(term);
    coordinators = new CoordinatorMonitor(term, nodes);
    compaction = new CompactionMonitor(term, nodes);
    ReplicaPlacer placer = new ReplicaPlacer(term, nodes);
    NodeCommands nodeCommands = new NodeCommands(term);
    repairs = new RepairScheduler(term, nodes, placer, nodeCommands);
    reports = new ReportReconciler(term, repairs, nodeCommands);
    transactions =
        new TransactionManager(
            term,
            new Publisher(term, nodes, repairs, nodeCommands, compaction),
            new TransactionMonitor(term, nodes, repairs, nodeCommands),
            repairs,
            nodeCommands);
    commands =
        new CommandExecutor(
            term,
            nodes,
            coordinators,
            placer,
            new ReplicaCreator(term, repairs, nodeCommands),
            new PrecommitBackupCleaner(term, nodeCommands),
            transactions);

    nodes.start(reports::requestReport);
    transactions.start();
    commands.start();
    coordinators.start();
    compaction.start();
    new PlacementScanner(term, nodes, placer, repairs, compaction).start();
    new CatalogMaintenance(term, commands, coordinators).start();
    new RetiredReplicaScanner(term, nodes, placer, nodeCommands).start();
  }

  void propose(JournalRecord record, CompletableFuture<OutcomeReply> reply) {
    if (term.isJournalOverloaded()) {
      throw new YardmasterException(ErrorCode.OVERLOADED, "The journal's queue is full");
    }
    Consumer<Outcome> callback =
        outcome ->
            reply.complete(
                OutcomeReply.newBuilder()
                    .setOutcome(outcome)
                    .setJournalIndex(term.getImage().journalIndex())
                    .build());
    switch (record.getKindCase()) {
      case COMMIT ->
          repairs.runCommit(
              record.getCommit().getTableId(),
              () -> transactions.commit(record.getCommit(), callback));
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
    var _ = term.previewRecord(record);
    term.propose(
        record.toBuilder(),
        outcome -> {
          callback.accept(outcome);
          if (record.getImportStep().hasFinish() && Term.isAccepted(outcome)) {
            term.execute(term::restart);
          }
        });
  }

  void awaitVisible(AwaitVisibleRequest request, CompletableFuture<TransactionStatus> reply) {
    transactions.awaitVisible(
        request.getTxnId(),
        Duration.ofMillis(request.getTimeoutMillis()),
        state -> reply.complete(TransactionStatus.newBuilder().setState(state).build()));
  }

  void recordHeartbeat(CoordinatorStatus status, CompletableFuture<ClusterStatus> reply) {
    coordinators.recordHeartbeat(status);
    reply.complete(
        ClusterStatus.newBuilder()
            .addAllCoordinators(coordinators.listStatuses())
            .addAllNodes(nodes.listStatuses())
            .setRepair(
                repairs.getStatus().toBuilder()
                    .addAllAlerts(Iterables.limit(term.getAlerts(), MAX_LISTED_ALERTS)))
            .build());
  }

  void exchangeThrottleStatus(ThrottleRequest request, CompletableFuture<ThrottleStatus> reply) {
    reply.complete(compaction.exchangeStatus(request));
  }

  void pinReplicas(ReplicaPins request, CompletableFuture<ReplicaPins> reply) {
    repairs.pinReplicas(request);
    reply.complete(ReplicaPins.getDefaultInstance());
  }

  void executeAdminRequest(AdminRequest request, CompletableFuture<AdminReply> reply) {
    Runnable onSuccess = () -> reply.complete(AdminReply.getDefaultInstance());
    switch (request.getKindCase()) {
      case HOLD_COMMITS_TABLE_ID ->
          transactions.holdCommits(
              request.getHoldCommitsTableId(),
              request.getHolderAttemptId(),
              Set.copyOf(request.getAwaitedPartitionIdsList()),
              onSuccess);
      case LOAD_FENCE -> transactions.fenceLoads(request.getLoadFence(), onSuccess);
      case FEATURE_LEVEL -> raiseFeatureLevel(request.getFeatureLevel(), onSuccess);
      case DISCARD_LOST_ROWS_TXN_ID ->
          transactions.discardLostRows(
              request.getDiscardLostRowsTxnId(), onSuccess, reply::completeExceptionally);
      case REPAIR_TABLE_ID -> {
        repairs.checkTable(request.getRepairTableId());
        onSuccess.run();
      }
      default ->
          coordinators
              .changeMembership(request)
              .whenComplete(
                  (_, failure) ->
                      term.execute(
                          failure == null
                              ? onSuccess
                              : () ->
                                  reply.completeExceptionally(YardmasterException.from(failure))));
    }
  }

  private void raiseFeatureLevel(int level, Runnable onSuccess) {
    if (FeatureLevelChange.isRequired(term.getImage(), level, coordinators.listStatuses())) {
      term.propose(JournalRecord.newBuilder().setRaiseFeatureLevel(level), _ -> onSuccess.run());
    } else {
      onSuccess.run();
    }
  }

  /** Called on an I/O thread. */
  void acceptReport(EncodedReport report) {
    term.execute(() -> reports.acceptReport(report));
  }
}
