package io.yardmaster.query.pruning;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BucketHash;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.pruning.Condition.Comparison;
import io.yardmaster.sql.DeepRecursion;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the buckets that can hold the distribution keys that a predicate allows. */
final class BucketPruner {
  /** More keys than this cover every bucket anyway. */
  private static final int MAX_KEY_COUNT = 1024;

  private final @Nullable Batch keys;
  private final Map<Integer, IntList> bucketsByCount = new HashMap<>();

  /**
   * Analyzes {@code conjuncts}.
   *
   * @param distributionColumns the index in {@code types} of each distribution column, or -1
   */
  BucketPruner(List<Expr> conjuncts, List<Integer> distributionColumns, List<DataType> types) {
    keys = findKeys(conjuncts, distributionColumns, types);
  }

  /** Returns a superset of the keys that {@code conjuncts} allow, or null if they are many. */
  static @Nullable Batch findKeys(
      List<Expr> conjuncts, List<Integer> distributionColumns, List<DataType> types) {
    return distributionColumns.isEmpty()
        ? null
        : DeepRecursion.runPass(
                () -> Optional.ofNullable(listKeys(conjuncts, distributionColumns, types)))
            .orElse(null);
  }

  /** Returns the ascending buckets to read in a partition with {@code bucketCount} buckets. */
  IntList selectBuckets(int bucketCount) {
    return bucketsByCount.computeIfAbsent(bucketCount, this::hashKeys);
  }

  private IntList hashKeys(int bucketCount) {
    if (keys == null) {
      return IntList.of(Batch.createRowRange(0, bucketCount));
    }
    int[] buckets = BucketHash.getBuckets(keys, bucketCount);
    return IntList.of(
        buckets.length == 1 ? buckets : Arrays.stream(buckets).sorted().distinct().toArray());
  }

  private static @Nullable Batch listKeys(
      List<Expr> conjuncts, List<Integer> distributionColumns, List<DataType> types) {
    List<DataType> keyTypes = new ArrayList<>();
    List<List<Object>> valuesByColumn = new ArrayList<>();
    long keyCount = 1;
    for (int column : distributionColumns) {
      // -0 equals 0, but rule W7 puts them in different buckets.
      if (column < 0 || Types.isFloatingPoint(types.get(column))) {
        return null;
      }
      List<Object> values = listValuesOfConjunction(conjuncts, column);
      if (values == null || keyCount * values.size() > MAX_KEY_COUNT) {
        return null;
      }
      keyCount *= values.size();
      keyTypes.add(types.get(column));
      valuesByColumn.add(values);
    }
    BatchBuilder keys = new BatchBuilder(keyTypes, (int) keyCount);
    for (List<Object> key : Lists.cartesianProduct(valuesByColumn)) {
      keys.appendValues(key.toArray());
    }
    return keys.build();
  }

  /** Returns a superset of the values for which the predicate is TRUE, or null if there is none. */
  private static @Nullable List<Object> listValues(Expr predicate, int column) {
    if (!(predicate instanceof Call call)) {
      return null;
    }
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case "and" -> listValuesOfConjunction(arguments, column);
      case "or" -> unionValues(arguments, argument -> listValues(argument, column));
      case "in" ->
          unionValues(
              arguments.subList(1, arguments.size()),
              value ->
                  listValuesOfCondition(
                      Condition.parseOperands(arguments.getFirst(), Comparison.EQUAL, value),
                      column));
      default -> listValuesOfCondition(Condition.parseCall(call), column);
    };
  }

  static @Nullable List<Object> listValuesOfConjunction(List<Expr> conjuncts, int column) {
    List<Object> shortest = null;
    for (Expr conjunct : conjuncts) {
      List<Object> values = listValues(conjunct, column);
      if (values != null && (shortest == null || values.size() < shortest.size())) {
        shortest = values;
      }
    }
    return shortest;
  }

  private static @Nullable List<Object> listValuesOfCondition(
      @Nullable Condition condition, int column) {
    return condition != null
            && condition.operand() instanceof Expr.ColumnReference operand
            && operand.index() == column
            && condition.comparison().equals(Comparison.EQUAL)
        ? List.of(condition.value())
        : null;
  }

  private static @Nullable List<Object> unionValues(
      List<Expr> operands, Function<Expr, @Nullable List<Object>> valueLister) {
    List<Object> union = new ArrayList<>();
    for (int index = 0; index < operands.size(); index++) {
      RequestControl.checkCurrentInLoop(index);
      List<Object> values = valueLister.apply(operands.get(index));
      if (values == null) {
        return null;
      }
      union.addAll(values);
    }
    return union;
  }
}
