package io.yardmaster.resultcache.delta;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of given keys. Scans seek a superset of them, and a semi join with the keys drops
 * the rest on the node. Immutable. journal/deltas.md has the measurements behind these choices:
 *
 * <ul>
 *   <li>Each tablet has its own scans, because a node seeks every value in every tablet of a scan.
 *   <li>Seeks use a short key prefix, because a node decodes a whole block of each column in it.
 *   <li>Nearby integers share one seek, and a tablet with too many seeks is read in one pass.
 * </ul>
 */
final class KeySeekPlan implements TabletScanner.PlanFactory {
  /** The number of rows that take about as long to scan as one seek takes. */
  static final long SEEK_COST_ROWS = 1024;

  /** A node does not seek the values of a longer IN list. */
  private static final int MAX_IN_LIST_LENGTH = 1024;

  /**
   * Nor does the reference node with under 2,048 rows for each value, although that would still be
   * faster. Twice as many allow for the error of the partition's row count.
   */
  private static final long MIN_ROWS_PER_IN_VALUE = 4096;

  /**
   * Bounds the column definitions and expression nodes of all scans. A node holds them outside its
   * memory limits (N4), at about 200 bytes each.
   */
  private static final long MAX_PLAN_SIZE = 32_768;

  private record TabletPlan(ColumnBatch keys, List<PlanNode.Scan> scans) {}

  private final List<Column> columns;
  private final List<DataType> keyTypes;
  private final int keyCount;
  private final int prefixLength;
  private final long rowsPerTablet;
  private final SortedMap<Integer, TabletPlan> plansByBucket = new TreeMap<>();

