package io.yardmaster.ingest.row;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.format.InvalidRowException;
import io.yardmaster.ingest.transaction.DeleteMarker;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.KeyModel;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Converts writes with the columns that a table had before a rewrite to those that it has after it.
 * Thread-safe.
 */
public final class RowTranslator {
  /** They identify a row of a table without key columns. */
  private static final int MIN_DESCRIBED_COLUMN_COUNT = 3;

  /**
   * One written column.
   *
   * @param inputIndex -1 for a column that the input lacks, which gets its default
   * @param converted its definition, if its values need a conversion
   */
  private record Output(Column column, int inputIndex, @Nullable ColumnDefinition converted) {}

  private final Table table;
  private final ZoneId timeZone;
  private final Map<Integer, ColumnDefinition> columnsByFormerId = new HashMap<>();
  private final List<Output> outputs = new ArrayList<>();
  private final WriteSchema schema;
  private final DeleteMarker marker;

  /** {@code table} has the definition after the rewrite. */
  public RowTranslator(Table table, WriteSchema input, ZoneId timeZone) {
    this.table = table;
    this.timeZone = timeZone;
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      column.getFormerIdsList().forEach(id -> columnsByFormerId.put(id, column));
    }
    Map<Integer, Output> outputsById = new LinkedHashMap<>();
    for (int index = 0; index < input.columns().size(); index++) {
      Column column = input.columns().get(index);
      ColumnDefinition converted = columnsByFormerId.get(column.getColumnId());
      Column written = converted == null ? column : converted.getColumn();
      outputsById.put(written.getColumnId(), new Output(written, index, converted));
    }
    for (Column key : table.getKeyColumns()) {
      Output output = outputsById.remove(key.getColumnId());
      outputs.add(output == null ? new Output(key, -1, null) : output);
    }
    outputs.addAll(outputsById.values());
    listMissingColumns(table, input)
        .forEach(column -> outputs.add(new Output(column.getColumn(), -1, column)));
    schema =
        new WriteSchema(
            table.databaseId(),
            table.id(),
            List.copyOf(Lists.transform(outputs, Output::column)),
            input.partial(),
            table.definition().getDistribution().getColumnIdsList());
    marker = DeleteMarker.of(table, input);
  }

  /**
   * Returns the value columns that were added after {@code input} began, and that a write can no
   * longer omit: they select the bucket, or a rewrite has made them NOT NULL without a default.
   */
  public static List<ColumnDefinition> listMissingColumns(Table table, WriteSchema input) {
    TableDefinition definition = table.definition();
    if (definition.getKeyModel() == KeyModel.UNIQUE) {
      return List.of(); // It allows neither change, and its writes may omit any value column.
    }
    List<Integer> distributionIds = definition.getDistribution().getColumnIdsList();
    List<Integer> inputIds = Lists.transform(input.columns(), Column::getColumnId);
    List<ColumnDefinition> missing = new ArrayList<>();
    for (ColumnDefinition candidate :
        Iterables.skip(definition.getColumnsList(), definition.getKeyColumnCount())) {
      Column column = candidate.getColumn();
      boolean isRequired =
          distributionIds.contains(column.getColumnId())
              || (candidate.getFormerIdsCount() > 0
                  && !column.getNullable()
                  && !column.hasDefaultValue());
      if (isRequired
          && !inputIds.contains(column.getColumnId())
          && !input.hasEarlierGeneration(column)
          && candidate.getFormerIdsList().stream().noneMatch(inputIds::contains)) {
        missing.add(candidate);
      }
    }
    return missing;
  }

  /** Returns whether a conversion keeps the order of any two values that stay different. */
  public static boolean preservesOrder(DataType from, DataType to) {
    return Types.isString(from) == Types.isString(to)
        && Types.isTemporal(from) == Types.isTemporal(to);
  }

  public WriteSchema getSchema() {
    return schema;
  }

  /** Throws {@code INVALID_DATA}, which names the row, for a value that does not fit. */
  public Batch translateRows(Batch rows) {
    Vector[] vectors = new Vector[outputs.size()];
    for (int index = 0; index < vectors.length; index++) {
      Output output = outputs.get(index);
      DataType type = output.column().getType();
      ColumnDefinition converted = output.converted();
      Vector values =
          output.inputIndex() < 0
              ? Vector.of(type, Values.fromLiteral(output.column().getDefaultValue(), type))
                  .repeat(0, rows.getRowCount())
              : rows.getColumn(output.inputIndex());
      vectors[index] = converted == null ? values : convertValues(converted, values, rows);
    }
    return Batch.of(rows.getRowCount(), vectors);
  }

  /** Returns the predicate that selects the same rows after their conversion, if there is one. */
  public Optional<DeletePredicate> translatePredicate(DeletePredicate predicate) {
    DeletePredicate.Builder result = predicate.toBuilder();
    for (DeleteCondition.Builder condition : result.getConditionsBuilderList()) {
      ColumnDefinition column = columnsByFormerId.get(condition.getColumn().getColumnId());
      // Rows that were copied after the column was dropped lack its values.
      if (column == null
          ? table.getColumns().stream()
              .noneMatch(other -> other.getColumnId() == condition.getColumn().getColumnId())
          : !tryTranslateCondition(condition, column)) {
        return Optional.empty();
      }
    }
    return Optional.of(result.build());
  }

  private boolean tryTranslateCondition(
      DeleteCondition.Builder condition, ColumnDefinition column) {
    DataType from = condition.getColumn().getType();
    DataType to = column.getColumn().getType();
    boolean comparesOrder =
        switch (condition.getOperator()) {
          case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
          default -> false;
        };
    if (!(mustBeLossless(column) || isAlwaysLossless(from, column))
        || (comparesOrder && !preservesOrder(from, to))) {
      return false;
    }
    for (int index = 0; index < condition.getValuesCount(); index++) {
      Object value = requireNonNull(Values.fromLiteral(condition.getValues(index), from));
      Object converted = ColumnValues.convertValue(value, from, column, timeZone);
      if (converted == null || !isReversible(value, from, converted, to)) {
        return false;
      }
      condition.setValues(index, Values.toLiteral(converted, to));
    }
    condition.setColumn(column.getColumn());
    return true;
  }

  private Vector convertValues(ColumnDefinition column, Vector values, Batch rows) {
    boolean mustBeLossless = mustBeLossless(column);
    RowSelection selection =
        new RowSelection(
            (row, reason) -> {
              // A deletion takes effect only by its key and its sequence value.
              if (mustBeLossless || marker.index() < 0 || !marker.isSet(rows, row)) {
                throw new YardmasterException(
                    ErrorCode.INVALID_DATA,
                    "In the row with %s, %s".formatted(describeRow(rows, row), reason));
              }
            });
    Vector converted =
        new ColumnConverter(column, timeZone, /* strict= */ true)
            .convertValues(new InputColumn.Computed(values), selection, _ -> false);
    DataType from = values.getType();
    if (isAlwaysLossless(from, column) || !(mustBeLossless || converted.mayHaveNulls())) {
      return converted;
    }
    for (int row = 0; row < values.size(); row++) {
      // A load takes the empty string for NULL, but a stored one is a value.
      if (!values.isNull(row)
          && (converted.isNull(row)
              || (mustBeLossless
                  && !isReversible(
                      requireNonNull(values.getObject(row)),
                      from,
                      requireNonNull(converted.getObject(row)),
                      converted.getType())))) {
        selection.rejectRow(
            row,
            "column %s of type %s cannot hold the value '%s' exactly"
                .formatted(
                    column.getName(),
                    column.getDeclaredType(),
                    InvalidRowException.abbreviateText(String.valueOf(values.getText(row)))));
      }
    }
    return converted;
  }

  /** Otherwise two keys could merge, or two sequence values become equal. */
  private boolean mustBeLossless(ColumnDefinition column) {
    TableDefinition definition = table.definition();
    int columnId = column.getColumn().getColumnId();
    return definition.getKeyModel() != KeyModel.DUPLICATE
        && (table.getColumnIndex(columnId) < definition.getKeyColumnCount()
            || (definition.hasSequenceColumnId() && definition.getSequenceColumnId() == columnId));
  }

  /** Returns whether different values that fit {@code column} stay different. */
  private static boolean isAlwaysLossless(DataType from, ColumnDefinition column) {
    DataType to = column.getColumn().getType();
    return !ColumnValues.holdsJson(column)
        && (Types.isInteger(from)
            ? Types.isInteger(to) || Types.isDecimal(to) || Types.isString(to)
            : Types.isString(from) && Types.isString(to));
  }

  private boolean isReversible(Object value, DataType from, Object converted, DataType to) {
    ColumnDefinition.Builder original =
        ColumnDefinition.newBuilder()
            .setColumn(Column.newBuilder().setType(from))
            .setDatetimePrecision(6);
    return Values.compare(value, ColumnValues.convertValue(converted, to, original, timeZone)) == 0;
  }

  private String describeRow(Batch rows, int row) {
    int keyCount = table.definition().getKeyColumnCount();
    Map<Integer, String> names = new HashMap<>();
    table
        .definition()
        .getColumnsList()
        .forEach(column -> names.put(column.getColumn().getColumnId(), column.getName()));
    return outputs.stream()
        .limit(
            table.definition().getKeyModel() == KeyModel.DUPLICATE
                ? Math.max(keyCount, MIN_DESCRIBED_COLUMN_COUNT)
                : keyCount)
        .filter(
            output -> output.inputIndex() >= 0 && names.containsKey(output.column().getColumnId()))
        .map(
            output ->
                names.get(output.column().getColumnId())
                    + "="
                    + InvalidRowException.abbreviateText(
                        String.valueOf(rows.getColumn(output.inputIndex()).getText(row))))
        .collect(Collectors.joining(", "));
  }
}
