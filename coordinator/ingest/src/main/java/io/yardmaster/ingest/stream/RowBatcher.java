package io.yardmaster.ingest.stream;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.format.MultilineRecords;
import io.yardmaster.ingest.format.RowConsumer;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Collects the text rows of one Stream Load in blocks, and passes them to the load in order. */
final class RowBatcher implements RowConsumer {
  private final @Nullable ColumnChanges columnChanges;
  private final Load load;
  private final StreamLoadOptions options;
  private final RowReport report;
  private final int maxBlockRowCount;
  private final MissingKeyCheck missingKeys;
  private final BlockPipeline pipeline;

  /** Whether a delete marker can follow its row, so that a full block waits for the next row. */
  private final boolean mayHaveTrailingMarker;

  /** The fields with a value whose text would differ for another kind of column. */
  private final BitSet reformattedFields = new BitSet(0);

  /** The columns whose kind has changed since the reader got their fields, as they were then. */
  private final Map<Integer, ColumnDefinition> retargetedColumnsByField = new HashMap<>();

  private ColumnMapping mapping;
  private FieldDefaults defaults;
  private InputBlock block;
  private boolean hasNulledValue;
  private long inputRowCount;
  private long lastStoredRowIndex = -1;

  /** {@code columnChanges} is null if DDL cannot change which column a field belongs to. */
  RowBatcher(
      ColumnMapping mapping,
      @Nullable ColumnChanges columnChanges,
      Load load,
      StreamLoadOptions options,
      RowReport report,
      Executor workers) {
    this.columnChanges = columnChanges;
    this.mapping = mapping;
    this.load = load;
    this.options = options;
    this.report = report;
    maxBlockRowCount = load.getMaxBatchRowCount();
    defaults = new FieldDefaults(mapping, load.getStartTime(), options.timeZone());
    missingKeys = new MissingKeyCheck(mapping, defaults, options.format());
    mayHaveTrailingMarker =
        options.format() instanceof InputFormat.Json json && !json.root().steps().isEmpty();
    pipeline = new BlockPipeline(load, workers, this::appendBlock);
    block = new InputBlock(mapping);
  }

