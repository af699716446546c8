package io.yardmaster.metadata.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.LabelRelease;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TableLineage;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Labels and outcomes, kept forever (S7), as of one image. The store has each transaction's
 * decision; the image tells whether a committed one is visible yet.
 */
public record TransactionStore(VersionedStore store, MetadataImage image) {
  /** The table of an adopted label whose manifest named none. */
  public static final long UNKNOWN_TABLE_ID = 0;

  private static final byte LABEL_KEY = 'L';
  private static final byte ORIGINAL_TABLE_KEY = 'O';
  private static final byte OVERWRITE_KEY = 'W';
  private static final byte TRANSACTION_KEY = 'T';
  private static final byte STREAM_TRANSACTION_KEY = 'B';
  private static final byte COMMAND_KEY = 'C';
  private static final byte RETIRED_REPLICA_KEY = 'R';
  private static final byte CORRUPT_REPLICA_KEY = 'Q';
  private static final byte IMAGE_CHUNK_KEY = 'I';

  /** Returns the state of a transaction, which is {@code UNKNOWN} before its outcome. */
  public TransactionStatus getTransaction(long txnId) {
    UnfinishedTransaction unfinished = image.unfinishedTransactions().get(txnId);
    if (unfinished != null) {
      return unfinished.getStatus();
    }
    return store
        .find(createKey(TRANSACTION_KEY, txnId), TransactionStatus.parser())
        .map(
            status ->
                status.getState() == TransactionState.COMMITTED
                        && !image.unfinishedTransactions().containsKey(status.getSharedTxnId())
                    ? status.toBuilder().setState(TransactionState.VISIBLE).build()
                    : status)
        .orElseGet(() -> TransactionStatus.newBuilder().setTxnId(txnId).build());
  }

  /** Records that a transaction has committed or aborted. */
  public void putDecision(TransactionStatus status) {
    store.put(createKey(TRANSACTION_KEY, status.getTxnId()), status);
  }

  /**
   * Lists a committed transaction without labels under {@code number}, and deletes the decision of
   * the one that was listed {@code retainedCount} numbers earlier, if that is visible. The offsets
   * of its batches would refuse a repetition of its commit.
   */
  public void rotateStreamTransactions(long number, long txnId, long retainedCount) {
    store.put(createKey(STREAM_TRANSACTION_KEY, number), Int64Value.of(txnId));
    if (number < retainedCount) {
      return;
    }
    ByteString expiredKey = createKey(STREAM_TRANSACTION_KEY, number - retainedCount);
    store
        .find(expiredKey, Int64Value.parser())
        .map(Int64Value::getValue)
        .filter(expiredId -> !image.unfinishedTransactions().containsKey(expiredId))
        .ifPresent(expiredId -> store.delete(createKey(TRANSACTION_KEY, expiredId)));
    store.delete(expiredKey);
  }

  public Optional<LabelStatus> findLabel(long databaseId, String label) {
    return store
        .find(createLabelKey(databaseId, label), LabelStatus.parser())
        .map(this::addState)
        .filter(status -> !isReleased(databaseId, status));
  }

  /**
   * Returns the label if it is taken, or else as {@code attempt} committed it before its release.
   */
  public Optional<LabelStatus> findTakenLabel(long databaseId, LoadLabel attempt) {
    return store
        .find(createLabelKey(databaseId, attempt.getLabel()), LabelStatus.parser())
        .map(this::addState)
        .flatMap(
            label ->
                isReleased(databaseId, label) || label.getState() == TransactionState.ABORTED
                    ? findCommittedAttempt(databaseId, attempt)
                    : Optional.of(label));
  }

  /** Returns the label as {@code attempt} committed it, even if it was released since. */
  public Optional<LabelStatus> findCommittedAttempt(long databaseId, LoadLabel attempt) {
    return store
        .findVersions(createLabelKey(databaseId, attempt.getLabel()), LabelStatus.parser())
        .values()
        .stream()
        .filter(
            label ->
                label.getState() == TransactionState.COMMITTED
                    && label.getAttemptId() != 0
                    && label.getAttemptId() == attempt.getAttemptId())
        .findFirst()
        .map(this::addState);
  }

