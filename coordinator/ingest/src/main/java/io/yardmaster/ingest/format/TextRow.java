package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.yardmaster.ingest.format.InputFields.Target;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One input row. Each field is text, NULL, or missing, in which case a default can replace it. */
public final class TextRow {
  /** The size limit of an input row. It leaves room for defaults within a protocol frame. */
  public static final int MAX_BYTES = 4 << 20;

  private static final byte[] TRUE = "true".getBytes(UTF_8);
  private static final byte[] FALSE = "false".getBytes(UTF_8);

  final TextBuffer text = new TextBuffer();

  /** A {@linkplain Cells cell} in {@link #text} for each field. */
  long[] cells;

  int presentCount;

  /** At least the sum of the lengths of all values, several of which can share their text. */
  int length;

  long absorbedLineCount;
  @Nullable String unreadDeleteMarker;
  @Nullable String unknownKey;

  TextRow(int fieldCount) {
    cells = new long[fieldCount];
  }

  /** Returns null for a field that is NULL or missing. */
  public @Nullable String getValue(int fieldIndex) {
    return Cells.decodeValue(cells[fieldIndex], text.bytes);
  }

  public int getValueLength(int fieldIndex) {
    return Cells.getLength(cells[fieldIndex]);
  }

  public boolean isPresent(int fieldIndex) {
    return Cells.getKind(cells[fieldIndex]) != Cells.MISSING;
  }

  /** Returns whether no field is missing. */
  public boolean isComplete() {
    return presentCount == cells.length;
  }

  /** Returns an upper bound of the number of bytes in all fields. */
  public int getLength() {
    return length;
  }

  /** Returns the number of further lines if a stray quote may have joined several rows; else 0. */
  public long getAbsorbedLineCount() {
    return absorbedLineCount;
  }

  /** Returns the name of a key that marks the row as deleted and is no field, or null. */
  public @Nullable String getUnreadDeleteMarker() {
    return unreadDeleteMarker;
  }

  /** Returns the first JSON key that is neither a field nor a delete marker, or null. */
  public @Nullable String getUnknownKey() {
    return unknownKey;
  }

  /** Returns the UTF-8 of a field for another {@code target} than its own, or null for NULL. */
  public byte @Nullable [] formatValue(int fieldIndex, Target target) {
    String value = Cells.decodeValue(formatJsonCell(cells[fieldIndex], target), text.bytes);
    return value == null ? null : value.getBytes(UTF_8);
  }

  /** As in Doris, a boolean is 1 or 0 for every numeric column and expression. */
  long formatJsonCell(long cell, Target target) {
    return Cells.getKind(cell) >= Cells.JSON_TRUE || target == Target.JSON_COLUMN
        ? rewriteJsonCell(cell, target)
        : cell;
  }

  private long rewriteJsonCell(long cell, Target target) {
    int kind = Cells.getKind(cell);
    int offset = text.length;
    if (kind >= Cells.JSON_TRUE) {
      if (target == Target.OTHER) {
        text.appendByte(kind == Cells.JSON_TRUE ? '1' : '0');
      } else {
        text.appendBytes(kind == Cells.JSON_TRUE ? TRUE : FALSE);
      }
    } else if (kind == Cells.JSON_STRING && target == Target.JSON_COLUMN) {
      int start = Cells.getOffset(cell);
      int end = start + Cells.getLength(cell);
      if (JsonText.isSerializedDocument(text.bytes, start, end)) {
        return cell;
      }
      JsonText.appendQuoted(new String(text.bytes, start, end - start, UTF_8), text);
    } else {
      return cell;
    }
    return Cells.createCell(kind, offset, text.length - offset);
  }

  void clear() {
    Arrays.fill(cells, Cells.MISSING);
    text.length = 0;
    presentCount = 0;
    length = 0;
    unreadDeleteMarker = null;
    unknownKey = null;
  }
}
