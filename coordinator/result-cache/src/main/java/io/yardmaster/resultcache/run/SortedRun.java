package io.yardmaster.resultcache.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One or more immutable rows with distinct keys: key columns, followed by value columns.
 *
 * <p>The rows are sorted by the leading keys in the order of rising cardinality, and then by the
 * trailing keys. A search by any leading key therefore skips over few values of the others, so one
 * run serves filters on each of them.
 */
public final class SortedRun {
  /** The object, its sort order and its lists. */
  private static final int OVERHEAD_BYTES = 160;

  /** The hash table's entry and the sort's indexes. */
  private static final int WORKING_BYTES_PER_ROW = 48;

  /** An accumulator or a dictionary's hash table, with its growth slack, and the merged vector. */
  private static final int WORKING_BYTES_PER_VALUE = 32;

  private static final int WORKING_COPIES_PER_STRING = 3;

  private final Object identity = new Object();

  /** Those of the runs whose sum this is, if a compaction has produced it. */
  private final List<Object> partIdentities;

  private final int rowCount;

  /** The length of the strings of all rows, which the dictionaries store only once. */
  private final long stringBytes;

  private final int[] sortOrder;
  private final List<KeyColumn> keys;
  private final List<StoredColumn> values;

  /** For each value of the first of several sort keys, the end of its rows. */
  private final PackedLongs firstKeyEnds;

  private SortedRun(
      int rowCount,
      long stringBytes,
      int[] sortOrder,
      List<KeyColumn> keys,
      List<StoredColumn> values) {
    partIdentities = List.of();
    this.rowCount = rowCount;
    this.stringBytes = stringBytes;
    this.sortOrder = sortOrder;
    this.keys = List.copyOf(keys);
    this.values = List.copyOf(values);
    firstKeyEnds =
        sortOrder.length > 1 ? keys.get(sortOrder[0]).findValueEnds() : PackedLongs.EMPTY;
  }

  private SortedRun(SortedRun original, List<Object> partIdentities) {
    this.partIdentities = partIdentities;
    rowCount = original.rowCount;
    stringBytes = original.stringBytes;
    sortOrder = original.sortOrder;
    keys = original.keys;
    values = original.values;
    firstKeyEnds = original.firstKeyEnds;
  }

  /**
   * Sorts and compresses {@code rows}.
   *
   * @param searchableKeyCount includes the leading keys
   * @param orderKeys the remaining keys, which order rows as ORDER BY does and cannot be searched
   */
  public static SortedRun create(
      Batch rows, int leadingKeyCount, int searchableKeyCount, List<PlanNode.Sort.Key> orderKeys) {
    List<DictionaryEncoder> encoders = new ArrayList<>();
    for (int column = 0; column < searchableKeyCount + orderKeys.size(); column++) {
      encoders.add(new DictionaryEncoder(rows.getColumn(column)));
    }
    return createFromRanks(
        encoders,
        rows.selectColumns(
            IntList.of(Batch.createRowRange(encoders.size(), rows.getColumnCount()))),
        leadingKeyCount,
        orderKeys,
        /* inputOrder= */ List.of());
  }