  /**
   * Plans the read of the distinct {@code keys}.
   *
   * @param rowCount about how many rows the partition stores
   * @param columns start with the key columns
   */
  KeySeekPlan(
      Table table,
      int bucketCount,
      long rowCount,
      List<Column> columns,
      Batch keys,
      int minPrefixLength) {
    List<Column> keyColumns = table.getKeyColumns();
    this.columns = columns;
    keyTypes = ColumnRows.getTypes(keyColumns);
    keyCount = keys.getRowCount();
    rowsPerTablet = rowCount / bucketCount;
    // Users choose distribution columns with many distinct values.
    prefixLength =
        Math.max(minPrefixLength, Collections.max(KeyBuckets.listDistributionIndexes(table)) + 1);

    int[][] rowsByBucket = KeyBuckets.groupKeys(table, keys, bucketCount);
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      int[] rows = rowsByBucket[bucket];
      if (rows.length > 0) {
        Batch tabletKeys = keys.retainRows(rows, rows.length);
        List<PlanNode.Scan> scans = createScans(tabletKeys, MAX_PLAN_SIZE * rows.length / keyCount);
        plansByBucket.put(bucket, new TabletPlan(BatchCodec.encode(tabletKeys), scans));
      }
    }
  }

  List<Column> getColumns() {
    return columns;
  }

  int getKeyCount() {
    return keyCount;
  }

  IntList getBuckets() {
    return new IntArrayList(plansByBucket.keySet());
  }

  /**
   * Adds a key column to the prefix if reading the rows that the seeks found cost more than the
   * seeks.
   */
  int chooseNextPrefixLength(long scannedRowCount) {
    return scannedRowCount > SEEK_COST_ROWS * keyCount
        ? Math.min(prefixLength + 1, keyTypes.size())
        : prefixLength;
  }

  @Override
  public List<PlanNode> createPlan(IntList buckets) {
    PlanNode.Values.Builder keys = PlanNode.Values.newBuilder().addAllTypes(keyTypes);
    buckets.forEach(bucket -> keys.addBatches(getTabletPlan(bucket).keys()));
    PlanNode.Join.Builder join = PlanNode.Join.newBuilder().setKind(PlanNode.Join.Kind.SEMI);
    for (int index = 0; index < keyTypes.size(); index++) {
      join.addKeysBuilder().setLeftColumn(index).setRightColumn(index).setNullSafe(true);
    }

    List<PlanNode> nodes = ScanPlans.createUnion(buckets, bucket -> getTabletPlan(bucket).scans());
    int unionIndex = nodes.size() - 1;
    nodes.add(PlanNode.newBuilder().setValues(keys).build());
    nodes.add(
        PlanNode.newBuilder()
            .addInputs(unionIndex)
            .addInputs(unionIndex + 1)
            .setJoin(join)
            .build());
    return nodes;
  }

  private TabletPlan getTabletPlan(int bucket) {
    return requireNonNull(plansByBucket.get(bucket));
  }

  /** Shortens the prefix until the scans have at most {@code maxPlanSize} columns and values. */
  private List<PlanNode.Scan> createScans(Batch keys, long maxPlanSize) {
    for (int length = prefixLength; length > 0; length--) {
      List<PlanNode.Scan> scans = tryCreateSeeks(keys, length, maxPlanSize);
      if (scans != null) {
        return scans;
      }
    }
    return List.of(createSinglePass(keys));
  }

  /**
   * A scan seeks by equalities on leading columns, and a list or a range on the next one. Returns
   * null if the scans exceed {@code maxPlanSize}.
   */
  private @Nullable List<PlanNode.Scan> tryCreateSeeks(Batch keys, int length, long maxPlanSize) {
    Map<List<@Nullable Object>, SortedSet<Object>> lastValuesByLeadingValues =
        new LinkedHashMap<>();
    Set<List<@Nullable Object>> prefixesUpToNull = new LinkedHashSet<>();
    for (int row = 0; row < keys.getRowCount(); row++) {
      List<@Nullable Object> prefix = keys.getRow(row).subList(0, length);
      if (prefix.contains(null)) {
        prefixesUpToNull.add(prefix.subList(0, prefix.indexOf(null) + 1));
      } else {
        lastValuesByLeadingValues
            .computeIfAbsent(prefix.subList(0, length - 1), _ -> new TreeSet<>(Values::compare))
            .add(requireNonNull(prefix.getLast()));
      }
    }

    Map<List<@Nullable Object>, List<List<Object>>> rangesByLeadingValues = new LinkedHashMap<>();
    long seekCount = prefixesUpToNull.size();
    long scanCount = seekCount;
    for (Map.Entry<List<@Nullable Object>, SortedSet<Object>> entry :
        lastValuesByLeadingValues.entrySet()) {
      List<List<Object>> ranges = groupNearbyValues(entry.getValue());
      rangesByLeadingValues.put(entry.getKey(), ranges);
      long singleValueCount = ranges.stream().filter(range -> range.size() == 1).count();
      seekCount += ranges.size();
      scanCount +=
          ranges.size() - singleValueCount + Math.ceilDiv(singleValueCount, getListLength());
    }
    if (seekCount > 1 && seekCount * SEEK_COST_ROWS > rowsPerTablet) {
      return List.of(createSinglePass(keys));
    }
    if (seekCount > 1 && seekCount + scanCount * (columns.size() + 3L * length) > maxPlanSize) {
      return null;
    }

    // A node cannot seek NULL, so it reads all rows with the values before it.
    List<PlanNode.Scan> scans = new ArrayList<>();
    for (List<@Nullable Object> prefix : prefixesUpToNull) {
      scans.add(createSeek(prefix));
    }
    for (Map.Entry<List<@Nullable Object>, List<List<Object>>> entry :
        rangesByLeadingValues.entrySet()) {
      addSeeks(entry.getKey(), entry.getValue(), scans);
    }
    return scans;
  }

  private int getListLength() {
    return Math.clamp(rowsPerTablet / MIN_ROWS_PER_IN_VALUE, 1, MAX_IN_LIST_LENGTH);
  }

  private void addSeeks(
      List<@Nullable Object> leadingValues, List<List<Object>> ranges, List<PlanNode.Scan> scans) {
    int columnIndex = leadingValues.size();
    List<Object> singleValues = new ArrayList<>();
    for (List<Object> range : ranges) {
      if (range.size() == 1) {
        singleValues.add(range.getFirst());
      } else {
        scans.add(createRangeSeek(leadingValues, range.getFirst(), range.getLast()));
      }
    }
    for (List<Object> values : Lists.partition(singleValues, getListLength())) {
      scans.add(
          createSeek(leadingValues, ScanPlans.createCondition("in", columns, columnIndex, values)));
    }
  }

  /** Reads from the lowest of {@code keys} to the highest, as far as one seek can express that. */
  private PlanNode.Scan createSinglePass(Batch keys) {
    List<@Nullable Object> commonValues = new ArrayList<>();
    for (int index = 0; index < prefixLength; index++) {
      Vector column = keys.getColumn(index);
      Object lowest = column.getObject(0);
      Object highest = lowest;
      for (int row = 1; row < column.size(); row++) {
        Object value = column.getObject(row);
        lowest = Values.compare(value, lowest) < 0 ? value : lowest;
        highest = Values.compare(value, highest) > 0 ? value : highest;
      }

      if (lowest == null) {
        break;
      }
      if (Values.compare(lowest, highest) < 0) {
        return createRangeSeek(commonValues, lowest, requireNonNull(highest));
      }
      commonValues.add(lowest);
    }
    return createSeek(commonValues);
  }

  private PlanNode.Scan createRangeSeek(
      List<@Nullable Object> leadingValues, Object lowest, Object highest) {
    int columnIndex = leadingValues.size();
    return createSeek(
        leadingValues,
        ScanPlans.createCondition("greater_or_equal", columns, columnIndex, List.of(lowest)),
        ScanPlans.createCondition("less_or_equal", columns, columnIndex, List.of(highest)));
  }

  private PlanNode.Scan createSeek(List<@Nullable Object> leadingValues, Expr... nextConditions) {
    List<Expr> conjuncts = new ArrayList<>();
    for (int index = 0; index < leadingValues.size(); index++) {
      Object value = leadingValues.get(index);
      conjuncts.add(
          value == null
              ? ScanPlans.createCondition("is_null", columns, index, List.of())
              : ScanPlans.createCondition("equal", columns, index, List.of(value)));
    }
    Collections.addAll(conjuncts, nextConditions);
    return ScanPlans.createScan(columns, conjuncts);
  }

  /** The rows between two integers that differ by less than a seek's cost are cheaper to read. */
  private static List<List<Object>> groupNearbyValues(SortedSet<Object> values) {
    List<List<Object>> ranges = new ArrayList<>();
    for (Object value : values) {
      boolean isNearby =
          !ranges.isEmpty()
              && value instanceof Long current
              && ranges.getLast().getLast() instanceof Long previous
              && Long.compareUnsigned(current - previous, SEEK_COST_ROWS) < 0;
      if (!isNearby) {
        ranges.add(new ArrayList<>());
      }
      ranges.getLast().add(value);
    }
    return ranges;
  }
}
