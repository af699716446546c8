package io.yardmaster.ingest.stream;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.format.RowConsumer;
import io.yardmaster.ingest.format.Text;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects the text rows of one Stream Load in batches, and passes each batch to the load. */
final class RowBatcher implements RowConsumer {
  private static final int MAX_BATCH_BYTES = 256 * 1024;

  private final ColumnMapping mapping;
  private final Load load;
  private final StreamLoadOptions options;
  private final RowReport report;
  private final List<DataType> fieldTypes;
  private final int maxBatchRowCount;

  private final Map<Integer, Optional<Text>> defaultsByField = new HashMap<>();
  private final LongArrayList lineNumbers = new LongArrayList();
  private final BitSet unsequencedRows = new BitSet(0);
  private BatchBuilder batch;
  private long batchBytes;

  RowBatcher(ColumnMapping mapping, Load load, StreamLoadOptions options, RowReport report) {
    this.mapping = mapping;
    this.load = load;
    this.options = options;
    this.report = report;
    maxBatchRowCount = load.getMaxBatchRowCount();
    fieldTypes = Collections.nCopies(mapping.getFields().names().size(), Types.STRING);
    batch = new BatchBuilder(fieldTypes);
  }

  @Override
  public void acceptRow(long lineNumber, TextRow row) {
    for (int field = 0;
        row.getLength() > Types.MAX_STRING_BYTES && field < fieldTypes.size();
        field++) {
      Text value = row.getValue(field);
      if (value != null && value.getLength() > Types.MAX_STRING_BYTES) {
        rejectRow(
            lineNumber,
            "column %s has a value of over %d bytes"
                .formatted(mapping.getFields().names().get(field), Types.MAX_STRING_BYTES),
            value.toString());
        return;
      }
    }
    for (int field = 0; field < fieldTypes.size(); field++) {
      Text value =
          row.isPresent(field)
              ? row.getValue(field)
              : defaultsByField.computeIfAbsent(field, this::findDefault).orElse(null);
      if (!row.isPresent(field) && mapping.isSequenceSource(field)) {
        unsequencedRows.set(batch.getRowCount());
      }
      if (value == null) {
        batch.getColumn(field).appendNull();
      } else {
        value.appendTo(batch.getColumn(field));
      }
      batchBytes += Long.BYTES + (value == null ? 0 : value.getLength());
    }
    batch.finishRows(1);
    lineNumbers.add(lineNumber);
    report.countRow();
    if (batch.getRowCount() == maxBatchRowCount || batchBytes >= MAX_BATCH_BYTES) {
      flushRows();
      batch = new BatchBuilder(fieldTypes, lineNumbers.size());
      batchBytes = 0;
      lineNumbers.clear();
      unsequencedRows.clear();
      RequestControl.checkCurrent();
    }
  }

  @Override
  public void rejectRow(long lineNumber, String reason, String rowText) {
    boolean endsLoad = options.maxFilterRatio() == 0;
    if (endsLoad) {
      flushRows(); // An earlier row may have the first error.
    }
    report.countRow();
    report.recordRejection(lineNumber, reason, () -> rowText);
    if (endsLoad) {
      report.checkFilterRatio(0);
    }
  }

  /** Passes the last rows on, and throws if too many rows were rejected. */
  void finishRows() {
    flushRows();
    report.checkFilterRatio(options.maxFilterRatio());
  }

  private void flushRows() {
    Batch rows = batch.build();
    RowSelection selection =
        new RowSelection(
            (row, reason) ->
                report.recordRejection(
                    lineNumbers.getLong(row), reason, () -> describeRow(rows, row)));
    report.countUnselected(mapping.appendRows(rows, unsequencedRows, selection, load));
    if (options.maxFilterRatio() == 0) {
      report.checkFilterRatio(0);
    }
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

  private static String describeRow(Batch rows, int row) {
    return IntStream.range(0, rows.getColumnCount())
        .mapToObj(field -> Objects.toString(rows.getColumn(field).getText(row), "\\N"))
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
