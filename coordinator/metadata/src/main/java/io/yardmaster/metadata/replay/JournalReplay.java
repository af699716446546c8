package io.yardmaster.metadata.replay;

import com.google.protobuf.ByteString;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.history.History;
import io.yardmaster.metadata.history.KeyValueStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.ReplicaChange;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies journal entries to an image and the history store. */
public final class JournalReplay {
  private static final Logger logger = LoggerFactory.getLogger(JournalReplay.class);

  private JournalReplay() {}

  /**
   * Returns the result of {@code entry}; does not modify {@code image}. No record can make it
   * throw, because that would stop every coordinator at the same index.
   *
   * @throws UncheckedIOException if the store fails, or if a later release wrote the entry
   */
  public static AppliedEntry applyEntry(
      MetadataImage image, KeyValueStore store, long index, long term, JournalEntry entry) {
    MetadataFormat.checkVersion(entry.getFormatVersion());
    VersionedStore versionedStore = new VersionedStore(store, image.journalIndex());
    MetadataImage currentImage =
        new Draft(new History(versionedStore, image), index, /* timeMillis= */ 0).accept();
    List<Outcome> outcomes = new ArrayList<>(entry.getRecordsCount());
    for (JournalRecord record : entry.getRecordsList()) {
      History history = new History(versionedStore, currentImage);
      ByteString requestId = record.getCommand().getRequestId();
      Outcome outcome =
          requestId.isEmpty() ? null : history.findCommandOutcome(requestId).orElse(null);
      if (outcome == null) {
        try {
          Draft draft = new Draft(history, index, entry.getTimeMillis());
          outcome = applyRecord(draft, term, record);
          currentImage = draft.accept();
        } catch (UncheckedIOException e) {
          throw e;
        } catch (RuntimeException e) {
          outcome = toRefusal(index, e);
        }
        if (!requestId.isEmpty()) {
          history.putCommandOutcome(requestId, outcome);
        }
      }
      outcomes.add(outcome);
    }
    versionedStore.flush(index);
    return new AppliedEntry(currentImage, outcomes);
  }

  /** Returns whether replay would accept {@code change} as the next record. Changes nothing. */
  public static boolean isAcceptable(History history, ReplicaChange change) {
    try {
      new ReplicaReplay(
              new Draft(history, history.image().journalIndex(), /* timeMillis= */ 0), change)
          .applyChange();
      return true;
    } catch (YardmasterException e) {
      return false;
    }
  }

  private static Outcome applyRecord(Draft draft, long term, JournalRecord record) {
    Outcome outcome = Outcome.getDefaultInstance();
    switch (record.getKindCase()) {
      case COMMIT -> outcome = new TransactionReplay(draft).commit(record.getCommit());
      case VISIBLE -> new TransactionReplay(draft).markVisible(record.getVisible());
      case COMMIT_PRECOMMITTED ->
          outcome = new TransactionReplay(draft).commitPrecommitted(record.getCommitPrecommitted());
      case ABORT -> outcome = new TransactionReplay(draft).abort(record.getAbort());
      case CLOSE_ID_BLOCK -> new ClusterReplay(draft).closeIdBlock(record.getCloseIdBlock());
      case BEGIN_EPOCH -> new ClusterReplay(draft).beginEpoch(term, record.getBeginEpoch());
      case REGISTER_NODE -> new NodeReplay(draft).registerNode(record.getRegisterNode());
      case REPLICAS_CREATED -> new PartitionReplay(draft).markCreated(record.getReplicasCreated());
      case REPLICA_CHANGE -> new ReplicaReplay(draft, record.getReplicaChange()).applyChange();
      case PURGE -> new RecycleReplay(draft).purgeExpired(record.getPurge());
      case IMPORT_STEP -> new ImportReplay(draft).applyStep(record.getImportStep());
      case NODE_CHECKED -> new NodeReplay(draft).markChecked(record.getNodeChecked());
      case COMMAND -> outcome = applyCommand(draft, record.getCommand());
      case KIND_NOT_SET -> throw createUnknownKindError();
    }
    return outcome;
  }

  private static Outcome applyCommand(Draft draft, CommandRecord record) {
    if (record.hasRefusal()) {
      return record.getRefusal();
    }
    long firstNewId = draft.cluster.getNextId();
    Command command = record.getCommand();
    new ImportReplay(draft).checkCommand(command);
    CatalogReplay catalog = new CatalogReplay(draft);
    PartitionReplay partitions = new PartitionReplay(draft);
    RecycleReplay recycleBin = new RecycleReplay(draft);
    NodeReplay nodes = new NodeReplay(draft);
    long objectId = 0;
    switch (command.getKindCase()) {
      case CREATE_DATABASE -> objectId = catalog.createDatabase(command.getCreateDatabase());
      case RENAME_DATABASE -> catalog.renameDatabase(command.getRenameDatabase());
      case CREATE_TABLE ->
          objectId = catalog.createTable(command.getCreateTable(), record.getPlacementsList());
      case ALTER_TABLE -> catalog.alterTable(command.getAlterTable());
      case RENAME_TABLE -> catalog.renameTable(command.getRenameTable());
      case SWAP_TABLES -> catalog.swapTables(command.getSwapTables());
      case CREATE_VIEW -> catalog.createView(command.getCreateView());
      case DROP_VIEW -> catalog.dropView(command.getDropView());
      case ADD_PARTITIONS ->
          partitions.addPartitions(command.getAddPartitions(), record.getPlacementsList());
      case RENAME_PARTITION -> partitions.renamePartition(command.getRenamePartition());
      case DROP_DATABASE -> recycleBin.dropDatabase(command.getDropDatabase());
      case DROP_TABLE -> recycleBin.dropTable(command.getDropTable());
      case DROP_PARTITIONS -> recycleBin.dropPartitions(command.getDropPartitions());
      case TRUNCATE -> recycleBin.truncate(command.getTruncate(), record.getPlacementsList());
      case RECOVER -> recycleBin.recover(command.getRecover());
      case CHANGE_ACCOUNT -> new AccountReplay(draft).changeAccount(command.getChangeAccount());
      case ADD_NODES -> nodes.addNodes(command.getAddNodes());
      case DECOMMISSION_NODES -> nodes.decommissionNodes(command.getDecommissionNodes());
      case DROP_NODES -> nodes.dropNodes(command.getDropNodes());
      case OPEN_ID_BLOCK ->
          objectId = new ClusterReplay(draft).openIdBlock(command.getOpenIdBlock());
      case KIND_NOT_SET -> throw createUnknownKindError();
    }
    return Outcome.newBuilder()
        .setObjectId(objectId)
        .addAllPartitionIds(draft.partitions.tailMap(firstNewId).keySet())
        .build();
  }

  static YardmasterException createUnknownKindError() {
    return new YardmasterException(ErrorCode.INVALID_ARGUMENT, "The journal record has no kind");
  }

  private static Outcome toRefusal(long index, RuntimeException failure) {
    YardmasterException exception = YardmasterException.from(failure);
    if (exception.getCode() == ErrorCode.INTERNAL_ERROR) {
      logger.error("Refusing a record at journalIndex={} that cannot be applied", index, failure);
    }
    return Outcome.newBuilder()
        .setErrorCode(exception.getCode().name())
        .setErrorMessage(exception.getMessage())
        .build();
  }
}
