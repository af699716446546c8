package io.yardmaster.ingest.stream;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.InputFields;
import io.yardmaster.ingest.format.InputFormat;
import io.yardmaster.ingest.format.MultilineRecords;
import io.yardmaster.ingest.format.RowConsumer;
import io.yardmaster.ingest.format.Text;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the text rows of one Stream Load in batches, and passes each batch to the load. */
final class RowBatcher implements RowConsumer {
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  private final @Nullable ColumnChanges columnChanges;
  private final Load load;
  private final StreamLoadOptions options;
  private final RowReport report;
  private final int maxBatchRowCount;
  private final List<Integer> nullableKeyFields;

  /** Whether a delete marker can follow its row, so that a full batch waits for the next row. */
  private final boolean mayHaveTrailingMarker;

  private final Map<Integer, Optional<Text>> defaultsByField = new HashMap<>();
  private final List<@Nullable Text> variantValues = new ArrayList<>();
  private final LongArrayList lineNumbers = new LongArrayList();

  /** For each row of the batch, its index among all accepted and rejected rows. */
  private final LongArrayList inputRowIndexes = new LongArrayList();

  private final BitSet unsequencedRows = new BitSet(0);
  private final Int2LongMap absorbedLineCountsByRow = new Int2LongOpenHashMap(0);
  private final Map<Integer, String> unreadDeleteMarkersByRow = new HashMap<>();
  private ColumnMapping mapping;
  private BatchBuilder batch;
  private long batchBytes;
  private long inputRowCount;
  private long lastStoredRowIndex = -1;

  /** {@code columnChanges} is null if DDL cannot change which column a field belongs to. */
  RowBatcher(
      ColumnMapping mapping,
      @Nullable ColumnChanges columnChanges,
      Load load,
      StreamLoadOptions options,
      RowReport report) {
    this.columnChanges = columnChanges;
    this.mapping = mapping;
    this.load = load;
    this.options = options;
    this.report = report;
    maxBatchRowCount = load.getMaxBatchRowCount();
    nullableKeyFields = mapping.findNullableKeyFields();
    mayHaveTrailingMarker =
        options.format() instanceof InputFormat.Json json && !json.root().steps().isEmpty();
    batch = new BatchBuilder(getBatchTypes());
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
    int columnId = column.getColumn().getColumnId();
    if (mapping.findFieldIndex(columnId) < 0) {
      flushRows();
      mapping = mapping.withColumn(column);
      load.addColumn(mapping.getTable(), column);
      startBatch();
    }
    return Optional.of(
        new ResolvedField(
            mapping.getFields(),
            mapping.findFieldIndex(columnId),
            !column.getName().equalsIgnoreCase(key)));
  }

  @Override
  public List<Integer> findMissingKeyFields(TextRow row) {
    for (int field : nullableKeyFields) {
      if (row.isPresent(field) || getDefault(field) != null) {
        return List.of();
      }
    }
    return nullableKeyFields;
  }

