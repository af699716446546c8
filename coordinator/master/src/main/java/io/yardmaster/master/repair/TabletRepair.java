package io.yardmaster.master.repair;

import com.google.common.collect.Maps;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.repair.RepairStep.Add;
import io.yardmaster.master.repair.RepairStep.Clone;
import io.yardmaster.master.repair.RepairStep.Create;
import io.yardmaster.master.repair.RepairStep.Demote;
import io.yardmaster.master.repair.RepairStep.DropRetired;
import io.yardmaster.master.repair.RepairStep.Finish;
import io.yardmaster.master.repair.RepairStep.Promote;
import io.yardmaster.master.repair.RepairStep.Publish;
import io.yardmaster.master.repair.RepairStep.Quarantine;
import io.yardmaster.master.repair.RepairStep.Remove;
import io.yardmaster.master.repair.RepairStep.Restage;
import io.yardmaster.master.repair.RepairStep.RetryLater;
import io.yardmaster.master.repair.RepairStep.StageEmptyRowset;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.UnfinishedWrite;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.protocol.WriteRowsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs one tablet in a loop: observe its replicas, plan one step, execute it. No step depends on
 * an earlier one, so a new master continues wherever this one stopped.
 */
final class TabletRepair {
  private static final Logger logger = LoggerFactory.getLogger(TabletRepair.class);

  /** After this many steps the tablet yields to others. */
  private static final int MAX_STEP_COUNT = 32;

  private static final int MAX_OVERTAKEN_CLONE_COUNT = 3;

  private static final Duration MIN_SLOW_LATENCY = Duration.ofMillis(20);

  /** Lets the queries and loads that still use the previous layout reach a removed replica. */
  private static final Duration DROP_DELAY = Duration.ofSeconds(5);

  /** A node is a straggler if its reply takes this much longer than those of a majority. */
  private static final Duration STRAGGLER_DELAY = Duration.ofMillis(50);

  /** How a repair ended. */
  enum Result {
    FINISHED,
    RETRY_LATER
  }

  private final RepairContext context;
  private final MasterContext masterContext;
  private final TabletKey key;
  private final @Nullable Move move;
  private final Function<RepairPlanner, RepairStep> strategy;
  private final boolean skipsStragglers;
  private final Consumer<Result> callback;
  private final RepairNodeView nodes;
  private final ReplicaChangeProposer proposer;
  private final Map<Long, Long> latencyNanosByNodeId = new TreeMap<>();
  private final List<Runnable> diskReservations = new ArrayList<>();
  private boolean isRestaging;
  private boolean awaitsStraggler;
  private int failedSourceCount;
  private int overtakenCloneCount;
  private long cloneDestinationId;
  private long targetVersion;
  private int stepCount;

  /**
   * Creates a repair.
   *
   * @param skipsStragglers whether it fills gaps without their replies. Only a strategy that adds
   *     and replaces no replica may.
   */
  TabletRepair(
      RepairContext context,
      TabletKey key,
      @Nullable Move move,
      Function<RepairPlanner, RepairStep> strategy,
      boolean skipsStragglers,
      Consumer<Result> callback) {
    this.context = context;
    this.key = key;
    this.move = move;
    this.strategy = strategy;
    this.skipsStragglers = skipsStragglers;
    this.callback = callback;
    masterContext = context.masterContext();
    nodes = new RepairNodeView(context, key, move);
    proposer = new ReplicaChangeProposer(context, this, move == null || move.mayPauseCommits());
  }

  /** Returns the id of the replica whose clone is queued or running, or 0. */
  long getCloneDestinationId() {
    return cloneDestinationId;
  }

  /**
   * Returns whether the repair waits for a straggler, a clone, a restaging or a pause of commits.
   */
  boolean isWaiting() {
    return cloneDestinationId != 0 || proposer.isWaiting() || isRestaging || awaitsStraggler;
  }

