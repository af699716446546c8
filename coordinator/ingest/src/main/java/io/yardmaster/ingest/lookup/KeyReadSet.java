package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.ingest.transaction.PartitionGuard;
import io.yardmaster.ingest.transaction.PartitionedRows;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a partial update: no other write may create or delete one, or change its times. A
 * validation reads them again from the nodes, if their partition has changed.
 */
final class KeyReadSet implements ReadSet {
  /** A range scan returns about this many rows in the time of one key's lookup. */
  private static final long SCANNED_ROWS_PER_LOOKUP = 256;

  private final KeyLookup lookup;
  private final NewKeyRule rule;
  private final List<Column> columns;
  private final List<DataType> types;
  private final List<Integer> keyIndexes;
  private final Reservation reservation;

  /** By partition id, the {@link #getChangeCounter} at which the reads were last valid. */
  private final Map<Long, Long> validCounters = new HashMap<>();

  /** Null once closed, which includes that the reads did not fit in memory. */
  private @Nullable Map<Long, PartitionReads> readsByPartitionId = new HashMap<>();

  private long retainedBytes;

  /** {@code foundRows} have the key and time columns. */
  private record PartitionReads(KeyTable foundRows, KeyTable absentKeys) {
    long getRetainedBytes() {
      return foundRows.getRetainedBytes() + absentKeys.getRetainedBytes();
    }
  }

  KeyReadSet(KeyLookup lookup, NewKeyRule rule) {
    this.lookup = lookup;
    this.rule = rule;
    columns = rule.getKeyAndTimeColumns();
    types = columns.stream().map(Column::getType).toList();
    keyIndexes = IntStream.range(0, rule.table().getKeyColumns().size()).boxed().toList();
    reservation = new Reservation(lookup.memory());
  }

  /** Adds a chunk whose written keys were all found after the record at {@code keysReadIndex}. */
  void addExistingKeys(PartitionedRows chunk, long keysReadIndex) {
    chunk
        .batches()
        .forEach(
            (partitionId, rows) -> {
              validCounters.putIfAbsent(partitionId, keysReadIndex);
              Batch keys = rows.selectColumns(keyIndexes);
              addReads(
                  partitionId,
                  keys.retainRows(row -> !rule.isDeletion(rows, row)),
                  keys.slice(0, 0));
            });
  }

  /** Adds a chunk whose {@code stored} rows were read at {@code image}, before it is merged. */
  void addStoredRows(PartitionedRows chunk, StoredRows stored, MetadataImage image) {
    chunk
        .batches()
        .forEach(
            (partitionId, rows) -> {
              validCounters.putIfAbsent(
                  partitionId,
                  getChangeCounter(PartitionGuard.getLivePartition(image, partitionId)));
              addStoredRows(partitionId, rows.selectColumns(keyIndexes), stored);
            });
  }

  private void addStoredRows(long partitionId, Batch keys, StoredRows stored) {
    BatchBuilder foundRows = new BatchBuilder(types);
    BitSet absentRows = new BitSet();
    for (int row = 0; row < keys.getRowCount(); row++) {
      List<@Nullable Object> key = keys.getRow(row);
      List<@Nullable Object> values = stored.findValues(key);
      if (values == null) {
        absentRows.set(row);
      } else {
        foundRows.appendValues(
            Stream.concat(key.stream(), values.stream()).limit(types.size()).toArray());
      }
    }
    addReads(partitionId, foundRows.build(), keys.retainRows(absentRows::get));
  }

  @Override
  public boolean validateAt(Partition partition, MetadataImage image, long deadlineNanos) {
    long counter = getChangeCounter(partition);
    boolean isValid =
        counter <= requireNonNull(validCounters.get(partition.id()))
            || matchesStoredRows(partition, image, deadlineNanos);
    if (isValid) {
      validCounters.put(partition.id(), counter);
    }
    return isValid;
  }

  @Override
  public void close() {
    readsByPartitionId = null;
    reservation.release();
  }

  /** Returns a number that rises with each write that can invalidate the reads. */
  private long getChangeCounter(Partition partition) {
    return rule.findRejectionReason().isPresent()
        ? partition.writes().lastDeletionIndex()
        : partition.visibleVersion();
  }

  private void addReads(long partitionId, Batch foundRows, Batch absentKeys) {
    if (readsByPartitionId == null) {
      return;
    }
    PartitionReads reads = readsByPartitionId.get(partitionId);
    if (reads == null) {
      reads =
          new PartitionReads(
              new KeyTable(types), new KeyTable(types.subList(0, keyIndexes.size())));
      readsByPartitionId.put(partitionId, reads);
    } else {
      retainedBytes -= reads.getRetainedBytes();
    }
    var _ = reads.foundRows().addKeys(foundRows);
    var _ = reads.absentKeys().addKeys(absentKeys);
    retainedBytes += reads.getRetainedBytes();
    if (!reservation.tryGrowTo(retainedBytes, KeySet.HEADROOM_FACTOR * retainedBytes)) {
      close();
    }
  }

  /** A key that two chunks read with different results matches no stored state. */
  private boolean matchesStoredRows(Partition partition, MetadataImage image, long deadlineNanos) {
    if (readsByPartitionId == null) {
      return false;
    }
    PartitionReads reads = requireNonNull(readsByPartitionId.get(partition.id()));
    BitSet unchangedIds = new BitSet();
    AtomicBoolean hasCreatedKey = new AtomicBoolean();
    scanKeys(
        reads,
        partition,
        image,
        deadlineNanos,
        rows -> {
          findIds(reads.foundRows(), rows).forEach(unchangedIds::set);
          if (findIds(reads.absentKeys(), rows.selectColumns(keyIndexes)).findAny().isPresent()) {
            hasCreatedKey.set(true);
          }
        });
    return !hasCreatedKey.get() && unchangedIds.cardinality() == reads.foundRows().size();
  }

  private static IntStream findIds(KeyTable table, Batch rows) {
    return Arrays.stream(table.findKeys(rows)).filter(id -> id != KeyTable.ABSENT);
  }

  /** Passes the rows of the keys in {@code reads} to {@code consumer}, among others. */
  private void scanKeys(
      PartitionReads reads,
      Partition partition,
      MetadataImage image,
      long deadlineNanos,
      Consumer<Batch> consumer) {
    List<Batch> keys = List.of(reads.foundRows().getKeys(), reads.absentKeys().getKeys());
    int keyCount = reads.foundRows().size() + reads.absentKeys().size();
    Iterable<Expr> predicates =
        partition.statistics().storedRowCount() < SCANNED_ROWS_PER_LOOKUP * keyCount
            ? List.of(KeyPredicates.matchRange(keys))
            : KeyPredicates.matchKeys(keys, keyIndexes.size());
    for (Expr predicate : predicates) {
      lookup
          .scanner()
          .scanRows(
              new TableScanner.Scan(
                  partition.tableId(),
                  List.of(partition.definition().getName()),
                  columns,
                  predicate),
              image,
              lookup.context().getRemainingTime(deadlineNanos),
              consumer);
    }
  }
}