  /** All CSV rows have the same fields, so without a key each would replace the previous one. */
  private void checkHeaderHasKey(TextRow row) {
    if (inputRowCount > 0
        && options.format() instanceof InputFormat.Csv
        && !findMissingKeyFields(row).isEmpty()) {
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "The header row lacks the key column %1$s, so the rows would replace each other; add it, or list the fields and %1$s=NULL in the header columns"
              .formatted(mapping.getFields().names().get(nullableKeyFields.getFirst())));
    }
  }

  @Override
  public void acceptRow(long lineNumber, TextRow row) {
    checkHeaderHasKey(row);
    flushFullBatch();
    int fieldCount = getFieldCount();
    for (int field = 0; row.getLength() > Types.MAX_STRING_BYTES && field < fieldCount; field++) {
      if (rejectOversizedValue(lineNumber, row, field, row.getValue(field))) {
        return;
      }
    }
    variantValues.clear();
    for (ColumnMapping.FieldVariant variant : mapping.getFieldVariants()) {
      int field = variant.fieldIndex();
      Text value =
          row.isPresent(field) ? row.formatValue(field, variant.target()) : getDefault(field);
      if (rejectOversizedValue(lineNumber, row, field, value)) {
        return;
      }
      variantValues.add(value);
    }
    for (int field = 0; field < fieldCount; field++) {
      if (!row.isPresent(field) && mapping.isSequenceSource(field)) {
        unsequencedRows.set(batch.getRowCount());
      }
      appendValue(field, row.isPresent(field) ? row.getValue(field) : getDefault(field));
    }
    for (int index = 0; index < variantValues.size(); index++) {
      appendValue(fieldCount + index, variantValues.get(index));
    }
    if (row.getAbsorbedLineCount() > 0) {
      absorbedLineCountsByRow.put(batch.getRowCount(), row.getAbsorbedLineCount());
    }
    String deleteMarker = row.getUnreadDeleteMarker();
    if (deleteMarker != null) {
      unreadDeleteMarkersByRow.put(batch.getRowCount(), deleteMarker);
    }
    batch.finishRows(1);
    lineNumbers.add(lineNumber);
    inputRowIndexes.add(inputRowCount++);
    report.countRow();
    if (!mayHaveTrailingMarker) {
      flushFullBatch();
    }
  }

  @Override
  public void markLastRowsDeleted(long rowCount, String marker) {
    long firstRowIndex = inputRowCount - rowCount;
    if (lastStoredRowIndex >= firstRowIndex) {
      // A flushed row can no longer be filtered.
      throw new YardmasterException(
          ErrorCode.INVALID_DATA,
          "For each of the %d rows of an array at json_root, %s"
              .formatted(rowCount, InputFields.describeIgnoredDeletion(marker)));
    }
    for (int row = inputRowIndexes.size() - 1;
        row >= 0 && inputRowIndexes.getLong(row) >= firstRowIndex;
        row--) {
      unreadDeleteMarkersByRow.put(row, marker);
    }
  }

  @Override
  public void declareDeleteMarker(int fieldIndex) {
    mapping.declareDeleteMarker(fieldIndex);
  }

  @Override
  public boolean treatsMarkerAsData(int fieldIndex) {
    return mapping.treatsMarkerAsData(fieldIndex);
  }

  /** Rejects the row and returns true if {@code value} exceeds the size limit of a string. */
  private boolean rejectOversizedValue(
      long lineNumber, TextRow row, int field, @Nullable Text value) {
    if (value == null || value.getLength() <= Types.MAX_STRING_BYTES) {
      return false;
    }
    String reason =
        "column %s has a value of over %d bytes"
            .formatted(mapping.getFields().names().get(field), Types.MAX_STRING_BYTES);
    MultilineRecords.requireSingleRow(lineNumber, row.getAbsorbedLineCount(), reason);
    rejectRow(lineNumber, reason, value.toString());
    return true;
  }

  private int getFieldCount() {
    return mapping.getFields().names().size();
  }

  private List<DataType> getBatchTypes() {
    return Collections.nCopies(getFieldCount() + mapping.getFieldVariants().size(), Types.STRING);
  }

  private void appendValue(int columnIndex, @Nullable Text value) {
    if (value == null) {
      batch.getColumn(columnIndex).appendNull();
    } else {
      value.appendTo(batch.getColumn(columnIndex));
    }
    batchBytes += Long.BYTES + (value == null ? 0 : value.getLength());
  }

  private void flushFullBatch() {
    if (batch.getRowCount() == maxBatchRowCount || batchBytes >= MAX_BATCH_BYTES) {
      flushRows();
      startBatch();
      RequestControl.checkCurrent();
    }
  }

  private void startBatch() {
    batch = new BatchBuilder(getBatchTypes(), lineNumbers.size());
    batchBytes = 0;
    lineNumbers.clear();
    inputRowIndexes.clear();
    unsequencedRows.clear();
    unreadDeleteMarkersByRow.clear();
    absorbedLineCountsByRow.clear();
  }

  @Override
  public void rejectRow(long lineNumber, String reason, String rowText) {
    boolean endsLoad = options.maxFilterRatio() == 0;
    if (endsLoad) {
      flushRows(); // An earlier row may have the first error.
    }
    report.countRow();
    inputRowCount++;
    recordRejection(lineNumber, reason, () -> rowText);
    if (endsLoad) {
      report.checkFilterRatio(0);
    }
  }

  /** Passes the last rows on, and throws if too many rows were rejected. */
  void finishRows() {
    if (columnChanges != null) {
      columnChanges.checkMappedNames(mapping.getTable());
      columnChanges.checkIgnoredKeys(mapping.getTable());
      columnChanges.checkPrecisions(mapping.getTable());
    }
    flushRows();
    report.checkFilterRatio(options.maxFilterRatio());
  }

  private void flushRows() {
    Batch rows = batch.build();
    RowSelection selection =
        new RowSelection(
            (row, reason) -> {
              long lineNumber = lineNumbers.getLong(row);
              MultilineRecords.requireSingleRow(
                  lineNumber, absorbedLineCountsByRow.get(row), reason);
              recordRejection(lineNumber, reason, () -> describeRow(rows, row));
            });
    report.countUnselected(
        mapping.appendRows(
            rows,
            unsequencedRows,
            unreadDeleteMarkersByRow,
            selection,
            row -> lastStoredRowIndex = inputRowIndexes.getLong(row),
            load));
    if (options.maxFilterRatio() == 0) {
      report.checkFilterRatio(0);
    }
  }

  private void recordRejection(long lineNumber, String reason, Supplier<String> rowText) {
    if (columnChanges != null) {
      columnChanges.checkRejection(mapping.getTable());
    }
    report.recordRejection(lineNumber, reason, rowText);
  }

  private @Nullable Text getDefault(int field) {
    return defaultsByField.computeIfAbsent(field, this::findDefault).orElse(null);
  }

  private Optional<Text> findDefault(int field) {
    return mapping
        .findDefaultSource(field)
        .flatMap(
            column ->
                Optional.ofNullable(
                        RowConverter.getDefault(column, load.getStartTime(), options.timeZone()))
                    .map(value -> TextCodec.format(value, column.getColumn().getType())))
        .map(Text::of);
  }

  private String describeRow(Batch rows, int row) {
    return IntStream.range(0, getFieldCount())
        .mapToObj(field -> Objects.toString(rows.getColumn(field).getText(row), "\\N"))
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