  boolean wasPauseDenied() {
    return proposer.wasPauseDenied();
  }

  RepairNodeView getNodes() {
    return nodes;
  }

  void observeReplicas() {
    Partition partition = findPartition();
    if (partition == null || stepCount++ == MAX_STEP_COUNT) {
      finish(partition == null ? Result.FINISHED : Result.RETRY_LATER);
      return;
    }
    if (targetVersion == 0) {
      targetVersion = partition.getCommittedTabletVersion(key.bucket());
    }
    Tablet tablet = partition.layout().getTablet(key.bucket());
    latencyNanosByNodeId.clear();
    requestReplicas(
        tablet,
        new TabletObservation(masterContext.getImage(), key.bucket(), new HashMap<>()),
        tablet.replicas().stream().map(Replica::nodeId).filter(nodes::isAlive).toList());
  }

  /** Updates {@code observation} with the replies of {@code nodeIds}, and plans the next step. */
  private void requestReplicas(Tablet tablet, TabletObservation observation, List<Long> nodeIds) {
    Set<Long> pendingNodeIds = new TreeSet<>(nodeIds);
    if (pendingNodeIds.isEmpty()) {
      planStep(tablet, observation);
    }
    Runnable finishObservation =
        () -> {
          pendingNodeIds.clear();
          awaitsStraggler = false;
          planStep(tablet, observation);
        };
    Runnable handleStragglers =
        () -> {
          if (!pendingNodeIds.isEmpty()) {
            awaitsStraggler = true;
            if (skipsStragglers && canFillGap(tablet, observation)) {
              finishObservation.run();
            }
          }
        };
    long startNanos = masterContext.nanoTime();
    for (long nodeId : nodeIds) {
      context
          .nodeCommands()
          .getReplicas(
              nodeId,
              GetReplicasRequest.newBuilder().addTabletIds(tablet.id()).setIncludeRowsets(true),
              reply -> {
                if (!pendingNodeIds.remove(nodeId)) {
                  return;
                }
                latencyNanosByNodeId.put(nodeId, masterContext.nanoTime() - startNanos);
                if (NodeCommands.isFromRegisteredProcess(observation.image(), nodeId, reply)) {
                  observation
                      .responses()
                      .put(nodeId, reply.getGetReplicas().getReplicasList().stream().findFirst());
                } else {
                  observation.responses().remove(nodeId);
                  nodes.failedNodeIds.add(nodeId);
                }
                if (pendingNodeIds.isEmpty()) {
                  finishObservation.run();
                } else if (pendingNodeIds.size() == (nodeIds.size() - 1) / 2) {
                  masterContext.schedule(STRAGGLER_DELAY, handleStragglers);
                }
              });
    }
  }

  private @Nullable Partition findPartition() {
    return masterContext.getImage().partitions().get(key.partitionId());
  }

  private void planStep(Tablet tablet, TabletObservation observation) {
    Partition partition = findPartition();
    if (partition == null || !partition.layout().getTablet(key.bucket()).equals(tablet)) {
      observeReplicas();
      return;
    }
    TabletState state = createState(partition, tablet, observation);
    RepairStep step = strategy.apply(new RepairPlanner(state));
    logger.debug("tabletId={}: {}", tablet.id(), step);
    recordDataLoss(state);
    executeStep(step, state);
  }

  /**
   * Returns whether the replies so far allow a publish or a clone. A straggler may be the source.
   */
  private boolean canFillGap(Tablet tablet, TabletObservation observation) {
    Partition partition = findPartition();
    if (partition == null || !partition.layout().getTablet(key.bucket()).equals(tablet)) {
      return false;
    }
    RepairStep step =
        strategy.apply(new RepairPlanner(createState(partition, tablet, observation)));
    return step instanceof Publish || step instanceof Clone;
  }

