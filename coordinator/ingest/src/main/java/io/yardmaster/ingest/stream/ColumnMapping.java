package io.yardmaster.ingest.stream;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFields.Target;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.row.InputColumn;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.stream.ExpressionBinder.Binding;
import io.yardmaster.ingest.stream.ExpressionBinder.Field;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the text fields of one Stream Load to table columns. A <i>slot</i> is an input field or a
 * derived one; a column takes the last slot with its name.
 */
final class ColumnMapping {
  private static final CharMatcher QUOTES = CharMatcher.anyOf("\"'");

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
  private final List<Field> slots = new ArrayList<>();
  private final Map<String, Integer> slotsByName = new LinkedHashMap<>();
  private final List<HeaderExpression> derivedFields = new ArrayList<>();
  private final List<ColumnDefinition> columns = new ArrayList<>();
  private final List<Integer> columnSlots = new ArrayList<>();
  private final BitSet usedSlots = new BitSet();

  private final int fieldCount;

  /** The slots from which columns get their values, except the sources of the delete marker. */
  private final BitSet dataSources = new BitSet();

  /** The slots that an expression for the delete marker interprets, instead of copying them. */
  private final BitSet interpretedMarkerSources = new BitSet(0);

  /** The slot of the table's delete marker, or -1. */
  private final int markerSlot;

  /** The slots that can mark a row as deleted without deleting it. */
  private final List<Integer> ignoredMarkerSlots = new ArrayList<>();

  /** The index of the delete marker in a converted batch, or -1. */
  private final int convertedMarkerIndex;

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
    fieldCount = fieldNames.names().size();
    MappingOptions mapping = options.mapping();
    Set<String> assignedNames =
        mapping.columns().stream()
            .filter(item -> item.expression() != null)
            .map(item -> toKey(item.name()))
            .collect(Collectors.toSet());
    for (String name : fieldNames.names()) {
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
    markerSlot = findMarkerSlot();
    sequenceSlot =
        table.definition().hasSequenceColumnId()
            ? findSlot(table.definition().getSequenceColumnId())
            : -1;
    addSources(sequenceSlot, sequenceSources);
    convertedMarkerIndex =
        Iterables.indexOf(
            RowConverter.getWrittenColumns(table.definition(), columns, mapping.partial()),
            column ->
                table.definition().hasDeleteMarkerColumnId()
                    && column.getColumn().getColumnId()
                        == table.definition().getDeleteMarkerColumnId());
    findIgnoredMarkers();
    whereCondition = mapping.whereCondition().map(this::compileWhereCondition).orElse(null);
    fields = describeFields(fieldNames);
    fieldVariants = readsJson() ? findFieldVariants() : List.of();
    checkUnusedFields();
    checkOmittedColumns();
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
        .map(key -> findCopiedSlot(findSlot(key.getColumn().getColumnId())))
        .filter(slot -> slot >= 0 && slot < fieldCount)
        .toList();
  }

