package io.yardmaster.ingest.stream;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.row.InputColumn;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.KeyModel;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Maps the text fields of one Stream Load to table columns, through its {@link FieldSlots}. */
final class ColumnMapping {
  /**
   * A JSON field that the column at {@code columnIndex} of {@link #getColumns} copies, and whose
   * text for that column's {@code target} can differ from the text that its other readers get.
   */
  record FieldVariant(int fieldIndex, Target target, int columnIndex) {}

  private final Table table;
  private final StreamLoadOptions options;
  private final ExpressionBinder binder;
  private final InputFields fields;
  private final List<FieldVariant> fieldVariants;
  private final FieldSlots slots;
  private final int fieldCount;
  private final List<HeaderExpression> derivedFields;
  private final List<ColumnDefinition> columns;
  private final List<Integer> columnSlots;
  private final DeleteMarkers markers;
  private final @Nullable HeaderExpression whereCondition;

  /** The slot of the table's sequence column, or -1. */
  private final int sequenceSlot;

  /** {@link #sequenceSlot} and the slots that it is derived from. */
  private final BitSet sequenceSources = new BitSet();

  ColumnMapping(Table table, StreamLoadOptions options, ExpressionBinder binder) {
    this(table, options, binder, FieldNames.of(table, options));
  }

  private ColumnMapping(
      Table table, StreamLoadOptions options, ExpressionBinder binder, FieldNames fieldNames) {
    this.table = table;
    this.options = options;
    this.binder = binder;
    slots = new FieldSlots(table, options, binder, fieldNames.names());
    fieldCount = slots.getFieldCount();
    derivedFields = slots.getDerivedFields();
    columns = slots.getColumns();
    columnSlots = slots.getColumnSlots();
    sequenceSlot =
        table.definition().hasSequenceColumnId()
            ? slots.findSlot(table.definition().getSequenceColumnId())
            : -1;
    slots.addSources(sequenceSlot, sequenceSources);
    markers = new DeleteMarkers(table, options, slots);
    whereCondition =
        options.mapping().whereCondition().map(slots::compileWhereCondition).orElse(null);
    FieldTargets targets = new FieldTargets(table, options.format(), slots, whereCondition);
    fields = targets.describeFields(fieldNames);
    fieldVariants = targets.findFieldVariants(fields);
    new MappingCheck(table, options, slots, markers).checkMapping();
  }

  /** Returns this mapping with {@code column} as the last column and the last field. */
  ColumnMapping withColumn(ColumnDefinition column) {
    List<String> names = new ArrayList<>(fields.names());
    names.add(column.getName());
    return new ColumnMapping(
        table.withDefinition(table.definition().toBuilder().addColumns(column).build()),
        options,
        binder,
        new FieldNames(names, fields.explicit()));
  }

  /** Returns this mapping for {@code modifiedTable}, which differs only in its columns' types. */
  ColumnMapping withTypes(Table modifiedTable) {
    return new ColumnMapping(
        modifiedTable, options, binder, new FieldNames(fields.names(), fields.explicit()));
  }

  /** Returns the table, with the name that each column had when it was mapped. */
  Table getTable() {
    return table;
  }

  /** Returns the index of the field that has the column's name, or -1. */
  int findFieldIndex(ColumnDefinition target) {
    int originalId = StoredColumns.getOriginalId(target.getColumn());
    return columns.stream()
        .filter(column -> StoredColumns.getOriginalId(column.getColumn()) == originalId)
        .mapToInt(column -> fields.names().indexOf(column.getName()))
        .findFirst()
        .orElse(-1);
  }

  boolean hasDerivedFields() {
    return !derivedFields.isEmpty();
  }

  InputFields getFields() {
    return fields;
  }

  List<FieldVariant> getFieldVariants() {
    return fieldVariants;
  }

  /** Returns the table columns that the load supplies. */
  List<ColumnDefinition> getColumns() {
    return columns;
  }

  /** Returns the column whose default replaces the field in a row that lacks it. */
  Optional<ColumnDefinition> findDefaultSource(int fieldIndex) {
    int index = columnSlots.indexOf(fieldIndex);
    return index < 0
        ? Optional.empty()
        : Optional.of(columns.get(index))
            .filter(column -> fieldIndex != sequenceSlot || column.getDefaultCurrentTimestamp());
  }

