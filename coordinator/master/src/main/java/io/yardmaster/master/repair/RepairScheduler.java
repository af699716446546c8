package io.yardmaster.master.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import io.yardmaster.cluster.proto.PartitionMove;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.cluster.proto.ReplicaPins;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.placement.ReplicaPlacer;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.ReplicaChange;
import io.yardmaster.protocol.ReplicaResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a bounded number of {@link TabletRepair}s, at most one per tablet. Tablets that are closest
 * to losing their majority go first, and rebalancing moves go last.
 */
public final class RepairScheduler {
  private static final Logger logger = LoggerFactory.getLogger(RepairScheduler.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int TABLETS_PER_TASK = 256;

  private enum Priority {
    /** Loads wait for the tablet, or it has no live majority. */
    BLOCKED,
    /** One more failure would cost the tablet its majority. */
    AT_RISK,
    NORMAL
  }

  private final MasterContext masterContext;
  private final RepairContext context;
  private final VoterCatchUp voterCatchUp;

  // A tablet can be in several queues; only its first turn counts.
  private final Map<Priority, TabletQueue> queues = new EnumMap<>(Priority.class);
  private final Set<TabletKey> requestedTablets = new HashSet<>();

  /** They relieve loads and queries, so they go before the other moves. */
  private final Queue<Move> queuedHeatMoves = new ArrayDeque<>();

  private final Queue<Move> queuedStorageMoves = new ArrayDeque<>();

  private final Map<TabletKey, TabletRepair> runningRepairs = new HashMap<>();

  private final Map<TabletKey, Move> runningMoves = new HashMap<>();
  private final Map<TabletKey, Move> interruptedMoves = new HashMap<>();

  private int underReplicatedCount;
  private int degradedTabletCount;

  public RepairScheduler(
      MasterContext masterContext,
      NodeMonitor nodes,
      ReplicaPlacer placer,
      NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    context =
        new RepairContext(
            masterContext,
            nodes,
            placer,
            nodeCommands,
            new CloneLimiter(() -> masterContext.getSetting(MasterSettings.MAX_CLONES_PER_NODE)),
            new CloneTimeouts(),
            new DivergenceTracker(masterContext),
            new DiscardedRowsDetector(masterContext),
            new OutdatedReplicaTracker(masterContext),
            new RepairFailures(masterContext),
            new ObservationHolds(masterContext),
            new RowsetRestager(masterContext, nodes, nodeCommands),
            new PinRegistry(masterContext),
            new PromotionDelays(masterContext),
            new MoveLog(masterContext.getEnvironment().meterRegistry()));
    voterCatchUp = new VoterCatchUp(context);
  }

  /** Observes a tablet's replicas some time after this call, and repairs what is wrong. */
  public void checkTablet(long partitionId, int bucket) {
    TabletKey key = new TabletKey(partitionId, bucket);
    Partition partition = masterContext.getImage().partitions().get(partitionId);
    if (partition == null) {
      interruptedMoves.remove(key);
      context.cloneTimeouts().removeTablet(key);
      context.failures().removeTablet(key);
      requestedTablets.remove(key);
      return;
    }
    requestedTablets.add(key);
    TabletRepair runningRepair = runningRepairs.get(key);
    if (runningRepair == null) {
      Priority priority = getPriority(partition, bucket);
      queues.computeIfAbsent(priority, _ -> new TabletQueue()).addTablet(key);
      startRepairs();
      if (priority == Priority.BLOCKED && !runningRepairs.containsKey(key)) {
        voterCatchUp.checkVoters(key, /* excludedReplicaId= */ 0);
      }
    } else if (runningRepair.isWaiting()) {
      voterCatchUp.checkVoters(key, runningRepair.getCloneDestinationId());
    }
  }

  public void checkTable(long tableId) {
    List<TabletKey> tablets = new ArrayList<>();
    for (PartitionIndex.Entry partition :
        masterContext.getImage().catalog().getTable(tableId).partitions().getEntries()) {
      IntStream.range(0, partition.definition().getBucketCount())
          .forEach(bucket -> tablets.add(new TabletKey(partition.id(), bucket)));
    }
    checkTablets(tablets.iterator(), () -> {});
  }

  void checkOutdatedReplicas() {
    checkTablets(context.outdatedReplicas().listTablets().iterator(), () -> {});
  }

  /** Queues any number of tablets in short tasks, between which the event loop serves loads. */
  void checkTablets(Iterator<TabletKey> tablets, Runnable onQueued) {
    Iterators.limit(tablets, TABLETS_PER_TASK)
        .forEachRemaining(tablet -> checkTablet(tablet.partitionId(), tablet.bucket()));
    masterContext.execute(tablets.hasNext() ? () -> checkTablets(tablets, onQueued) : onQueued);
  }

  /** Stops using a replica that answered {@code VERSION_CONFLICT}, if it is in the partition. */
  public void quarantineReplica(long partitionId, ReplicaResult conflict) {
    Partition partition = masterContext.getImage().partitions().get(partitionId);
    int bucket = partition == null ? -1 : partition.layout().findBucket(conflict.getTabletId());
    if (bucket >= 0) {
      logger.warn("Quarantining replicaId={}: {}", conflict.getReplicaId(), conflict.getMessage());
      ReplicaChange.Builder change =
          ReplicaChange.newBuilder()
              .setPartitionId(partitionId)
              .setBucket(bucket)
              .setQuarantineReplicaId(conflict.getReplicaId());
      masterContext.propose(
          JournalRecord.newBuilder().setReplicaChange(change),
          _ -> checkTablet(partitionId, bucket));
    }
  }

  /** Returns whether a replica of the partition has a version that the journal never committed. */
  public boolean isDiverged(long partitionId) {
    return context.divergence().hasDivergedReplica(partitionId);
  }

  /**
   * For a few seconds, starts no move in the partitions, and keeps the load's majorities. Runs
   * {@code callback} once the replica changes that were planned without these pins are decided.
   */
  public void pinReplicas(ReplicaPins request, Runnable callback) {
    context.pins().addPins(request, callback);
  }

  public RepairStatus getStatus() {
    int waitingCount =
        requestedTablets.size()
            - Sets.intersection(runningRepairs.keySet(), requestedTablets).size();
    return RepairStatus.newBuilder()
        .setPendingTabletCount(
            Ints.max(
                underReplicatedCount,
                degradedTabletCount,
                waitingCount
                    + runningRepairs.size()
                    + queuedHeatMoves.size()
                    + queuedStorageMoves.size()))
        .setRunningCloneCount(context.cloneLimiter().getRunningCount())
        .setFinishedCloneCount(context.cloneLimiter().getFinishedCount())
        .build();
  }

  /** A tablet without a source or a destination is in no queue, but its repair is still pending. */
  void setUnderReplicatedCount(int tabletCount) {
    underReplicatedCount = tabletCount;
  }

  /** Sets the number of tablets with a replica that lacks an unfinished transaction. */
  public void setDegradedTabletCount(int tabletCount) {
    degradedTabletCount = tabletCount;
  }

  /** Lists the moves that are queued, running or due for a retry. */
  public List<Move> listPendingMoves() {
    return Stream.of(
            queuedHeatMoves, queuedStorageMoves, runningMoves.values(), interruptedMoves.values())
        .flatMap(Collection::stream)
        .toList();
  }

  /** Returns the last move of each of the partitions that have moved most recently. */
  public Collection<PartitionMove> listLastMoves() {
    return context.moveLog().listLastMoves();
  }

  boolean acceptsStorageMoves() {
    return getMaxConcurrentMoves() > 0
        && queuedStorageMoves.isEmpty()
        && runningMoves.values().stream().allMatch(Move::followsHeat);
  }

  /** Each placement scan calls it, so that changed limits apply within that scan's interval. */
  public void moveReplicas(List<Move> moves) {
    moves.forEach(move -> (move.followsHeat() ? queuedHeatMoves : queuedStorageMoves).add(move));
    if (getMaxConcurrentMoves() == 0) {
      queuedHeatMoves.clear();
      queuedStorageMoves.clear();
    }
    context.cloneLimiter().startWaitingClones();
    startRepairs();
  }

  private Priority getPriority(Partition partition, int bucket) {
    TabletLayout layout = partition.layout();
    long liveCount =
        layout.getTablet(bucket).getVoters().stream()
            .filter(voter -> context.nodes().isAlive(voter.nodeId()))
            .count();
    if (liveCount < layout.getMajority(bucket)
        || partition.getCommittedTabletVersion(bucket)
            > partition.getVisibleTabletVersion(bucket)) {
      return Priority.BLOCKED;
    }
    return liveCount == layout.getMajority(bucket) ? Priority.AT_RISK : Priority.NORMAL;
  }

  private void startRepairs() {
    queues.forEach(
        (priority, queue) -> {
          // Long clones may fill the ordinary slots, and must not keep loads waiting.
          int limit =
              priority == Priority.BLOCKED
                  ? 2 * getMaxConcurrentRepairs()
                  : getMaxConcurrentRepairs();
          while (runningRepairs.size() < limit && !queue.isEmpty()) {
            TabletKey key = queue.removeNext();
            if (!runningRepairs.containsKey(key) && requestedTablets.remove(key)) {
              Move move = interruptedMoves.remove(key);
              startRepair(key, move == null || isDeferredByPin(move) ? null : move);
            }
          }
        });
    // Moves of large replicas can take minutes, so heat leaves some slots to a full disk.
    int reservedCount = queuedStorageMoves.isEmpty() ? 0 : getMaxConcurrentMoves() / 4;
    startMoves(
        queuedHeatMoves,
        () ->
            runningMoves.values().stream().filter(Move::followsHeat).count()
                < getMaxConcurrentMoves() - reservedCount);
    startMoves(queuedStorageMoves, () -> true);
  }

  private void startMoves(Queue<Move> queue, BooleanSupplier hasSlot) {
    while (!queue.isEmpty()
        && runningRepairs.size() < getMaxConcurrentRepairs()
        && runningMoves.size() < getMaxConcurrentMoves()
        && hasSlot.getAsBoolean()) {
      Move move = queue.remove();
      if (!runningRepairs.containsKey(move.tablet())
          && !interruptedMoves.containsKey(move.tablet())
          && !isDeferredByPin(move)) {
        startRepair(move.tablet(), move);
      }
    }
  }

  /** A hot partition may always have an open load, so only its promotions wait for those. */
  private boolean isDeferredByPin(Move move) {
    return !move.followsHeat() && context.pins().isPinned(move.tablet().partitionId());
  }

  private void startRepair(TabletKey key, @Nullable Move move) {
    if (move != null) {
      runningMoves.put(key, move);
    }
    TabletRepair repair =
        new TabletRepair(
            context,
            key,
            move,
            RepairPlanner::planStep,
            /* skipsStragglers= */ false,
            result -> {
              runningMoves.remove(key);
              finishRepair(key, move, result);
              startRepairs();
            });
    runningRepairs.put(key, repair);
    masterContext.execute(repair::observeReplicas);
  }

  private void finishRepair(TabletKey key, @Nullable Move move, TabletRepair.Result result) {
    TabletRepair repair = requireNonNull(runningRepairs.remove(key));
    Partition partition = masterContext.getImage().partitions().get(key.partitionId());
    if (result == TabletRepair.Result.FINISHED || partition == null) {
      context.cloneTimeouts().removeTablet(key);
      context.failures().removeTablet(key);
    } else {
      Tablet tablet = partition.layout().getTablet(key.bucket());
      context.failures().recordRepair(key, tablet, repair.getNodes().failedNodeIds);
      // A move has only one destination, so it must end before the tablet can get another.
      if (move != null
          && tablet.replicas().stream()
              .anyMatch(
                  replica ->
                      replica.nodeId() == move.destination().getId()
                          && !replica.isVoting()
                          && !repair.getNodes().hasExceededFailureTimeout(replica))) {
        interruptedMoves.put(key, repair.wasPauseDenied() ? move.withDeniedPause() : move);
      }
    }
    checkIfRequested(key);
    // The tablet is in no queue during the delay, which a new request cuts short.
    if (result != TabletRepair.Result.FINISHED
        && !runningRepairs.containsKey(key)
        && requestedTablets.add(key)) {
      masterContext.schedule(RETRY_DELAY, () -> checkIfRequested(key));
    }
  }

  private void checkIfRequested(TabletKey key) {
    if (requestedTablets.contains(key)) {
      checkTablet(key.partitionId(), key.bucket());
    }
  }

  private int getMaxConcurrentRepairs() {
    return masterContext.getSetting(MasterSettings.MAX_CONCURRENT_REPAIRS);
  }

  private int getMaxConcurrentMoves() {
    return masterContext.getSetting(MasterSettings.MAX_CONCURRENT_MOVES);
  }
}
