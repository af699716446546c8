package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.List;

/** An uncompressed column, for strings, floating-point values, 128-bit decimals and NULL. */
record PlainColumn(Vector values) implements StoredColumn {
  /** The record, the vector and the headers of its arrays. */
  private static final int OVERHEAD_BYTES = 104;

  static PlainColumn readFrom(ByteBuffer input, DataType type) {
    int size = input.getInt();
    VectorBuilder values = new VectorBuilder(type, size);
    while (values.size() < size) {
      byte[] chunk = new byte[input.getInt()];
      input.get(chunk);
      try {
        values.appendAll(
            BatchCodec.decode(ColumnBatch.parseFrom(chunk), List.of(type)).getColumn(0));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalArgumentException("Invalid column chunk at row=" + values.size(), e);
      }
    }
    return new PlainColumn(values.build());
  }

  @Override
  public void writeTo(ByteArrayDataOutput output) {
    output.writeBoolean(false);
    writeValues(output);
  }

  /** Writes the input of {@link #readFrom}. */
  void writeValues(ByteArrayDataOutput output) {
    output.writeInt(size());
    for (int start = 0; start < size(); start += Batch.TARGET_ROW_COUNT) {
      int end = Math.min(size(), start + Batch.TARGET_ROW_COUNT);
      byte[] chunk = BatchCodec.encode(Batch.of(size(), values).slice(start, end)).toByteArray();
      output.writeInt(chunk.length);
      output.write(chunk);
    }
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public Vector readAllValues() {
    return values;
  }

  @Override
  public Vector selectRows(int[] rows) {
    return values.select(rows, rows.length);
  }

  @Override
  public int compareValue(int row, Vector literals, int literalIndex) {
    return isNull(row) ? -1 : values.compareValues(row, literals, literalIndex);
  }

  @Override
  public boolean isNull(int row) {
    return values.isNull(row);
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + values.getRetainedBytes();
  }
}
