package io.yardmaster.ingest.lookup;

import io.yardmaster.admission.Budget;
import io.yardmaster.admission.Reservation;
import io.yardmaster.metadata.proto.LoadKeys;
import io.yardmaster.metadata.proto.LoadKeys.EnlargedRow;
import java.util.HashMap;
import java.util.Map;

/** The long strings that one load has written so far, by key. No lookup can see them. */
public final class RowSizeTracker implements AutoCloseable {
  private static final long HEAP_BYTES_PER_ROW = 320;

  /** More rows are sent to the master as one entry that covers every key. */
  private static final int MAX_LISTED_ROW_COUNT = 16_384;

  private final Map<Long, EnlargedRow> rowsByKeyHash = new HashMap<>();
  private final Reservation reservation;

  public RowSizeTracker(Budget memory) {
    reservation = new Reservation(memory);
  }

  @Override
  public void close() {
    reservation.release();
  }

  EnlargedRow getRow(long keyHash) {
    return rowsByKeyHash.getOrDefault(
        keyHash, EnlargedRow.newBuilder().setKeyHash(keyHash).build());
  }

  void putRow(EnlargedRow row) {
    rowsByKeyHash.put(row.getKeyHash(), row);
    reservation.growTo(HEAP_BYTES_PER_ROW * rowsByKeyHash.size(), /* headroomBytes= */ 0);
  }

  public void describeKeys(LoadKeys.Builder keys) {
    if (rowsByKeyHash.size() <= MAX_LISTED_ROW_COUNT) {
      keys.addAllEnlargedRows(rowsByKeyHash.values());
      return;
    }
    Map<Integer, Integer> writtenBytes = new HashMap<>();
    int stringBytes = 0;
    for (EnlargedRow row : rowsByKeyHash.values()) {
      stringBytes = Math.max(stringBytes, row.getStringBytes());
      row.getWrittenBytesByColumnIdMap()
          .forEach((id, bytes) -> writtenBytes.merge(id, bytes, Math::max));
    }
    keys.addEnlargedRowsBuilder()
        .setStringBytes(stringBytes)
        .putAllWrittenBytesByColumnId(writtenBytes);
  }
}
