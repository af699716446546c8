package io.yardmaster.storagenode.model;

import static io.yardmaster.storagenode.harness.TestMessages.MARKER;
import static io.yardmaster.storagenode.harness.TestMessages.SEQUENCE;

import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.Schema;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies rows and predicates one by one, as the specification words it. */
final class NaiveTablet {

  private final Schema schema;
  private final List<Column> columns;
  private final List<List<Object>> rows = new ArrayList<>();
  private final Map<List<Object>, List<Object>> rowsByKey = new HashMap<>();

  /** {@code columns} are all that any write may have, keys first. */
  NaiveTablet(Schema schema, List<Column> columns) {
    this.schema = schema;
    this.columns = columns;
  }

  /** Returns true if every condition is TRUE for a row that has all the columns. */
  static boolean satisfiesAll(
      List<Object> row, List<Column> columns, List<DeleteCondition> conditions) {
    return conditions.stream()
        .allMatch(
            condition -> satisfies(row.get(columns.indexOf(condition.getColumn())), condition));
  }

  /** Replaces -0 with 0, which equals it. */
  static List<Object> normalizeZeros(List<Object> row) {
    return row.stream()
        .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
        .toList();
  }

  List<List<Object>> getContents() {
    return Stream.concat(rows.stream(), rowsByKey.values().stream())
        .filter(row -> !isDeleted(row))
        .toList();
  }

  void applyWrite(Write write) {
    if (!write.conditions().isEmpty()) {
      rows.removeIf(row -> satisfiesAll(row, columns, write.conditions()));
      rowsByKey.values().removeIf(row -> satisfiesAll(row, columns, write.conditions()));
    }
    for (List<Object> writtenRow : write.rows()) {
      List<Object> row = new ArrayList<>();
      for (Column column : columns) {
        int index = write.columns().indexOf(column);
        row.add(
            index >= 0
                ? writtenRow.get(index)
                : Values.fromLiteral(column.getDefaultValue(), column.getType()));
      }
      List<Object> key = normalizeZeros(row.subList(0, schema.getKeyColumnCount()));
      switch (schema.getKeyModel()) {
        case UNIQUE -> rowsByKey.merge(key, row, (current, _) -> replaceRow(current, row, write));
        case AGGREGATE -> rowsByKey.merge(key, row, this::aggregateRows);
        default -> rows.add(row);
      }
    }
  }

  private List<Object> replaceRow(List<Object> current, List<Object> row, Write write) {
    int sequenceIndex = columns.indexOf(SEQUENCE);
    for (int index = 0; index < columns.size(); index++) {
      if (write.partial()
          && !write.columns().contains(columns.get(index))
          && (!isDeleted(current) || index == sequenceIndex)) {
        row.set(index, current.get(index));
      }
    }
    return sequenceIndex >= 0
            && Values.compare(current.get(sequenceIndex), row.get(sequenceIndex)) > 0
        ? current
        : row;
  }

  private List<Object> aggregateRows(List<Object> current, List<Object> row) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index ->
                aggregateValues(
                    columns.get(index).getAggregation(), current.get(index), row.get(index)))
        .toList();
  }

  private static Object aggregateValues(Aggregation aggregation, Object current, Object value) {
    if (current == null || aggregation == Aggregation.REPLACE) {
      return value;
    }
    if (value == null) {
      return current;
    }
    return switch (aggregation) {
      case SUM -> addValues(current, value);
      case MIN -> Values.compare(value, current) < 0 ? value : current;
      case MAX -> Values.compare(value, current) > 0 ? value : current;
      default -> value;
    };
  }

  private static Object addValues(Object left, Object right) {
    return switch (left) {
      case Long number -> number + (Long) right;
      case Double number -> number + (Double) right;
      default -> ((BigDecimal) left).add((BigDecimal) right);
    };
  }

  private boolean isDeleted(List<Object> row) {
    return columns.contains(MARKER) && Objects.equals(row.get(columns.indexOf(MARKER)), true);
  }

  private static boolean satisfies(Object value, DeleteCondition condition) {
    DeleteCondition.Operator operator = condition.getOperator();
    List<Object> literals =
        condition.getValuesList().stream()
            .map(literal -> Values.fromLiteral(literal, condition.getColumn().getType()))
            .toList();
    if (value == null || (operator != DeleteCondition.Operator.IN && literals.contains(null))) {
      return operator == DeleteCondition.Operator.IS_NULL;
    }
    List<Integer> comparisons =
        literals.stream().map(literal -> Integer.signum(Values.compare(value, literal))).toList();
    return switch (operator) {
      case EQUAL, IN -> comparisons.contains(0);
      case NOT_EQUAL, NOT_IN -> !comparisons.contains(0);
      case LESS -> comparisons.contains(-1);
      case LESS_OR_EQUAL -> !comparisons.contains(1);
      case GREATER -> comparisons.contains(1);
      case GREATER_OR_EQUAL -> !comparisons.contains(-1);
      default -> operator == DeleteCondition.Operator.IS_NOT_NULL;
    };
  }
}
