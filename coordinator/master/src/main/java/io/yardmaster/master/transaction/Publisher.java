package io.yardmaster.master.transaction;

import io.micrometer.core.instrument.Timer;
import io.yardmaster.common.Backoff;
import io.yardmaster.master.compaction.CompactionMonitor;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.heat.HeatMonitor;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.master.member.NodeMonitor;
import io.yardmaster.master.repair.RepairScheduler;
import io.yardmaster.master.transaction.Publication.Phase;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Publishes committed transactions and journals their visibility (S6).
 *
 * <p>Many versions of a partition are in flight at once, and none waits for the slowest replica. A
 * replica that has not confirmed gets the command again with backoff, because its write may only be
 * late. After {@link #REPAIR_DELAY} or {@link #MINORITY_REPAIR_DELAY} it is left to repair.
 */
public final class Publisher {
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(10), 2, Duration.ofMillis(320));
  private static final Duration REPAIR_DELAY = Duration.ofMillis(600);

  /**
   * For a voter that a visible version does not need. Large writes reach it seconds after the
   * majority, and a clone would only copy their rows to a busy node a second time.
   */
  private static final Duration MINORITY_REPAIR_DELAY = Duration.ofSeconds(5);

  private record VersionKey(long partitionId, long version) {
    static VersionKey of(PartitionWrite write, int versionOffset) {
      return new VersionKey(write.getPartitionId(), write.getVersion() + versionOffset);
    }
  }

  private final MasterContext masterContext;
  private final NodeMonitor nodes;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private final CompactionMonitor compaction;
  private final HeatMonitor heatMonitor;
  private final PublishSender sender;
  private final VisibilityWaiters waiters;
  private final Timer publishTimer;

  // The publications that are not yet visible.
  private final Long2ObjectMap<Publication> publicationsByTxnId = new Long2ObjectOpenHashMap<>();
  private final Map<VersionKey, Publication> publicationsByVersion = new HashMap<>();

  public Publisher(
      MasterContext masterContext,
      NodeMonitor nodes,
      RepairScheduler repairs,
      NodeCommands nodeCommands,
      CompactionMonitor compaction,
      HeatMonitor heatMonitor) {
    this.masterContext = masterContext;
    this.nodes = nodes;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
    this.compaction = compaction;
    this.heatMonitor = heatMonitor;
    waiters = new VisibilityWaiters(masterContext);
    publishTimer =
        masterContext.getEnvironment().meterRegistry().timer("yardmaster.master.publish");
    sender = new PublishSender(masterContext, nodeCommands, this::handleReply);
  }

  /** Starts to publish a committed transaction, unless that is already under way. */
  void publish(TransactionStatus transaction) {
    if (publicationsByTxnId.containsKey(transaction.getTxnId())) {
      return;
    }
    Publication publication = new Publication(transaction, masterContext);
    publicationsByTxnId.put(transaction.getTxnId(), publication);
    for (PartitionWrite write : transaction.getPartitionsList()) {
      publicationsByVersion.put(VersionKey.of(write, 0), publication);
    }
    sendToUnconfirmedReplicas(publication, /* retryCount= */ 0);
  }

  /** Calls back with true when the transaction becomes visible, or with false at the timeout. */
  void awaitVisible(long txnId, Duration timeout, Consumer<Boolean> callback) {
    waiters.addWaiter(txnId, timeout, callback);
  }

  private void sendToUnconfirmedReplicas(Publication publication, int retryCount) {
    if (publication.phase == Phase.SUPERSEDED) {
      return;
    }
    boolean needsAcknowledgments = publication.phase != Phase.VISIBLE;
    publication.forEachUnconfirmedReplica(
        (partition, bucket, slot) -> {
          long nodeId = partition.layout().getNodeId(slot);
          // A dead node is compared with the image when it returns.
          if (isOverdue(publication, partition.layout(), slot)
              && nodes.isAlive(nodeId)
              && !publication.pendingNodeIds.contains(nodeId)) {
            repairs.checkTablet(partition.id(), bucket);
          }
        });
    // Visibility waits only for majorities, so their requests go first.
    sendRequests(publication, /* majorityOnly= */ true);
    sendRequests(publication, /* majorityOnly= */ false);
    // Without partitions, or after their purge, no reply would trigger this.
    proposeIfReady(publication);
    if (needsAcknowledgments || !publication.pendingNodeIds.isEmpty()) {
      masterContext.schedule(
          BACKOFF.getDelay(retryCount),
          () -> sendToUnconfirmedReplicas(publication, retryCount + 1));
    }
  }

  private boolean isOverdue(Publication publication, TabletLayout layout, int slot) {
    return masterContext.hasElapsed(
        publication.phase == Phase.VISIBLE && layout.isVoting(slot)
            ? MINORITY_REPAIR_DELAY
            : REPAIR_DELAY,
        publication.startNanos);
  }

  private void sendRequests(Publication publication, boolean majorityOnly) {
    publication.forEachUnconfirmedReplica(
        (partition, bucket, slot) -> {
          TabletLayout layout = partition.layout();
          boolean isInMajority =
              slot - layout.getFirstReplicaIndex(bucket) < layout.getMajority(bucket);
          boolean isLeftToRepair =
              publication.phase == Phase.VISIBLE && isOverdue(publication, layout, slot);
          if ((isInMajority || !majorityOnly)
              && !isLeftToRepair
              && nodes.isAlive(layout.getNodeId(slot))) {
            sender.sendPublishRequest(layout.getNodeId(slot), publication);
          }
        });
  }

  private void handleReply(long nodeId, List<Publication> publications, Reply reply) {
    List<ReplicaResult> results = reply.getPublishVersions().getResultsList();
    Long2LongMap contiguousVersions = new Long2LongOpenHashMap(results.size());
    for (ReplicaResult result : results) {
      if (result.getStatus() == Status.OK) {
        contiguousVersions.put(result.getReplicaId(), result.getContiguousVersion());
      } else if (result.getStatus() == Status.VERSION_CONFLICT) {
        publications.stream()
            .flatMap(publication -> publication.transaction.getPartitionsList().stream())
            .mapToLong(PartitionWrite::getPartitionId)
            .distinct()
            .forEach(partitionId -> repairs.quarantineReplica(partitionId, result));
      }
    }
    if (!masterContext.getImage().nodes().containsKey(nodeId)
        || !NodeCommands.isAcknowledgment(masterContext.getImage(), nodeId, reply)) {
      return;
    }
    for (Publication publication : publications) {
      publication.recordVersions(nodeId, contiguousVersions);
      proposeIfReady(publication);
    }
  }

  private void proposeIfReady(Publication publication) {
    if (isReady(publication)) {
      masterContext
          .getCommitGate()
          .submitVisible(publication.transaction, () -> proposeReadyPublications(publication));
    } else if (areOnlySegmentsReady(publication)) {
      masterContext
          .getCommitGate()
          .submitVisible(publication.transaction, () -> proposeSegments(publication));
    }
  }

  /** Proposes {@code first} and the successors that waited only for it, in version order. */
  private void proposeReadyPublications(Publication first) {
    List<Long> tableIds = TransactionTables.listIds(first.transaction);
    Queue<Publication> candidates = new ArrayDeque<>(List.of(first));
    while (!candidates.isEmpty()) {
      Publication publication = candidates.remove();
      if (isReady(publication)) {
        proposeVisible(publication, Phase.PROPOSED);
        for (Publication successor : findNeighbors(publication, 1).toList()) {
          if (tableIds.containsAll(TransactionTables.listIds(successor.transaction))) {
            candidates.add(successor);
          } else {
            masterContext.execute(
                () -> proposeIfReady(successor)); // Its other tables may have a hold.
          }
        }
      }
    }
  }

  private void proposeSegments(Publication publication) {
    if (areOnlySegmentsReady(publication)) {
      proposeVisible(publication, Phase.SEGMENTS_PROPOSED);
    }
  }

  private void proposeVisible(Publication publication, Phase phase) {
    publication.phase = phase;
    Visible.Builder record =
        Visible.newBuilder()
            .setTxnId(publication.transaction.getTxnId())
            .setObservedJournalIndex(publication.observedJournalIndex)
            .setSegmentsOnly(phase == Phase.SEGMENTS_PROPOSED);
    masterContext.propose(
        JournalRecord.newBuilder().setVisible(record),
        outcome -> finishPublication(publication, outcome));
  }

  /** Returns whether a stuck transaction can release the loads that share only its segments. */
  private boolean areOnlySegmentsReady(Publication publication) {
    if (publication.phase != Phase.COLLECTING
        || !masterContext.hasElapsed(REPAIR_DELAY, publication.startNanos)
        || isReady(publication)) {
      return false;
    }
    List<PartitionWrite> writes =
        publication.transaction.getPartitionsList().stream()
            .filter(write -> Companions.isSegmentWrite(write))
            .filter(write -> publication.findPartition(write) != null)
            .toList();
    return !writes.isEmpty()
        && writes.stream()
            .allMatch(
                write ->
                    !publicationsByVersion.containsKey(VersionKey.of(write, -1))
                        && publication.hasMajorities(write));
  }

  private boolean isReady(Publication publication) {
    return publication.phase == Phase.COLLECTING
        && publication.hasMajorities()
        && findNeighbors(publication, -1)
            .allMatch(predecessor -> predecessor.phase == Phase.PROPOSED);
  }

  private Stream<Publication> findNeighbors(Publication publication, int versionOffset) {
    return publication.transaction.getPartitionsList().stream()
        .filter(write -> publication.findPartition(write) != null)
        .map(write -> publicationsByVersion.get(VersionKey.of(write, versionOffset)))
        .filter(Objects::nonNull);
  }

  private void finishPublication(Publication publication, Outcome outcome) {
    TransactionStatus transaction = publication.transaction;
    publicationsByTxnId.remove(transaction.getTxnId());
    transaction
        .getPartitionsList()
        .forEach(write -> publicationsByVersion.remove(VersionKey.of(write, 0)));
    if (!MasterContext.isAccepted(outcome) || publication.phase == Phase.SEGMENTS_PROPOSED) {
      publication.phase = Phase.SUPERSEDED;
      UnfinishedTransaction remainder =
          masterContext.getImage().unfinishedTransactions().get(transaction.getTxnId());
      if (remainder != null) {
        publish(remainder.getStatus());
      }
      findNeighbors(publication, 1).toList().forEach(this::proposeIfReady);
      return;
    }
    publication.phase = Phase.VISIBLE;
    waiters.notifyVisible(transaction.getTxnId());
    publishTimer.record(masterContext.nanoTime() - publication.startNanos, TimeUnit.NANOSECONDS);
    if (transaction.getTableId() == PrecommitRedoLogs.TABLE_ID) {
      return; // Its rowsets are never merged.
    }
    heatMonitor.recordVisibleTransaction(transaction);
    long rowCount =
        transaction.getPartitionsList().stream().mapToLong(PartitionWrite::getRowCount).sum();
    for (WrittenTablet written : WrittenTablet.listTablets(masterContext.getImage(), transaction)) {
      List<Replica> replicas = written.tablet().replicas();
      compaction.countPublishedRowsets(replicas.size());
      for (Replica replica : replicas) {
        nodeCommands.raiseCompactionLimitAfterLoad(replica.nodeId(), written, rowCount);
      }
    }
  }
}
