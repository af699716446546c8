package io.yardmaster.ingest;

import io.yardmaster.admission.Reservation;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.lookup.NewKeyRule;
import io.yardmaster.ingest.row.PartitionCreator;
import io.yardmaster.ingest.row.PartitionRouter;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.CopySources;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadLabel;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The INSERTs between BEGIN and COMMIT. Their rows are validated at once, but stay on this
 * coordinator until the commit, so an open transaction holds up no load, DDL or replica move.
 * journal/explicit-transactions.md has the alternatives.
 *
 * <p>One thread at a time runs its statements, and any thread may close it.
 */
public final class ExplicitTransaction implements AutoCloseable {
  private static final int MAX_TABLE_COUNT = 100;

  /**
   * What the transaction writes to one table.
   *
   * @param request of its last INSERT
   * @param firstLabel has the name under which its first INSERT resolved the table, and the sources
   *     of all
   */
  record TableRows(
      LoadRequest request,
      WriteSchema schema,
      LoadLabel firstLabel,
      UncommittedRows rows,
      Set<Long> partitionIds) {}

  private final LoadService loads;
  private final TransactionContext context;
  private final LoadMemoryPool memoryPool;
  private final PartitionCreator partitionCreator;
  private final ExplicitCommitter committer;
  private final String label;
  private final Reservation reservation;
  private final SortedMap<Long, TableRows> tablesById = new TreeMap<>();
  private @Nullable SpillFile spillFile;

  // Guarded by this.
  private EventLoop.Cancellable timer = () -> {};
  private long statementCount;
  private boolean isRunning;
  private @Nullable String endReason;

  ExplicitTransaction(
      LoadService loads,
      LoadMemoryPool memoryPool,
      PartitionCreator partitionCreator,
      ExplicitCommitter committer,
      String label) {
    this.loads = loads;
    context = loads.getTransactionContext();
    this.memoryPool = memoryPool;
    this.partitionCreator = partitionCreator;
    this.committer = committer;
    this.label = label;
    reservation = memoryPool.createIdleReservation();
  }

  public String getLabel() {
    return label;
  }

  /** Returns whether an INSERT has succeeded, also if the transaction has since timed out. */
  public synchronized boolean hasWrites() {
    return !tablesById.isEmpty() || endReason != null;
  }

  public synchronized boolean writesTable(long tableId) {
    return tablesById.containsKey(tableId);
  }

  /**
   * Adds the batches of {@code source} until it returns null, and returns their row count. If it
   * throws, it has added none, and the earlier statements' rows remain.
   */
  public long insertRows(LoadRequest request, Supplier<@Nullable Batch> source) {
    return runStatement(() -> convertRows(request, source));
  }

  /** Blocks until the journal has decided. The caller must still close the transaction. */
  public CompletableFuture<LoadResult> commit(Duration timeout) {
    return runStatement(
        () -> committer.commitTransaction(label, List.copyOf(tablesById.values()), timeout));
  }

  /** Discards the rows that have not been committed, once no statement is running. */
  @Override
  public void close() {
    end("it has ended");
  }

  private long convertRows(LoadRequest request, Supplier<@Nullable Batch> source) {
    Instant now = Instant.ofEpochMilli(context.loop().currentTimeMillis());
    RowConverter converter = new RowConverter(request, now);
    WriteSchema schema = converter.getSchema();
    checkStatement(request, schema, now);

    PartitionRouter router = new PartitionRouter(request, schema, partitionCreator, _ -> {});
    UncommittedRows rows = new UncommittedRows(schema.getTypes(), this::getSpillFile);
    Set<Long> partitionIds = new HashSet<>();
    LoadMemory memory =
        memoryPool.createMemory(
            schema.tableId(), request.user(), schema.columns().size(), /* twoPhase= */ false);
    try {
      for (Batch batch = source.get(); batch != null; batch = source.get()) {
        RowSlices.convertRows(
            converter,
            batch,
            (converted, selection) -> {
              partitionIds.addAll(router.routeRows(converted, selection).keySet());
              rows.appendRows(converted);
              memory.setBufferBytes(rows.getBufferBytes());
            });
      }
      keepRows(new TableRows(request, schema, loads.createLabel(request), rows, partitionIds));
    } finally {
      memory.release();
    }
    return converter.getRowCount();
  }