  /** Returns the labels that start with {@code prefix}, lazily and in byte order. */
  public Stream<LabelStatus> streamLabels(long databaseId, String prefix) {
    ByteString prefixKey = createLabelKey(databaseId, prefix);
    return store
        .scanPrefix(prefixKey, prefixKey, LabelStatus.parser())
        .map(this::addState)
        .filter(status -> !isReleased(databaseId, status));
  }

  /** Returns the taken labels above {@code previousLabel}, lazily and in byte order. */
  public Stream<ExportedLabel> streamLabelsAfter(long databaseId, String previousLabel) {
    LabelExporter exporter = new LabelExporter(this);
    return streamStoredLabelsAfter(databaseId, previousLabel)
        .filter(status -> !isReleased(databaseId, status))
        .filter(exporter::isExported)
        .map(label -> exporter.exportLabel(databaseId, label));
  }

  public void putLabel(LoadLabel label, TransactionStatus transaction) {
    LabelStatus.Builder status =
        LabelStatus.newBuilder()
            .setLabel(label.getLabel())
            .setAttemptId(label.getAttemptId())
            .setTxnId(transaction.getTxnId());
    if (transaction.getState() == TransactionState.COMMITTED) {
      TransactionStatus load =
          transaction.getOtherTableIdsCount() == 0
              ? transaction
              : LabelLineageResolver.restrictToPartitions(transaction, label.getPartitionIdsList());
      status
          .setState(TransactionState.COMMITTED)
          .setTableId(load.getTableId())
          .addAllOtherTableIds(load.getOtherTableIdsList());
    }
    if (image.supports(Feature.LABEL_PARTITIONS)) {
      status.addAllPartitionIds(label.getPartitionIdsList());
    }
    store.put(createLabelKey(transaction.getDatabaseId(), label.getLabel()), status.build());
  }

  /** Writes a tombstone, because views at earlier indexes still read the label. */
  public void removeLabel(long databaseId, String label) {
    store.put(createLabelKey(databaseId, label), LabelStatus.getDefaultInstance());
  }

  /**
   * Returns the stored labels above {@code previousLabel}, released ones too, lazily and in byte
   * order.
   */
  public Stream<LabelStatus> streamStoredLabelsAfter(long databaseId, String previousLabel) {
    ByteString startKey = VersionedStore.getSuccessor(createLabelKey(databaseId, previousLabel));
    return store
        .scanPrefix(createLabelKey(databaseId, ""), startKey, LabelStatus.parser())
        .filter(label -> !label.getLabel().isEmpty())
        .map(this::addState);
  }

  /**
   * Deletes {@code label} if a release of {@code database} includes it. Its transaction keeps only
   * what makes its outcome final (S4), once none of its labels can be asked about.
   */
  public void purgeLabel(Database database, String label) {
    ByteString key = createLabelKey(database.id(), label);
    LabelStatus stored = store.find(key, LabelStatus.parser()).map(this::addState).orElse(null);
    if (stored == null
        || stored.getLabel().isEmpty()
        || !includesLabel(database.labelReleases(), stored)) {
      return;
    }
    store.delete(key);
    TransactionStatus transaction = getTransaction(stored.getTxnId());
    LabelStatus labelOfAllTables =
        stored.toBuilder().addAllOtherTableIds(TransactionTables.listIds(transaction)).build();
    if (transaction.getState() == TransactionState.VISIBLE
        && !transaction.getFirstLabel().isEmpty()
        && includesLabel(database.labelReleases(), labelOfAllTables)) {
      store.replaceInAllViews(
          createKey(TRANSACTION_KEY, transaction.getTxnId()),
          transaction.toBuilder()
              .setState(TransactionState.COMMITTED)
              .clearPartitions()
              .clearFirstLabel()
              .clearTimeMillis()
              .build());
    }
  }

  /** Returns whether one of {@code releases} frees {@code label}. */
  public boolean includesLabel(List<LabelRelease> releases, LabelStatus label) {
    return releases.stream().anyMatch(release -> includesLabel(release, label));
  }

  /** Returns whether {@code release} exempts {@code label} because of its table. */
  public boolean keepsLabel(LabelRelease release, LabelStatus label) {
    return keepsLabelOfTable(release, label, label.getTableId())
        || label.getOtherTableIdsList().stream()
            .anyMatch(tableId -> keepsLabelOfTable(release, label, tableId));
  }