  @Override
  public Optional<ResolvedField> resolveKey(String key) {
    if (columnChanges == null) {
      return Optional.empty();
    }
    ColumnDefinition column = columnChanges.resolveKey(key).orElse(null);
    if (column == null) {
      return Optional.empty();
    }
    columnChanges.checkMappedNames(mapping.getTable());
    if (mapping.findFieldIndex(column) < 0) {
      flushRows();
      if (!load.canChangeColumns()) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Column %s was added after the load had written rows without it. Retry the load"
                .formatted(column.getName()));
      }
      mapping = mapping.withColumn(column);
      load.changeColumns(mapping.getTable(), mapping.getColumns());
      defaults = new FieldDefaults(mapping, load.getStartTime(), options.timeZone());
      block = new InputBlock(mapping);
    }
    return Optional.of(
        new ResolvedField(
            mapping.getFields(),
            mapping.findFieldIndex(column),
            !column.getName().equalsIgnoreCase(key)));
  }

  @Override
  public List<Integer> findMissingKeyFields(TextRow row) {
    return missingKeys.findMissingKeyFields(row);
  }

  @Override
  public boolean hasTypedValues(List<@Nullable String> valuesByField) {
    return mapping.hasTypedValues(valuesByField);
  }

  @Override
  public void acceptRow(long lineNumber, TextRow row) {
    missingKeys.checkRow(lineNumber, row);
    flushFullBlock();
    int fieldCount = mapping.getFields().names().size();
    for (int field = 0; row.getLength() > Types.MAX_STRING_BYTES && field < fieldCount; field++) {
      if (rejectOversizedValue(lineNumber, row, field, row.getValueLength(field))) {
        return;
      }
    }
    List<byte @Nullable []> variantValues =
        mapping.getFieldVariants().isEmpty() ? List.of() : new ArrayList<>();
    for (int index = 0; index < mapping.getFieldVariants().size(); index++) {
      ColumnMapping.FieldVariant variant = mapping.getFieldVariants().get(index);
      int field = variant.fieldIndex();
      byte[] value =
          row.isPresent(field) ? row.formatValue(field, variant.target()) : defaults.getText(field);
      if (value != null && rejectOversizedValue(lineNumber, row, field, value.length)) {
        return;
      }
      variantValues.add(value);
    }
    block.appendRow(inputRowCount++, lineNumber, row);
    if (!row.isComplete()) {
      defaults.completeLastRow(row, block);
    }
    for (int index = 0; index < variantValues.size(); index++) {
      block.texts.setValue(fieldCount + index, variantValues.get(index));
    }
    report.countRow();
    if (!mayHaveTrailingMarker) {
      flushFullBlock();
    }
  }

  @Override
  public void markLastRowsDeleted(long rowCount, String marker) {
    long firstRowIndex = inputRowCount - rowCount;
    pipeline.consumePendingBlocks();
    if (lastStoredRowIndex >= firstRowIndex) {
      // A flushed row can no longer be filtered.
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "For each of the %d rows of an array at json_root, %s"
              .formatted(rowCount, InputFields.describeIgnoredDeletion(marker)));
    }
    block.markRowsDeleted(firstRowIndex, marker);
  }

  @Override
  public void markFieldReformatted(int fieldIndex) {
    reformattedFields.set(fieldIndex);
  }

  @Override
  public void declareDeleteMarker(int fieldIndex) {
    mapping.declareDeleteMarker(fieldIndex);
  }

  @Override
  public boolean treatsMarkerAsData(int fieldIndex) {
    return mapping.treatsMarkerAsData(fieldIndex);
  }

  @Override
  public void rejectRow(long lineNumber, String reason, String rowText) {
    report.countRow();
    block.appendRejection(inputRowCount++, lineNumber, reason, rowText);
    if (options.maxFilterRatio() == 0) {
      flushRows();
    } else if (block.getByteCount() >= BlockPipeline.MAX_REUSED_BLOCK_BYTES) {
      flushFullBlock();
    }
  }

  /** See {@link MissingKeyCheck#assumeEarlierRows}. */
  void assumeEarlierRows() {
    missingKeys.assumeEarlierRows();
  }

  /** Passes on the blocks that workers hold. The reader may be within a row. */
  void releaseSpareMemory() {
    pipeline.releaseMemory();
    block.texts.trimArrays();
  }

  /** Passes the last rows on, and throws if too many rows were rejected. */
  void finishRows() {
    if (columnChanges != null) {
      columnChanges.checkMappedNames(mapping.getTable());
      columnChanges.checkIgnoredKeys(mapping.getTable());
      followModifiedColumns();
      retargetedColumnsByField.forEach(
          (field, column) -> {
            if (reformattedFields.get(field)) {
              throw ColumnChanges.createTypeConflict(column);
            }
          });
    }
    pipeline.consumeThrough(block);
    if (columnChanges != null) {
      // An expression is cast to its column's type, which can give NULL too.
      columnChanges.checkPrecisions(
          mapping.getTable(), hasNulledValue || mapping.hasDerivedFields());
    }
    report.checkFilterRatio(options.maxFilterRatio());
    missingKeys.checkAllRows();
  }

  /** Rejects the row and returns true if {@code length} exceeds the size limit of a string. */
  private boolean rejectOversizedValue(long lineNumber, TextRow row, int field, int length) {
    if (length <= Types.MAX_STRING_BYTES) {
      return false;
    }
    String reason =
        "column %s has a value of over %d bytes"
            .formatted(mapping.getFields().names().get(field), Types.MAX_STRING_BYTES);
    MultilineRecords.requireSingleRow(lineNumber, row.getAbsorbedLineCount(), reason);
    rejectRow(lineNumber, reason, String.valueOf(row.getValue(field)));
    return true;
  }

  private void flushFullBlock() {
    if (block.texts.getRowCount() == maxBlockRowCount
        || block.getByteCount() >= BlockPipeline.BLOCK_BYTES) {
      followModifiedColumns();
      pipeline.submitBlock(block);
      block = pipeline.takeEmptyBlock(mapping);
      RequestControl.checkCurrent();
    }
  }

  /** Lets {@link #block} and all later rows have the types that MODIFY COLUMN has set. */
  private void followModifiedColumns() {
    if (columnChanges == null || !load.canChangeColumns()) {
      return;
    }
    Table table = columnChanges.findModifiedTable(mapping.getTable()).orElse(null);
    if (table == null) {
      return;
    }
    pipeline.consumePendingBlocks();
    ColumnMapping modified = mapping.withTypes(table);
    if (!load.canChangeColumns()
        || !modified.getFieldVariants().equals(mapping.getFieldVariants())) {
      return;
    }
    for (int field = 0; field < mapping.getFields().names().size(); field++) {
      if (modified.getFields().targets().get(field) != mapping.getFields().targets().get(field)) {
        retargetedColumnsByField.putIfAbsent(
            field,
            mapping.getTable().findColumn(mapping.getFields().names().get(field)).orElseThrow());
      }
    }
    mapping = modified;
    block.mapping = modified;
    defaults = new FieldDefaults(mapping, load.getStartTime(), options.timeZone());
    load.changeColumns(table, mapping.getColumns());
  }

  private void flushRows() {
    followModifiedColumns();
    pipeline.consumeThrough(block);
    block = pipeline.takeEmptyBlock(mapping);
  }

  private void appendBlock(ConvertedBlock converted) {
    load.appendConvertedRows(converted.rows(), converted.selection());
    hasNulledValue |= converted.selection().hasNulledValue();
    report.countUnselected(converted.unselectedCount());
    for (int row = converted.rows().getRowCount() - 1; mayHaveTrailingMarker && row >= 0; row--) {
      if (converted.selection().isSelected(row) && !converted.isDeletion().test(row)) {
        lastStoredRowIndex = converted.input().getInputRowIndex(row);
        break;
      }
    }
    for (InputBlock.Rejection rejection : converted.input().sortRejections()) {
      if (columnChanges != null) {
        columnChanges.checkRejection(mapping.getTable());
      }
      report.recordRejection(rejection.lineNumber(), rejection.reason(), rejection.rowText());
    }
    if (options.maxFilterRatio() == 0) {
      report.checkFilterRatio(0);
    }
  }
}
