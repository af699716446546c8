package io.yardmaster.master.repair;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.member.NodeCommands;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.ReplicaIndex;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.PartitionSizes;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.rpc.EncodedReport;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Treats tablet reports as anti-entropy. It keeps the newest report of each node, decodes and
 * compares one at a time off the event loop, and checks the differences again on the loop.
 */
public final class ReportReconciler {
  private static final Logger logger = LoggerFactory.getLogger(ReportReconciler.class);
  private static final int MAX_LISTED_TABLETS = 10;

  /** About 700,000 replicas. A node sends a refused report again after 5 s (T2). */
  private static final long MAX_QUEUED_BYTES = 32 << 20;

  /** The nodes of a whole zone can return at once. */
  private static final int MAX_FETCHED_REPORTS = 8;

  private final MasterContext masterContext;
  private final RepairScheduler repairs;
  private final NodeCommands nodeCommands;
  private final Timer comparisonTimer;
  private final Counter replicaCounter;

  private final ReportQueue reports = new ReportQueue(MAX_QUEUED_BYTES);
  private final LongLinkedOpenHashSet requestedNodeIds = new LongLinkedOpenHashSet();

  // Used only by the running comparison.
  private final PartitionSizeMeter sizeMeter = new PartitionSizeMeter();
  private final ReportComparator comparator = new ReportComparator(sizeMeter);

  /** Those that are requested from their nodes, and not yet compared. */
  private int fetchedReportCount;

  private final DropDelays dropDelays = new DropDelays();
  private boolean isComparing;

  public ReportReconciler(
      MasterContext masterContext, RepairScheduler repairs, NodeCommands nodeCommands) {
    this.masterContext = masterContext;
    this.repairs = repairs;
    this.nodeCommands = nodeCommands;
    comparisonTimer =
        masterContext.getEnvironment().meterRegistry().timer("yardmaster.master.report");
    replicaCounter =
        masterContext
            .getEnvironment()
            .meterRegistry()
            .counter("yardmaster.master.reported.replicas");
  }

  /** Returns false if too many reports are queued. Any thread may call this method. */
  public boolean acceptReport(EncodedReport report) {
    MetadataImage image = masterContext.getEnvironment().stateMachine().getImage();
    StorageNode node = image.nodes().get(report.nodeId());
    if (report.clusterId() != image.cluster().getClusterId()
        || report.epoch() != image.epoch()
        || node == null
        || node.getUncheckedVersionsCount() > 0) {
      return true;
    }
    if (!reports.offerReport(report.nodeId(), report.body())) {
      return false;
    }
    masterContext.execute(this::compareNextReport);
    return true;
  }

  /** Fetches the replicas of a node that was cut off or paused, and so sends no report at once. */
  public void requestReport(long nodeId) {
    requestedNodeIds.add(nodeId);
    fetchNextReport();
  }

  private void fetchNextReport() {
    if (fetchedReportCount == MAX_FETCHED_REPORTS || requestedNodeIds.isEmpty()) {
      return;
    }
    fetchedReportCount++;
    long nodeId = requestedNodeIds.removeFirstLong();
    nodeCommands.getReplicas(
        nodeId,
        GetReplicasRequest.newBuilder().setAll(true),
        reply -> {
          if (reply.getStatus() == Status.OK) {
            List<ReplicaInfo> replicas = reply.getGetReplicas().getReplicasList();
            compareReport(nodeId, () -> Optional.of(replicas), this::finishFetch);
          } else {
            finishFetch();
          }
        });
  }

  private void finishFetch() {
    fetchedReportCount--;
    fetchNextReport();
  }

  private static Optional<List<ReplicaInfo>> decodeReport(long nodeId, ByteString body) {
    try {
      return Optional.of(ReportTabletsRequest.parseFrom(body).getReplicasList());
    } catch (InvalidProtocolBufferException e) {
      logger.warn("Ignoring a malformed report of nodeId={}", nodeId, e);
      return Optional.empty();
    }
  }

  private void compareNextReport() {
    Map.Entry<Long, ByteString> report = isComparing ? null : reports.pollReport();
    if (report == null) {
      return;
    }
    isComparing = true;
    compareReport(
        report.getKey(),
        () -> decodeReport(report.getKey(), report.getValue()),
        () -> {
          isComparing = false;
          compareNextReport();
        });
  }

  /** {@code decoder} runs off the loop, and returns empty if the report is malformed. */
  private void compareReport(
      long nodeId, Supplier<Optional<List<ReplicaInfo>>> decoder, Runnable onCompared) {
    MetadataImage image = masterContext.getImage();
    Supplier<Optional<ReportDifferences>> comparison =
        () -> decoder.get().map(replicas -> compareReplicas(image, nodeId, replicas));
    masterContext.computeInBackground(
        comparisonTimer.wrap(comparison),
        differences -> {
          onCompared.run();
          differences.ifPresent(found -> reconcileNode(nodeId, found));
        });
  }

