package io.yardmaster.ingest.precommit;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.rewrite.LoadTranslator;
import io.yardmaster.ingest.rewrite.TranslatingCommitter;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitDecision;
import io.yardmaster.ingest.transaction.CommitLogWriter;
import io.yardmaster.ingest.transaction.IndexWrites;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.LoadTransaction;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteEffects;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Decides where the rows of a two-phase load wait: in the journal, in {@link SharedRedoLogs}, or
 * staged on their tablets. The first two make it one of the {@link JournaledPrecommits}, which
 * share versions. Thread-safe.
 */
public final class PrecommitStore implements LoadCommitter {

  /** Rows in the journal leave this much to the descriptions of logged loads. */
  private static final long MAX_INLINE_TOTAL_BYTES = JournaledPrecommits.MAX_TOTAL_BYTES / 4 * 3;

  /** Larger parts compress no better, and a checkpoint waits for the last one. */
  private static final long MAX_PART_BYTES = 512 << 10;

  /** Parts grow with the load, which bounds its extents. */
  private static final int LOGGED_BYTES_PER_PART_BYTE = 16;

  /** A second phase must be able to reserve several copies of all its rows at once. */
  private static final int BUDGET_BYTES_PER_LOGGED_BYTE = 32;

  /** A manifest has it as a JSON number, which must stay exact. */
  private static final long MAX_STREAM_ID = 1L << 53;

  private final TransactionContext context;
  private final LoadCommitter stagingCommitter;
  private final RowMemory memory;
  private final RandomGenerator random;
  private final RowStreamCache cache;
  private final RowStreamReader reader;
  private final long maxJournaledBytes;
  private final long maxLoggedBytes;
  private final Map<Integer, SharedLogWriter> writersByReplicationFactor =
      new ConcurrentHashMap<>();

  /**
   * @param random must be thread-safe
   * @param maxBufferBytes the size up to which a load can join a group
   */
  public PrecommitStore(
      TransactionContext context,
      LoadCommitter stagingCommitter,
      Budget cacheBudget,
      RowMemory memory,
      long maxBufferBytes,
      RandomGenerator random) {
    RowStreamCodec.loadLibrary();
    this.context = context;
    this.stagingCommitter = stagingCommitter;
    this.memory = memory;
    this.random = random;
    Settings settings = context.cluster().settings();
    maxJournaledBytes = settings.get(IngestSettings.MAX_JOURNALED_LOAD_BYTES);
    maxLoggedBytes =
        Longs.min(
            maxBufferBytes,
            cacheBudget.getLimit() / BUDGET_BYTES_PER_LOGGED_BYTE,
            settings.get(IngestSettings.MAX_LOGGED_LOAD_BYTES));
    cache = new RowStreamCache(context, cacheBudget);
    reader = new RowStreamReader(context, cache, random);
    new SurvivorRelocator(context, reader, memory).scheduleRound();
  }

  /** Returns whether a load with {@code rowBytes} in all can wait in shared redo logs. */
  public boolean canLogRows(long rowBytes) {
    MetadataImage image = context.getImage();
    return rowBytes <= maxLoggedBytes
        && SharedRedoLogs.areEnabled(image)
        && image.cluster().getJournaledPrecommitBytes()
            < JournaledPrecommits.MAX_TOTAL_BYTES / 16 * 15;
  }

  /** Returns the size from which an open load with {@code loggedRowBytes} logs its buffer. */
  public long getPartBytes(long loggedRowBytes) {
    return Math.max(
        2 * maxJournaledBytes,
        Math.min(loggedRowBytes / LOGGED_BYTES_PER_PART_BYTE, MAX_PART_BYTES));
  }

  /** The caller must close the result, or pass it to {@link #commitLoggedLoad}. */
  public LoggedLoad openLog(WriteSchema schema) {
    return new LoggedLoad(
        context, this::getWriter, cache, reader, schema, random.nextLong(1, MAX_STREAM_ID));
  }

  private SharedLogWriter getWriter(int replicationFactor) {
    return writersByReplicationFactor.computeIfAbsent(
        replicationFactor, _ -> new SharedLogWriter(context));
  }

