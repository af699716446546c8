package io.yardmaster.simulator.check;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.metadata.replay.JournalReplay;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Replays each record at the moment of its commit, and checks what it decided (S4, S7). */
final class JournalChecker {
  private final Scheduler scheduler;
  private final NodeEvidence evidence;
  private final PreconditionChecker preconditions;
  private final IndexChecker indexes;
  private final RedoLogChecker redoLogs;
  private final ReplicationFactorChecker replicationFactors;
  private final VisibilityChecker visibility;
  private final ReplicaChangeChecker replicaChanges;
  private final MemoryStore store = new MemoryStore();

  /** The latest outcome of each transaction, which never says VISIBLE. */
  private final Map<Long, TransactionStatus> decisions = new HashMap<>();

  private final SetMultimap<Long, PartitionVersion> versionsByTxnId = HashMultimap.create();
  private final Map<String, Long> txnIdsByLabel = new HashMap<>();
  private final Map<Long, String> mastersByEpoch = new HashMap<>();
  private final Set<ByteString> registeredIncarnations = new HashSet<>();
  private final SetMultimap<Long, Long> tabletIdsBySegmentId = HashMultimap.create();
  private final Set<Long> discardedTxnIds = new HashSet<>();
  private final Set<Long> forcedTxnIds = new HashSet<>();
  private final Set<Long> journaledTxnIds = new HashSet<>();
  private MetadataImage image = MetadataImage.EMPTY;

  JournalChecker(Scheduler scheduler, NodeEvidence evidence, IndexChecker indexes) {
    this.indexes = indexes;
    this.scheduler = scheduler;
    this.evidence = evidence;
    redoLogs = new RedoLogChecker(scheduler);
    replicationFactors = new ReplicationFactorChecker(scheduler);
    preconditions = new PreconditionChecker(scheduler);
    visibility = new VisibilityChecker(scheduler, evidence);
    replicaChanges = new ReplicaChangeChecker(scheduler, evidence, this::listStagedWrites);
  }

  MetadataImage getImage() {
    return image;
  }

  TransactionStatus getDecision(long txnId) {
    return decisions.getOrDefault(txnId, TransactionStatus.getDefaultInstance());
  }

  /** Returns them by storage partition id, also for partitions that were purged since. */
  Set<PartitionVersion> getCommittedVersions(long txnId) {
    return versionsByTxnId.get(txnId);
  }

  @Nullable String findMaster(long epoch) {
    return mastersByEpoch.get(epoch);
  }

  boolean hasBegunEpochAbove(String masterAddress, long epoch) {
    return mastersByEpoch.entrySet().stream()
        .anyMatch(entry -> entry.getKey() > epoch && entry.getValue().equals(masterAddress));
  }

  boolean wasRegistered(ByteString incarnationId) {
    return registeredIncarnations.contains(incarnationId);
  }

  boolean wereLostRowsDiscarded(long txnId) {
    return discardedTxnIds.contains(txnId);
  }

  /** Returns whether FORCE purged a partition of the transaction while it was pre-committed. */
  boolean wasPurgedByForce(long txnId) {
    return forcedTxnIds.contains(txnId);
  }

  void checkEntry(long index, long term, JournalEntry entry) {
    for (JournalRecord record : entry.getRecordsList()) {
      MetadataImage before = image;
      AppliedEntry applied =
          JournalReplay.applyEntry(
              before,
              store,
              index,
              term,
              entry.toBuilder().clearRecords().addRecords(record).build());
      Outcome outcome = applied.outcomes().getFirst();
      image = applied.image();
      scheduler.traceEvent("journal", index, record, "=>", outcome);
      scheduler.checkRule(
          !outcome.getErrorCode().equals(ErrorCode.INTERNAL_ERROR.name()),
          Rule.S4,
          "Replay threw on %s: %s",
          record,
          outcome);
      checkReversibleCutOver(before, record);
      preconditions.checkFeatureLevel(before, record.getCommit());
      visibility.checkVisibleVersions(before, image);
      replicationFactors.checkRecord(before, image, record);
      redoLogs.checkRecord(before, image, record, outcome);
      if (outcome.getErrorCode().isEmpty()) {
        checkAcceptedRecord(before, record, outcome);
        indexes.checkCatalog(before, image);
      } else {
        scheduler.incrementCounter("record refused: " + record.getKindCase());
      }
    }
  }