  /** Runs on the background thread. */
  private ReportDifferences compareReplicas(
      MetadataImage image, long nodeId, List<ReplicaInfo> replicas) {
    replicaCounter.increment(replicas.size());
    ReplicaIndex index = masterContext.getEnvironment().stateMachine().getReplicaIndex(image);
    ReportDifferences differences = comparator.compareReport(index, nodeId, replicas);
    PartitionSizes sizes = sizeMeter.takeChangedSizes();
    if (sizes.getSizesCount() > 0) {
      masterContext.execute(
          () ->
              masterContext.propose(JournalRecord.newBuilder().setPartitionSizes(sizes), _ -> {}));
    }
    return differences;
  }

  private void reconcileNode(long nodeId, ReportDifferences differences) {
    dropRetiredReplicas(nodeId, differences.unplacedReplicas());
    finishStagedTransactions(nodeId, differences.stagedTxnIds());
    confirmSuspects(nodeId, differences.suspectTablets());
    for (TabletKey tablet : differences.uncompactableTablets()) {
      Partition partition = masterContext.getImage().partitions().get(tablet.partitionId());
      if (partition != null) {
        nodeCommands.raiseCompactionLimit(nodeId, partition, tablet.bucket());
      }
    }
  }

  /** Drops only what this journal once placed; anything else is shown to the operator (S10). */
  private void dropRetiredReplicas(long nodeId, List<ReplicaInfo> unplacedReplicas) {
    TransactionStore transactionStore = masterContext.getTransactionStore();
    List<ReplicaInfo> retiredReplicas = new ArrayList<>();
    List<Long> unknownTabletIds = new ArrayList<>();
    for (ReplicaInfo replica : unplacedReplicas) {
      if (transactionStore.isReplicaRetired(replica)) {
        retiredReplicas.add(replica);
      } else if (!transactionStore.image().isPlaced(replica)) {
        unknownTabletIds.add(replica.getTabletId());
      }
    }
    List<ReplicaInfo> dueReplicas =
        dropDelays.selectDueReplicas(nodeId, retiredReplicas, transactionStore.image().catalog());
    if (!dueReplicas.isEmpty()) {
      nodeCommands.dropReplicas(nodeId, dueReplicas, _ -> {});
    }
    String alertKey = "unknown tablets " + nodeId;
    if (unknownTabletIds.isEmpty()) {
      masterContext.clearAlert(alertKey);
    } else {
      masterContext.raiseAlert(
          alertKey,
          current -> current.nodes().containsKey(nodeId),
          "nodeId=%d holds %d replicas that this cluster never placed, of tablets such as %s"
              .formatted(
                  nodeId,
                  unknownTabletIds.size(),
                  unknownTabletIds.stream().limit(MAX_LISTED_TABLETS).toList()));
    }
  }

  /** Publishes or aborts leftover staged rowsets whose outcome the journal shows (S5). */
  private void finishStagedTransactions(long nodeId, LongSet stagedTxnIds) {
    TransactionStore transactionStore = masterContext.getTransactionStore();
    List<TransactionVersions> missedPublishes = new ArrayList<>();
    List<Long> abortedTxnIds = new ArrayList<>();
    for (long txnId : stagedTxnIds) {
      TransactionStatus status = transactionStore.getTransaction(txnId);
      boolean isVisible = status.getState() == TransactionState.VISIBLE;
      // An imported transaction has no versions on record, so repair clones its rows instead.
      // A discarded rowset that reappears must not differ from the empty one that replaced it.
      if (isVisible && status.getPartitionsCount() > 0 && !status.getLostRowsDiscarded()) {
        missedPublishes.add(NodeCommands.toVersions(transactionStore.image(), status, nodeId));
      } else if (isVisible
          || status.getState() == TransactionState.ABORTED
          || (status.getState() == TransactionState.UNKNOWN
              && transactionStore.image().isIdBlockClosed(txnId))) {
        abortedTxnIds.add(txnId);
      }
    }
    if (!missedPublishes.isEmpty()) {
      nodeCommands.publishVersions(nodeId, missedPublishes, _ -> {});
    }
    if (!abortedTxnIds.isEmpty()) {
      nodeCommands.abortTransactions(nodeId, abortedTxnIds);
    }
  }

  /**
   * A report is older than the image, so its busy replicas look behind. One call clears them all.
   */
  private void confirmSuspects(long nodeId, Map<Long, TabletKey> suspects) {
    if (suspects.isEmpty()) {
      return;
    }
    MetadataImage image = masterContext.getImage();
    nodeCommands.getReplicas(
        nodeId,
        GetReplicasRequest.newBuilder().addAllTabletIds(suspects.keySet()),
        reply -> {
          for (ReplicaInfo replica : reply.getGetReplicas().getReplicasList()) {
            TabletKey tablet = suspects.get(replica.getTabletId());
            if (tablet != null
                && image.isPlaced(replica)
                && !ReportDifferences.isSuspect(
                    image.getPartition(tablet.partitionId()), tablet.bucket(), replica)) {
              suspects.remove(replica.getTabletId());
            }
          }
          suspects
              .values()
              .forEach(tablet -> repairs.checkTablet(tablet.partitionId(), tablet.bucket()));
        });
  }
}