  /** A placeholder may discard a marker only if the marked row would overwrite no stored one. */
  void declareDeleteMarker(int fieldIndex) {
    if (!dataSources.get(fieldIndex) && table.definition().hasDeleteMarkerColumnId()) {
      ignoredMarkerSlots.add(fieldIndex);
    }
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
      int slot = findCopiedSlot(columnSlots.get(index));
      String text = slot < fieldCount ? valuesByField.get(slot) : null;
      ColumnDefinition column = columns.get(index);
      if (text != null && !text.isEmpty() && getTarget(column) == Target.OTHER) {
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
    int rowCount = converted.getRowCount();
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
    IntPredicate isDeletion =
        row ->
            convertedMarkerIndex >= 0 && converted.getColumn(convertedMarkerIndex).getBoolean(row);
    BiConsumer<Integer, String> requireDeletion =
        (row, marker) -> {
          if (!isDeletion.test(row)) {
            selection.rejectRow(row, InputFields.describeIgnoredDeletion(marker));
          }
        };
    block.unreadMarkersByRow.forEach(requireDeletion);
    for (int slot : ignoredMarkerSlots) {
      for (int row = 0; row < rowCount; row++) {
        String marker = Objects.toString(slotRows.getColumn(slot).getText(row), "");
        // An expression that expects a number can return NULL for a word, but can always read 1.
        boolean isInterpreted =
            interpretedMarkerSources.get(slot)
                && (!slotRows.getColumn(markerSlot).isNull(row) || marker.strip().equals("1"));
        if (!isInterpreted && InputFields.marksDeletion(marker)) {
          requireDeletion.accept(row, slots.get(slot).name());
        }
      }
    }
    // NULL is the lowest sequence value, so these rows would silently lose to the stored ones.
    block.unsequencedRows.stream()
        .filter(row -> slotRows.getColumn(sequenceSlot).isNull(row))
        .forEach(
            row ->
                selection.rejectRow(
                    row,
                    "the row lacks the table's sequence column " + slots.get(sequenceSlot).name()));
    return new ConvertedBlock(block, converted, selection, unselectedCount, isDeletion);
  }

  private boolean readsJson() {
    return options.format() instanceof InputFormat.Json;
  }

  private InputFields describeFields(FieldNames fieldNames) {
    // A field gets the target of the columns that copy it if all readers agree. Otherwise those
    // columns need a FieldVariant.
    Map<Integer, Target> targetsBySlot = new HashMap<>();
    for (int index = 0; readsJson() && index < columns.size(); index++) {
      targetsBySlot.merge(
          findCopiedSlot(columnSlots.get(index)),
          getTarget(columns.get(index)),
          (first, second) -> first == second ? first : Target.OTHER);
    }
    Stream.concat(
            derivedFields.stream().filter(field -> !field.isCopy()),
            Stream.ofNullable(whereCondition))
        .flatMapToInt(HeaderExpression::getInputSlots)
        .forEach(slot -> targetsBySlot.put(findCopiedSlot(slot), Target.OTHER));
    List<Target> targets = new ArrayList<>();
    for (int slot = 0; slot < fieldCount; slot++) {
      targets.add(
          table
              .findColumn(slots.get(slot).name())
              .map(ColumnMapping::getTarget)
              .orElse(targetsBySlot.getOrDefault(slot, Target.OTHER)));
    }
    return new InputFields(fieldNames.names(), fieldNames.explicit(), targets);
  }

  /** The field of a JSON column is a document, which other columns copy unchanged. */
  private List<FieldVariant> findFieldVariants() {
    List<FieldVariant> variants = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      int slot = findCopiedSlot(columnSlots.get(index));
      Target target = getTarget(columns.get(index));
      if (slot < fieldCount && target != Target.OTHER) {
        Target fieldTarget = fields.targets().get(slot);
        if (fieldTarget != target && fieldTarget != Target.JSON_COLUMN) {
          variants.add(new FieldVariant(slot, target, index));
        }
      }
    }
    return variants;
  }

  private static Target getTarget(ColumnDefinition column) {
    if (!column.getColumn().getType().equals(Types.STRING)) {
      return Target.OTHER;
    }
    return ColumnValues.holdsJson(column) ? Target.JSON_COLUMN : Target.TEXT_COLUMN;
  }

  /** Returns the first slot that has the value of {@code slot}. */
  private int findCopiedSlot(int slot) {
    return findExpression(slot)
        .filter(HeaderExpression::isCopy)
        .map(copy -> findCopiedSlot(copy.getInputSlots().findFirst().orElseThrow()))
        .orElse(slot);
  }

  private Optional<HeaderExpression> findExpression(int slot) {
    return slot >= fieldCount && slot < fieldCount + derivedFields.size()
        ? Optional.of(derivedFields.get(slot - fieldCount))
        : Optional.empty();
  }