  /**
   * Like {@link #create}, for rows whose keys are in {@code encoders}, and not in {@code rows}.
   *
   * @param inputOrder the keys by which the rows are already sorted
   */
  static SortedRun createFromRanks(
      List<DictionaryEncoder> encoders,
      Batch rows,
      int leadingKeyCount,
      List<PlanNode.Sort.Key> orderKeys,
      List<PlanNode.Sort.Key> inputOrder) {
    int searchableKeyCount = encoders.size() - orderKeys.size();
    List<PlanNode.Sort.Key> sortKeys = selectSortKeys(encoders, leadingKeyCount, orderKeys);
    boolean isSorted = sortKeys.equals(inputOrder);
    int[] sortedRows = Batch.createRowRange(0, rows.getRowCount());
    for (PlanNode.Sort.Key key : isSorted ? List.<PlanNode.Sort.Key>of() : sortKeys.reversed()) {
      DictionaryEncoder encoder = encoders.get(key.getColumn());
      sortedRows =
          key.getColumn() < searchableKeyCount
              ? encoder.sortByRank(sortedRows, key)
              : encoder.sortByValue(sortedRows, key);
    }
    List<KeyColumn> keys = new ArrayList<>();
    for (DictionaryEncoder encoder : encoders) {
      keys.add(encoder.createColumn(sortedRows));
    }
    List<StoredColumn> values = new ArrayList<>();
    Batch sortedValues = isSorted ? rows : rows.selectRows(sortedRows, sortedRows.length);
    for (int column = 0; column < rows.getColumnCount(); column++) {
      values.add(StoredColumn.copyOf(sortedValues.getColumn(column)));
    }
    return new SortedRun(
        rows.getRowCount(),
        encoders.stream().mapToLong(DictionaryEncoder::sumStringLengths).sum()
            + IntStream.range(0, rows.getColumnCount())
                .mapToLong(column -> rows.getColumn(column).sumStringLengths())
                .sum(),
        sortKeys.stream().mapToInt(PlanNode.Sort.Key::getColumn).toArray(),
        keys,
        values);
  }

  /** Returns the order of a run whose keys are in {@code encoders}. */
  static List<PlanNode.Sort.Key> selectSortKeys(
      List<DictionaryEncoder> encoders, int leadingKeyCount, List<PlanNode.Sort.Key> orderKeys) {
    List<PlanNode.Sort.Key> sortKeys = new ArrayList<>(listAscendingKeys(0, leadingKeyCount));
    sortKeys.sort(Comparator.comparingInt(key -> encoders.get(key.getColumn()).getCardinality()));
    sortKeys.addAll(listAscendingKeys(leadingKeyCount, encoders.size() - orderKeys.size()));
    sortKeys.addAll(orderKeys);
    return sortKeys;
  }

  /** Returns searchable sort keys for the columns in [{@code start}, {@code end}). */
  public static List<PlanNode.Sort.Key> listAscendingKeys(int start, int end) {
    return IntStream.range(start, end)
        .mapToObj(
            column -> PlanNode.Sort.Key.newBuilder().setColumn(column).setNullsFirst(true).build())
        .toList();
  }

  /** Reads what {@link #writeTo} wrote for columns of {@code types}. */
  public static SortedRun readFrom(ByteBuffer input, List<DataType> types) {
    int rowCount = input.getInt();
    long stringBytes = input.getLong();
    int[] sortOrder = new int[input.getInt()];
    Arrays.setAll(sortOrder, _ -> input.getInt());
    List<KeyColumn> keys = new ArrayList<>();
    List<StoredColumn> values = new ArrayList<>();
    for (DataType type : types) {
      if (keys.size() < sortOrder.length) {
        keys.add(KeyColumn.readFrom(input, type));
      } else {
        values.add(StoredColumn.readFrom(input, type));
      }
    }
    return new SortedRun(rowCount, stringBytes, sortOrder, keys, values);
  }

  public void writeTo(ByteArrayDataOutput output) {
    output.writeInt(rowCount);
    output.writeLong(stringBytes);
    output.writeInt(sortOrder.length);
    Arrays.stream(sortOrder).forEach(output::writeInt);
    keys.forEach(key -> key.writeTo(output));
    values.forEach(value -> value.writeTo(output));
  }

  /** Returns an object that equals no other run's, and does not keep this run in memory. */
  public Object getIdentity() {
    return identity;
  }

  /** Returns this run, marked as the sum of {@code parts}. */
  public SortedRun withParts(List<SortedRun> parts) {
    return new SortedRun(this, parts.stream().map(SortedRun::getIdentity).toList());
  }

  /** Returns the {@link #getIdentity} of each run of {@link #withParts}. */
  public List<Object> getPartIdentities() {
    return partIdentities;
  }

  public int getRowCount() {
    return rowCount;
  }

  public KeyColumn getKey(int keyIndex) {
    return keys.get(keyIndex);
  }

