package io.yardmaster.adoption.legacy;

import com.google.protobuf.ByteString;
import io.yardmaster.protocol.ColumnBatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/** A row of every legacy table, with its own implementation of the batch encoding and of W7. */
public record LegacyRow(int shift, long parcel, long amount) {
  int getBucket(int bucketCount) {
    CRC32 hash = new CRC32();
    hash.update(allocateBuffer(Long.BYTES).putLong(parcel).array());
    return (int) (hash.getValue() % bucketCount);
  }

  static ColumnBatch encodeRows(List<LegacyRow> rows) {
    ByteBuffer shifts = allocateBuffer(rows.size() * Integer.BYTES);
    ByteBuffer parcels = allocateBuffer(rows.size() * Long.BYTES);
    ByteBuffer amounts = allocateBuffer(rows.size() * Long.BYTES);
    for (LegacyRow row : rows) {
      shifts.putInt(row.shift);
      parcels.putLong(row.parcel);
      amounts.putLong(row.amount);
    }
    ColumnBatch.Builder batch = ColumnBatch.newBuilder().setRowCount(rows.size());
    Stream.of(shifts, parcels, amounts)
        .forEach(values -> batch.addColumnsBuilder().setValues(ByteString.copyFrom(values.flip())));
    return batch.build();
  }

  static List<LegacyRow> decodeRows(ColumnBatch batch) {
    List<ByteBuffer> columns =
        batch.getColumnsList().stream()
            .map(column -> column.getValues().asReadOnlyByteBuffer().order(ByteOrder.LITTLE_ENDIAN))
            .toList();
    return Stream.generate(
            () ->
                new LegacyRow(
                    columns.get(0).getInt(), columns.get(1).getLong(), columns.get(2).getLong()))
        .limit(batch.getRowCount())
        .toList();
  }

  private static ByteBuffer allocateBuffer(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
