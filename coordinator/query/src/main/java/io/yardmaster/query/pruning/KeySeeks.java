package io.yardmaster.query.pruning;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.sql.DeepRecursion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Finds the predicates by which nodes seek to a few rows (Q2). */
public final class KeySeeks {
  private KeySeeks() {}

  /**
   * Returns the number of key prefixes that {@code predicate} allows, if its equalities and IN
   * lists fix the whole key, or its columns up to those of the distribution. For those, users
   * choose columns with many distinct values.
   *
   * @param columns the scanned columns, to which {@code predicate} refers
   */
  public static OptionalLong countSelectiveSeeks(
      Table table, List<Column> columns, Expr predicate) {
    Map<Integer, Integer> valueCountsByTableIndex = new HashMap<>();
    for (Expr conjunct : predicate.getConjuncts()) {
      if (conjunct instanceof Expr.Call(String function, _, List<Expr> arguments)
          && (function.equals("equal") || function.equals("in"))
          && arguments.getFirst() instanceof Expr.ColumnReference column
          && Iterables.all(Iterables.skip(arguments, 1), Expr.Constant.class::isInstance)) {
        valueCountsByTableIndex.merge(
            table.getColumnIndex(columns.get(column.index()).getColumnId()),
            arguments.size() - 1,
            Math::min);
      }
    }
    int requiredLength = getSelectivePrefixLength(table);
    long seekCount = 1;
    for (int index = 0; index < requiredLength; index++) {
      Integer valueCount = valueCountsByTableIndex.get(index);
      if (valueCount == null) {
        return OptionalLong.empty();
      }
      seekCount = LongMath.saturatedMultiply(seekCount, valueCount);
    }
    return OptionalLong.of(seekCount);
  }

  /** Returns the number of key columns up to the last distribution column, or of all. */
  public static int getSelectivePrefixLength(Table table) {
    List<Integer> distributionIds = table.definition().getDistribution().getColumnIdsList();
    int keyColumnCount = table.definition().getKeyColumnCount();
    return distributionIds.stream()
        .mapToInt(id -> Math.min(keyColumnCount, table.getColumnIndex(id) + 1))
        .max()
        .orElse(keyColumnCount);
  }

  /** Returns values that {@code column} must have for all {@code conjuncts} to hold, if any. */
  public static Optional<List<Object>> findAllowedValues(List<Expr> conjuncts, int column) {
    return DeepRecursion.runPass(
        () -> Optional.ofNullable(BucketPruner.listValuesOfConjunction(conjuncts, column)));
  }
}
