package io.yardmaster.resultcache.view;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.run.KeyNumbering;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Rows of keys followed by partial results of {@code measures}, and how to combine them. The first
 * measure is {@link Measure#ROW_COUNT}, and each extremum's key measure is among them.
 */
record RowLayout(List<DataType> types, List<Measure> measures) {
  private static final DataType BIGINT_AS_DECIMAL = Types.createDecimal(19, 0);

  static RowLayout create(List<Expr> keys, List<Measure> measures) {
    return new RowLayout(
        Types.concat(Expr.getTypes(keys), Lists.transform(measures, Measure::getResultType)),
        measures);
  }

  /** Returns the indexes in [{@code start}, {@code end}). */
  static List<Integer> listIndexes(int start, int end) {
    return IntList.of(Batch.createRowRange(start, end));
  }

  /** Returns a table in which the id of each of the distinct {@code rows} is its index. */
  static KeyTable createKeyTable(Batch rows) {
    KeyTable table =
        new KeyTable(
            List.copyOf(
                Lists.transform(
                    listIndexes(0, rows.getColumnCount()),
                    column -> rows.getColumn(column).getType())));
    var _ = table.addKeys(rows);
    return table;
  }

  /** {@code column} is a BIGINT or a DECIMAL, both of which store NULL as zero. */
  static Vector replaceNullsWithZero(Vector column) {
    if (!column.mayHaveNulls()) {
      return column;
    }
    VectorBuilder values = new VectorBuilder(column.getType(), column.size());
    for (int row = 0; row < column.size(); row++) {
      values.appendDecimal(column.getHighWord(row), column.getLong(row));
    }
    return values.build();
  }

  int getKeyCount() {
    return types.size() - measures.size();
  }

  boolean isInvertible() {
    return Iterables.all(measures, Measure::isInvertible);
  }

  /** Returns an aggregator that combines the rows with equal keys into one. */
  Aggregator createMerger() {
    return new Aggregator(types, listIndexes(0, getKeyCount()), createMergeCalls());
  }

  /** Like {@link #createMerger}, but allocates each array once, at its final size. */
  Batch mergeRows(Iterable<Batch> input) {
    List<Batch> batches = ImmutableList.copyOf(input);
    KeyNumbering groups = KeyNumbering.create(types.subList(0, getKeyCount()), batches);
    Batch keys = getKeyCount() == 0 ? Batch.of(1) : groups.keys();
    List<Vector> results = new ArrayList<>();
    for (Aggregator.AggregateCall call : createMergeCalls()) {
      call.accumulator().growTo(keys.getRowCount());
      for (int index = 0; index < batches.size(); index++) {
        RequestControl.checkCurrent();
        call.accumulator()
            .addRows(groups.ids().get(index), batches.get(index).selectColumns(call.arguments()));
      }
      results.add(call.accumulator().finish(keys.getRowCount()));
    }
    return keys.appendColumns(Batch.of(keys.getRowCount(), results.toArray(Vector[]::new)));
  }

  /** Returns the rows that cancel {@code rows}. All measures must be invertible. */
  Batch negateRows(Batch rows) {
    return mapMeasures(rows, types, value -> new Expr.Call("negate", value.type(), List.of(value)));
  }

  /**
   * Returns each row as if it occurred as often as {@code factors} says. See {@link #negateRows}.
   */
  Batch multiplyRows(Batch rows, Vector factors) {
    List<DataType> inputTypes = Types.concat(types, List.of(Types.BIGINT));
    Batch input = rows.appendColumns(Batch.of(rows.getRowCount(), factors));
    Expr integerFactor = new Expr.ColumnReference(types.size(), Types.BIGINT);
    return mapMeasures(
        input,
        inputTypes,
        value ->
            new Expr.Call(
                "multiply",
                value.type(),
                List.of(
                    value,
                    Types.isDecimal(value.type())
                        ? integerFactor.castTo(BIGINT_AS_DECIMAL)
                        : integerFactor)));
  }

  /**
   * Drops the rows whose measures are all zero, and stores exact sums of no values as zero. A
   * change with a row count of zero may still change a sum.
   */
  Batch normalizeRows(Batch rows) {
    int keyCount = getKeyCount();
    Batch retained = rows.retainRows(row -> !isZero(rows, row, keyCount));
    return Batch.createLazy(
        retained.getRowCount(),
        types.size(),
        column -> {
          Vector values = retained.getColumn(column);
          return column >= keyCount && measures.get(column - keyCount).isInvertible()
              ? replaceNullsWithZero(values)
              : values;
        });
  }

  /** {@code rows} have the columns of this layout, and may have more. */
  private Batch mapMeasures(Batch rows, List<DataType> rowTypes, UnaryOperator<Expr> mapping) {
    return Batch.createLazy(
        rows.getRowCount(),
        types.size(),
        column ->
            column < getKeyCount()
                ? rows.getColumn(column)
                : InterruptibleFunctions.COMPILER
                    .compile(
                        mapping.apply(new Expr.ColumnReference(column, types.get(column))),
                        rowTypes)
                    .evaluate(rows));
  }

  private List<Aggregator.AggregateCall> createMergeCalls() {
    int keyCount = getKeyCount();
    List<Aggregator.AggregateCall> calls = new ArrayList<>(measures.size());
    for (Measure measure : measures) {
      int column = keyCount + calls.size();
      List<Integer> arguments =
          measure.isExtremum() && measure.arguments().size() > 1
              ? List.of(column, keyCount + measures.indexOf(measure.getKeyMeasure()))
              : List.of(column);
      PlanNode.Aggregate.Function function =
          measure.isCount() ? PlanNode.Aggregate.Function.SUM : measure.function();
      calls.add(
          new Aggregator.AggregateCall(
              Accumulator.create(function, Types.select(types, arguments)), arguments, false));
    }
    return calls;
  }

  private static boolean isZero(Batch rows, int row, int keyCount) {
    for (int column = keyCount; column < rows.getColumnCount(); column++) {
      Vector values = rows.getColumn(column);
      if (values.getLong(row) != 0 || values.getHighWord(row) != 0) {
        return false;
      }
    }
    return true;
  }
}