  private void keepRows(TableRows statement) {
    WriteSchema schema = statement.schema();
    TableRows earlier = tablesById.get(schema.tableId());
    TableRows table =
        new TableRows(
            statement.request(),
            schema,
            earlier == null
                ? statement.firstLabel()
                : addSources(earlier.firstLabel(), statement.firstLabel()),
            earlier == null
                ? new UncommittedRows(schema.getTypes(), this::getSpillFile)
                : earlier.rows(),
            earlier == null ? new HashSet<>() : earlier.partitionIds());
    // A buffer can double as it grows.
    long maxBytes =
        countBufferBytes() + table.rows().getBufferBytes() + 2 * statement.rows().getBufferBytes();
    boolean fitsMemory =
        reservation.tryGrowTo(maxBytes, memoryPool.getHeadroomBytes(LoadMemoryPool.Headroom.SPARE));
    table.rows().appendAll(statement.rows(), fitsMemory);
    table.partitionIds().addAll(statement.partitionIds());
    synchronized (this) {
      tablesById.put(schema.tableId(), table);
    }
    reservation.shrinkTo(countBufferBytes());
  }

  private static LoadLabel addSources(LoadLabel first, LoadLabel later) {
    return first.toBuilder()
        .putAllSourceIndexes(
            CopySources.mergeIndexes(first.getSourceIndexesMap(), later.getSourceIndexesMap()))
        .build();
  }

  private long countBufferBytes() {
    return tablesById.values().stream().mapToLong(table -> table.rows().getBufferBytes()).sum();
  }

  private void checkStatement(LoadRequest request, WriteSchema schema, Instant now) {
    Table table = request.table();
    LocalDateTime localTime = LocalDateTime.ofInstant(now, request.timeZone());
    if (NewKeyRule.find(table, schema, localTime, /* twoPhase= */ false).isPresent()) {
      throw createRefusal(
          "A partial update that omits a NOT NULL or time-default column of table '%s'"
              .formatted(table.name()));
    }
    TableRows earlier = tablesById.get(table.id());
    if (earlier != null) {
      checkSchema(earlier, request, schema);
    } else if (!tablesById.isEmpty()) {
      checkAddedTable(table);
    }
  }

  /** A transaction has one column list on a replica (W1). */
  private static void checkSchema(TableRows earlier, LoadRequest request, WriteSchema schema) {
    if (earlier.schema().equals(schema)) {
      return;
    }
    if (schema.partial() || earlier.schema().partial()) {
      throw createRefusal(
          "A partial update beside an INSERT of other columns into table '%s'"
              .formatted(request.table().name()));
    }
    throw new YardmasterException(
        ErrorCode.INVALID_TRANSACTION_STATE,
        "The columns of table '%s' have changed since this transaction first wrote it. Send ROLLBACK, and repeat the transaction"
            .formatted(request.table().name()));
  }

  private void checkAddedTable(Table table) {
    MetadataImage image = context.getImage();
    image.requireFeature(Feature.MULTI_TABLE_COMMITS, "A transaction over several tables");
    image.requireFinalCutOver("A transaction over several tables");
    if (tablesById.firstEntry().getValue().schema().databaseId() != table.databaseId()) {
      throw createRefusal("An INSERT into table '%s' of a second database".formatted(table.name()));
    }
    if (tablesById.size() == MAX_TABLE_COUNT) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The transaction already writes maxTableCount=%d tables".formatted(MAX_TABLE_COUNT));
    }
  }

  /** Returns the error for a statement that cannot join a transaction. */
  public static YardmasterException createRefusal(String statement) {
    return new YardmasterException(
        ErrorCode.NOT_SUPPORTED, statement + " is not supported between BEGIN and COMMIT");
  }

  private SpillFile getSpillFile() {
    if (spillFile == null) {
      spillFile = memoryPool.createSpillFile();
    }
    return spillFile;
  }

  private <T> T runStatement(Supplier<T> statement) {
    synchronized (this) {
      if (endReason != null) {
        throw new YardmasterException(
            ErrorCode.TRANSACTION_ABORTED,
            "The transaction with label=%s was rolled back, because %s"
                .formatted(label, endReason));
      }
      isRunning = true;
      statementCount++;
      timer.cancel();
    }
    try {
      return statement.get();
    } finally {
      finishStatement();
    }
  }

  private synchronized void finishStatement() {
    isRunning = false;
    if (endReason != null) {
      releaseRows();
    } else if (!tablesById.isEmpty() || spillFile != null) {
      Duration timeout = context.cluster().settings().get(IngestSettings.TRANSACTION_TIMEOUT);
      long finishedCount = statementCount;
      timer =
          context
              .loop()
              .schedule(
                  timeout, () -> context.workers().execute(() -> expire(finishedCount, timeout)));
    }
  }

  private synchronized void expire(long finishedCount, Duration timeout) {
    if (statementCount == finishedCount) {
      end("it had no INSERT for transaction_timeout=%d s".formatted(timeout.toSeconds()));
    }
  }

  private synchronized void end(String reason) {
    if (endReason == null) {
      endReason = reason;
      timer.cancel();
      if (!isRunning) {
        releaseRows();
      }
    }
  }

  private void releaseRows() {
    tablesById.clear();
    reservation.release();
    if (spillFile != null) {
      spillFile.close();
    }
  }
}
