package io.yardmaster.resultcache.delta;

import static java.util.Objects.requireNonNull;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.resultcache.keyindex.KeyIndex;
import io.yardmaster.resultcache.keyindex.KeyIndexes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks the keys of some consecutive versions up in an acquired {@link KeyIndex}, and then advances
 * it past them. Its methods are called one after the other.
 */
final class IndexSession {
  private static final Logger logger = LoggerFactory.getLogger(IndexSession.class);

  /** A tablet is filled once its seeks have cost as much: a fill is about so many plain scans. */
  private static final long FILL_COST_PER_ROW = 4;

  /** The versions wait for the fills, and pile up in the logs meanwhile. */
  private static final long MAX_FILLED_ROWS = 8_000_000;

  private static final int MAX_CONCURRENT_FILLS = 12;

  /** A task takes about 2 ms. */
  private static final int KEYS_PER_TASK = 8_192;

  private static final int MAX_TASK_COUNT = 6;

  /** An entry's header and slot, and the string length that an estimate assumes. */
  private static final long ENTRY_OVERHEAD_BYTES = 24;

  private static final int TYPICAL_STRING_BYTES = 16;

  /** A partition's row count includes the replaced rows that await compaction. */
  private static final int STORED_ROWS_PER_KEY = 2;

  private final DeltaContext context;
  private final NodeReader reader;
  private final KeyIndexes indexes;
  private final KeyIndex index;
  private final Table table;
  private final ImageColumns columns;
  private final Partition before;
  private final AtomicLong nodeNanos = new AtomicLong();
  private int[][] keyIdsByBucket = new int[0][];
  private long keyCount;
  private long refusedBytes;

  /** {@code index} has {@code columns} at the visible version of {@code before}. */
  IndexSession(
      DeltaContext context,
      NodeReader reader,
      KeyIndexes indexes,
      KeyIndex index,
      Table table,
      ImageColumns columns,
      Partition before) {
    this.context = context;
    this.reader = reader;
    this.indexes = indexes;
    this.index = index;
    this.table = table;
    this.columns = columns;
    this.before = before;
  }

  boolean hasAllDeletedRows() {
    return index.hasAllDeletedRows();
  }

  /** Returns the time that nodes have spent on fills. */
  long getNodeNanos() {
    return nodeNanos.get();
  }

  /**
   * Adds the before images that the index has or is worth filling with, and returns the other keys.
   */
  CompletableFuture<int[]> addBeforeImages(KeyImages images) {
    Batch keys = images.getKeys();
    groupKeys(keys);
    KeyIndex.@Nullable Lookup[] lookups = new KeyIndex.Lookup[keyIdsByBucket.length];
    Reservation memory = new Reservation(context.memory());
    AtomicLong foundBytes = new AtomicLong();
    IntConsumer lookUp =
        bucket ->
            lookups[bucket] =
                index.findRows(
                    bucket,
                    selectRows(keys, keyIdsByBucket[bucket]),
                    byteCount -> {
                      synchronized (memory) {
                        memory.growTo(2 * foundBytes.addAndGet(byteCount));
                      }
                    });
    IntList buckets = listWrittenBuckets();
    return runTasks(buckets, lookUp)
        .thenCompose(
            _ -> {
              IntList filledBuckets =
                  selectFills(buckets, bucket -> requireNonNull(lookups[bucket]));
              return runConcurrently(filledBuckets, MAX_CONCURRENT_FILLS, this::fillTablet)
                  .thenCompose(_ -> runTasks(filledBuckets, lookUp));
            })
        .thenApply(
            _ -> {
              IntList unknownKeyIds = new IntArrayList();
              buckets.forEach(
                  (int bucket) -> {
                    KeyIndex.Lookup lookup = requireNonNull(lookups[bucket]);
                    images.addBeforeImages(getKeyIds(bucket, lookup.foundKeys()), lookup.values());
                    unknownKeyIds.addAll(IntList.of(getKeyIds(bucket, lookup.unknownKeys())));
                  });
              return unknownKeyIds.toIntArray();
            })
        .whenComplete((_, _) -> memory.release());
  }

  /** Stores the images after all writes, the last of which is {@code change}. */
  CompletableFuture<Void> storeImages(KeyImages images, VersionChange change) {
    Batch keys = images.getKeys();
    Batch values = images.getImages();
    return advanceIndex(
        change,
        bucket -> {
          IntList keptKeyIds = new IntArrayList(keyIdsByBucket[bucket].length);
          IntList removedKeyIds = new IntArrayList();
          for (int keyId : keyIdsByBucket[bucket]) {
            (images.getImage(keyId) == KeyImages.NO_ROW ? removedKeyIds : keptKeyIds).add(keyId);
          }
          index.removeRows(bucket, selectRows(keys, removedKeyIds.toIntArray()));
          index.putRows(
              bucket,
              selectRows(keys, keptKeyIds.toIntArray()),
              selectRows(values, keptKeyIds.intStream().map(images::getImage).toArray()));
        });
  }

  /** Removes the {@code keys} that the delete predicate of {@code change} has matched. */
  CompletableFuture<Void> removeKeys(Batch keys, VersionChange change) {
    groupKeys(keys);
    return advanceIndex(
        change, bucket -> index.removeRows(bucket, selectRows(keys, keyIdsByBucket[bucket])));
  }