  private TabletState createState(
      Partition partition, Tablet tablet, TabletObservation observation) {
    context.divergence().recordObservation(partition, tablet, observation);
    return new TabletState(
        masterContext.getTransactionStore(),
        partition,
        tablet,
        observation,
        targetVersion,
        context.divergence().listDivergedReplicas(partition.id(), tablet),
        context.discardedRows().listSuspectReplicas(tablet, observation),
        UnfinishedWrite.streamInPartition(masterContext.getImage(), partition)
            .filter(write -> write.includesBucket(key.bucket()))
            .toList(),
        context.pins(),
        nodes);
  }

  private void executeStep(RepairStep step, TabletState state) {
    Partition partition = state.partition();
    Tablet tablet = state.tablet();
    TabletObservation observation = state.observation();
    NodeCommands nodeCommands = context.nodeCommands();
    ReplicaChange.Builder change = ReplicaChange.newBuilder();
    switch (step) {
      case Finish _ -> finish(Result.FINISHED);
      case RetryLater _ -> finish(Result.RETRY_LATER);
      case DropRetired(long nodeId, ReplicaInfo retired) ->
          nodeCommands.dropReplicas(
              nodeId, List.of(retired), reply -> continueAfterReply(nodeId, reply));
      case Create(Replica replica) -> {
        Schema schema = masterContext.getImage().getTableOf(partition).toStorageSchema();
        nodeCommands.createReplicas(
            replica.nodeId(),
            List.of(NodeCommands.defineReplica(partition, key.bucket(), replica.id(), schema)),
            reply -> continueAfterReply(replica.nodeId(), reply));
      }
      case StageEmptyRowset(Replica replica, long txnId) ->
          context
              .outdatedReplicas()
              .markReplicas(key, tablet, () -> stageEmptyRowset(partition, replica, txnId));
      case Restage(Replica replica, List<Long> txnIds) -> restageRowsets(tablet, replica, txnIds);
      case Publish(Replica replica, List<TransactionVersions> transactions) ->
          nodeCommands.publishVersions(
              replica.nodeId(), transactions, reply -> continueAfterReply(replica.nodeId(), reply));
      case Clone clone -> cloneReplica(clone, partition, tablet, observation);
      case Add(long nodeId) -> {
        context.placer().adjustReplicaCount(nodeId, 1);
        diskReservations.add(context.placer().reserveBytes(nodeId, observation.getMaxSizeBytes()));
        proposer.proposeChange(state, change.setAddNodeId(nodeId), () -> {});
      }
      case Promote(Replica replica, long replacedId) ->
          proposer.proposeChange(
              state,
              change.setPromoteReplicaId(replica.id()).setReplacedReplicaId(replacedId),
              () ->
                  tablet
                      .findReplica(replacedId)
                      .ifPresent(replaced -> finishReplacement(tablet, replaced, observation)));
      case Demote(Replica replica) ->
          proposer.proposeChange(
              state,
              change.setDemoteReplicaId(replica.id()),
              () -> context.divergence().setQuarantinedAsCorrupt(replica, false));
      case Quarantine(Replica replica, String reason) ->
          proposer.proposeChange(
              state,
              change
                  .setQuarantineReplicaId(replica.id())
                  .setIsCorrupt(observation.isCorrupt(replica)),
              () -> {
                context
                    .divergence()
                    .setQuarantinedAsCorrupt(replica, observation.isCorrupt(replica));
                logger.warn(
                    "Quarantined the replica of tabletId={} on nodeId={}: {}",
                    tablet.id(),
                    replica.nodeId(),
                    reason);
              });
      case Remove(Replica replica) ->
          proposer.proposeChange(
              state,
              change.setRemoveReplicaId(replica.id()),
              () -> dropReplica(replica, observation));
    }
  }

  private void restageRowsets(Tablet tablet, Replica replica, List<Long> txnIds) {
    nodes.restagedReplicaIds.add(replica.id());
    isRestaging = true;
    context
        .restager()
        .restageRowsets(
            tablet.id(),
            replica,
            txnIds,
            () -> {
              isRestaging = false;
              observeReplicas();
            });
  }

