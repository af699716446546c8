package io.yardmaster.metadata.replay;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.KeyValueStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.ReplicaChange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies journal entries to an image and the history store. */
public final class JournalReplay {
  private static final Logger logger = LoggerFactory.getLogger(JournalReplay.class);

  private JournalReplay() {}

  /**
   * Returns the result of {@code entry}; does not modify {@code image}. A record that the metadata
   * does not permit is rejected. One that cannot be replayed throws, which stops this member:
   * skipping it would let the members diverge (S14).
   *
   * @throws UncheckedIOException if the store fails, or if a later release wrote the entry
   */
  public static AppliedEntry applyEntry(
      MetadataImage image, KeyValueStore store, long index, long term, JournalEntry entry) {
    FeatureLevel.checkFormatVersion(entry.getFormatVersion());
    VersionedStore versionedStore = new VersionedStore(store, image.journalIndex());
    MetadataImage currentImage =
        new MetadataDelta(new TransactionStore(versionedStore, image), index, /* timeMillis= */ 0)
            .accept();
    List<Outcome> outcomes = new ArrayList<>(entry.getRecordsCount());
    List<VersionChange> versionChanges = new ArrayList<>();
    for (JournalRecord record : entry.getRecordsList()) {
      TransactionStore transactionStore = new TransactionStore(versionedStore, currentImage);
      ByteString requestId = record.getCommand().getRequestId();
      Outcome outcome =
          requestId.isEmpty() ? null : transactionStore.findCommandOutcome(requestId).orElse(null);
      if (outcome == null) {
        try {
          MetadataDelta delta = new MetadataDelta(transactionStore, index, entry.getTimeMillis());
          outcome = applyRecord(delta, term, record);
          currentImage = delta.accept();
          versionChanges.addAll(delta.versionChanges);
        } catch (UncheckedIOException e) {
          throw e;
        } catch (RuntimeException e) {
          outcome = toRejection(currentImage, e);
        }
        if (!requestId.isEmpty()) {
          transactionStore.putCommandOutcome(requestId, outcome);
        }
      }
      outcomes.add(outcome);
      currentImage = updateLabelChecksum(new TransactionStore(versionedStore, currentImage));
    }
    versionedStore.flush(index);
    return new AppliedEntry(currentImage, outcomes, versionChanges);
  }

  /** Returns whether replay would accept {@code change} as the next record. Changes nothing. */
  public static boolean isAcceptable(TransactionStore transactionStore, ReplicaChange change) {
    try {
      new ReplicaReplay(
              new MetadataDelta(
                  transactionStore, transactionStore.image().journalIndex(), /* timeMillis= */ 0),
              change)
          .applyChange();
      return true;
    } catch (YardmasterException e) {
      return false;
    }
  }

  /**
   * Throws {@code NOT_SUPPORTED} if an earlier release would ignore a field of {@code commit}
   * (S14).
   */
  public static void checkFeatureLevel(Commit commit, MetadataImage image) {
    CommitPreconditions.checkFeatureLevel(commit, image);
  }

  /** Returns whether replay cannot tell which of the objects to recover was dropped last. */
  public static boolean isAmbiguous(TransactionStore transactionStore, Command.Recover command) {
    return new RecycleReplay(
            new MetadataDelta(
                transactionStore, transactionStore.image().journalIndex(), /* timeMillis= */ 0))
        .isAmbiguous(command);
  }

  /**
   * Returns the result of replaying {@code record} as the next one, and changes nothing. Throws
   * {@code INTERNAL_ERROR} at a defect, so that the master fails one statement instead of stopping
   * every member.
   */
  public static AppliedEntry previewRecord(
      TransactionStore transactionStore, JournalRecord record, long timeMillis) {
    try {
      MetadataDelta delta =
          new MetadataDelta(transactionStore, transactionStore.image().journalIndex(), timeMillis);
      Outcome outcome = applyRecord(delta, /* term= */ 0, record);
      return new AppliedEntry(delta.toImage(), List.of(outcome));
    } catch (RuntimeException e) {
      YardmasterException exception = YardmasterException.from(e);
      if (exception.getCode() == ErrorCode.INTERNAL_ERROR) {
        logger.error(
            "Not journaling a record of kind={} that cannot be replayed", record.getKindCase(), e);
        throw exception;
      }
      return new AppliedEntry(
          transactionStore.image(), List.of(toRejection(transactionStore.image(), e)));
    }
  }

