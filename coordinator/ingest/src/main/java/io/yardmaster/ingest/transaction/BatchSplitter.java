package io.yardmaster.ingest.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.ColumnVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Splits encoded rows (R3) without decoding them. The parts share the bytes of their values. */
final class BatchSplitter {
  private BatchSplitter() {}

  static boolean needsSplit(EncodedBatch batch, int maxBytes) {
    return countParts(batch.bytes().size(), batch.rowCount(), maxBytes) > 1;
  }

  /**
   * Returns the rows of {@code batch} in order, in parts of one row or at most {@code maxBytes}.
   */
  static List<ColumnBatch> splitBatch(ColumnBatch batch, int maxBytes) {
    int rowCount = batch.getRowCount();
    int partCount = countParts(batch.getSerializedSize(), rowCount, maxBytes);
    if (partCount <= 1 || rowCount <= 1) {
      return List.of(batch);
    }
    List<ColumnBatch> parts = new ArrayList<>();
    int partRowCount = Math.ceilDiv(rowCount, partCount);
    for (int fromRow = 0; fromRow < rowCount; fromRow += partRowCount) {
      int toRow = Math.min(rowCount, fromRow + partRowCount);
      ColumnBatch.Builder part = ColumnBatch.newBuilder().setRowCount(toRow - fromRow);
      for (ColumnVector column : batch.getColumnsList()) {
        part.addColumns(sliceColumn(column, rowCount, fromRow, toRow));
      }
      // Strings differ in length, so a part can still be too large.
      parts.addAll(splitBatch(part.build(), maxBytes));
    }
    return parts;
  }

  private static int countParts(int byteCount, int rowCount, int maxBytes) {
    return Math.max(
        Math.ceilDiv(byteCount, maxBytes), Math.ceilDiv(rowCount, BatchCodec.MAX_ROW_COUNT));
  }

  private static ColumnVector.Builder sliceColumn(
      ColumnVector column, int rowCount, int fromRow, int toRow) {
    ColumnVector.Builder slice = ColumnVector.newBuilder();
    if (!column.getValidity().isEmpty()) {
      slice.setValidity(sliceBits(column.getValidity(), fromRow, toRow));
    }
    ByteString values = column.getValues();
    if (column.getOffsets().isEmpty()) {
      int width = values.size() / rowCount;
      return slice.setValues(values.substring(fromRow * width, toRow * width));
    }
    ByteString offsetBytes =
        column.getOffsets().substring(fromRow * Integer.BYTES, (toRow + 1) * Integer.BYTES);
    ByteBuffer offsets = ByteBuffer.wrap(offsetBytes.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
    int start = offsets.getInt(0);
    int end = offsets.getInt(offsets.limit() - Integer.BYTES);
    for (int position = 0; position < offsets.limit(); position += Integer.BYTES) {
      offsets.putInt(position, offsets.getInt(position) - start);
    }
    return slice
        .setValues(values.substring(start, end))
        .setOffsets(UnsafeByteOperations.unsafeWrap(offsets.array()));
  }

  private static ByteString sliceBits(ByteString bits, int fromBit, int toBit) {
    ByteString bytes = bits.substring(fromBit / Byte.SIZE, Math.ceilDiv(toBit, Byte.SIZE));
    int bitOffset = fromBit % Byte.SIZE;
    int bitCount = toBit - fromBit;
    BitSet slice = BitSet.valueOf(bytes.toByteArray()).get(bitOffset, bitOffset + bitCount);
    return UnsafeByteOperations.unsafeWrap(
        Arrays.copyOf(slice.toByteArray(), Math.ceilDiv(bitCount, Byte.SIZE)));
  }
}
