package io.yardmaster.query.lookup;

import static io.yardmaster.planner.expression.Expressions.createCall;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import io.yardmaster.cluster.IndexEntries;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.IndexFormat;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.dispatch.TabletReader;
import io.yardmaster.query.plan.ScanPlanner;
import io.yardmaster.query.pruning.KeySeeks;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.query.pruning.ScanPruner;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A way to narrow one scan by an index.
 *
 * @param hashes those of the values that the scan's predicate allows in the indexed column
 * @param partitions all that the scan reads. The index is complete for at least one.
 */
record IndexSeek(
    LogicalPlan.Scan scan,
    Table table,
    Companion index,
    SortedSet<Long> hashes,
    List<PartitionScan> partitions) {
  /** Nodes seek to no more values of one list (Q2). */
  private static final int MAX_VALUE_COUNT = 1024;

  /** Returns the ways for {@code scan}, the one with the fewest values first. */
  static List<IndexSeek> listSeeks(LogicalPlan.Scan scan, MetadataImage image, ScanPruner pruner) {
    Expr predicate = scan.predicate();
    Table table = image.catalog().getTable(scan.tableId());
    if (predicate == null
        || table.companions().isEmpty()
        || KeySeeks.countSelectiveSeeks(table, scan.columns(), predicate).isPresent()) {
      return List.of();
    }
    Supplier<List<PartitionScan>> partitions =
        Suppliers.memoize(() -> ScanPlanner.selectPartitions(scan, image, pruner));
    List<IndexSeek> seeks = new ArrayList<>(1);
    for (Companion index : table.companions()) {
      SortedSet<Long> hashes = findHashes(scan, index);
      if (hashes != null
          && partitions.get().stream()
              .anyMatch(read -> Companions.isComplete(index, read.partition().id()))) {
        seeks.add(new IndexSeek(scan, table, index, hashes, partitions.get()));
      }
    }
    seeks.sort(Comparator.comparingInt(seek -> seek.hashes.size()));
    return seeks;
  }

  /** Counts the indexed columns for which the predicate of {@code scan} lists values. */
  static long countRestrictedIndexes(LogicalPlan.Scan scan, MetadataImage image) {
    return image.catalog().getTable(scan.tableId()).companions().stream()
        .filter(index -> !listValues(scan, findColumn(scan, index)).isEmpty())
        .count();
  }

  /** Returns the ascending ids of the partitions for which the index is complete. */
  List<Long> listIndexedIds() {
    return partitions.stream()
        .map(read -> read.partition().id())
        .filter(id -> Companions.isComplete(index, id))
        .sorted()
        .toList();
  }

  /** Returns the read of all entries for these partitions, and possibly of some for others. */
  TabletReader.Request createRequest(MetadataImage image, long fragmentLimit) {
    List<Long> indexedIds = listIndexedIds();

    List<Expr> conjuncts = new ArrayList<>();
    conjuncts.add(KeyPushdown.createMembership(IndexFormat.HASH_COLUMN, Types.BIGINT, hashes));
    // A range takes one seek, and a list one for each partition.
    conjuncts.addAll(
        createRange(
            IndexFormat.PARTITION_COLUMN,
            Types.BIGINT,
            indexedIds.getFirst(),
            indexedIds.getLast()));
    Batch keys = Batch.of(hashes.size(), Vector.wrap(Types.BIGINT, Longs.toArray(hashes)));
    List<PartitionScan> segments = new ArrayList<>(1);
    for (Companion.Segment segment : index.getSegmentsList()) {
      Partition partition = image.getPartition(segment.getPartitionId());
      if (!partition.isEmpty()
          && indexedIds.stream()
              .anyMatch(
                  id -> Collections.binarySearch(segment.getBasePartitionIdsList(), id) >= 0)) {
        int[] buckets = BucketHash.getBuckets(keys, partition.layout().getBucketCount());
        segments.add(
            new PartitionScan(
                partition,
                IntList.of(Arrays.stream(buckets).sorted().distinct().toArray()),
                conjuncts));
      }
    }
    return new TabletReader.Request(
        segments,
        IndexFormat.createTable(table).toStorageSchema().getColumnsList(),
        conjuncts,
        OptionalLong.of(fragmentLimit));
  }

  /** Returns the conjuncts of {@code column BETWEEN lowest AND highest}. */
  static List<Expr> createRange(int column, DataType type, Object lowest, Object highest) {
    Expr reference = new Expr.ColumnReference(column, type);
    return List.of(
        createCall("greater_or_equal", reference, new Expr.Constant(type, lowest)),
        createCall("less_or_equal", reference, new Expr.Constant(type, highest)));
  }

  String describeTarget() {
    return "%s by %s"
        .formatted(table.name(), table.getColumn(index.getIndexedColumnId()).getName());
  }

  /** Returns null unless the index can find every value that {@code scan} allows. */
  private static @Nullable SortedSet<Long> findHashes(LogicalPlan.Scan scan, Companion index) {
    int columnIndex = findColumn(scan, index);
    List<Object> values = listValues(scan, columnIndex);
    if (values.isEmpty() || values.size() > MAX_VALUE_COUNT) {
      return null;
    }
    Column column = scan.columns().get(columnIndex);
    IndexEntries entries = new IndexEntries(column);
    Vector vector = Vector.of(column.getType(), values.toArray());
    SortedSet<Long> hashes = new TreeSet<>();
    for (int row = 0; row < vector.size(); row++) {
      OptionalLong hash = entries.findHash(vector, row);
      if (hash.isEmpty()) {
        return null;
      }
      hashes.add(hash.getAsLong());
    }
    return hashes;
  }

  private static int findColumn(LogicalPlan.Scan scan, Companion index) {
    return ScanPruner.findColumns(List.of(index.getIndexedColumnId()), scan.columns()).getFirst();
  }

  /** Returns no values if the predicate allows any. */
  private static List<Object> listValues(LogicalPlan.Scan scan, int columnIndex) {
    Expr predicate = scan.predicate();
    return columnIndex < 0 || predicate == null
        ? List.of()
        : KeySeeks.findAllowedValues(predicate.getConjuncts(), columnIndex).orElse(List.of());
  }
}
