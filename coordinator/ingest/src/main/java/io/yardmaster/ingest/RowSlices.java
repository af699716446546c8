package io.yardmaster.ingest;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.row.InputColumn;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.PartitionedRows;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Converts the rows of a statement a slice at a time. The first invalid row fails it. */
final class RowSlices {
  private RowSlices() {}

  /** Returns how many rows to convert at once: a short input row can become a very wide one. */
  static int getMaxRowCount(RowConverter converter) {
    return Math.clamp(
        LoadMemory.MIN_CHUNK_BYTES / Long.BYTES / converter.getSchema().columns().size(),
        1,
        Batch.TARGET_ROW_COUNT);
  }

  static void convertRows(
      RowConverter converter, Batch rows, BiConsumer<Batch, RowSelection> consumer) {
    int sliceRowCount = getMaxRowCount(converter);
    for (int start = 0; start < rows.getRowCount(); start += sliceRowCount) {
      // Rows can share one long string, which their conversion copies for each.
      PartitionedRows.forEachSlice(
          rows.slice(start, Math.min(rows.getRowCount(), start + sliceRowCount)),
          LoadMemory.MIN_CHUNK_BYTES,
          slice -> {
            RowSelection selection = createSelection(converter);
            List<InputColumn> columns =
                IntStream.range(0, slice.getColumnCount())
                    .<InputColumn>mapToObj(
                        index -> new InputColumn.Computed(slice.getColumn(index)))
                    .toList();
            consumer.accept(
                converter.convertRows(slice.getRowCount(), columns, selection), selection);
          });
    }
  }

  /** Returns the selection of the next rows that {@code converter} counts. */
  static RowSelection createSelection(RowConverter converter) {
    long firstRowNumber = converter.getRowCount() + 1;
    return new RowSelection(
        (row, reason) -> {
          throw new YardmasterException(
              ErrorCode.INVALID_DATA, "Row %d: %s".formatted(firstRowNumber + row, reason));
        });
  }
}
