package io.yardmaster.ingest.transaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.yardmaster.admission.version.VersionDelay;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.WriteRowsRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One txn_id from its allocation to the journal's decision. A failure before the commit is sent
 * aborts it; after that only the journal can decide (S5).
 */
public final class LoadTransaction {
  /** A commit that is sent just before its deadline would end as an unknown outcome. */
  private static final Duration MIN_COMMIT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration CLEANUP_TIMEOUT = Duration.ofHours(1);

  enum Kind {
    /** It has already waited for the rate limiter. */
    GROUP,
    /** It is the only version of its partition, so it needs no rate limit. */
    BACKUP,
    /** The redo log of a {@link #STREAM}. */
    STREAM_BACKUP,
    UNGROUPED,
    /** Its rows are not kept, so a refused commit cannot be repeated under a new txn_id. */
    STREAM
  }

  private final TransactionContext context;
  private final Kind kind;
  private final WriteSchema schema;
  private final long txnId;
  private final StoredWrite storedWrite;
  private final ReplicaWriter writer;
  private final CompanionTracker companions;
  private final @Nullable PrecommitRedoLogWriter redoLog;
  private WriteEffects effects = WriteEffects.NONE;

  /** Completes on the event loop. */
  private CompletableFuture<Void> commitPermit = CompletableFuture.allOf();

  private List<JobUpdate> jobUpdates = List.of();
  private int chunkCount;
  private boolean ended;
  private PhaseTimes delayTimes = PhaseTimes.NONE;
  private long writeStartNanos;
  private long commitStartNanos;

  private LoadTransaction(
      TransactionContext context, Kind kind, WriteSchema schema, long txnId, boolean twoPhase) {
    this.context = context;
    this.kind = kind;
    this.schema = schema;
    this.txnId = txnId;
    companions = new CompanionTracker(context, schema.tableId(), twoPhase);
    storedWrite = new StoredWrite(schema, context.getImage());
    WriteRowsRequest requestTemplate =
        WriteRowsRequest.newBuilder()
            .setTxnId(txnId)
            .addAllColumns(storedWrite.getColumns())
            .setPartial(schema.partial())
            .build();
    redoLog =
        twoPhase && PrecommitRedoLogs.areEnabled(context.getImage())
            ? new PrecommitRedoLogWriter(
                context, requestTemplate, kind == Kind.STREAM ? Kind.STREAM_BACKUP : Kind.BACKUP)
            : null;
    writer =
        new ReplicaWriter(
            context,
            requestTemplate,
            redoLog,
            /* pinsReplicas= */ kind == Kind.STREAM || kind == Kind.STREAM_BACKUP);
  }

  /** Can be called on any thread. */
  static CompletableFuture<LoadTransaction> begin(
      TransactionContext context, Kind kind, WriteSchema schema, boolean twoPhase) {
    return allocateTxnId(context)
        .thenApplyAsync(
            txnId -> new LoadTransaction(context, kind, schema, txnId, twoPhase), context.loop());
  }

  public static CompletableFuture<Long> allocateTxnId(TransactionContext context) {
    CompletableFuture<Long> allocation = context.sink().allocateTxnId().copy();
    if (!allocation.isDone()) {
      context.loop().schedule(context.commitTimeout(), () -> allocation.cancel(false));
    }
    return allocation.handle(
        (txnId, failure) -> {
          if (failure != null) {
            // Whatever became of the id block, nothing of the load has been written.
            throw new YardmasterException(
                ErrorCode.UNAVAILABLE, "No master has granted a block of txn_ids", failure);
          }
          return txnId;
        });
  }

  /**
   * Commits the rows of several loads in one new transaction. Never throws.
   *
   * @param commitPermit delays the commit, but not the writes; its failure aborts the transaction
   */
  public static CompletableFuture<CommitDecision> commitRows(
      TransactionContext context,
      WriteSchema schema,
      Chunk rows,
      List<LoadLabel> labels,
      CommitOptions options,
      CompletableFuture<Void> commitPermit,
      long deadlineNanos) {
    return begin(context, Kind.GROUP, schema, options.twoPhase())
        .thenComposeAsync(
            transaction -> {
              transaction.commitPermit = commitPermit;
              return transaction
                  .abortOnFailure(
                      CompletableFuture.completedFuture(rows)
                          .thenCompose(
                              chunk ->
                                  new CommitLogWriter(context)
                                      .addEntries(chunk, labels, transaction.txnId)))
                  .thenCompose(chunk -> transaction.commit(chunk, labels, options, deadlineNanos));
            },
            context.loop());
  }