  private void checkAcceptedRecord(MetadataImage before, JournalRecord record, Outcome outcome) {
    switch (record.getKindCase()) {
      case BEGIN_EPOCH -> {
        scheduler.checkRule(
            image.epoch() > before.epoch(),
            Rule.S1,
            "epoch=%d follows epoch=%d",
            image.epoch(),
            before.epoch());
        mastersByEpoch.put(image.epoch(), record.getBeginEpoch().getMasterAddress());
      }
      case REGISTER_NODE -> registeredIncarnations.add(record.getRegisterNode().getIncarnationId());
      case COMMIT, COMMIT_PRECOMMITTED, ABORT ->
          checkDecision(before, record, outcome.getTransaction());
      case DISCARD_LOST_ROWS_TXN_ID -> discardedTxnIds.add(record.getDiscardLostRowsTxnId());
      case COMMAND -> {
        checkRecycledPrecommits(before);
        image.partitions().tailMap(before.nextId()).values().stream()
            .filter(Companions::isSegment)
            .forEach(
                segment ->
                    tabletIdsBySegmentId.putAll(
                        segment.id(), Lists.transform(segment.layout().getTablets(), Tablet::id)));
        recordForcedPurges(before, record.getCommand().getCommand());
      }
      case RAISE_FEATURE_LEVEL ->
          scheduler.incrementCounter(
              before.partitions().isEmpty()
                  ? "feature level: raised without data"
                  : "feature level: raised with data");
      case VISIBLE ->
          visibility.checkAtomicVisibility(
              image, record.getVisible(), getDecision(record.getVisible().getTxnId()));
      case REPLICA_CHANGE ->
          replicaChanges.checkReplicaChange(before, image, record.getReplicaChange());
      default -> {}
    }
  }

  private void checkReversibleCutOver(MetadataImage before, JournalRecord record) {
    boolean isIrreversible =
        record.getCommand().getCommand().hasCreatePrecommitRedoLog()
            || record.getCommand().getPlacementsList().stream()
                .anyMatch(Placement::getTabletCounters)
            || record.getCommit().getPartitionsList().stream()
                .anyMatch(write -> write.getBucketsCount() > 0)
            || record.getCommand().getSegmentPlacementsCount() > 0
            || !record.getCommit().getRows().isEmpty();
    scheduler.checkRule(
        !isIrreversible || before.isCutOverFinal(),
        Rule.S14,
        "%s was journaled before the cut-over was final",
        record);
  }

  private void checkRecycledPrecommits(MetadataImage before) {
    for (long txnId : image.unfinishedTransactions().keySet()) {
      for (PartitionWrite write : getDecision(txnId).getPartitionsList()) {
        Partition partition = image.partitions().get(write.getPartitionId());
        boolean wasRecycled =
            partition != null && isLive(before, partition) && !isLive(image, partition);
        scheduler.checkRule(
            !(wasRecycled && getDecision(txnId).getState() == TransactionState.PRECOMMITTED),
            Rule.S5,
            "partitionId=%d was dropped without FORCE under the pre-committed txnId=%d",
            write.getPartitionId(),
            txnId);
      }
    }
  }

  private void recordForcedPurges(MetadataImage before, Command command) {
    if (command.getDropDatabase().getForce()
        || command.getDropTable().getForce()
        || command.getDropPartitions().getForce()
        || command.getReplacePartitions().getForce()
        || command.getDropTemporaryPartitions().getForce()
        || command.getTruncate().getForce()) {
      for (long txnId : before.unfinishedTransactions().keySet()) {
        TransactionStatus status = getDecision(txnId);
        if (status.getState() == TransactionState.PRECOMMITTED
            && status.getPartitionsList().stream()
                .map(PartitionWrite::getPartitionId)
                .anyMatch(
                    id ->
                        before.partitions().containsKey(id)
                            && !image.partitions().containsKey(id))) {
          forcedTxnIds.add(txnId);
        }
      }
    }
  }

  private static boolean isLive(MetadataImage image, Partition partition) {
    return (PrecommitRedoLogs.isRedoLog(partition)
            || image.catalog().findTable(partition.tableId()).isPresent())
        && !image.catalog().recycleBin().containsKey(partition.id());
  }

  private void checkDecision(MetadataImage before, JournalRecord record, TransactionStatus status) {
    TransactionState previousState = getDecision(status.getTxnId()).getState();
    TransactionState state =
        status.getState() == TransactionState.VISIBLE
            ? TransactionState.COMMITTED
            : status.getState();
    if (state == previousState || state == TransactionState.ABORTED) {
      preconditions.checkNoEffect(before, image, record.getCommit());
    }
    if (state == previousState) {
      return;
    }
    scheduler.checkRule(
        previousState == TransactionState.UNKNOWN
            || (previousState == TransactionState.PRECOMMITTED && !record.hasCommit()),
        Rule.S4,
        "txnId=%d went from %s to %s",
        status.getTxnId(),
        previousState,
        state);
    decisions.put(status.getTxnId(), status);
    if (state == TransactionState.COMMITTED) {
      recordVersions(status);
      indexes.checkCommit(status, image);
    }
    if (state == TransactionState.ABORTED) {
      scheduler.incrementCounter("transaction aborted: " + status.getAbortCause());
    } else if (record.hasCommit()) {
      checkCommit(before, record.getCommit());
      preconditions.checkAcceptedCommit(
          before,
          image,
          record.getCommit(),
          getDecision(record.getCommit().getPredecessorTxnId()).getState());
    }
  }