  /** Pre-commits a load that has all its rows in memory. */
  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    MetadataImage image = context.getImage();
    if (!image.isCutOverFinal()
        || load.getPartitionIds().isEmpty()
        || !image.areReplicasCreated(load.getPartitionIds())) {
      return stagingCommitter.commitLoad(load);
    }
    Commit.Builder commit =
        createCommit(
                load,
                WriteEffects.ofRows(load.schema(), load.rows(), image),
                Maps.transformValues(load.rows().partitions(), rows -> (long) rows.getRowCount()))
            .setRows(JournaledRowsCodec.encodeRows(load.schema(), load.rows().encodeBatches()));
    boolean fitsJournal =
        commit.getRows().size() <= maxJournaledBytes
            && JournaledPrecommits.hasCapacity(image.cluster(), commit);
    if (canLogRows(load.rows().byteCount())
        && (!fitsJournal
            || image.cluster().getJournaledPrecommitBytes() > MAX_INLINE_TOTAL_BYTES)) {
      return commitLoggedLoad(openLog(load.schema()), load);
    }
    return fitsJournal
        ? proposePrecommit(
            commit,
            load,
            () ->
                CompletableFuture.completedFuture(load)
                    .thenComposeAsync(stagingCommitter::commitLoad, context.workers()))
        : stagingCommitter.commitLoad(load);
  }

  /** Pre-commits the rows of {@code log}, followed by those of {@code load}. */
  public CompletableFuture<LoadResult> commitLoggedLoad(LoggedLoad log, BufferedLoad load) {
    return CompletableFuture.completedFuture(log)
        .thenCompose(
            _ -> {
              log.appendPart(load.rows(), load.deadlineNanos());
              return log.flushRows();
            })
        .thenCompose(
            rows ->
                proposePrecommit(
                        createCommit(load, log.getEffects(), log.getRowCountsByPartitionId())
                            .setRows(JournaledRowsCodec.encodeRows(load.schema(), Map.of()))
                            .setLoggedRows(rows),
                        load,
                        () ->
                            commitLoggedRows(
                                load,
                                rows,
                                _ -> true,
                                new TranslatingCommitter(context, stagingCommitter)))
                    .exceptionallyCompose(
                        failure ->
                            LoadTranslator.awaitSwitch(
                                    context,
                                    load.schema(),
                                    log.getRowCountsByPartitionId().keySet(),
                                    failure)
                                .thenCompose(
                                    _ ->
                                        commitLoggedRows(
                                            load,
                                            rows,
                                            _ -> true,
                                            new TranslatingCommitter(context, this)))))
        .whenComplete(
            (result, failure) -> {
              if (failure == null && !result.duplicate()) {
                log.transferTo(result.txnId());
              } else {
                log.close();
              }
            });
  }

  /**
   * Returns a committer that passes loads to {@code delegate}, and first reads the rows of the
   * second phases that {@link JournaledRowsCodec#decodeSecondPhase} left without them. So they are
   * decoded once, by the coordinator that groups them.
   */
  public LoadCommitter createRowLoader(LoadCommitter delegate) {
    return load ->
        load.isSecondPhase() && load.getPartitionIds().isEmpty()
            ? CompletableFuture.completedFuture(load)
                .thenCompose(secondPhase -> commitSecondPhase(secondPhase, delegate))
            : delegate.commitLoad(load);
  }

  private CompletableFuture<LoadResult> commitSecondPhase(
      BufferedLoad load, LoadCommitter delegate) {
    MetadataImage image = context.getImage();
    long txnId = load.label().getPrecommitTxnId();
    UnfinishedTransaction precommit = image.unfinishedTransactions().get(txnId);
    if (precommit == null || !SecondPhaseCommitter.hasUnwrittenRows(precommit, image)) {
      // A forward that got no reply may have committed it.
      return context
          .findEarlierResult(load.schema().databaseId(), load.label())
          .orElseThrow(
              () ->
                  new YardmasterException(
                      ErrorCode.CONFLICT, "txnId=%d has no rows left to write".formatted(txnId)));
    }
    return commitLoggedRows(
        load, precommit.getLoggedRows(), image::hasPartitionOrSuccessor, delegate);
  }

  /** Commits {@code load} with {@code rows} in place of its own. */
  private CompletableFuture<LoadResult> commitLoggedRows(
      BufferedLoad load,
      LoggedRows rows,
      LongPredicate isPartitionSelected,
      LoadCommitter committer) {
    Reservation reservation =
        memory.reserveRows(
            load.schema().tableId(),
            rows.getRowBytes(),
            IndexWrites.estimateBytes(load.schema(), context.getImage(), rows.getRowBytes()));
    return reader
        .readStream(rows)
        .thenComposeAsync(
            stream ->
                committer.commitLoad(
                    load.withRows(
                        RowStreamCodec.decodeRows(stream, load.schema(), isPartitionSelected))),
            context.workers())
        .whenComplete((_, _) -> reservation.release());
  }

  private Commit.Builder createCommit(
      BufferedLoad load, WriteEffects effects, Map<Long, Long> rowCountsByPartitionId) {
    Commit.Builder commit =
        Commit.newBuilder()
            .setTableId(load.schema().tableId())
            .addLabels(load.label())
            .setPrecommitTimeoutMillis(
                load.options().getPrecommitTimeoutMillis(context.precommitTimeout()));
    rowCountsByPartitionId.forEach(
        (partitionId, rowCount) ->
            commit.addPartitions(
                effects.describeWrite(
                    PartitionWrite.newBuilder().setPartitionId(partitionId).setRowCount(rowCount),
                    load.options())));
    return commit;
  }

  /**
   * Calls {@code staging} if replay refuses {@code commit} for a cause that does not apply to it.
   */
  private CompletableFuture<LoadResult> proposePrecommit(
      Commit.Builder commit, BufferedLoad load, Supplier<CompletableFuture<LoadResult>> staging) {
    return LoadTransaction.allocateTxnId(context)
        .thenComposeAsync(txnId -> sendCommit(commit.setTxnId(txnId).build(), load), context.loop())
        .thenCompose(outcome -> handleOutcome(outcome, load, staging));
  }

  private CompletableFuture<Outcome> sendCommit(Commit commit, BufferedLoad load) {
    load.schema().requireCurrent(context.getImage());
    // A sender recovers more easily from a refused first phase than from a refused second one.
    context
        .guard()
        .checkPartitions(
            Lists.transform(commit.getPartitionsList(), PartitionWrite::getPartitionId));
    return new CommitLogWriter(context)
        .awaitLog(commit.getPartitionsList(), load.deadlineNanos())
        .thenCompose(_ -> LoadTransaction.proposeCommit(context, commit, load.deadlineNanos()));
  }

  private CompletableFuture<LoadResult> handleOutcome(
      Outcome outcome, BufferedLoad load, Supplier<CompletableFuture<LoadResult>> staging) {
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
                    ? staging.get()
                    : CompletableFuture.failedFuture(refusal.createFailure()));
  }
}
