package io.yardmaster.storagenode.rowset;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import io.yardmaster.protocol.TypeKind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A validated {@link Schema} (R3). It checks the columns of writes and scans against itself. */
public record ReplicaSchema(
    ByteString encoding,
    Schema definition,
    KeyModel keyModel,
    ColumnList columns,
    int keyColumnCount,
    @Nullable Column deleteMarkerColumn,
    @Nullable Column sequenceColumn)
    implements Definition {

  static ReplicaSchema parse(ByteString encoding) throws InvalidProtocolBufferException {
    Schema definition = Schema.parseFrom(encoding);
    KeyModel keyModel = definition.getKeyModel();
    ColumnList columns = new ColumnList(definition.getColumnsList());
    int keyColumnCount = definition.getKeyColumnCount();
    if (keyModel == KeyModel.KEY_MODEL_UNSPECIFIED
        || keyModel == KeyModel.UNRECOGNIZED
        || keyColumnCount < (keyModel == KeyModel.DUPLICATE ? 0 : 1)
        || keyColumnCount > columns.size()) {
      throw EngineException.invalidArgument(
          "A schema of %d columns cannot have key_model=%s and key_column_count=%d"
              .formatted(columns.size(), keyModel, keyColumnCount));
    }
    boolean isUnique = keyModel == KeyModel.UNIQUE;
    if (definition.hasDeleteMarkerColumnId() != isUnique
        || (definition.hasSequenceColumnId() && !isUnique)) {
      throw EngineException.invalidArgument(
          "key_model=%s, but UNIQUE needs delete_marker_column_id, and only UNIQUE allows it or sequence_column_id"
              .formatted(keyModel));
    }
    Column marker =
        isUnique
            ? getValueColumn(
                definition,
                columns,
                "delete_marker_column_id",
                definition.getDeleteMarkerColumnId(),
                ReplicaSchema::isDeleteMarker)
            : null;
    Column sequence =
        definition.hasSequenceColumnId()
            ? getValueColumn(
                definition,
                columns,
                "sequence_column_id",
                definition.getSequenceColumnId(),
                column -> Types.isInteger(column.getType()) || Types.isTemporal(column.getType()))
            : null;
    ReplicaSchema schema =
        new ReplicaSchema(
            encoding, definition, keyModel, columns, keyColumnCount, marker, sequence);
    columns.asList().forEach(schema::checkColumn);
    return schema;
  }

  public List<Column> getKeyColumns() {
    return columns.asList().subList(0, keyColumnCount);
  }

  /** Returns true if {@code other} agrees in all that is fixed at creation (R5). */
  public boolean isCompatibleWith(ReplicaSchema other) {
    return keyModel == other.keyModel
        && getKeyColumns().equals(other.getKeyColumns())
        && Objects.equals(deleteMarkerColumn, other.deleteMarkerColumn)
        && Objects.equals(sequenceColumn, other.sequenceColumn);
  }

  /** Throws INVALID_ARGUMENT unless rows with {@code layout} can be written to this schema. */
  public void checkLayout(Layout layout) {
    if (layout.partial() && keyModel != KeyModel.UNIQUE) {
      throw EngineException.invalidArgument(
          "A partial write needs key_model=UNIQUE, not " + keyModel);
    }
    for (int index = 0; index < keyColumnCount; index++) {
      int columnId = columns.get(index).getColumnId();
      if (layout.columns().indexOf(columnId) != index) {
        throw EngineException.invalidArgument(
            "A write must list key column_id=%d at index %d".formatted(columnId, index));
      }
    }
    layout.columns().asList().forEach(this::checkColumn);
  }

  /** Throws INVALID_ARGUMENT unless {@code deletion} is valid for this schema (W5). */
  public void checkDeletion(Deletion deletion) {
    deletion.toExpression(
        column -> {
          checkColumn(new ColumnList(List.of(column)).get(0));
          if (keyModel != KeyModel.DUPLICATE && !isKey(column)) {
            throw EngineException.invalidArgument(
                "A delete predicate on key_model=%s cannot test value column_id=%d"
                    .formatted(keyModel, column.getColumnId()));
          }
          return 0;
        });
  }

  /** Throws INVALID_ARGUMENT if {@code column} contradicts this schema or its key model. */
  public void checkColumn(Column column) {
    int index = columns.indexOf(column.getColumnId());
    if (index >= 0) {
      checkUnchanged(columns.get(index), column);
    }
    boolean isAggregated = keyModel == KeyModel.AGGREGATE && !isKey(column);
    boolean isValid =
        switch (column.getAggregation()) {
          case NO_AGGREGATION -> !isAggregated;
          case SUM -> isAggregated && isSummable(column);
          case MIN, MAX, REPLACE, REPLACE_IF_NOT_NULL -> isAggregated;
          case UNRECOGNIZED -> false;
        };
    if (!isValid) {
      throw EngineException.invalidArgument(
          "aggregation=%s does not fit the role, type=%s or default of column_id=%d in key_model=%s"
              .formatted(
                  column.getAggregation(),
                  Types.format(column.getType()),
                  column.getColumnId(),
                  keyModel));
    }
  }

  /**
   * Throws INVALID_ARGUMENT if values stored as {@code stored} cannot be read as {@code column}.
   */
  public static void checkUnchanged(Column stored, Column column) {
    if (!stored.getType().equals(column.getType())
        || stored.getAggregationValue() != column.getAggregationValue()) {
      throw EngineException.invalidArgument(
          "column_id=%d has type=%s and aggregation=%s, expected %s and %s"
              .formatted(
                  column.getColumnId(),
                  Types.format(column.getType()),
                  column.getAggregation(),
                  Types.format(stored.getType()),
                  stored.getAggregation()));
    }
  }

  private boolean isKey(Column column) {
    int index = columns.indexOf(column.getColumnId());
    return index >= 0 && index < keyColumnCount;
  }

  private static Column getValueColumn(
      Schema definition,
      ColumnList columns,
      String fieldName,
      int columnId,
      Predicate<Column> isSuitable) {
    int index = columns.indexOf(columnId);
    if (index < definition.getKeyColumnCount() || !isSuitable.test(columns.get(index))) {
      throw EngineException.invalidArgument(
          "%s=%d names no value column of a suitable type and default"
              .formatted(fieldName, columnId));
    }
    return columns.get(index);
  }

  private static boolean isDeleteMarker(Column column) {
    return column.getType().getKind() == TypeKind.BOOLEAN
        && column.getDefaultValue().getIntegerValue() == 0;
  }

  private static boolean isSummable(Column column) {
    DataType type = column.getType();
    boolean hasNeutralDefault =
        !(ColumnList.getDefaultValue(column) instanceof Number number) || number.doubleValue() == 0;
    return hasNeutralDefault
        && (type.getKind() == TypeKind.BIGINT
            || type.getKind() == TypeKind.DOUBLE
            || type.getPrecision() == Types.MAX_DECIMAL_PRECISION);
  }
}