  /**
   * Writes the rows in [{@code start}, {@code end}) of the value column at {@code valueIndex}, a
   * BIGINT without NULL, to the start of {@code output}.
   */
  public void readValues(int valueIndex, int start, int end, long[] output) {
    ((PackedColumn) values.get(valueIndex)).readValues(start, end, output);
  }

  /** Returns one row of what {@link #readValues} reads. */
  public long getValue(int valueIndex, int row) {
    return ((PackedColumn) values.get(valueIndex)).getValue(row);
  }

  /**
   * Returns the rows that satisfy all {@code conditions}, as ranges within which the keys with an
   * index in {@code groupKeys} are constant.
   */
  public RowRanges findRanges(List<? extends KeyCondition> conditions, BitSet groupKeys) {
    return new SkipScan(keys, sortOrder, firstKeyEnds, groupKeys).findRanges(conditions, rowCount);
  }

  public SearchCost estimateSearchCost(List<? extends KeyCondition> conditions) {
    return SearchCost.estimate(keys, sortOrder, conditions, rowCount);
  }

  /**
   * Returns an upper bound on the magnitude of the sum of any rows of any value column. It is
   * {@link Long#MAX_VALUE} if the values of several rows cannot be summed in 64 bits.
   */
  public long getSumBound() {
    long bound = 0;
    for (StoredColumn value : values) {
      bound =
          Math.max(
              bound, value instanceof PackedColumn packed ? packed.getSumBound() : Long.MAX_VALUE);
    }
    return bound;
  }

  /**
   * Adds the values of each of {@code ranges} to the element of {@code sums} that {@code groups}
   * gives for the range. {@link #getSumBound} must exclude an overflow.
   */
  public void addSums(int valueIndex, RowRanges ranges, int[] groups, long[] sums) {
    ((PackedColumn) values.get(valueIndex)).addSums(ranges, groups, sums);
  }

  /** Returns a lazy batch with the keys of each range's first row, and the sums of its values. */
  public Batch readRanges(RowRanges ranges) {
    return Batch.createLazy(
        ranges.size(),
        keys.size() + values.size(),
        column -> {
          RequestControl.checkCurrent();
          if (column < keys.size()) {
            KeyColumn key = keys.get(column);
            return key.selectRanks(key.getRanks(ranges));
          }
          StoredColumn value = values.get(column - keys.size());
          return ranges.getRowCount() == ranges.size()
              ? value.selectRows(ranges.copyStarts())
              : ((PackedColumn) value).sumRanges(ranges);
        });
  }

  /** Returns the rows of {@code runs}. Each batch is decoded only when it is read. */
  public static Iterable<Batch> readAllRows(List<SortedRun> runs) {
    return Iterables.concat(
        Lists.transform(
            runs,
            run ->
                Lists.transform(
                    IntList.of(
                        Batch.createRowRange(
                            0, Math.ceilDiv(run.rowCount, Batch.TARGET_ROW_COUNT))),
                    run::readBatch)));
  }

  /**
   * Returns about the peak memory for decoding and merging {@code selectedRowCount} of the rows.
   */
  public long estimateWorkingBytes(int selectedRowCount) {
    return selectedRowCount
        * (WORKING_BYTES_PER_ROW
            + (long) WORKING_BYTES_PER_VALUE * (keys.size() + values.size())
            + WORKING_COPIES_PER_STRING * stringBytes / rowCount);
  }

  public long getRetainedBytes() {
    long byteCount = OVERHEAD_BYTES + firstKeyEnds.getRetainedBytes();
    for (KeyColumn key : keys) {
      byteCount += key.getRetainedBytes();
    }
    for (StoredColumn value : values) {
      byteCount += value.getRetainedBytes();
    }
    return byteCount;
  }

  private Batch readBatch(int batchIndex) {
    int start = batchIndex * Batch.TARGET_ROW_COUNT;
    RowRanges rows = new RowRanges();
    rows.addRows(start, Math.min(rowCount, start + Batch.TARGET_ROW_COUNT));
    return readRanges(rows);
  }
}
