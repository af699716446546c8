package io.yardmaster.storagenode.rowset;

import com.google.protobuf.ByteString;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.ColumnDecoder;
import io.yardmaster.engine.vector.LittleEndian;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnVector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.storagenode.log.Checksums;
import io.yardmaster.storagenode.log.DamagedDataException;
import io.yardmaster.storagenode.log.LogAddress;
import io.yardmaster.storagenode.log.SegmentSet;
import java.util.List;

/**
 * The format of a block: for each column its end offset and checksum, then the columns. A column is
 * one byte that says whether it has NULLs, then the validity, offsets and values of the protocol's
 * batch encoding. A scan reads and checks only the columns that it needs.
 *
 * <p>An instance decodes one block at a time, for one thread, and reuses its buffers.
 */
public final class BlockCodec {
  private static final int DIRECTORY_ENTRY_BYTES = 2 * Integer.BYTES;

  /** Up to this size, copying the unneeded columns is cheaper than a system call per column. */
  private static final int MAX_SINGLE_READ_BYTES = 16 << 10;

  private final SegmentSet segments;
  private long address;
  private int blockLength;
  private int rowCount;
  private List<Column> columns = List.of();

  /** The whole block, or only its directory. */
  private byte[] prefix = {};

  private int prefixLength;
  private byte[] columnBuffer = {};

  public BlockCodec(SegmentSet segments) {
    this.segments = segments;
  }

  /** Selects the block that {@link #decodeColumn} reads. */
  public void openBlock(Block block, Layout layout) {
    boolean isSmall = block.getLength() <= MAX_SINGLE_READ_BYTES;
    readPrefix(
        block,
        layout,
        isSmall ? block.getLength() : layout.columns().size() * DIRECTORY_ENTRY_BYTES);
  }

  /** Returns the bytes of {@code block}, or throws {@link DamagedDataException}. */
  public static byte[] readVerifiedBytes(SegmentSet segments, Block block, Layout layout) {
    BlockCodec codec = new BlockCodec(segments);
    codec.readPrefix(block, layout, block.getLength());
    for (int index = 0; index < layout.columns().size(); index++) {
      codec.decodeColumn(index, 0, 0);
    }
    return codec.prefix;
  }

  static byte[] encodeBlock(Batch batch) {
    List<ColumnVector> columns = BatchCodec.encode(batch).getColumnsList();
    int length = 0;
    for (ColumnVector column : columns) {
      length +=
          DIRECTORY_ENTRY_BYTES
              + 1
              + column.getValidity().size()
              + column.getOffsets().size()
              + column.getValues().size();
    }
    byte[] bytes = new byte[length];
    int start = columns.size() * DIRECTORY_ENTRY_BYTES;
    for (int index = 0; index < columns.size(); index++) {
      ColumnVector column = columns.get(index);
      bytes[start] = (byte) (column.getValidity().isEmpty() ? 0 : 1);
      int end = copyBuffer(column.getValidity(), bytes, start + 1);
      end = copyBuffer(column.getOffsets(), bytes, end);
      end = copyBuffer(column.getValues(), bytes, end);
      int entryOffset = index * DIRECTORY_ENTRY_BYTES;
      LittleEndian.write(bytes, entryOffset, Integer.BYTES, end);
      LittleEndian.write(
          bytes,
          entryOffset + Integer.BYTES,
          Integer.BYTES,
          Checksums.computeChecksum(bytes, start, end - start));
      start = end;
    }
    return bytes;
  }

  /** Returns rows {@code [fromRow, toRow)} of a column, or throws {@link DamagedDataException}. */
  public Vector decodeColumn(int index, int fromRow, int toRow) {
    int entryOffset = index * DIRECTORY_ENTRY_BYTES;
    int start =
        index == 0
            ? columns.size() * DIRECTORY_ENTRY_BYTES
            : LittleEndian.readInt(prefix, entryOffset - DIRECTORY_ENTRY_BYTES);
    int end = LittleEndian.readInt(prefix, entryOffset);
    if (start < 0 || end <= start || end > blockLength) {
      throw createDamageException(index);
    }
    boolean isInPrefix = end <= prefixLength;
    if (!isInPrefix) {
      columnBuffer = segments.readBytes(address + start, end - start, columnBuffer);
    }
    byte[] bytes = isInPrefix ? prefix : columnBuffer;
    int offset = isInPrefix ? start : 0;
    if (Checksums.computeChecksum(bytes, offset, end - start)
        != LittleEndian.readInt(prefix, entryOffset + Integer.BYTES)) {
      throw createDamageException(index);
    }
    DataType type = columns.get(index).getType();
    boolean hasNulls = bytes[offset] != 0;
    int offsetsOffset = offset + 1 + (hasNulls ? Math.ceilDiv(rowCount, Byte.SIZE) : 0);
    int valuesOffset = offsetsOffset + (Types.isString(type) ? (rowCount + 1) * Integer.BYTES : 0);
    VectorBuilder column = new VectorBuilder(type, toRow - fromRow);
    ColumnDecoder.appendRows(
        column,
        bytes,
        hasNulls ? offset + 1 : ColumnDecoder.NO_VALIDITY,
        valuesOffset,
        offsetsOffset,
        fromRow,
        toRow);
    return column.build();
  }

  private void readPrefix(Block block, Layout layout, int length) {
    address = block.getAddress();
    blockLength = block.getLength();
    rowCount = block.getRowCount();
    columns = layout.columns().asList();
    prefixLength = length;
    prefix = segments.readBytes(address, length, prefix);
  }

  private static int copyBuffer(ByteString buffer, byte[] target, int offset) {
    buffer.copyTo(target, offset);
    return offset + buffer.size();
  }

  private DamagedDataException createDamageException(int index) {
    return new DamagedDataException(
        "Checksum mismatch in column_id=%d of the block at %s"
            .formatted(columns.get(index).getColumnId(), LogAddress.format(address)));
  }
}