  /** Returns the input fields that the nullable columns of a UNIQUE key copy. */
  List<Integer> findNullableKeyFields() {
    TableDefinition definition = table.definition();
    return definition.getColumnsList().stream()
        .limit(definition.getKeyModel() == KeyModel.UNIQUE ? definition.getKeyColumnCount() : 0)
        .filter(key -> key.getColumn().getNullable())
        .map(key -> slots.findCopiedSlot(slots.findSlot(key.getColumn().getColumnId())))
        .filter(slot -> slot >= 0 && slot < fieldCount)
        .toList();
  }

  void declareDeleteMarker(int fieldIndex) {
    markers.declareMarker(fieldIndex);
  }

  /** Returns whether a column stores the field, or the table takes no deletions. */
  boolean treatsMarkerAsData(int fieldIndex) {
    return columnSlots.contains(fieldIndex) || !table.definition().hasDeleteMarkerColumnId();
  }

  boolean isSequenceSource(int fieldIndex) {
    return sequenceSources.get(fieldIndex);
  }

  /** Returns whether the fields that numeric or time columns store fit them, and one exists. */
  boolean hasTypedValues(List<@Nullable String> valuesByField) {
    boolean hasTypedValue = false;
    for (int index = 0; index < columns.size(); index++) {
      int slot = slots.findCopiedSlot(columnSlots.get(index));
      String text = slot < fieldCount ? valuesByField.get(slot) : null;
      ColumnDefinition column = columns.get(index);
      if (text != null && !text.isEmpty() && FieldTargets.getTarget(column) == Target.OTHER) {
        if (ColumnValues.convertValue(text, Types.STRING, column, options.timeZone()) == null) {
          return false;
        }
        hasTypedValue = true;
      }
    }
    return hasTypedValue;
  }

  /** Evaluates the expressions of the headers columns and delete, on the load's thread. */
  EvaluatedBlock evaluateFields(InputBlock block) {
    int rowCount = block.texts.getRowCount();
    RowSelection selection = block.createSelection();
    Vector[] derivedValues = new Vector[derivedFields.size()];
    Batch slotRows =
        Batch.createLazy(
            rowCount,
            fieldCount + derivedValues.length,
            slot ->
                slot < fieldCount
                    ? block.texts.getColumn(slot).toVector()
                    : derivedValues[slot - fieldCount]);
    long byteCount = block.getByteCount();
    for (int index = 0; index < derivedValues.length; index++) {
      derivedValues[index] = derivedFields.get(index).evaluateRows(slotRows, selection);
      byteCount += (long) Long.BYTES * rowCount + derivedValues[index].sumStringLengths();
    }
    return new EvaluatedBlock(block, slotRows, selection, byteCount);
  }

  /** Returns the written columns. Several threads may call it at once, for different blocks. */
  Batch convertColumns(EvaluatedBlock evaluated, Load load) {
    InputBlock block = evaluated.input();
    Batch slotRows = evaluated.slotRows();
    List<InputColumn> columnValues = new ArrayList<>(columnSlots.size());
    for (int slot : columnSlots) {
      columnValues.add(
          slot < fieldCount
              ? new InputColumn.Parsed(block.texts.getColumn(slot))
              : new InputColumn.Computed(slotRows.getColumn(slot)));
    }
    for (int index = 0; index < fieldVariants.size(); index++) {
      columnValues.set(
          fieldVariants.get(index).columnIndex(),
          new InputColumn.Parsed(block.texts.getColumn(fieldCount + index)));
    }
    return load.convertRows(slotRows.getRowCount(), columnValues, evaluated.selection());
  }

  /** Applies the header where and the checks that need {@code converted}, on the load's thread. */
  ConvertedBlock filterRows(EvaluatedBlock evaluated, Batch converted) {
    InputBlock block = evaluated.input();
    Batch slotRows = evaluated.slotRows();
    RowSelection selection = evaluated.selection();
    int unselectedCount = 0;
    if (whereCondition != null) {
      Vector matches = whereCondition.evaluateRows(slotRows.appendColumns(converted), selection);
      for (int row = 0; row < matches.size(); row++) {
        if (!matches.getBoolean(row) && selection.isSelected(row)) {
          selection.removeRow(row);
          unselectedCount++;
        }
      }
    }
    IntPredicate isDeletion = markers.createDeletionTest(converted);
    markers.rejectIgnoredDeletions(evaluated, isDeletion);
    // NULL is the lowest sequence value, so these rows would silently lose to the stored ones.
    block.unsequencedRows.stream()
        .filter(row -> slotRows.getColumn(sequenceSlot).isNull(row))
        .forEach(
            row ->
                selection.rejectRow(
                    row,
                    "the row lacks the table's sequence column " + slots.getName(sequenceSlot)));
    return new ConvertedBlock(block, converted, selection, unselectedCount, isDeletion);
  }
}
