package io.yardmaster.engine.vector;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/** Converts between {@link Batch} and the batch encoding of rule R3. */
public final class BatchCodec {
  public static final int MAX_ROW_COUNT = 1 << 20;

  /** An upper bound on the tags, lengths and first offset of one encoded column. */
  private static final int COLUMN_OVERHEAD_BYTES = 24;

  private BatchCodec() {}

  /** Encodes a batch of at most {@link #MAX_ROW_COUNT} rows. */
  public static ColumnBatch encode(Batch batch) {
    ColumnBatch.Builder encoded = ColumnBatch.newBuilder().setRowCount(batch.getRowCount());
    for (int index = 0; index < batch.getColumnCount(); index++) {
      encoded.addColumns(encodeColumn(batch.getColumn(index)));
    }
    return encoded.build();
  }

  public static ColumnVector encodeColumn(Vector column) {
    ColumnVector.Builder encoded = ColumnVector.newBuilder().setValidity(encodeValidity(column));
    if (column.kind == TypeKind.STRING) {
      byte[] values = new byte[Math.toIntExact(column.sumStringLengths())];
      byte[] offsets = new byte[(column.size + 1) * Integer.BYTES];
      int end = 0;
      for (int row = 0; row < column.size; row++) {
        System.arraycopy(
            column.bytes, column.getStringOffset(row), values, end, column.getStringLength(row));
        end += column.getStringLength(row);
        LittleEndian.write(offsets, (row + 1) * Integer.BYTES, Integer.BYTES, end);
      }
      return encoded
          .setValues(UnsafeByteOperations.unsafeWrap(values))
          .setOffsets(UnsafeByteOperations.unsafeWrap(offsets))
          .build();
    }
    int width = Types.getEncodedWidth(column.type);
    byte[] values = new byte[column.size * width];
    for (int row = 0; row < column.size; row++) {
      writeValue(column, row, column.slots[row], width, values, row * width);
    }
    return encoded.setValues(UnsafeByteOperations.unsafeWrap(values)).build();
  }

  /**
   * Returns an upper bound, close for many rows, on the serialized size of {@code encode(batch)}.
   */
  public static long getEncodedSize(Batch batch) {
    long rowCount = batch.getRowCount();
    long byteCount = COLUMN_OVERHEAD_BYTES * (batch.getColumnCount() + 1L);
    for (int index = 0; index < batch.getColumnCount(); index++) {
      Vector column = batch.getColumn(index);
      byteCount += column.mayHaveNulls() ? Math.ceilDiv(rowCount, Byte.SIZE) : 0;
      byteCount +=
          column.kind == TypeKind.STRING
              ? rowCount * Integer.BYTES + column.sumStringLengths()
              : rowCount * Types.getEncodedWidth(column.type);
    }
    return byteCount;
  }

  /**
   * Throws INVALID_DATA unless {@code batch} is a well-formed encoding of values of {@code types}.
   */
  public static Batch decode(ColumnBatch batch, List<DataType> types) {
    return decodeRows(parseColumns(batch, types), 0, batch.getRowCount());
  }

  /**
   * Like {@link #decode}, but lazily and {@link Batch#TARGET_ROW_COUNT} rows at a time: decoded
   * rows take up to eight times the memory of encoded ones.
   */
  public static Iterator<Batch> decodeInChunks(ColumnBatch batch, List<DataType> types) {
    EncodedColumn[] columns = parseColumns(batch, types);
    int rowCount = batch.getRowCount();
    return new Iterator<>() {
      private int nextRow;

      @Override
      public boolean hasNext() {
        return nextRow < rowCount;
      }

      @Override
      public Batch next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        int fromRow = nextRow;
        nextRow = Math.min(rowCount, fromRow + Batch.TARGET_ROW_COUNT);
        return decodeRows(columns, fromRow, nextRow);
      }
    };
  }

  /** Throws what {@link #decode} would, without keeping the rows. */
  public static void validate(ColumnBatch batch, List<DataType> types) {
    decodeInChunks(batch, types).forEachRemaining(_ -> {});
  }

  /**
   * Writes {@code slot}, which stands for {@code row} of a fixed-width column, to {@code output}.
   */
  static void writeValue(
      ReadableVector column, int row, long slot, int width, byte[] output, int offset) {
    if (width > Long.BYTES) {
      LittleEndian.write(output, offset, Long.BYTES, slot);
      LittleEndian.write(output, offset + Long.BYTES, Long.BYTES, column.getHighWord(row));
    } else if (column.kind == TypeKind.FLOAT) {
      LittleEndian.write(
          output, offset, width, Float.floatToIntBits((float) Double.longBitsToDouble(slot)));
    } else {
      LittleEndian.write(output, offset, width, slot);
    }
  }

  private static EncodedColumn[] parseColumns(ColumnBatch batch, List<DataType> types) {
    if (batch.getRowCount() < 0 || batch.getRowCount() > MAX_ROW_COUNT) {
      throw EngineException.invalidData(
          "row_count=%d, expected 0 to %d".formatted(batch.getRowCount(), MAX_ROW_COUNT));
    }
    if (batch.getColumnsCount() != types.size()) {
      throw EngineException.invalidData(
          "The batch has %d columns, expected %d".formatted(batch.getColumnsCount(), types.size()));
    }
    EncodedColumn[] columns = new EncodedColumn[types.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          new EncodedColumn(batch.getColumns(index), index, types.get(index), batch.getRowCount());
    }
    return columns;
  }

  private static Batch decodeRows(EncodedColumn[] columns, int fromRow, int toRow) {
    Vector[] vectors = new Vector[columns.length];
    for (int index = 0; index < columns.length; index++) {
      vectors[index] = columns[index].decode(fromRow, toRow);
    }
    return Batch.of(toRow - fromRow, vectors);
  }

  private static ByteString encodeValidity(Vector column) {
    if (!column.mayHaveNulls()) {
      return ByteString.EMPTY;
    }
    byte[] validity = new byte[Math.ceilDiv(column.size, Byte.SIZE)];
    boolean hasNull = false;
    for (int row = 0; row < column.size; row++) {
      if (column.isNull(row)) {
        hasNull = true;
      } else {
        validity[row >>> 3] |= (byte) (1 << (row & 7));
      }
    }
    return hasNull ? UnsafeByteOperations.unsafeWrap(validity) : ByteString.EMPTY;
  }
}
