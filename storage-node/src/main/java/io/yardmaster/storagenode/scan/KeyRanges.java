package io.yardmaster.storagenode.scan;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.storagenode.read.KeyRange;
import io.yardmaster.storagenode.rowset.ColumnList;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives from a scan's predicate the key ranges outside which it is never TRUE: equalities on a
 * prefix of the key, one of which may be an IN list, then a range on the next column. The ranges
 * may be too wide, because the predicate is applied to what they yield.
 */
final class KeyRanges {
  /** A longer IN list is treated as the range from its lowest to its highest value. */
  private static final int MAX_RANGE_COUNT = 1024;

  /** What the conjuncts say about one column. */
  private static final class Constraint {
    @Nullable Object lowerValue;
    @Nullable Object upperValue;

    /** If not empty, the column has one of these values. Ascending. */
    List<Object> values = List.of();

    void addComparison(String function, Object value, boolean isColumnFirst) {
      switch (function) {
        case "equal", "null_safe_equal" -> addValues(List.of(value));
        case "less", "less_or_equal" -> addBound(value, isColumnFirst);
        case "greater", "greater_or_equal" -> addBound(value, !isColumnFirst);
        default -> {}
      }
    }

    void addValues(List<Object> allowedValues) {
      if (values.isEmpty() || allowedValues.size() < values.size()) {
        values = allowedValues;
      }
      addBound(allowedValues.getFirst(), false);
      addBound(allowedValues.getLast(), true);
    }

    private void addBound(Object value, boolean isUpper) {
      if (isUpper && (upperValue == null || Values.compare(value, upperValue) < 0)) {
        upperValue = value;
      } else if (!isUpper && Values.compare(value, lowerValue) > 0) {
        lowerValue = value;
      }
    }
  }

  private KeyRanges() {}

  /** Returns one or more ascending, disjoint ranges. {@code conjuncts} refer to {@code columns}. */
  static List<KeyRange> deriveRanges(
      List<Expr> conjuncts, ColumnList columns, ReplicaSchema schema) {
    List<Vector[]> prefixes = Collections.singletonList(new Vector[0]);
    for (Column key : schema.getKeyColumns()) {
      int columnIndex = columns.indexOf(key.getColumnId());
      if (columnIndex < 0) {
        break;
      }
      schema.checkColumn(columns.get(columnIndex));
      Constraint constraint = findConstraint(conjuncts, columnIndex);
      DataType type = key.getType();
      if (constraint.values.isEmpty()
          || (long) prefixes.size() * constraint.values.size() > MAX_RANGE_COUNT) {
        return createRanges(
            prefixes,
            prefix ->
                new KeyRange(
                    extendPrefix(prefix, type, constraint.lowerValue),
                    extendPrefix(prefix, type, constraint.upperValue)));
      }
      List<Vector[]> longerPrefixes = new ArrayList<>();
      for (Vector[] prefix : prefixes) {
        constraint.values.forEach(value -> longerPrefixes.add(extendPrefix(prefix, type, value)));
      }
      prefixes = longerPrefixes;
    }
    return createRanges(prefixes, prefix -> new KeyRange(prefix, prefix));
  }

  private static List<KeyRange> createRanges(
      List<Vector[]> prefixes, Function<Vector[], KeyRange> factory) {
    List<KeyRange> ranges = new ArrayList<>(prefixes.size());
    prefixes.forEach(prefix -> ranges.add(factory.apply(prefix)));
    return ranges;
  }

  private static Constraint findConstraint(List<Expr> conjuncts, int columnIndex) {
    Constraint constraint = new Constraint();
    for (Expr conjunct : conjuncts) {
      if (!(conjunct instanceof Expr.Call(String function, _, List<Expr> arguments))
          || arguments.size() < 2) {
        continue;
      }
      boolean isColumnFirst = isColumn(arguments.get(0), columnIndex);
      if (function.equals("in") && isColumnFirst) {
        addInList(constraint, arguments.subList(1, arguments.size()));
      } else if ((isColumnFirst || isColumn(arguments.get(1), columnIndex))
          && arguments.get(isColumnFirst ? 1 : 0) instanceof Expr.Constant(_, Object value)
          && value != null) {
        constraint.addComparison(function, value, isColumnFirst);
      }
    }
    return constraint;
  }

  private static void addInList(Constraint constraint, List<Expr> elements) {
    Set<Object> values = new TreeSet<>(Values::compare);
    for (Expr element : elements) {
      if (!(element instanceof Expr.Constant(_, Object value))) {
        return;
      }
      if (value != null) {
        values.add(value);
      }
    }
    if (!values.isEmpty()) {
      constraint.addValues(List.copyOf(values));
    }
  }

  private static boolean isColumn(Expr expression, int columnIndex) {
    return expression instanceof Expr.ColumnReference column && column.index() == columnIndex;
  }

  /** A null {@code value} stands for no bound, and leaves the prefix as it is. */
  private static Vector[] extendPrefix(Vector[] prefix, DataType type, @Nullable Object value) {
    if (value == null) {
      return prefix;
    }
    Vector[] extended = Arrays.copyOf(prefix, prefix.length + 1);
    extended[prefix.length] = Vector.of(type, value);
    return extended;
  }
}