  /** Call it on the event loop. An index that has failed to advance may be half changed. */
  void releaseIndex(boolean hasAdvanced) {
    if (hasAdvanced) {
      indexes.releaseIndex(before.id(), keyCount, refusedBytes);
    } else {
      indexes.dropIndex(before.id());
    }
  }

  private CompletableFuture<Void> advanceIndex(VersionChange change, IntConsumer bucketUpdate) {
    return runTasks(listWrittenBuckets(), bucketUpdate)
        .thenRun(() -> index.setVersion(change.version(), change.txnId()));
  }

  private void groupKeys(Batch keys) {
    keyCount = keys.getRowCount();
    keyIdsByBucket = KeyBuckets.groupKeys(table, keys, before.layout().getBucketCount());
  }

  private IntList listWrittenBuckets() {
    return IntArrayList.toList(
        IntStream.range(0, keyIdsByBucket.length)
            .filter(bucket -> keyIdsByBucket[bucket].length > 0));
  }

  private int[] getKeyIds(int bucket, int[] keyIndexes) {
    int[] keyIds = new int[keyIndexes.length];
    Arrays.setAll(keyIds, position -> keyIdsByBucket[bucket][keyIndexes[position]]);
    return keyIds;
  }

  private static Batch selectRows(Batch batch, int[] rows) {
    return batch.selectRows(rows, rows.length);
  }

  /**
   * Only a partition that fits is filled: otherwise the recent keys of all tablets serve better.
   */
  private IntList selectFills(IntList buckets, IntFunction<KeyIndex.Lookup> lookups) {
    long rowsPerTablet = Math.max(1, before.rowCount() / keyIdsByBucket.length);
    IntList dueBuckets = new IntArrayList();
    buckets.forEach(
        (int bucket) -> {
          long costRows = KeySeekPlan.SEEK_COST_ROWS * lookups.apply(bucket).unknownKeys().length;
          if (costRows > 0
              && index.addMissCost(bucket, costRows) >= FILL_COST_PER_ROW * rowsPerTablet) {
            dueBuckets.add(bucket);
          }
        });
    if (dueBuckets.isEmpty()) {
      return dueBuckets;
    }
    long missingBytes =
        index.estimateMissingBytes(rowsPerTablet * estimateEntryBytes() / STORED_ROWS_PER_KEY);
    if (missingBytes > indexes.getFreeBytes()) {
      refusedBytes = missingBytes;
      return IntList.of();
    }
    return dueBuckets.subList(0, Math.clamp(MAX_FILLED_ROWS / rowsPerTablet, 1, dueBuckets.size()));
  }

  private long estimateEntryBytes() {
    return ENTRY_OVERHEAD_BYTES
        + ColumnRows.getTypes(columns.listAllColumns()).stream()
            .mapToInt(
                type -> Types.isString(type) ? TYPICAL_STRING_BYTES : Types.getEncodedWidth(type))
            .sum();
  }

  /** Never fails: the keys of a tablet that stays incomplete are read by seeks. */
  private CompletableFuture<?> fillTablet(int bucket) {
    KeyIndex.Fill fill =
        index.beginFill(bucket, before.rowCount() / keyIdsByBucket.length / STORED_ROWS_PER_KEY);
    return reader
        .readTablet(
            before,
            bucket,
            columns.listAllColumns(),
            rows -> fill.putRows(columns.selectKeys(rows), columns.selectValues(rows)))
        .thenAccept(
            nanos -> {
              nodeNanos.addAndGet(nanos);
              fill.finish();
            })
        .exceptionally(
            failure -> {
              logger.debug(
                  "Cannot index bucket={} of partitionId={}", bucket, before.id(), failure);
              return null;
            });
  }

  /** Runs {@code task} for each of {@code buckets}, on several threads if there are many keys. */
  private CompletableFuture<Void> runTasks(IntList buckets, IntConsumer task) {
    int taskCount = Math.clamp(keyCount / KEYS_PER_TASK, 1, MAX_TASK_COUNT);
    Executor executor = taskCount == 1 ? Runnable::run : context.workers();
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable drainBuckets =
        () -> {
          for (int position; (position = nextIndex.getAndIncrement()) < buckets.size(); ) {
            task.accept(buckets.getInt(position));
          }
        };
    return CompletableFuture.allOf(
        Stream.generate(() -> CompletableFuture.runAsync(drainBuckets, executor))
            .limit(Math.min(taskCount, buckets.size()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Void> runConcurrently(
      IntList buckets, int maxConcurrency, IntFunction<CompletableFuture<?>> task) {
    CompletableFuture<?>[] chains = new CompletableFuture<?>[maxConcurrency];
    Arrays.fill(chains, CompletableFuture.allOf());
    for (int position = 0; position < buckets.size(); position++) {
      int bucket = buckets.getInt(position);
      int chain = position % maxConcurrency;
      chains[chain] = chains[chain].thenCompose(_ -> task.apply(bucket));
    }
    return CompletableFuture.allOf(chains);
  }
}
