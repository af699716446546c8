package io.yardmaster.metadata.history;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Labels and outcomes, kept forever (S7), as of one image. The store has each transaction's
 * decision; the image tells whether a committed one is visible yet.
 */
public record History(VersionedStore store, MetadataImage image) {
  private static final byte LABEL_KEY = 'L';
  private static final byte TRANSACTION_KEY = 'T';
  private static final byte COMMAND_KEY = 'C';
  private static final byte RETIRED_REPLICA_KEY = 'R';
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
                    ? status.toBuilder().setState(TransactionState.VISIBLE).build()
                    : status)
        .orElseGet(() -> TransactionStatus.newBuilder().setTxnId(txnId).build());
  }

  /** Records that a transaction has committed or aborted. */
  public void putDecision(TransactionStatus status) {
    store.put(createKey(TRANSACTION_KEY, status.getTxnId()), status);
  }

  public Optional<LabelStatus> findLabel(long databaseId, String label) {
    return store.find(createLabelKey(databaseId, label), LabelStatus.parser()).map(this::addState);
  }

  /** Returns the labels that start with {@code prefix}, lazily and in byte order. */
  public Stream<LabelStatus> streamLabels(long databaseId, String prefix) {
    ByteString prefixKey = createLabelKey(databaseId, prefix);
    return store.scanPrefix(prefixKey, prefixKey, LabelStatus.parser()).map(this::addState);
  }

  /** Returns the taken labels above {@code previousLabel}, lazily and in byte order. */
  public Stream<ExportedLabel> streamLabelsAfter(long databaseId, String previousLabel) {
    ByteString startKey = VersionedStore.getSuccessor(createLabelKey(databaseId, previousLabel));
    return store
        .scanPrefix(createLabelKey(databaseId, ""), startKey, LabelStatus.parser())
        .mapMulti(
            (label, output) -> {
              TransactionStatus status = getTransaction(label.getTxnId());
              if (status.getState() != TransactionState.ABORTED) {
                output.accept(
                    ExportedLabel.newBuilder()
                        .setDatabaseId(databaseId)
                        .setTableId(status.getTableId())
                        .setTxnId(label.getTxnId())
                        .setLabel(label.getLabel())
                        .build());
              }
            });
  }

  public void putLabel(long databaseId, LoadLabel label, long txnId) {
    store.put(
        createLabelKey(databaseId, label.getLabel()),
        LabelStatus.newBuilder()
            .setLabel(label.getLabel())
            .setAttemptId(label.getAttemptId())
            .setTxnId(txnId)
            .build());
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
    return isAdopted(replicaId)
        ? store.find(createKey(RETIRED_REPLICA_KEY, replicaId), Outcome.parser()).isPresent()
        : replicaId < image.nextId() && !image.isPlaced(replica);
  }

  /** Records a replica's removal. The id range suffices for all but adopted replicas. */
  public void putRetiredReplica(long replicaId) {
    if (isAdopted(replicaId)) {
      store.put(createKey(RETIRED_REPLICA_KEY, replicaId), Outcome.getDefaultInstance());
    }
  }

  /** Stores a part of the image of an import, until its last step. */
  public void putImageChunk(ByteString chunk) {
    store.put(createKey(IMAGE_CHUNK_KEY, 0).concat(hashImageChunk(chunk)), BytesValue.of(chunk));
  }

  public Optional<ByteString> findImageChunk(ByteString hash) {
    return store
        .find(createKey(IMAGE_CHUNK_KEY, 0).concat(hash), BytesValue.parser())
        .map(BytesValue::getValue);
  }

  public static ByteString hashImageChunk(ByteString chunk) {
    return ByteString.copyFrom(Hashing.sha256().hashBytes(chunk.asReadOnlyByteBuffer()).asBytes());
  }

  private LabelStatus addState(LabelStatus label) {
    return label.toBuilder().setState(getTransaction(label.getTxnId()).getState()).build();
  }

  private boolean isAdopted(long replicaId) {
    return replicaId < image.cluster().getFirstId();
  }

  private static ByteString createLabelKey(long databaseId, String label) {
    return createKey(LABEL_KEY, databaseId).concat(ByteString.copyFromUtf8(label));
  }

  private static ByteString createCommandKey(ByteString requestId) {
    return createKey(COMMAND_KEY, 0).concat(requestId);
  }

  private static ByteString createKey(byte kind, long id) {
    return ByteString.copyFrom(ByteBuffer.allocate(1 + Long.BYTES).put(kind).putLong(id).flip());
  }
}