  /**
   * Makes the image depend on a record's label writes, so that its digest covers them too. The
   * result does not depend on how records are batched into entries.
   */
  private static MetadataImage updateLabelChecksum(TransactionStore transactionStore) {
    long hash = transactionStore.hashNewLabels();
    if (hash == 0 || !transactionStore.image().supports(Feature.METADATA_DIGEST)) {
      return transactionStore.image();
    }
    MetadataDelta delta =
        new MetadataDelta(
            transactionStore, transactionStore.image().journalIndex(), /* timeMillis= */ 0);
    long checksum = delta.cluster.getLabelChecksum() + hash;
    delta.cluster = delta.cluster.toBuilder().setLabelChecksum(checksum).build();
    return delta.accept();
  }

  private static Outcome applyRecord(MetadataDelta delta, long term, JournalRecord record) {
    Outcome outcome = Outcome.getDefaultInstance();
    switch (record.getKindCase()) {
      case COMMIT -> outcome = new TransactionReplay(delta).commit(record.getCommit());
      case VISIBLE -> new TransactionReplay(delta).markVisible(record.getVisible());
      case COMMIT_PRECOMMITTED ->
          outcome = new TransactionReplay(delta).commitPrecommitted(record.getCommitPrecommitted());
      case ABORT -> outcome = new TransactionReplay(delta).abort(record.getAbort());
      case CLOSE_ID_BLOCK -> new ClusterReplay(delta).closeIdBlock(record.getCloseIdBlock());
      case BEGIN_EPOCH -> new ClusterReplay(delta).beginEpoch(term, record.getBeginEpoch());
      case REGISTER_NODE -> new NodeReplay(delta).registerNode(record.getRegisterNode());
      case REPLICAS_CREATED -> new PartitionReplay(delta).markCreated(record.getReplicasCreated());
      case REPLICA_CHANGE -> new ReplicaReplay(delta, record.getReplicaChange()).applyChange();
      case DIVERGED_REPLICA -> ReplicaReplay.markDiverged(delta, record.getDivergedReplica());
      case DISCARD_LOST_ROWS_TXN_ID ->
          new TransactionReplay(delta).discardLostRows(record.getDiscardLostRowsTxnId());
      case PARTITION_SIZES -> new PartitionReplay(delta).updateSizes(record.getPartitionSizes());
      case PURGE -> new RecycleReplay(delta).purgeExpired(record.getPurge());
      case PURGE_LABELS -> new LabelReplay(delta).purgeLabels(record.getPurgeLabels());
      case IMPORT_STEP -> new ImportReplay(delta).applyStep(record.getImportStep());
      case NODE_CHECKED -> new NodeReplay(delta).markChecked(record.getNodeChecked());
      case RAISE_FEATURE_LEVEL ->
          new ClusterReplay(delta).raiseFeatureLevel(record.getRaiseFeatureLevel());
      case COMMAND -> outcome = applyCommand(delta, record.getCommand());
      case KIND_NOT_SET -> throw createUnknownKindError(record, "journal record");
    }
    return outcome;
  }