  private void recordVersions(TransactionStatus status) {
    for (WrittenTablet written : WrittenTablet.listTablets(image, status)) {
      versionsByTxnId.put(
          status.getTxnId(),
          PartitionVersion.newBuilder()
              .setPartitionId(written.storagePartitionId())
              .setVersion(written.version())
              .build());
    }
  }

  private void checkCommit(MetadataImage before, Commit commit) {
    long txnId = commit.getTxnId();
    scheduler.incrementCounter(
        commit.getLabelsCount() > 1
            ? "transaction with several labels"
            : "transaction with one label");
    scheduler.checkRule(
        before.isIdBlockOpen(txnId), Rule.S4, "txnId=%d committed from a closed block", txnId);
    for (LoadLabel label : commit.getLabelsList()) {
      if (label.getPrecommitTxnId() != 0) {
        checkSecondPhase(commit, label.getPrecommitTxnId());
        continue;
      }
      Long holderId = txnIdsByLabel.put(label.getLabel(), txnId);
      scheduler.checkRule(
          holderId == null || getDecision(holderId).getState() == TransactionState.ABORTED,
          Rule.S7,
          "txnId=%d took label=%s from txnId=%s",
          txnId,
          label.getLabel(),
          holderId);
    }
    for (PartitionVersion read : commit.getReadVersionsList()) {
      scheduler.checkRule(
          before.getPartition(read.getPartitionId()).committedVersion() == read.getVersion(),
          Rule.S4,
          "txnId=%d committed after reading the outdated %s",
          txnId,
          read);
    }
    Set<Long> committedTabletIds = new HashSet<>();
    List<PartitionWrite> writes = new ArrayList<>();
    for (PartitionWrite write : commit.getPartitionsList()) {
      if (write.getCompanionId() != 0 && !before.partitions().containsKey(write.getPartitionId())) {
        scheduler.incrementCounter("index: commit after its segment's purge");
        committedTabletIds.addAll(tabletIdsBySegmentId.get(write.getPartitionId()));
        continue;
      }
      writes.add(write);
      Partition partition = before.getPartition(write.getPartitionId());
      scheduler.checkRule(
          partition.created() && isLive(before, partition),
          Rule.S4,
          "txnId=%d committed into the dropped or uncreated partitionId=%d",
          txnId,
          partition.id());
      if (!commit.getRows().isEmpty()) {
        journaledTxnIds.add(txnId);
        continue;
      }
      scheduler.incrementCounter(
          !partition.hasTabletCounters()
              ? "write: shared counter"
              : write.getBucketsCount() == 0
                  ? "write: all tablet counters"
                  : "write: some tablet counters");
      for (int bucket : partition.listWrittenBuckets(write)) {
        Tablet tablet = partition.layout().getTablet(bucket);
        committedTabletIds.add(tablet.id());
        scheduler.checkRule(
            NodeEvidence.hasMajority(
                partition, tablet, replica -> evidence.hasStaged(before, replica, txnId)),
            Rule.S4,
            "txnId=%d committed without a staged majority of %s",
            txnId,
            tablet);
      }
    }
    scheduler.checkRule(
        committedTabletIds.containsAll(evidence.getWrittenTabletIds(txnId)),
        Rule.S4,
        "txnId=%d wrote to tabletIds=%s, but committed only %s",
        txnId,
        evidence.getWrittenTabletIds(txnId),
        committedTabletIds);
    if (writes.stream()
            .map(write -> before.getPartition(write.getPartitionId()).hasTabletCounters())
            .distinct()
            .count()
        > 1) {
      scheduler.incrementCounter("transaction in both counter layouts");
    }
  }

  private void checkSecondPhase(Commit commit, long precommitTxnId) {
    scheduler.incrementCounter(
        commit.getLabelsCount() > 1
            ? "journaled pre-commit: shared a version"
            : "journaled pre-commit: committed alone");
    TransactionStatus precommit = getDecision(precommitTxnId);
    scheduler.checkRule(
        precommit.getState() == TransactionState.PRECOMMITTED,
        Rule.S4,
        "txnId=%d committed the rows of txnId=%d, which had state=%s",
        commit.getTxnId(),
        precommitTxnId,
        precommit.getState());
    decisions.put(
        precommitTxnId, precommit.toBuilder().setState(TransactionState.COMMITTED).build());
  }

  /** A journaled pre-commit has staged nothing. */
  private List<PartitionWrite> listStagedWrites(long txnId) {
    return journaledTxnIds.contains(txnId) ? List.of() : getDecision(txnId).getPartitionsList();
  }
}
