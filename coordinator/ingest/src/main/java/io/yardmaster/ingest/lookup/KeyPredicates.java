package io.yardmaster.ingest.lookup;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds scan predicates that match at least the given keys, which are the leading columns. */
final class KeyPredicates {
  private static final int KEYS_PER_SCAN = 2048;

  private KeyPredicates() {}

  /** Returns one predicate for each scan. Each is built when it is needed. */
  static Iterable<Expr> matchKeys(Collection<Batch> batches, int keyColumnCount) {
    return FluentIterable.from(batches)
        .transformAndConcat(KeyPredicates::sliceKeys)
        .transform(
            keys ->
                IntStream.range(0, keyColumnCount)
                    .mapToObj(index -> matchColumn(keys, index))
                    .reduce((left, right) -> createCondition("and", List.of(left, right)))
                    .orElseThrow());
  }

  /** Matches the first key column from its lowest to its highest value in {@code batches}. */
  static Expr matchRange(List<Batch> batches) {
    Object min = null;
    Object max = null;
    boolean hasNull = false;
    for (Batch batch : batches) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        Object value = batch.getColumn(0).getObject(row);
        if (value == null) {
          hasNull = true;
        } else {
          min = min == null || Values.compare(value, min) < 0 ? value : min;
          max = max == null || Values.compare(value, max) > 0 ? value : max;
        }
      }
    }
    Expr column = new Expr.ColumnReference(0, batches.getFirst().getColumn(0).getType());
    Expr isNull = createCondition("is_null", List.of(column));
    if (min == null) {
      return isNull;
    }
    Expr isInRange =
        createCondition(
            "and",
            List.of(
                createCondition(
                    "greater_or_equal", List.of(column, new Expr.Constant(column.type(), min))),
                createCondition(
                    "less_or_equal", List.of(column, new Expr.Constant(column.type(), max)))));
    return hasNull ? createCondition("or", List.of(isInRange, isNull)) : isInRange;
  }

  private static List<Batch> sliceKeys(Batch keys) {
    int rowCount = keys.getRowCount();
    return Lists.transform(
        Stream.iterate(0, start -> start < rowCount, start -> start + KEYS_PER_SCAN).toList(),
        start -> keys.slice(start, Math.min(rowCount, start + KEYS_PER_SCAN)));
  }

  /** Matches the values of one key column, in the forms by which a node seeks (Q2). */
  private static Expr matchColumn(Batch keys, int index) {
    Vector vector = keys.getColumn(index);
    Expr column = new Expr.ColumnReference(index, vector.getType());
    Set<Expr> arguments = new LinkedHashSet<>(List.of(column));
    boolean hasNull = false;
    for (int row = 0; row < keys.getRowCount(); row++) {
      if (vector.isNull(row)) {
        hasNull = true;
      } else {
        arguments.add(new Expr.Constant(vector.getType(), vector.getObject(row)));
      }
    }
    Expr isNull = createCondition("is_null", List.of(column));
    if (arguments.size() == 1) {
      return isNull;
    }
    Expr isListed = createCondition(arguments.size() == 2 ? "equal" : "in", List.copyOf(arguments));
    return hasNull ? createCondition("or", List.of(isListed, isNull)) : isListed;
  }

  static Expr createCondition(String function, List<Expr> arguments) {
    return new Expr.Call(function, Types.BOOLEAN, arguments);
  }
}