  /** Runs before the header where is bound, because a filter on a marker deletes no row. */
  private void findIgnoredMarkers() {
    columnSlots.stream()
        .filter(slot -> slot != markerSlot)
        .forEach(slot -> addSources(slot, dataSources));
    findExpression(findCopiedSlot(markerSlot)).stream()
        .flatMapToInt(HeaderExpression::getInputSlots)
        .forEach(slot -> addSources(slot, interpretedMarkerSources));
    BitSet markerSources = new BitSet();
    addSources(markerSlot, markerSources);
    dataSources.andNot(markerSources);
    for (int slot = 0; slot < slots.size(); slot++) {
      // Without strict_mode, a marker that is no BOOLEAN becomes NULL.
      if (InputFields.isDeleteMarker(slots.get(slot).name())
          && !dataSources.get(slot)
          && (slot != markerSlot || !options.strict())) {
        ignoredMarkerSlots.add(slot);
      }
    }
  }

  private int findMarkerSlot() {
    return table.definition().hasDeleteMarkerColumnId()
        ? findSlot(table.definition().getDeleteMarkerColumnId())
        : -1;
  }

  /** Adds {@code slot}, unless it is -1, and the slots that it is derived from. */
  private void addSources(int slot, BitSet sources) {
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
  private HeaderExpression compileWhereCondition(String sql) {
    for (ColumnDefinition column :
        RowConverter.getWrittenColumns(table.definition(), columns, options.mapping().partial())) {
      DataType type = column.getColumn().getType();
      addSlot(new Field(column.getName(), type, type));
    }
    Expr condition = bindExpression("where", sql, Types.BOOLEAN, /* strict= */ false).expression();
    return compileExpression("the header where", condition.castTo(Types.BOOLEAN));
  }

  /** An unused input field is a placeholder, but an unused derived one is a misspelled column. */
  private void checkUnusedFields() {
    if (columns.isEmpty()) {
      throw createError("The header columns names no column of table '%s'".formatted(table.name()));
    }
    slotsByName.forEach(
        (name, slot) -> {
          if (slot >= fieldCount
              && slot < fieldCount + derivedFields.size()
              && !usedSlots.get(slot)) {
            throw createError("The header columns assigns to the unknown column " + name);
          }
          if (slot < fieldCount
              && !usedSlots.get(slot)
              && InputFields.isDeleteMarker(name)
              && table.definition().hasDeleteMarkerColumnId()
              && findMarkerSlot() < 0) {
            throw createError(
                "The header columns lists %1$s, which deletes no row; add __DORIS_DELETE_SIGN__=%1$s"
                    .formatted(name));
          }
        });
  }

  /** A misspelled name is a placeholder, and rows without their key would replace each other. */
  private void checkOmittedColumns() {
    TableDefinition definition = table.definition();
    List<String> placeholders =
        IntStream.range(0, fields.names().size())
            .filter(slot -> !usedSlots.get(slot) && !ignoredMarkerSlots.contains(slot))
            .mapToObj(fields.names()::get)
            .toList();
    List<ColumnDefinition> keys =
        definition.getColumnsList().subList(0, definition.getKeyColumnCount());
    if (definition.getKeyModel() != KeyModel.DUPLICATE
        && !options.mapping().partial()
        && (!placeholders.isEmpty() || Collections.disjoint(keys, columns))) {
      for (ColumnDefinition key : keys) {
        if (!columns.contains(key)
            && key.getColumn().getNullable()
            && RowConverter.getDefault(key, Instant.EPOCH, options.timeZone()) == null) {
          throw createError(
              "The header columns lacks the key column %1$s; list it, or assign %1$s=NULL"
                  .formatted(key.getName()));
        }
      }
    }
    for (String name : placeholders) {
      if (table
          .findColumn(QUOTES.trimFrom(name))
          .filter(column -> !columns.contains(column))
          .isPresent()) {
        throw createError(
            "The header columns has quotes around the column %s; use backticks or none"
                .formatted(name));
      }
    }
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

  private int findSlot(int columnId) {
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

  private static YardmasterException createError(String message) {
    return new YardmasterException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
