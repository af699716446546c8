package io.yardmaster.storagenode.read;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.storagenode.rowset.Keys;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The current row of one input of a merge.
 *
 * <p>It abbreviates the row's key to two words whose signed order never contradicts the order of
 * keys, so a merge compares the columns themselves only if both words are equal.
 */
final class RunCursor {
  final RunReader reader;

  /** The position of the run in the order of application, which orders rows with equal keys. */
  final int runIndex;

  Vector[] columns = {};
  int row;
  long firstKeyWord;
  long secondKeyWord;
  boolean exhausted;

  private final int keyColumnCount;
  private final LongConsumer allocationListener;
  private int rowCount;
  private long retainedBytes;
  private final Abbreviation firstAbbreviation;
  private final Abbreviation secondAbbreviation;

  private enum Abbreviation {
    INTEGER,
    STRING,
    NONE;

    static Abbreviation of(DataType type) {
      if (Types.isString(type)) {
        return STRING;
      }
      return Types.isFloatingPoint(type) || Types.getEncodedWidth(type) > Long.BYTES
          ? NONE
          : INTEGER;
    }
  }

  /** {@code allocationListener} receives the size of each batch that the cursor reads. */
  RunCursor(RunReader reader, int runIndex, ReplicaSchema schema, LongConsumer allocationListener) {
    this.reader = reader;
    this.runIndex = runIndex;
    this.allocationListener = allocationListener;
    keyColumnCount = schema.keyColumnCount();
    List<DataType> types = schema.columns().getTypes();
    firstAbbreviation = keyColumnCount > 0 ? Abbreviation.of(types.get(0)) : Abbreviation.NONE;
    secondAbbreviation = keyColumnCount > 1 ? Abbreviation.of(types.get(1)) : Abbreviation.NONE;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Moves to the next row, or at the first call to the first one. */
  void advance() {
    if (++row >= rowCount && !readNextBatch()) {
      exhausted = true;
      firstKeyWord = Long.MAX_VALUE;
      secondKeyWord = Long.MAX_VALUE;
      return;
    }
    firstKeyWord = getKeyWord(firstAbbreviation, 0, 0);
    if (firstKeyWord == Long.MIN_VALUE) {
      // Several values of the first column share this word, so the second must not decide.
      secondKeyWord = 0;
    } else if (firstAbbreviation == Abbreviation.STRING) {
      secondKeyWord = getKeyWord(firstAbbreviation, 0, Long.BYTES);
    } else {
      secondKeyWord = getKeyWord(secondAbbreviation, 1, 0);
    }
  }

  boolean precedes(RunCursor other) {
    return firstKeyWord != other.firstKeyWord
        ? firstKeyWord < other.firstKeyWord
        : precedesAfterFirstWord(other);
  }

  private boolean precedesAfterFirstWord(RunCursor other) {
    if (secondKeyWord != other.secondKeyWord) {
      return secondKeyWord < other.secondKeyWord;
    }
    if (exhausted || other.exhausted) {
      return !exhausted;
    }
    int comparison = Keys.compareKeys(columns, row, other.columns, other.row, keyColumnCount);
    return comparison != 0 ? comparison < 0 : runIndex < other.runIndex;
  }

  private boolean readNextBatch() {
    for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      if (batch.getRowCount() > 0) {
        columns = Keys.getLeadingColumns(batch, batch.getColumnCount());
        row = 0;
        rowCount = batch.getRowCount();
        retainedBytes = batch.getRetainedBytes();
        allocationListener.accept(retainedBytes);
        return true;
      }
    }
    return false;
  }

  private long getKeyWord(Abbreviation abbreviation, int columnIndex, int stringOffset) {
    if (abbreviation == Abbreviation.NONE || columns[columnIndex].isNull(row)) {
      return Long.MIN_VALUE;
    }
    Vector column = columns[columnIndex];
    if (abbreviation == Abbreviation.INTEGER) {
      return column.getLong(row);
    }
    byte[] bytes = column.getStringBytes();
    int start = column.getStringOffset(row) + stringOffset;
    int length = column.getStringLength(row) - stringOffset;
    long word = 0;
    if (length >= Long.BYTES) {
      word = LittleEndian.readLong(bytes, start);
    } else {
      for (int index = 0; index < length; index++) {
        word |= Byte.toUnsignedLong(bytes[start + index]) << (index * Byte.SIZE);
      }
    }
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }
}