  private boolean keepsLabelOfTable(LabelRelease release, LabelStatus label, long tableId) {
    LongPredicate isKept = id -> Collections.binarySearch(release.getKeptTableIdsList(), id) >= 0;

    return isKept.test(tableId)
        || isKept.test(getOriginalTableId(tableId))
        || (image.supports(Feature.LABEL_LINEAGES)
            && new LabelLineageResolver(this)
                .streamLineageIds(tableId, getTransaction(label.getTxnId()).getJournalIndex())
                .anyMatch(isKept));
  }

  public LabelRowState getLabelRowState(TransactionStatus load, Table table) {
    return new LabelLineageResolver(this).getPresence(load, table);
  }

  /** Returns the lineages that the table has joined, by journal index. It starts in its own. */
  NavigableMap<Long, TableLineage> getLineages(long tableId) {
    return store.findVersions(createKey(ORIGINAL_TABLE_KEY, tableId), TableLineage.parser());
  }

  /** Returns the first table in the chain of replacements that {@code tableId} is part of. */
  public long getOriginalTableId(long tableId) {
    return store
        .find(createKey(ORIGINAL_TABLE_KEY, tableId), TableLineage.parser())
        .map(TableLineage::getOriginalTableId)
        .orElse(tableId);
  }

  public void putLineage(long tableId, TableLineage lineage) {
    if (lineage.getOriginalTableId() != getOriginalTableId(tableId)) {
      store.put(createKey(ORIGINAL_TABLE_KEY, tableId), lineage);
    }
  }

  /** Records that temporary partitions replaced {@code partitionId} at {@code journalIndex}. */
  public void putOverwrite(long partitionId, long journalIndex) {
    store.put(createKey(OVERWRITE_KEY, partitionId), Int64Value.of(journalIndex));
  }

  Optional<Long> findOverwriteIndex(long partitionId) {
    return store
        .find(createKey(OVERWRITE_KEY, partitionId), Int64Value.parser())
        .map(Int64Value::getValue);
  }

  /**
   * Stores labels and their transactions' decisions, which an image overrides for as long as it
   * lists a transaction as unfinished. No image refers to them before the import's last step.
   */
  public void putImportedLabels(List<ExportedLabel> labels, long timeMillis) {
    // Two passes keep the labels of an export in key order, in which RocksDB inserts them fastest.
    for (ExportedLabel label : labels) {
      LabelStatus.Builder status =
          LabelStatus.newBuilder().setLabel(label.getLabel()).setTxnId(label.getTxnId());
      if (image.supports(Feature.MANIFEST_VERSION_3)) {
        status
            .setPossiblyRemoved(label.getPossiblyRemoved())
            .addAllOtherTableIds(label.getReplacedTableIdsList());
      }
      if (label.getCommitted()) {
        status.setState(TransactionState.COMMITTED).setTableId(label.getTableId());
      }
      store.overwrite(createLabelKey(label.getDatabaseId(), label.getLabel()), status.build());
    }
    for (ExportedLabel label : labels) {
      store.overwrite(
          createKey(TRANSACTION_KEY, label.getTxnId()),
          TransactionStatus.newBuilder()
              .setTxnId(label.getTxnId())
              .setState(TransactionState.COMMITTED)
              .setDatabaseId(label.getDatabaseId())
              .setTableId(label.getTableId())
              .addAllReplacedTableIds(
                  image.supports(Feature.MANIFEST_VERSION_3)
                      ? label.getReplacedTableIdsList()
                      : List.of())
              .setFirstLabel(label.getLabel())
              .setTimeMillis(timeMillis)
              .build());
    }
  }

  /**
   * Hashes the label writes since the last call. Other values hold messages that releases may
   * reword.
   */
  public long hashNewLabels() {
    return store.hashNewWrites(LABEL_KEY);
  }

  public Optional<Outcome> findCommandOutcome(ByteString requestId) {
    return store.find(createCommandKey(requestId), Outcome.parser());
  }

  public void putCommandOutcome(ByteString requestId, Outcome outcome) {
    store.put(createCommandKey(requestId), outcome);
  }

