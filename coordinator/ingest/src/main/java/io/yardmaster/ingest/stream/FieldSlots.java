package io.yardmaster.ingest.stream;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.stream.ExpressionBinder.Binding;
import io.yardmaster.ingest.stream.ExpressionBinder.Field;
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
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The names that the headers of one load define. A <i>slot</i> is an input field or a derived one;
 * a column takes the last slot with its name.
 */
final class FieldSlots {
  private final Table table;
  private final StreamLoadOptions options;
  private final ExpressionBinder binder;
  private final int fieldCount;
  private final List<Field> slots = new ArrayList<>();
  private final Map<String, Integer> slotsByName = new LinkedHashMap<>();
  private final List<HeaderExpression> derivedFields = new ArrayList<>();
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<Integer> columnSlots = new ArrayList<>();
  private final BitSet usedSlots = new BitSet();

  FieldSlots(
      Table table, StreamLoadOptions options, ExpressionBinder binder, List<String> fieldNames) {
    this.table = table;
    this.options = options;
    this.binder = binder;
    fieldCount = fieldNames.size();
    MappingOptions mapping = options.mapping();
    Set<String> assignedNames =
        mapping.columns().stream()
            .filter(item -> item.expression() != null)
            .map(item -> toKey(item.name()))
            .collect(Collectors.toSet());
    for (String name : fieldNames) {
      addInputField(name, assignedNames.contains(toKey(name)) ? null : findColumnType(name));
    }
    for (ColumnItem item : mapping.columns()) {
      String sql = item.expression();
      if (sql != null) {
        addDerivedField(
            item.name(),
            bindExpression("columns", sql, findColumnType(item.name()), options.strict()));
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
  }

  int getSlotCount() {
    return slots.size();
  }

  /** The input fields have the first slots, and the derived fields the next ones. */
  int getFieldCount() {
    return fieldCount;
  }

  List<HeaderExpression> getDerivedFields() {
    return derivedFields;
  }

  /** Returns the table columns that have a slot. */
  List<ColumnDefinition> getColumns() {
    return columns;
  }

  /** Returns the slot of each of {@link #getColumns}. */
  List<Integer> getColumnSlots() {
    return columnSlots;
  }

  /** Returns the last slot with each name, which is in lower case. */
  Map<String, Integer> getSlotsByName() {
    return slotsByName;
  }

  String getName(int slot) {
    return slots.get(slot).name();
  }

  /** Returns whether a column or an expression reads {@code slot}. */
  boolean isUsed(int slot) {
    return usedSlots.get(slot);
  }

  /** Returns the first slot that has the value of {@code slot}. */
  int findCopiedSlot(int slot) {
    return findExpression(slot)
        .filter(HeaderExpression::isCopy)
        .map(copy -> findCopiedSlot(copy.getInputSlots().findFirst().orElseThrow()))
        .orElse(slot);
  }

  Optional<HeaderExpression> findExpression(int slot) {
    return slot >= fieldCount && slot < fieldCount + derivedFields.size()
        ? Optional.of(derivedFields.get(slot - fieldCount))
        : Optional.empty();
  }

  int findMarkerSlot() {
    return table.definition().hasDeleteMarkerColumnId()
        ? findSlot(table.definition().getDeleteMarkerColumnId())
        : -1;
  }

  /** Adds {@code slot}, unless it is -1, and the slots that it is derived from. */
  void addSources(int slot, BitSet sources) {
    if (slot >= 0 && !sources.get(slot)) {
      sources.set(slot);
      findExpression(slot)
          .ifPresent(field -> field.getInputSlots().forEach(input -> addSources(input, sources)));
    }
  }

  private void addInputField(String name, @Nullable DataType columnType) {
    if (slotsByName.containsKey(toKey(name)) && table.findColumn(name).isPresent()) {
      throw createError("The header columns lists %s twice".formatted(name));
    }
    addSlot(new Field(name, Types.STRING, columnType));
  }

  private void addDerivedField(String name, Binding binding) {
    Expr expression = binding.expression();
    derivedFields.add(compileExpression("column " + name, expression));
    addSlot(new Field(name, expression.type(), findColumnType(name), binding.sqlType()));
  }

  private void addSlot(Field field) {
    slotsByName.put(toKey(field.name()), slots.size());
    slots.add(field);
  }

  private void addDeleteMarker(String sql) {
    if (!table.definition().hasDeleteMarkerColumnId()) {
      throw createError("The header merge_type can delete only from a UNIQUE KEY table");
    }
    Expr condition = bindExpression("delete", sql, Types.BOOLEAN, options.strict()).expression();
    addDerivedField(
        getColumnName(table.definition().getDeleteMarkerColumnId()),
        new Binding(condition.castTo(Types.BOOLEAN), Types.BOOLEAN));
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

  /** The condition sees the converted columns. A placeholder that it cannot convert is NULL. */
  HeaderExpression compileWhereCondition(String sql) {
    for (ColumnDefinition column :
        RowConverter.getWrittenColumns(table.definition(), columns, options.mapping().partial())) {
      DataType type = column.getColumn().getType();
      addSlot(new Field(column.getName(), type, type));
    }
    Expr condition = bindExpression("where", sql, Types.BOOLEAN, /* strict= */ false).expression();
    return compileExpression("the header where", condition.castTo(Types.BOOLEAN));
  }

  private Binding bindExpression(
      String header, String sql, @Nullable DataType targetType, boolean strict) {
    List<Integer> visibleSlots = List.copyOf(slotsByName.values());
    List<Field> visibleFields = visibleSlots.stream().map(slots::get).toList();
    try {
      Binding binding =
          binder.bindExpression(sql, visibleFields, targetType, options.timeZone(), strict);
      Expr expression =
          binding
              .expression()
              .replaceColumns(
                  reference -> {
                    int slot = visibleSlots.get(reference.index());
                    usedSlots.set(slot);
                    return new Expr.ColumnReference(slot, reference.type());
                  });
      return new Binding(expression, binding.sqlType());
    } catch (YardmasterException e) {
      throw new YardmasterException(
          e.getCode(), "In the header %s: %s".formatted(header, e.getMessage()), e);
    }
  }

  private HeaderExpression compileExpression(String description, Expr expression) {
    return new HeaderExpression(
        description,
        expression,
        binder.getCompiler().compile(expression, slots.stream().map(Field::type).toList()));
  }

  int findSlot(int columnId) {
    return slotsByName.getOrDefault(toKey(getColumnName(columnId)), -1);
  }

  private @Nullable DataType findColumnType(String name) {
    return table.findColumn(name).map(column -> column.getColumn().getType()).orElse(null);
  }

  private String getColumnName(int columnId) {
    return table.getColumn(columnId).getName();
  }

  private static String toKey(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  static YardmasterException createError(String message) {
    return new YardmasterException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