  private static Outcome applyCommand(MetadataDelta delta, CommandRecord record) {
    if (record.hasRefusal()) {
      return record.getRefusal();
    }
    long firstNewId = delta.cluster.getNextId();
    Command command = record.getCommand();
    new ImportReplay(delta).checkCommand(command);
    ReplacementReplay replacements = new ReplacementReplay(delta);
    replacements.checkFeatureLevel(command);
    CatalogReplay catalog = new CatalogReplay(delta);
    PartitionReplay partitions = new PartitionReplay(delta);
    RecycleReplay recycleBin = new RecycleReplay(delta);
    NodeReplay nodes = new NodeReplay(delta);
    LabelReplay labels = new LabelReplay(delta);
    JobReplay jobs = new JobReplay(delta);
    CompanionReplay companions = new CompanionReplay(delta);
    RewriteReplay rewrites = new RewriteReplay(delta);
    command.getJobUpdatesList().forEach(jobs::applyRunnerUpdate);
    long objectId = 0;
    switch (command.getKindCase()) {
      case CREATE_DATABASE -> objectId = catalog.createDatabase(command.getCreateDatabase());
      case RENAME_DATABASE -> catalog.renameDatabase(command.getRenameDatabase());
      case CREATE_TABLE -> {
        objectId = catalog.createTable(command.getCreateTable(), record.getPlacementsList());
        companions.updateIndexes(objectId, record.getSegmentPlacementsList());
      }
      case ALTER_TABLE -> {
        catalog.alterTable(command.getAlterTable());
        companions.updateIndexes(
            command.getAlterTable().getTableId(), record.getSegmentPlacementsList());
      }
      case ADD_SEGMENT ->
          companions.addSegment(command.getAddSegment(), record.getSegmentPlacementsList());
      case COMPLETE_COMPANION -> companions.completeCompanion(command.getCompleteCompanion());
      case START_REWRITE -> objectId = rewrites.startRewrite(command.getStartRewrite());
      case ADD_REWRITE_TARGETS ->
          rewrites.addTargets(command.getAddRewriteTargets(), record.getPlacementsList());
      case SWITCH_PARTITIONS -> rewrites.switchPartitions(command.getSwitchPartitions());
      case RENAME_TABLE -> catalog.renameTable(command.getRenameTable());
      case SWAP_TABLES -> {
        catalog.swapTables(command.getSwapTables());
        labels.recordReplacement(command.getSwapTables());
        new CopyReplay(delta).recordSwap(command.getSwapTables());
        new StreamReplay(delta).followSwap(command.getSwapTables());
      }
      case CREATE_VIEW -> catalog.createView(command.getCreateView());
      case DROP_VIEW -> catalog.dropView(command.getDropView());
      case ADD_PARTITIONS ->
          partitions.addPartitions(command.getAddPartitions(), record.getPlacementsList());
      case SET_REPLICATION_FACTOR ->
          new ReplicationReplay(delta).setFactor(command.getSetReplicationFactor());
      case RENAME_PARTITION -> partitions.renamePartition(command.getRenamePartition());
      case REPLACE_PARTITIONS -> {
        replacements.replacePartitions(command.getReplacePartitions());
        labels.recordOverwrite(command.getReplacePartitions());
        new CopyReplay(delta).recordReplacement(command.getReplacePartitions());
      }
      case DROP_TEMPORARY_PARTITIONS ->
          replacements.dropTemporaryPartitions(command.getDropTemporaryPartitions());
      case DROP_DATABASE -> recycleBin.dropDatabase(command.getDropDatabase());
      case DROP_TABLE -> recycleBin.dropTable(command.getDropTable());
      case DROP_PARTITIONS -> {
        recycleBin.dropPartitions(command.getDropPartitions());
        labels.recordPartitionRemoval(command.getDropPartitions().getTableId());
        new CopyReplay(delta).recordDrop(command.getDropPartitions());
      }
      case TRUNCATE -> {
        recycleBin.truncate(command.getTruncate(), record.getPlacementsList());
        labels.recordTruncation(command.getTruncate());
        new CopyReplay(delta).recordTruncation(command.getTruncate());
      }
      case RELEASE_LABELS -> labels.releaseLabels(command.getReleaseLabels());
      case RECOVER -> recycleBin.recover(command.getRecover());
      case PURGE_RECYCLE_BIN -> recycleBin.purgeRecycleBin(command.getPurgeRecycleBin());
      case DROP_UNUSED_PARTITIONS ->
          recycleBin.dropUnusedPartitions(command.getDropUnusedPartitions());
      case CHANGE_ACCOUNT -> new AccountReplay(delta).changeAccount(command.getChangeAccount());
      case RELEASE_PREDICATES ->
          new RetainedPredicateReplay(delta).releasePredicates(command.getReleasePredicates());
      case SET_SUM_BOUND -> new SumBoundReplay(delta).setMeasuredBound(command.getSetSumBound());
      case ADD_NODES -> nodes.addNodes(command.getAddNodes());
      case MODIFY_NODES -> nodes.modifyNodes(command.getModifyNodes());
      case DRAIN_NODES -> nodes.drainNodes(command.getDrainNodes());
      case CHANGE_NODE_ADDRESS -> nodes.changeAddress(command.getChangeNodeAddress());
      case CHANGE_SETTINGS -> new ClusterReplay(delta).changeSettings(command.getChangeSettings());
      case DECOMMISSION_NODES -> nodes.decommissionNodes(command.getDecommissionNodes());
      case DROP_NODES -> nodes.dropNodes(command.getDropNodes());
      case FINALIZE_CUT_OVER -> new ImportReplay(delta).finalizeCutOver();
      case CREATE_PRECOMMIT_REDO_LOG ->
          objectId =
              new PrecommitRedoLogReplay(delta).createRedoLog(command.getCreatePrecommitRedoLog());
      case CREATE_COMMIT_LOG ->
          objectId = new CommitLogReplay(delta).createLog(command.getCreateCommitLog());
      case RELOCATE_LOGGED_ROWS ->
          new PrecommitRedoLogReplay(delta).relocateRows(command.getRelocateLoggedRows());
      case OPEN_ID_BLOCK ->
          objectId = new ClusterReplay(delta).openIdBlock(command.getOpenIdBlock());
      case CREATE_JOB -> objectId = jobs.createJob(command.getCreateJob());
      case UPDATE_JOB -> jobs.updateJob(command.getUpdateJob());
      case REMOVE_JOB_ID -> jobs.removeJob(command.getRemoveJobId());
      case KIND_NOT_SET -> throw createUnknownKindError(command, "journal record");
    }
    catalog.recordFormerNames(command);
    return Outcome.newBuilder()
        .setObjectId(objectId)
        .addAllPartitionIds(delta.partitions.tailMap(firstNewId).keySet())
        .build();
  }