  /** Returns whether this journal once placed a replica and no longer does, so it may go (S10). */
  public boolean isReplicaRetired(ReplicaInfo replica) {
    long replicaId = replica.getReplicaId();
    if (replica.getTableId() == PrecommitRedoLogs.TABLE_ID
        || replica.getTableId() == Companions.STORAGE_TABLE_ID
        || replica.getTableId() == CommitLogs.STORAGE_TABLE_ID) {
      // After an adoption or a forced recovery too, only a placed log or segment is ever read.
      return replicaId < image.nextId() && !image.isPlaced(replica);
    }
    return isAdopted(replicaId)
        ? store.find(createKey(RETIRED_REPLICA_KEY, replicaId), Outcome.parser()).isPresent()
        : replicaId < image.nextId()
            && !image.isPlaced(replica)
            && image.findSkippedIds(replicaId).isEmpty();
  }

  /** Records a replica's removal. The id range suffices for all but adopted replicas. */
  public void putRetiredReplica(long replicaId) {
    if (isAdopted(replicaId)) {
      store.put(createKey(RETIRED_REPLICA_KEY, replicaId), Outcome.getDefaultInstance());
    }
  }

  /** Returns whether corruption was the only cause of the replica's latest quarantine. */
  public boolean wasQuarantinedAsCorrupt(long replicaId) {
    return store
        .find(createKey(CORRUPT_REPLICA_KEY, replicaId), BoolValue.parser())
        .filter(BoolValue::getValue)
        .isPresent();
  }

  public void putQuarantineCause(long replicaId, boolean isCorrupt) {
    store.put(createKey(CORRUPT_REPLICA_KEY, replicaId), BoolValue.of(isCorrupt));
  }

  /** Stores a part of the image of an import, until its last step. */
  public void putImageChunk(ByteString chunk) {
    store.put(createChunkKey(hashImageChunk(chunk)), BytesValue.of(chunk));
  }

  public Optional<ByteString> findImageChunk(ByteString hash) {
    return store.find(createChunkKey(hash), BytesValue.parser()).map(BytesValue::getValue);
  }

  public static ByteString hashImageChunk(ByteString chunk) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(chunk.asReadOnlyByteBuffer()).asBytes());
  }

  /** Reading the transaction's record is a random access, which would dominate a scan of labels. */
  private LabelStatus addState(LabelStatus label) {
    if (label.getState() == TransactionState.COMMITTED) {
      return image.unfinishedTransactions().containsKey(label.getTxnId())
          ? label
          : label.toBuilder().setState(TransactionState.VISIBLE).build();
    }
    TransactionStatus transaction = getTransaction(label.getTxnId());
    return label.toBuilder()
        .setState(transaction.getState())
        .setTableId(transaction.getTableId())
        .build();
  }

  private boolean isReleased(long databaseId, LabelStatus label) {
    Database database = image.catalog().databases().get(databaseId);
    return label.getLabel().isEmpty()
        || (database != null && includesLabel(database.labelReleases(), label));
  }

  private boolean includesLabel(LabelRelease release, LabelStatus label) {
    if (keepsLabel(release, label)) {
      return false;
    }
    TransactionStatus transaction = getTransaction(label.getTxnId());
    List<Long> unfinishedIds = release.getUnfinishedTxnIdsList();
    return Collections.binarySearch(unfinishedIds, label.getTxnId()) < 0
        && Collections.binarySearch(unfinishedIds, transaction.getSharedTxnId()) < 0
        && transaction.getJournalIndex() < release.getJournalIndex();
  }

  private boolean isAdopted(long replicaId) {
    return replicaId < image.cluster().getFirstId();
  }

  private static ByteString createLabelKey(long databaseId, String label) {
    return createKey(LABEL_KEY, databaseId, label.getBytes(UTF_8));
  }

  private static ByteString createCommandKey(ByteString requestId) {
    return createKey(COMMAND_KEY, 0, requestId.toByteArray());
  }

  private static ByteString createChunkKey(ByteString hash) {
    return createKey(IMAGE_CHUNK_KEY, 0, hash.toByteArray());
  }

  private static ByteString createKey(byte kind, long id, byte... suffix) {
    ByteBuffer key = ByteBuffer.allocate(1 + Long.BYTES + suffix.length);
    return ByteString.copyFrom(key.put(kind).putLong(id).put(suffix).array());
  }
}
