package io.yardmaster.resultcache.run;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs by the ranks of their keys. The dictionaries are merged in one pass, so no key is
 * hashed again, and so are the rows of the runs that have the sort order of the result.
 *
 * <p>The caller combines the values. It sees <i>numbered rows</i>: a BIGINT that stands for all
 * keys, followed by the value columns.
 */
public final class RunMerger {
  private final List<SortedRun> runs;
  private final List<DataType> types;
  private final int leadingKeyCount;
  private final List<PlanNode.Sort.Key> orderKeys;

  /** For each key, over the concatenated rows of {@link #runs}. */
  private final List<DictionaryEncoder> encoders = new ArrayList<>();

  private final List<PlanNode.Sort.Key> sortKeys;
  private final RankOrder order;

  /** The concatenated rows in the order of their keys. A row's number is an index of this. */
  private final int[] sortedRows;

  /** The columns of {@code runs} have {@code types}. See {@link SortedRun#create}. */
  public RunMerger(
      List<SortedRun> runs,
      List<DataType> types,
      int leadingKeyCount,
      int searchableKeyCount,
      List<PlanNode.Sort.Key> orderKeys) {
    this.runs = runs;
    this.types = types;
    this.leadingKeyCount = leadingKeyCount;
    this.orderKeys = orderKeys;
    for (int keyIndex : Batch.createRowRange(0, searchableKeyCount + orderKeys.size())) {
      encoders.add(
          DictionaryEncoder.concatColumns(
              types.get(keyIndex), Lists.transform(runs, run -> run.getKey(keyIndex))));
    }
    sortKeys = SortedRun.selectSortKeys(encoders, leadingKeyCount, orderKeys);
    int[] rowCounts = runs.stream().mapToInt(SortedRun::getRowCount).toArray();
    order = new RankOrder(encoders, sortKeys, Arrays.stream(rowCounts).sum());
    sortedRows = order.mergeLists(rowCounts);
  }

  /**
   * Returns all rows in the order of their keys, and then of their runs. Rows with equal keys have
   * the number of the first of them. The leading keys are compared in an unspecified order.
   */
  public Batch readNumberedRows() {
    long[] numbers = new long[sortedRows.length];
    for (int index = 1; index < numbers.length; index++) {
      numbers[index] = startsGroup(index) ? index : numbers[index - 1];
    }
    List<Integer> valueColumns = IntList.of(Batch.createRowRange(encoders.size(), types.size()));
    BatchBuilder values = new BatchBuilder(Types.select(types, valueColumns));
    SortedRun.readAllRows(runs).forEach(rows -> values.appendAll(rows.selectColumns(valueColumns)));
    return Batch.of(numbers.length, Vector.wrap(Types.BIGINT, numbers))
        .appendColumns(values.build().selectRows(sortedRows, sortedRows.length));
  }

  /**
   * Returns one numbered row for each key, with the sums of its values. Returns null unless all
   * values are integers without NULL whose sums fit into 64 bits.
   */
  public @Nullable Batch tryAddRows() {
    if (runs.stream().mapToLong(SortedRun::getSumBound).reduce(0, LongMath::saturatedAdd)
        == Long.MAX_VALUE) {
      return null;
    }
    long[] numbers = new long[sortedRows.length];
    int[] groupsByRow = new int[sortedRows.length];
    int groupCount = 0;
    for (int index = 0; index < sortedRows.length; index++) {
      if (index == 0 || startsGroup(index)) {
        numbers[groupCount++] = index;
      }
      groupsByRow[sortedRows[index]] = groupCount - 1;
    }
    Vector[] columns = new Vector[1 + types.size() - encoders.size()];
    columns[0] = Vector.wrap(Types.BIGINT, LongArrays.trim(numbers, groupCount));
    for (int valueIndex = 0; valueIndex < columns.length - 1; valueIndex++) {
      RequestControl.checkCurrent();
      columns[1 + valueIndex] =
          Vector.wrap(
              types.get(encoders.size() + valueIndex),
              addValues(valueIndex, groupsByRow, groupCount));
    }
    return Batch.of(groupCount, columns);
  }

  /** Returns a lazy batch with the keys of {@code numberedRows}. */
  public Batch decodeKeys(Batch numberedRows) {
    int[] rows = findRows(numberedRows);
    return Batch.createLazy(
        rows.length, encoders.size(), column -> encoders.get(column).decodeRows(rows));
  }

  /** {@code numberedRows} are one or more, and have ascending numbers. */
  public SortedRun createRun(Batch numberedRows) {
    int[] rows = findRows(numberedRows);
    return SortedRun.createFromRanks(
        List.copyOf(Lists.transform(encoders, encoder -> encoder.selectRows(rows))),
        numberedRows.selectColumns(
            IntList.of(Batch.createRowRange(1, numberedRows.getColumnCount()))),
        leadingKeyCount,
        orderKeys,
        hasFloatingPointKey() ? List.of() : sortKeys);
  }

  /** Such keys were merged by value, but a run orders -0 and 0 by their ranks. */
  private boolean hasFloatingPointKey() {
    return Iterables.any(types.subList(0, encoders.size()), Types::isFloatingPoint);
  }

  private boolean startsGroup(int index) {
    return order.compareRows(sortedRows[index - 1], sortedRows[index]) != 0;
  }

  private long[] addValues(int valueIndex, int[] groupsByRow, int groupCount) {
    long[] sums = new long[groupCount];
    long[] block = new long[PackedLongs.BLOCK_SIZE];
    int row = 0;
    for (SortedRun run : runs) {
      for (int start = 0; start < run.getRowCount(); start += block.length) {
        int count = Math.min(block.length, run.getRowCount() - start);
        run.readValues(valueIndex, start, start + count, block);
        for (int index = 0; index < count; index++) {
          sums[groupsByRow[row++]] += block[index];
        }
      }
    }
    return sums;
  }

  private int[] findRows(Batch numberedRows) {
    Vector numbers = numberedRows.getColumn(0);
    int[] rows = new int[numbers.size()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = sortedRows[(int) numbers.getLong(row)];
    }
    return rows;
  }
}