  /** Sends a chunk other than the last, and completes when the next one may be sent. */
  CompletableFuture<Void> writeChunk(Chunk chunk, long deadlineNanos) {
    CompletableFuture<Void> write =
        sendChunk(chunk, /* last= */ false, deadlineNanos).thenCompose(_ -> writer.awaitWindow());
    PrecommitRedoLogWriter redoLogWriter = redoLog;
    return abortOnFailure(
        redoLogWriter == null
            ? write
            : write.thenCompose(_ -> redoLogWriter.writeItems(deadlineNanos)));
  }

  /** Completes when a majority of each tablet's replicas has all chunks that were sent. */
  CompletableFuture<Void> awaitMajority() {
    return abortOnFailure(writer.awaitMajority());
  }

  /** Makes {@code update} a precondition and an effect of the commit (S15). */
  void setJobUpdate(JobUpdate update) {
    jobUpdates = List.of(update);
  }

  /** Writes the last chunk and commits. */
  CompletableFuture<CommitDecision> commit(
      Chunk lastChunk, List<LoadLabel> labels, CommitOptions options, long deadlineNanos) {
    return abortOnFailure(
        sendChunk(lastChunk, /* last= */ true, deadlineNanos)
            .thenCompose(_ -> writer.awaitMajority())
            .thenCompose(_ -> commitPermit)
            .thenCompose(_ -> backUpAndCommit(() -> createCommit(labels, options), deadlineNanos)));
  }

  /** Has no effect once the commit has been sent. */
  void abort(String reason) {
    context.loop().checkThread();
    if (ended) {
      return;
    }
    ended = true;
    writer.close();
    if (redoLog != null) {
      redoLog.abort(reason);
    }
    if (!writer.getNodeIds().isEmpty()) {
      sendAbort(reason);
    }
  }

  /** The rowsets stay until the journal has the abort, so the call outlasts a long outage. */
  private void sendAbort(String reason) {
    Abort abort =
        Abort.newBuilder()
            .setTxnId(txnId)
            .setReason(reason)
            .addAllNodeIds(writer.getNodeIds())
            .build();
    context.cluster().master().abort(abort, CLEANUP_TIMEOUT);
  }

