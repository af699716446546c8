package io.yardmaster.ingest.stream;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Maps the text fields of one Stream Load to table columns. A <i>slot</i> is an input field or a
 * derived one; a column takes the last slot with its name.
 */
final class ColumnMapping {
  private final Table table;
  private final StreamLoadOptions options;
  private final ExpressionBinder binder;
  private final InputFields fields;
  private final List<DataType> slotTypes = new ArrayList<>();
  private final Map<String, Integer> slotsByName = new LinkedHashMap<>();
  private final List<DerivedField> derivedFields = new ArrayList<>();
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<Integer> columnSlots = new ArrayList<>();
  private final BitSet usedSlots = new BitSet();
  private final @Nullable Evaluator whereCondition;

  ColumnMapping(Table table, StreamLoadOptions options, ExpressionBinder binder) {
    this.table = table;
    this.options = options;
    this.binder = binder;
    MappingOptions mapping = options.mapping();
    fields = listFields(table, mapping);
    fields.names().forEach(this::addInputField);
    for (ColumnItem item : mapping.columns()) {
      String sql = item.expression();
      if (sql != null) {
        addDerivedField(item.name(), bindExpression("columns", sql));
      }
    }
    mapping.deleteCondition().ifPresent(this::addDeleteMarker);
    mapping.sequenceField().ifPresent(this::addSequence);
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      Integer slot = slotsByName.get(toKey(column.getName()));
      if (slot != null) {
        columns.add(column);
        columnSlots.add(slot);
        usedSlots.set(slot);
      }
    }
    whereCondition = mapping.whereCondition().map(this::compileWhereCondition).orElse(null);
    checkDerivedFieldsUsed();
  }

  InputFields getFields() {
    return fields;
  }

  /** Returns the table columns that the load supplies. */
  List<ColumnDefinition> getColumns() {
    return columns;
  }

  /** Returns the column that takes the field's value unchanged, and so lends it its default. */
  Optional<ColumnDefinition> findColumnOfField(int fieldIndex) {
    int index = columnSlots.indexOf(fieldIndex);
    return index < 0 ? Optional.empty() : Optional.of(columns.get(index));
  }

  /** Adds rows of input fields to {@code load}. Returns how many the header where removed. */
  int appendRows(Batch fieldRows, RowSelection selection, Load load) {
    Vector[] slots = new Vector[fieldRows.getColumnCount() + derivedFields.size()];
    Batch slotRows = Batch.createLazy(fieldRows.getRowCount(), slots.length, slot -> slots[slot]);
    for (int slot = 0; slot < slots.length; slot++) {
      int derivedIndex = slot - fieldRows.getColumnCount();
      slots[slot] =
          derivedIndex < 0
              ? fieldRows.getColumn(slot)
              : derivedFields.get(derivedIndex).evaluateRows(slotRows, selection);
    }
    Batch converted = load.convertRows(slotRows.selectColumns(columnSlots), selection);
    int unselectedCount = 0;
    if (whereCondition != null) {
      Vector matches = whereCondition.evaluate(slotRows.appendColumns(converted));
      for (int row = 0; row < matches.size(); row++) {
        if (!matches.getBoolean(row) && selection.isSelected(row)) {
          selection.removeRow(row);
          unselectedCount++;
        }
      }
    }
    load.appendConvertedRows(converted, selection);
    return unselectedCount;
  }

  private static InputFields listFields(Table table, MappingOptions mapping) {
    List<String> names = new ArrayList<>();
    for (ColumnItem item : mapping.columns()) {
      if (item.expression() == null) {
        names.add(item.name());
      }
    }
    if (!names.isEmpty()) {
      return new InputFields(names, /* explicit= */ true);
    }
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      if (!column.getHidden()) {
        names.add(column.getName());
      }
    }
    // Flink names the delete marker for every table, and sends it only to those that have one.
    for (String name : mapping.hiddenColumns()) {
      table.findColumn(name).filter(ColumnDefinition::getHidden).ifPresent(_ -> names.add(name));
    }
    return new InputFields(names, /* explicit= */ false);
  }

  private void addInputField(String name) {
    if (slotsByName.containsKey(toKey(name)) && table.findColumn(name).isPresent()) {
      throw createError("The header columns lists %s twice".formatted(name));
    }
    addSlot(name, Types.STRING);
  }

  private void addDerivedField(String name, Expr expression) {
    derivedFields.add(
        new DerivedField(name, expression, this::compileExpression, options.strict()));
    addSlot(name, expression.type());
  }

  private void addSlot(String name, DataType type) {
    slotsByName.put(toKey(name), slotTypes.size());
    slotTypes.add(type);
  }

  private void addDeleteMarker(String sql) {
    if (!table.definition().hasDeleteMarkerColumnId()) {
      throw createError("The header merge_type can delete only from a UNIQUE KEY table");
    }
    addDerivedField(
        getColumnName(table.definition().getDeleteMarkerColumnId()),
        bindExpression("delete", sql).castTo(Types.BOOLEAN));
  }

  private void addSequence(String fieldName) {
    Integer slot = slotsByName.get(toKey(fieldName));
    if (slot == null || !table.definition().hasSequenceColumnId()) {
      throw createError(
          "The header function_column.sequence_col:%s needs such a field, and a table with a sequence column"
              .formatted(fieldName));
    }
    String columnName = getColumnName(table.definition().getSequenceColumnId());
    if (!columnName.equalsIgnoreCase(fieldName)
        && !table.findColumn(columnName).orElseThrow().getHidden()) {
      throw createError(
          "The header function_column.sequence_col:%s differs from the table's sequence column %s"
              .formatted(fieldName, columnName));
    }
    slotsByName.put(toKey(columnName), slot);
  }

  /** The condition sees the converted columns, so that it compares numbers and not their text. */
  private Evaluator compileWhereCondition(String sql) {
    for (ColumnDefinition column :
        RowConverter.getWrittenColumns(table.definition(), columns, options.mapping().partial())) {
      addSlot(column.getName(), column.getColumn().getType());
    }
    return compileExpression(bindExpression("where", sql).castTo(Types.BOOLEAN));
  }

  /** An unused input field is a placeholder, but an unused derived one is a misspelled column. */
  private void checkDerivedFieldsUsed() {
    if (columns.isEmpty()) {
      throw createError("The header columns names no column of table '%s'".formatted(table.name()));
    }
    int fieldCount = fields.names().size();
    slotsByName.forEach(
        (name, slot) -> {
          if (slot >= fieldCount
              && slot < fieldCount + derivedFields.size()
              && !usedSlots.get(slot)) {
            throw createError("The header columns assigns to the unknown column " + name);
          }
        });
  }

  private Expr bindExpression(String header, String sql) {
    List<Integer> slots = List.copyOf(slotsByName.values());
    try {
      return binder
          .bindExpression(
              sql,
              List.copyOf(slotsByName.keySet()),
              Types.select(slotTypes, slots),
              options.timeZone())
          .replaceColumns(
              reference -> {
                int slot = slots.get(reference.index());
                usedSlots.set(slot);
                return new Expr.ColumnReference(slot, reference.type());
              });
    } catch (YardmasterException e) {
      throw new YardmasterException(
          e.getCode(), "In the header %s: %s".formatted(header, e.getMessage()), e);
    }
  }

  private Evaluator compileExpression(Expr expression) {
    return binder.getCompiler().compile(expression, List.copyOf(slotTypes));
  }

  private String getColumnName(int columnId) {
    return table.getColumn(columnId).getName();
  }

  private static String toKey(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  private static YardmasterException createError(String message) {
    return new YardmasterException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
