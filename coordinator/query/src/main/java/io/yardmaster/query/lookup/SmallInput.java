package io.yardmaster.query.lookup;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All rows of a join input that has run. */
record SmallInput(List<DataType> types, List<Batch> batches) implements LookUp.KeySource {
  /** A longer list costs more to encode for each fragment than the join that it would relieve. */
  private static final int MAX_KEY_COUNT = 10_000;

  /** A list of strings must leave room in a fragment. */
  private static final int MAX_KEY_CHARACTER_COUNT = 256 << 10;

  int countRows() {
    return batches.stream().mapToInt(Batch::getRowCount).sum();
  }

  /** The values ascend, so that the same keys always make the same plan for the result cache. */
  @Override
  public @Nullable Collection<Object> listValues(int column, boolean nullSafe) {
    Set<Object> values = new TreeSet<>(Values::compare);
    long characterCount = 0;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        Object value = batch.getColumn(column).getObject(row);
        if (value != null && values.add(value) && value instanceof String text) {
          characterCount += text.length();
        }
        if ((value == null && nullSafe)
            || values.size() > MAX_KEY_COUNT
            || characterCount > MAX_KEY_CHARACTER_COUNT) {
          return null;
        }
      }
    }
    return values;
  }

  /** The rows stay in their batches until the plan iterates over them. */
  LogicalPlan.Values toPlan() {
    return new LogicalPlan.Values(
        types, Iterables.concat(Lists.transform(batches, this::iterateRows)), countRows());
  }

  private Iterable<List<Expr.Constant>> iterateRows(Batch batch) {
    return () ->
        IntStream.range(0, batch.getRowCount()).mapToObj(row -> getRow(batch, row)).iterator();
  }

  private List<Expr.Constant> getRow(Batch batch, int row) {
    List<Expr.Constant> values = new ArrayList<>(types.size());
    for (DataType type : types) {
      values.add(new Expr.Constant(type, batch.getColumn(values.size()).getObject(row)));
    }
    return values;
  }
}
