package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Turns the written rows of consecutive versions into deltas. The rows that they replace come from
 * the key index, or else from the nodes. It is used once.
 */
final class UpsertResolver {
  /** A key in the hash table, in the index's lookups and in a plan of seeks. */
  private static final long BYTES_PER_KEY = 128;

  /** Two images and two rows of deltas, for each column of each written row. */
  private static final long BYTES_PER_VALUE = 48;

  /** Twice the usual time. It bounds the charge, since elapsed time includes waits for a core. */
  private static final long MAX_NANOS_PER_ROW = 1_500;

  private final DeltaContext context;
  private final NodeReader reader;
  private final Table table;
  private final ImageColumns columns;
  private final List<VisibleWrite.Rows> writes;
  private final ReadHints hints;
  private final @Nullable IndexSession index;
  private final Partition before;
  private final long rowCount;
  private final Executor executor;
  private long nodeNanos;

  UpsertResolver(
      DeltaContext context,
      NodeReader reader,
      Table table,
      ImageColumns columns,
      List<VisibleWrite.Rows> writes,
      ReadHints hints,
      @Nullable IndexSession index) {
    this.context = context;
    this.reader = reader;
    this.table = table;
    this.columns = columns;
    this.writes = writes;
    this.hints = hints;
    this.index = index;
    before = writes.getFirst().change().before();
    rowCount = writes.stream().mapToLong(write -> write.change().rowCount()).sum();
    executor = context.getRowExecutor(rowCount * BYTES_PER_KEY);
  }

  /** Returns about how much of the deltas' memory each written row takes while it is resolved. */
  static long estimateBytesPerRow(ImageColumns columns) {
    return BYTES_PER_KEY + BYTES_PER_VALUE * (columns.keys().size() + columns.values().size());
  }

  /** Returns the delta of each write. */
  CompletableFuture<List<StoredDelta>> resolveWrites() {
    long startNanos = context.loop().nanoTime();
    Reservation imageMemory = new Reservation(context.memory());
    return context
        .runWithMemory(
            rowCount * BYTES_PER_KEY,
            () -> {
              KeyImages images = new KeyImages(table, columns, writes, imageMemory);
              return addBeforeImages(images)
                  .thenCompose(_ -> addAfterImages(images))
                  .thenCompose(_ -> foldWrites(images));
            })
        .whenComplete((_, _) -> imageMemory.release())
        .thenApply(deltas -> divideCost(deltas, context.loop().nanoTime() - startNanos));
  }

  private CompletableFuture<Void> addBeforeImages(KeyImages images) {
    int keyCount = images.getKeys().getRowCount();
    CompletableFuture<int[]> unknownKeyIds =
        index == null
            ? completedFuture(Batch.createRowRange(0, keyCount))
            : index.addBeforeImages(images);
    return unknownKeyIds.thenCompose(
        keyIds -> {
          if (index != null) {
            reader.countIndexedKeys(keyCount - keyIds.length);
          }
          return keyIds.length == 0
              ? CompletableFuture.allOf()
              : readKeys(before, images, keyIds)
                  .thenAcceptAsync(read -> images.addBeforeImages(takeRows(read)), executor);
        });
  }

  private CompletableFuture<Void> addAfterImages(KeyImages images) {
    boolean knowsDeletedRows =
        !table.definition().hasSequenceColumnId()
            || !before.mayHaveDeletedKeys()
            || (index != null && index.hasAllDeletedRows());
    List<KeyImages.AfterRead> reads = knowsDeletedRows ? List.of() : images.planAfterReads();
    if (reads.isEmpty()) {
      return CompletableFuture.allOf();
    }
    checkState(
        reads.size() <= DeltaBuilder.MAX_READ_COUNT,
        "readCount=%s exceeds maxReadCount=%s",
        reads.size(),
        DeltaBuilder.MAX_READ_COUNT);
    List<CompletableFuture<NodeReader.ScannedRows>> results =
        reads.stream()
            .map(
                read ->
                    readKeys(
                        writes.get(read.writeIndex()).change().after(),
                        images,
                        read.imagesByKeyId().keySet().toIntArray()))
            .toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenRunAsync(
            () -> {
              for (int position = 0; position < reads.size(); position++) {
                images.addAfterImages(reads.get(position), takeRows(results.get(position).join()));
              }
            },
            executor);
  }

  private CompletableFuture<List<StoredDelta>> foldWrites(KeyImages images) {
    List<StoredDelta> deltas = images.foldWrites();
    return index == null
        ? completedFuture(deltas)
        : index.storeImages(images, writes.getLast().change()).thenApply(_ -> deltas);
  }

  private CompletableFuture<NodeReader.ScannedRows> readKeys(
      Partition partition, KeyImages images, int[] keyIds) {
    Batch keys = images.getKeys().selectRows(keyIds, keyIds.length);
    return reader.readKeys(table, partition, columns.listAllColumns(), keys, hints);
  }

  private Batch takeRows(NodeReader.ScannedRows read) {
    nodeNanos += read.nodeNanos();
    return read.rows();
  }

  private List<StoredDelta> divideCost(List<StoredDelta> deltas, long elapsedNanos) {
    long totalNanos =
        nodeNanos
            + hints.amortizeFills(
                index == null ? 0 : index.getNodeNanos(), context.loop().nanoTime())
            + Math.min(elapsedNanos, MAX_NANOS_PER_ROW * rowCount);
    return deltas.stream().map(delta -> delta.withReadNanos(totalNanos / deltas.size())).toList();
  }
}