  private void stageEmptyRowset(Partition partition, Replica replica, long txnId) {
    WriteRowsRequest.Builder write =
        WriteRowsRequest.newBuilder()
            .setTxnId(txnId)
            .addAllColumns(
                masterContext.getImage().getTableOf(partition).toStorageSchema().getColumnsList());
    write
        .addItemsBuilder()
        .setTabletId(partition.layout().getTabletId(key.bucket()))
        .setReplicaId(replica.id())
        .setLast(true);
    masterContext.callNode(
        masterContext.newRequest(replica.nodeId()).setWriteRows(write),
        NodeCommands.TIMEOUT,
        reply -> continueAfterReply(replica.nodeId(), reply));
  }

  private void finishReplacement(Tablet tablet, Replica replaced, TabletObservation observation) {
    if (move != null && move.sourceNodeId() == replaced.nodeId()) {
      context.moveLog().recordFinishedMove(move, tablet.id(), observation.getMaxSizeBytes());
    }
    dropReplica(replaced, observation);
  }

  private void dropReplica(Replica removed, TabletObservation observation) {
    context.placer().adjustReplicaCount(removed.nodeId(), -1);
    context.divergence().setQuarantinedAsCorrupt(removed, false);
    observation
        .findInfo(removed)
        .ifPresent(
            info ->
                masterContext.schedule(
                    DROP_DELAY,
                    () ->
                        context
                            .nodeCommands()
                            .dropReplicas(removed.nodeId(), List.of(info), _ -> {})));
  }

  private void cloneReplica(
      Clone clone, Partition partition, Tablet tablet, TabletObservation observation) {
    boolean isOvertaken = observation.getContiguousVersion(clone.destination()) >= targetVersion;
    if (isOvertaken
        && ++overtakenCloneCount == MAX_OVERTAKEN_CLONE_COUNT
        && proposer.tryPauseCommits(partition.tableId())) {
      return;
    }
    long sourceNodeId = clone.source().nodeId();
    long destinationNodeId = clone.destination().nodeId();
    long sizeBytes = observation.findInfo(clone.source()).orElseThrow().getSizeBytes();
    long gapBytes =
        observation.getSizeBytesAfter(
            clone.source(), observation.getContiguousVersion(clone.destination()));
    CloneReplicaRequest.Builder command =
        CloneReplicaRequest.newBuilder()
            .setTabletId(tablet.id())
            .setReplicaId(clone.destination().id())
            .setVersion(clone.version())
            .setSourceAddress(masterContext.getImage().getNode(sourceNodeId).getAddress())
            .setSourceNodeId(sourceNodeId)
            .setSourceReplicaId(clone.source().id());
    cloneDestinationId = clone.destination().id();
    context
        .cloneLimiter()
        .acquire(
            sourceNodeId,
            destinationNodeId,
            clone.destination().isVoting() || isOvertaken,
            () ->
                sendClone(
                    partition,
                    command,
                    context
                        .cloneTimeouts()
                        .createAttempt(key, destinationNodeId, gapBytes, sizeBytes)));
  }

  private void sendClone(
      Partition partition, CloneReplicaRequest.Builder command, CloneTimeouts.Attempt attempt) {
    long nodeId = attempt.destinationNodeId();
    long startNanos = masterContext.nanoTime();
    masterContext.callNode(
        masterContext
            .newRequest(nodeId)
            .setCloneReplica(command.setTimeoutMillis(attempt.timeout().toMillis())),
        attempt.timeout().plus(NodeCommands.TIMEOUT),
        reply -> {
          cloneDestinationId = 0;
          if (reply.getStatus() == Status.TIMEOUT) {
            context.cloneTimeouts().recordTimeout(attempt);
          } else if (reply.getStatus() == Status.OK) {
            context.moveLog().recordFinishedClone(reply.getCloneReplica());
            context
                .cloneTimeouts()
                .recordSuccess(attempt, Duration.ofNanos(masterContext.nanoTime() - startNanos));
          }
          context.cloneLimiter().release(command.getSourceNodeId(), nodeId);
          context.nodeCommands().raiseCompactionLimit(nodeId, partition, key.bucket());
          continueAfterClone(
              reply,
              command.getSourceNodeId(),
              attempt,
              partition.layout().getTablet(key.bucket()).getVoters().size());
        });
  }

