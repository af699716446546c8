package io.yardmaster.simulator.node;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies rows and delete predicates one by one, as R4 to R6 and W5 word it. Sums are of BIGINT
 * only.
 */
final class ReplicaContents {
  /** The values by column id. A column that is absent has its default. */
  private record Row(Map<Integer, @Nullable Object> values) {
    @Nullable Object getValue(Column column) {
      return values.containsKey(column.getColumnId())
          ? values.get(column.getColumnId())
          : Values.fromLiteral(column.getDefaultValue(), column.getType());
    }
  }

  private final Schema schema;
  private final Set<Column> foldedColumns;

  /** In a DUPLICATE replica, each row has its own number as its key. */
  private final Map<Object, Row> rowsByKey = new LinkedHashMap<>();

  private long rowNumber;

  private ReplicaContents(Schema schema, List<Column> columns) {
    this.schema = schema;
    foldedColumns = ImmutableSet.copyOf(Iterables.concat(schema.getColumnsList(), columns));
  }

  static List<List<@Nullable Object>> readRows(
      Schema schema, List<StoredItem> items, List<Column> columns) {
    ReplicaContents contents = new ReplicaContents(schema, columns);
    items.forEach(contents::applyItem);

    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (Row row : contents.rowsByKey.values()) {
      if (!contents.isDeleted(row)) {
        List<@Nullable Object> values = new ArrayList<>();
        columns.forEach(column -> values.add(row.getValue(column)));
        rows.add(values);
      }
    }
    return rows;
  }

  private void applyItem(StoredItem stored) {
    if (stored.item().hasDeletePredicate()) {
      List<DeleteCondition> conditions = stored.item().getDeletePredicate().getConditionsList();
      rowsByKey
          .values()
          .removeIf(
              row -> conditions.stream().allMatch(condition -> satisfiesCondition(row, condition)));
      return;
    }

    Batch batch =
        BatchCodec.decode(
            stored.item().getBatch(), Lists.transform(stored.columns(), Column::getType));
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      List<@Nullable Object> values = batch.getRow(rowIndex);
      Row row = new Row(new HashMap<>());
      for (int index = 0; index < values.size(); index++) {
        row.values().put(stored.columns().get(index).getColumnId(), values.get(index));
      }
      Object key =
          schema.getKeyModel() == KeyModel.DUPLICATE
              ? rowNumber++
              : values.subList(0, schema.getKeyColumnCount());
      rowsByKey.merge(
          key,
          row,
          (current, _) ->
              schema.getKeyModel() == KeyModel.UNIQUE
                  ? replaceRow(current, row, stored.partial())
                  : aggregateRows(current, row));
    }
  }

  private Row replaceRow(Row current, Row written, boolean partial) {
    if (partial && !isDeleted(current)) {
      current.values().keySet().forEach(columnId -> keepValue(columnId, current, written));
    }
    if (!schema.hasSequenceColumnId()) {
      return written;
    }

    Column sequence =
        Iterables.find(
            schema.getColumnsList(),
            column -> column.getColumnId() == schema.getSequenceColumnId());
    if (partial) {
      keepValue(sequence.getColumnId(), current, written);
    }
    return Values.compare(current.getValue(sequence), written.getValue(sequence)) > 0
        ? current
        : written;
  }

  private static void keepValue(int columnId, Row current, Row written) {
    if (!written.values().containsKey(columnId) && current.values().containsKey(columnId)) {
      written.values().put(columnId, current.values().get(columnId));
    }
  }

  private Row aggregateRows(Row current, Row written) {
    Row folded = new Row(new HashMap<>());
    for (Column column : foldedColumns) {
      List<Object> values =
          Stream.concat(
                  Stream.ofNullable(current.getValue(column)),
                  Stream.ofNullable(written.getValue(column)))
              .toList();
      folded
          .values()
          .put(
              column.getColumnId(),
              values.isEmpty()
                  ? null
                  : switch (column.getAggregation()) {
                    case SUM -> values.stream().mapToLong(Long.class::cast).sum();
                    case MIN -> Collections.min(values, Values::compare);
                    case MAX -> Collections.max(values, Values::compare);
                    case REPLACE_IF_NOT_NULL -> values.getLast();
                    case REPLACE, NO_AGGREGATION, UNRECOGNIZED -> written.getValue(column);
                  });
    }
    return folded;
  }

  private boolean isDeleted(Row row) {
    return schema.hasDeleteMarkerColumnId()
        && Objects.equals(row.values().get(schema.getDeleteMarkerColumnId()), true);
  }

  private static boolean satisfiesCondition(Row row, DeleteCondition condition) {
    Object value = row.getValue(condition.getColumn());
    if (value == null) {
      return condition.getOperator() == DeleteCondition.Operator.IS_NULL;
    }
    List<Integer> signs =
        condition.getValuesList().stream()
            .map(
                literal ->
                    Integer.signum(
                        Values.compare(
                            value, Values.fromLiteral(literal, condition.getColumn().getType()))))
            .toList();
    return switch (condition.getOperator()) {
      case EQUAL, IN -> signs.contains(0);
      case NOT_EQUAL, NOT_IN -> !signs.contains(0);
      case LESS -> signs.contains(-1);
      case LESS_OR_EQUAL -> !signs.contains(1);
      case GREATER -> signs.contains(1);
      case GREATER_OR_EQUAL -> !signs.contains(-1);
      case IS_NOT_NULL -> true;
      case IS_NULL, OPERATOR_UNSPECIFIED, UNRECOGNIZED -> false;
    };
  }
}
