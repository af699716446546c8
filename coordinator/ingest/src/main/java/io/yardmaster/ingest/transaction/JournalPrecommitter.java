package io.yardmaster.ingest.transaction;

import com.google.protobuf.ByteString;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.concurrent.CompletableFuture;

/**
 * The first phase of buffered two-phase loads. A small one becomes one of the {@link
 * JournaledPrecommits}, and any other is staged on the nodes. Thread-safe.
 */
public final class JournalPrecommitter implements LoadCommitter {
  private final TransactionContext context;
  private final LoadCommitter stagingCommitter;
  private final long maxLoadBytes;

  public JournalPrecommitter(TransactionContext context, LoadCommitter stagingCommitter) {
    this.context = context;
    this.stagingCommitter = stagingCommitter;
    maxLoadBytes = context.cluster().settings().get(IngestSettings.MAX_JOURNALED_LOAD_BYTES);
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    MetadataImage image = context.getImage();
    if (!image.isCutOverFinal()
        || load.getPartitionIds().isEmpty()
        || !image.areReplicasCreated(load.getPartitionIds())) {
      return stagingCommitter.commitLoad(load);
    }
    ByteString rows = JournaledRowsCodec.encodeRows(load);
    if (rows.size() > maxLoadBytes || !JournaledPrecommits.hasCapacity(image.cluster(), rows)) {
      return stagingCommitter.commitLoad(load);
    }
    Commit.Builder commit = createCommit(load, image).setRows(rows);
    return LoadTransaction.allocateTxnId(context)
        .thenComposeAsync(txnId -> sendCommit(commit.setTxnId(txnId).build(), load), context.loop())
        .thenCompose(outcome -> handleOutcome(outcome, load));
  }

  private Commit.Builder createCommit(BufferedLoad load, MetadataImage image) {
    Commit.Builder commit =
        Commit.newBuilder()
            .setTableId(load.schema().tableId())
            .addLabels(load.label())
            .setPrecommitTimeoutMillis(
                load.options().getPrecommitTimeoutMillis(context.precommitTimeout()));
    WriteEffects effects = WriteEffects.ofRows(load.schema(), load.rows(), image);
    load.rows()
        .batches()
        .forEach(
            (partitionId, batch) ->
                commit.addPartitions(
                    effects.describeWrite(
                        PartitionWrite.newBuilder()
                            .setPartitionId(partitionId)
                            .setRowCount(batch.getRowCount()),
                        load.options())));
    return commit;
  }

  private CompletableFuture<Outcome> sendCommit(Commit commit, BufferedLoad load) {
    // A sender recovers more easily from a refused first phase than from a refused second one.
    context.guard().checkPartitions(load.getPartitionIds());
    return LoadTransaction.proposeCommit(context, commit, load.deadlineNanos());
  }

  private CompletableFuture<LoadResult> handleOutcome(Outcome outcome, BufferedLoad load) {
    TransactionStatus status = outcome.getTransaction();
    if (status.getState() != TransactionState.ABORTED) {
      return context.awaitResult(status.getTxnId(), status.getState(), /* duplicate= */ false);
    }
    CommitDecision refusal = new CommitDecision(context, outcome, /* sharedResult= */ null);
    return refusal
        .findResult(load.label())
        .orElseGet(
            () ->
                refusal.isRetryable()
                    ? CompletableFuture.completedFuture(load)
                        .thenComposeAsync(stagingCommitter::commitLoad, context.workers())
                    : CompletableFuture.failedFuture(refusal.createFailure()));
  }
}
