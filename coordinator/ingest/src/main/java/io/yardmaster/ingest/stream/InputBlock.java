package io.yardmaster.ingest.stream;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;

import io.yardmaster.ingest.format.MultilineRecords;
import io.yardmaster.ingest.format.TextBatch;
import io.yardmaster.ingest.format.TextRow;
import io.yardmaster.ingest.row.RowSelection;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Consecutive rows of a Stream Load that are converted together, with the errors among them. One
 * thread uses it at a time.
 */
final class InputBlock {
  /** {@code inputRowIndex} counts all accepted and rejected rows of the load. */
  record Rejection(long inputRowIndex, long lineNumber, String reason, Supplier<String> rowText) {}

  private static final int REJECTION_OVERHEAD_BYTES = 128;

  /** Until the conversion, one with the same fields and variants may replace it. */
  ColumnMapping mapping;

  /** A column for each field, followed by one for each {@link ColumnMapping.FieldVariant}. */
  final TextBatch texts;

  /** The rows that lack a field for which {@link ColumnMapping#isSequenceSource} holds. */
  final BitSet unsequencedRows = new BitSet(0);

  /** The keys that mark rows as deleted and are no fields. */
  final Map<Integer, String> unreadMarkersByRow = new HashMap<>();

  private final LongArrayList lineNumbers = new LongArrayList();
  private final LongArrayList inputRowIndexes = new LongArrayList();
  private final Int2LongMap absorbedLineCountsByRow = new Int2LongOpenHashMap(0);
  private final List<Rejection> rejections = new ArrayList<>();
  private long rejectionBytes;

  InputBlock(ColumnMapping mapping) {
    this.mapping = mapping;
    texts = new TextBatch(mapping.getFields().names().size() + mapping.getFieldVariants().size());
  }

  long getByteCount() {
    return texts.getByteCount() + rejectionBytes;
  }

  long getInputRowIndex(int row) {
    return inputRowIndexes.getLong(row);
  }

  void appendRow(long inputRowIndex, long lineNumber, TextRow row) {
    if (row.getAbsorbedLineCount() > 0) {
      absorbedLineCountsByRow.put(texts.getRowCount(), row.getAbsorbedLineCount());
    }
    String deleteMarker = row.getUnreadDeleteMarker();
    if (deleteMarker != null) {
      unreadMarkersByRow.put(texts.getRowCount(), deleteMarker);
    }
    texts.appendRow(row);
    lineNumbers.add(lineNumber);
    inputRowIndexes.add(inputRowIndex);
  }

  /** Records a row that the reader has rejected, so that errors are reported in input order. */
  void appendRejection(long inputRowIndex, long lineNumber, String reason, String rowText) {
    String text = abbreviateText(rowText);
    rejections.add(new Rejection(inputRowIndex, lineNumber, reason, () -> text));
    rejectionBytes += REJECTION_OVERHEAD_BYTES + reason.length() + text.length();
  }

  /** Records that the key {@code marker} deletes the rows from {@code firstInputRowIndex} on. */
  void markRowsDeleted(long firstInputRowIndex, String marker) {
    for (int row = texts.getRowCount() - 1;
        row >= 0 && getInputRowIndex(row) >= firstInputRowIndex;
        row--) {
      unreadMarkersByRow.put(row, marker);
    }
  }

  /** Returns a selection of all rows, which records its rejections in this block. */
  RowSelection createSelection() {
    return new RowSelection(
        (row, reason) -> {
          long lineNumber = lineNumbers.getLong(row);
          MultilineRecords.requireSingleRow(lineNumber, absorbedLineCountsByRow.get(row), reason);
          rejections.add(
              new Rejection(getInputRowIndex(row), lineNumber, reason, () -> describeRow(row)));
        });
  }

  /** Returns the rejections in input order. They are valid until {@link #clear}. */
  List<Rejection> sortRejections() {
    rejections.sort(Comparator.comparingLong(Rejection::inputRowIndex));
    return rejections;
  }

  void clear() {
    texts.clear();
    unsequencedRows.clear();
    unreadMarkersByRow.clear();
    lineNumbers.clear();
    inputRowIndexes.clear();
    absorbedLineCountsByRow.clear();
    rejections.clear();
    rejectionBytes = 0;
  }

  private String describeRow(int row) {
    return IntStream.range(0, mapping.getFields().names().size())
        .mapToObj(field -> Objects.toString(texts.getColumn(field).getText(row), "\\N"))
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