  /** Returns a rejection if {@code message} is empty, and a fatal error if its kind is unknown. */
  static RuntimeException createUnknownKindError(Message message, String description) {
    Set<Integer> fieldNumbers = message.getUnknownFields().asMap().keySet();
    return fieldNumbers.isEmpty()
        ? new YardmasterException(
            ErrorCode.INVALID_ARGUMENT, "The %s has no kind".formatted(description))
        : new UncheckedIOException(
            new IOException(
                "Cannot replay a %s with unknown fieldNumbers=%s: a later release wrote it"
                    .formatted(description, fieldNumbers)));
  }

  private static Outcome toRejection(MetadataImage image, RuntimeException failure) {
    YardmasterException exception = YardmasterException.from(failure);
    if (exception.getCode() == ErrorCode.INTERNAL_ERROR) {
      if (image.supports(Feature.STOP_ON_REPLAY_DEFECT)) {
        throw new IllegalStateException(
            "Cannot replay a record at journalIndex=" + image.journalIndex(), failure);
      }
      logger.error(
          "Rejecting a record at journalIndex={} that cannot be applied",
          image.journalIndex(),
          failure);
    }
    return Outcome.newBuilder()
        .setErrorCode(exception.getCode().name())
        .setErrorMessage(exception.getMessage())
        .build();
  }
}
