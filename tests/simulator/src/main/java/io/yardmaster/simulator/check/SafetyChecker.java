package io.yardmaster.simulator.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.simulator.journal.JournalModel;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Sees every committed entry, every request to a node and every reply.
 *
 * <p>An order is checked when it is sent, against facts that never become false again. So it is
 * correct however late it arrives and whichever master sent it, which completes promise 4.
 */
public final class SafetyChecker {
  private final Scheduler scheduler;
  private final NodeEvidence evidence = new NodeEvidence();
  private final JournalChecker journal;
  private final IndexChecker indexes;
  private final Map<ItemKey, ColumnBatch> writtenBatches = new HashMap<>();

  private record ItemKey(long txnId, long tabletId, int sequence) {}

  public SafetyChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
    indexes = new IndexChecker(scheduler);
    journal = new JournalChecker(scheduler, evidence, indexes);
  }

  /** Returns the state after every committed entry, which no coordinator need have applied yet. */
  public MetadataImage getCommittedImage() {
    return journal.getImage();
  }

  public boolean wasPurgedByForce(long txnId) {
    return journal.wasPurgedByForce(txnId);
  }

  public void checkEntry(JournalModel.Entry entry) {
    try {
      journal.checkEntry(entry.index(), entry.term(), JournalEntry.parseFrom(entry.data()));
    } catch (InvalidProtocolBufferException e) {
      scheduler.reportException(e);
    }
  }

  public void checkRequest(String sender, Request request) {
    switch (request.getBodyCase()) {
      case GET_REPLICAS, GET_COUNTERS, EXECUTE_FRAGMENT, CANCEL_QUERY -> {}
      case WRITE_ROWS -> checkWrite(request.getWriteRows());
      default -> checkMasterOrder(sender, request);
    }
  }

  public void checkReply(Request request, Reply reply) {
    evidence.recordReply(request, reply);
    if (reply.getStatus() != Status.OK || request.hasCloneReplica()) {
      scheduler.incrementCounter("node reply: " + request.getBodyCase() + " " + reply.getStatus());
    }
    scheduler.checkRule(
        reply.getStatus() != Status.EPOCH_CONFLICT,
        Rule.S1,
        "epoch=%d has two masters",
        request.getEpoch());
    for (ReplicaResult result : reply.getPublishVersions().getResultsList()) {
      scheduler.checkRule(
          result.getStatus() != Status.VERSION_CONFLICT,
          Rule.S2,
          "Two transactions have one version in %s",
          result);
    }
  }

  private void checkWrite(WriteRowsRequest write) {
    indexes.recordRequest(write);
    for (WriteItem item : write.getItemsList()) {
      if (!item.hasBatch() && journal.wereLostRowsDiscarded(write.getTxnId())) {
        continue;
      }
      ItemKey key = new ItemKey(write.getTxnId(), item.getTabletId(), item.getSequence());
      ColumnBatch earlierBatch = writtenBatches.putIfAbsent(key, item.getBatch());
      scheduler.checkRule(
          earlierBatch == null || earlierBatch.equals(item.getBatch()),
          Rule.S4,
          "%s has two contents",
          key);
    }
  }

  private void checkMasterOrder(String sender, Request request) {
    boolean isOwnEpoch = sender.equals(journal.findMaster(request.getEpoch()));
    // Until its first heartbeat, a later master sends these three in the node's stored epoch.
    boolean isStoredEpoch =
        !isOwnEpoch
            && (request.hasPublishVersions()
                || request.hasSetCompactionLimits()
                || request.hasAbortTransactions())
            && journal.findMaster(request.getEpoch()) != null
            && journal.hasBegunEpochAbove(sender, request.getEpoch());
    if (isStoredEpoch) {
      scheduler.incrementCounter("order in the stored epoch");
    }
    scheduler.checkRule(
        isOwnEpoch || isStoredEpoch,
        Rule.S1,
        "%s gave an order without having begun epoch=%d",
        sender,
        request.getEpoch());
    ByteString incarnationId = request.getHeartbeat().getIncarnationId();
    scheduler.checkRule(
        incarnationId.isEmpty() || journal.wasRegistered(incarnationId),
        Rule.S3,
        "%s quoted an unregistered incarnation",
        sender);
    request.getCreateReplicas().getReplicasList().forEach(this::checkCreation);
    request.getDropReplicas().getReplicasList().forEach(this::checkDrop);
    request.getPublishVersions().getTransactionsList().forEach(this::checkPublish);
    request.getAbortTransactions().getTxnIdsList().forEach(this::checkAbort);
    request.getSetCompactionLimits().getLimitsList().forEach(this::checkCompactionLimit);
  }

  private void checkCreation(ReplicaDefinition replica) {
    scheduler.checkRule(
        replica.getReplicaId() < journal.getImage().nextId(),
        Rule.S2,
        "replicaId=%d is created before its allocation",
        replica.getReplicaId());
  }

  private void checkDrop(ReplicaKey key) {
    boolean placed =
        journal.getImage().partitions().values().stream()
            .flatMap(partition -> partition.layout().getTablets().stream())
            .anyMatch(tablet -> tablet.findReplica(key.getReplicaId()).isPresent());
    scheduler.checkRule(
        !placed && key.getReplicaId() < journal.getImage().nextId(),
        Rule.S10,
        "The journal has not retired the dropped %s",
        key);
  }

  private void checkPublish(TransactionVersions order) {
    scheduler.checkRule(
        journal.getCommittedVersions(order.getTxnId()).containsAll(order.getPartitionsList()),
        Rule.S2,
        "The journal has not committed the published %s",
        order);
  }

  private void checkAbort(long txnId) {
    TransactionState state = journal.getDecision(txnId).getState();
    boolean undecided =
        state == TransactionState.UNKNOWN && !journal.getImage().isIdBlockClosed(txnId);
    scheduler.checkRule(
        !undecided && !journal.getImage().unfinishedTransactions().containsKey(txnId),
        Rule.S5,
        "txnId=%d is aborted on a node while it is %s",
        txnId,
        state);
  }

  private void checkCompactionLimit(PartitionVersion limit) {
    Partition partition = journal.getImage().findPartitionByStorageId(limit.getPartitionId());
    scheduler.checkRule(
        partition == null
            || IntStream.range(0, partition.layout().getBucketCount())
                .anyMatch(
                    bucket ->
                        partition.getStoragePartitionId(bucket) == limit.getPartitionId()
                            && limit.getVersion() <= partition.getVisibleTabletVersion(bucket)),
        Rule.S2,
        "The compaction limit %s is not visible",
        limit);
  }
}