  private <T> CompletableFuture<T> abortOnFailure(CompletableFuture<T> step) {
    return step.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            context.loop().execute(() -> abort(YardmasterException.from(failure).getMessage()));
          }
        });
  }

  /** Completes when the chunk has been handed to the replicas' writer. */
  private CompletableFuture<Void> sendChunk(Chunk encoded, boolean last, long deadlineNanos) {
    // A segment can be dropped or fail during each of the two waits.
    Chunk awaited = companions.removeUnwritableSegments(encoded);
    return context
        .awaitReplicas(awaited.partitionIds(), deadlineNanos)
        .thenCompose(
            _ -> {
              Chunk chunk = companions.removeUnwritableSegments(awaited);
              context.guard().checkPartitions(chunk.partitionIds());
              Runnable write =
                  () -> startWrite(companions.removeUnwritableSegments(chunk), last, deadlineNanos);
              return kind == Kind.GROUP
                  ? CompletableFuture.runAsync(write, Runnable::run)
                  : admitWrite(chunk, deadlineNanos, write);
            });
  }

  /** Starts {@code write} once the partitions that the chunk adds can take another version. */
  private CompletableFuture<Void> admitWrite(Chunk chunk, long deadlineNanos, Runnable write) {
    List<Long> addedIds =
        chunk.partitionIds().stream().filter(id -> !writer.getPartitionIds().contains(id)).toList();
    Duration maxDelay =
        Comparators.min(context.getRemainingTime(deadlineNanos), context.maxQueueDelay());
    VersionDelay delay = context.limiter().admitUngroupedWrite(addedIds, maxDelay);
    Duration remainingDelay = context.getRemainingTime(delay.endNanos());
    CompletableFuture<Void> delayElapsed = new CompletableFuture<>();
    if (remainingDelay.isZero()) {
      delayElapsed.complete(null);
    } else {
      delayTimes = delayTimes.plus(LoadPhase.ofDelay(delay), remainingDelay.toNanos());
      context.loop().schedule(remainingDelay, () -> delayElapsed.complete(null));
    }
    CompletableFuture<Void> started = delayElapsed.thenRun(write);
    started
        .thenCompose(_ -> writer.awaitMajority())
        .whenComplete((_, _) -> context.limiter().finishUngroupedWrite(addedIds));
    return started;
  }

  private void startWrite(Chunk chunk, boolean last, long deadlineNanos) {
    context.loop().checkThread();
    effects = effects.plus(chunk.effects());
    companions.recordChunk(chunk);
    new RewriteLogAppender(context, schema, txnId).appendChunk(chunk);
    writeStartNanos = context.loop().nanoTime();
    writer.writeChunk(storedWrite.convertChunk(chunk), last, deadlineNanos);
    List<WrittenChunk> writtenChunks = chunk.splitByPartition(txnId, chunkCount, schema);
    chunkCount += writtenChunks.size();
    context.cluster().changes().onWrite(writtenChunks);
  }

  /**
   * A refusal of the redo log's commit has the same causes and remedies as one of {@code commit}.
   */
  private CompletableFuture<CommitDecision> backUpAndCommit(
      Supplier<Commit> commit, long deadlineNanos) {
    CompletableFuture<Void> pinned = writer.awaitPinnedMajority();
    if (redoLog == null) {
      return pinned.thenCompose(_ -> sendCommit(commit.get(), deadlineNanos));
    }
    return redoLog
        .commitItems(deadlineNanos)
        .thenCompose(
            refusal -> {
              if (refusal.isEmpty()) {
                return pinned.thenCompose(_ -> sendCommit(commit.get(), deadlineNanos));
              }
              abort("the commit of its redo log was refused");
              return CompletableFuture.completedFuture(refusal.get());
            });
  }

  private Commit createCommit(List<LoadLabel> labels, CommitOptions options) {
    context.loop().checkThread();
    writer.throwIfFailed();
    context.guard().checkPartitions(companions.removePurgedSegments(writer.getPartitionIds()));

    List<PartitionWrite> writes = writer.getPartitionWrites();
    Commit.Builder builder =
        Commit.newBuilder()
            .setTxnId(txnId)
            .setTableId(schema.tableId())
            .addAllLabels(labels)
            .addAllPartitions(
                Lists.transform(writes, write -> effects.describeWrite(write.toBuilder(), options)))
            .setStaged(writer.getStagedReplicas())
            .setPrecommitTimeoutMillis(
                options.getPrecommitTimeoutMillis(context.precommitTimeout()))
            .addAllReadVersions(options.readVersions());
    builder.addAllJobUpdates(jobUpdates);
    companions.describeCommit(builder);
    storedWrite.describeCommit(builder, context.getImage());
    if (!effects.sumBounds().isEmpty()) {
      builder.setStoredSumBound(options.storedSumBound());
    }
    if (!options.knownPartitionIds().isEmpty()) {
      builder.getMasterChecksBuilder().addAllKnownPartitionIds(options.knownPartitionIds());
    }
    return builder.build();
  }

  private CompletableFuture<CommitDecision> sendCommit(Commit commit, long deadlineNanos) {
    context.loop().checkThread();
    ended = true;
    commitStartNanos = context.loop().nanoTime();
    writer.awaitDrain().thenRun(() -> context.sink().recordDrain(schema.tableId()));
    return proposeCommit(context, commit, deadlineNanos)
        .handleAsync((outcome, failure) -> handleOutcome(commit, outcome, failure), context.loop());
  }

  /** Returns the journal's decision, or fails with {@code OUTCOME_UNKNOWN}. */
  public static CompletableFuture<Outcome> proposeCommit(
      TransactionContext context, Commit commit, long deadlineNanos) {
    return context
        .sink()
        .commit(
            commit, Comparators.max(context.getRemainingTime(deadlineNanos), MIN_COMMIT_TIMEOUT))
        .exceptionally(
            failure -> {
              throw new YardmasterException(
                  ErrorCode.OUTCOME_UNKNOWN,
                  "The outcome of txnId=%d is unknown: %s"
                      .formatted(commit.getTxnId(), YardmasterException.from(failure).getMessage()),
                  failure);
            });
  }

  private CommitDecision handleOutcome(
      Commit commit, Outcome outcome, @Nullable Throwable failure) {
    context.loop().checkThread();
    writer.continueInBackground();
    if (failure != null) {
      // Without a decision the rowsets would stay staged. An abort cannot undo a commit, but it
      // would undo a pre-commit that a retry of the label has meanwhile been told about.
      if (commit.getPrecommitTimeoutMillis() > 0) {
        context.cluster().master().commit(commit, CLEANUP_TIMEOUT);
      } else {
        sendAbort("the commit timed out");
      }
      throw YardmasterException.from(failure);
    }
    TransactionStatus status = outcome.getTransaction();
    if (status.getState() == TransactionState.ABORTED) {
      writer.close();
      return new CommitDecision(context, outcome, null);
    }
    context.guard().recordCommit(status.getPartitionsList());
    PhaseTimes times =
        delayTimes
            .plus(LoadPhase.WRITE, commitStartNanos - writeStartNanos)
            .plus(LoadPhase.COMMIT, context.getElapsedNanos(commitStartNanos));
    return new CommitDecision(
        context,
        outcome,
        context
            .awaitResult(txnId, status.getState(), /* duplicate= */ false)
            .thenApply(
                result ->
                    result.withTimes(
                        times.plusRemainder(
                            LoadPhase.PUBLISH, context.getElapsedNanos(writeStartNanos)))));
  }
}
