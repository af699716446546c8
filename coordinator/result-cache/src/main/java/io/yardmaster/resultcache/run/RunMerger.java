package io.yardmaster.resultcache.run;

import com.google.common.collect.Lists;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Merges runs by the ranks of their keys. The dictionaries are merged in one pass, so no key is
 * hashed or sorted by comparison again.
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
    List<PlanNode.Sort.Key> sortKeys =
        new ArrayList<>(SortedRun.listAscendingKeys(0, searchableKeyCount));
    sortKeys.addAll(orderKeys);
    for (int keyIndex : Batch.createRowRange(0, sortKeys.size())) {
      encoders.add(
          DictionaryEncoder.concatColumns(
              types.get(keyIndex), Lists.transform(runs, run -> run.getKey(keyIndex))));
    }
    int[] rows = Batch.createRowRange(0, runs.stream().mapToInt(SortedRun::getRowCount).sum());
    for (PlanNode.Sort.Key key : sortKeys.reversed()) {
      rows = encoders.get(key.getColumn()).sortByValue(rows, key);
    }
    sortedRows = rows;
  }

  /**
   * Returns all rows in the order of their keys, and then of their runs. Rows with equal keys have
   * the number of the first of them.
   */
  public Batch readNumberedRows() {
    long[] numbers = new long[sortedRows.length];
    for (DictionaryEncoder encoder : encoders) {
      int[] ranks = encoder.rankByValue();
      for (int index = 1; index < numbers.length; index++) {
        if (numbers[index] == 0 && ranks[sortedRows[index]] != ranks[sortedRows[index - 1]]) {
          numbers[index] = index;
        }
      }
    }
    for (int index = 1; index < numbers.length; index++) {
      numbers[index] = Math.max(numbers[index], numbers[index - 1]);
    }
    List<Integer> valueColumns = IntList.of(Batch.createRowRange(encoders.size(), types.size()));
    BatchBuilder values = new BatchBuilder(Types.select(types, valueColumns));
    SortedRun.readAllRows(runs).forEach(rows -> values.appendAll(rows.selectColumns(valueColumns)));
    return Batch.of(numbers.length, Vector.wrap(Types.BIGINT, numbers))
        .appendColumns(values.build().selectRows(sortedRows, sortedRows.length));
  }

  /** Returns a lazy batch with the keys of {@code numberedRows}. */
  public Batch decodeKeys(Batch numberedRows) {
    int[] rows = findRows(numberedRows);
    return Batch.createLazy(
        rows.length, encoders.size(), column -> encoders.get(column).decodeRows(rows));
  }

  /** {@code numberedRows} are one or more, and have distinct numbers. */
  public SortedRun createRun(Batch numberedRows) {
    int[] rows = findRows(numberedRows);
    return SortedRun.createFromRanks(
        List.copyOf(Lists.transform(encoders, encoder -> encoder.selectRows(rows))),
        numberedRows.selectColumns(
            IntList.of(Batch.createRowRange(1, numberedRows.getColumnCount()))),
        leadingKeyCount,
        orderKeys);
  }

  private int[] findRows(Batch numberedRows) {
    Vector numbers = numberedRows.getColumn(0);
    int[] rows = new int[numbers.size()];
    Arrays.setAll(rows, row -> sortedRows[(int) numbers.getLong(row)]);
    return rows;
  }
}