  private void continueAfterClone(
      Reply reply, long sourceNodeId, CloneTimeouts.Attempt attempt, int voterCount) {
    long nodeId = attempt.destinationNodeId();
    Status status = reply.getStatus();
    context.placer().recordCloneStatus(nodeId, status);
    if (status == Status.OK) {
      context.failures().recordSuccessfulClone(sourceNodeId, nodeId);
    } else if (status == Status.TIMEOUT
        || status == Status.SOURCE_UNAVAILABLE
        || status == Status.VERSION_NOT_FOUND) {
      context.failures().recordFailedClone(sourceNodeId, nodeId);
      // The next clone uses another source, if there is one.
      if (status != Status.TIMEOUT && ++failedSourceCount < voterCount) {
        observeReplicas();
        return;
      }
    }
    if (status == Status.TIMEOUT && !attempt.isGenerous()) {
      nodes.refusingNodeIds.add(nodeId);
      observeReplicas();
    } else {
      continueAfterReply(nodeId, reply);
    }
  }

  private void continueAfterReply(long nodeId, Reply reply) {
    if (reply.getStatus() != Status.OK) {
      logger.debug("Repair of {} failed with {}: {}", key, reply.getStatus(), reply.getMessage());
      nodes.refusingNodeIds.add(nodeId);
      if (reply.getStatus() != Status.BUSY) {
        nodes.failedNodeIds.add(nodeId);
      }
    }
    observeReplicas();
  }

  /** Asks only the fast nodes again, since their replies aged while a slow one was awaited. */
  void refreshObservation(TabletState state) {
    long maxLatencyNanos = latencyNanosByNodeId.values().stream().reduce(0L, Math::max);
    List<Long> fastNodeIds =
        List.copyOf(
            Maps.filterValues(latencyNanosByNodeId, nanos -> nanos < maxLatencyNanos / 2).keySet());
    if (proposer.hasRequestedPause()
        || fastNodeIds.isEmpty()
        || maxLatencyNanos < MIN_SLOW_LATENCY.toNanos()) {
      observeReplicas();
    } else {
      requestReplicas(state.tablet(), state.observation(), fastNodeIds);
    }
  }

  void finish(Result result) {
    proposer.releasePause();
    diskReservations.forEach(Runnable::run);
    callback.accept(result);
  }

  private void recordDataLoss(TabletState state) {
    String alertKey = "lost tablet " + state.tablet().id();
    if (state.hasSource()) {
      masterContext.clearAlert(alertKey);
    } else if (state.hasLostData()) {
      Partition partition = state.partition();
      List<Long> txnIds = SharedRedoLogs.listPrecommitIds(masterContext.getImage(), partition.id());
      String remedy =
          txnIds.isEmpty()
              ? "truncate the partition and load it again"
              : "abort the transactions with txnIds=%s and load their rows again".formatted(txnIds);
      masterContext.raiseAlert(
          alertKey,
          image -> image.partitions().containsKey(key.partitionId()),
          "No replica of tabletId=%d in partition '%s' of table '%s' has visibleVersion=%d. Restore a node's disk, or %s"
              .formatted(
                  state.tablet().id(),
                  partition.definition().getName(),
                  masterContext.getImage().getTableOf(partition).name(),
                  partition.getVisibleTabletVersion(key.bucket()),
                  remedy));
    }
  }
}
