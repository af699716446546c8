package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkArgument;

import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rows of one write to their keys' rows as a node does (R4 to R6), which saves reading
 * the after images: half of all seeks.
 */
final class RowFolder {
  private final List<Column> columns;
  private final BatchBuilder images;
  private final Batch writtenRows;
  private final boolean[] keepsStoredValue;
  private final @Nullable Vector deleteMarkers;

  /** {@code images} has {@code columns}. */
  RowFolder(Table table, List<Column> columns, VisibleWrite.Rows write, BatchBuilder images) {
    this.columns = columns;
    this.images = images;
    writtenRows = write.rows().selectColumns(columns);
    keepsStoredValue = new boolean[columns.size()];
    for (int index = 0; index < columns.size(); index++) {
      keepsStoredValue[index] = write.partial() && !write.rows().hasColumn(columns.get(index));
    }
    checkArgument(
        !table.definition().hasDeleteMarkerColumnId()
            || !write
                .rows()
                .omittedColumnIds()
                .contains(table.definition().getDeleteMarkerColumnId()),
        "The delete markers of version=%s were discarded",
        write.change().version());
    int markerIndex =
        table.definition().hasDeleteMarkerColumnId()
            ? ColumnRows.findColumn(
                write.rows().columns(), table.definition().getDeleteMarkerColumnId())
            : -1;
    deleteMarkers = markerIndex < 0 ? null : write.rows().batch().getColumn(markerIndex);
  }

  /** No scan returns a deleted row, yet its sequence value can reject a later write. */
  static boolean canFold(Table table) {
    return !table.definition().hasSequenceColumnId();
  }

  /**
   * Returns the image that the written {@code row} makes of {@code storedImage}. Either can be
   * {@link KeyImages#NO_ROW}.
   */
  int foldRow(int storedImage, int row) {
    if (deleteMarkers != null && deleteMarkers.getBoolean(row)) {
      return KeyImages.NO_ROW;
    }

    for (int index = 0; index < columns.size(); index++) {
      VectorBuilder values = images.getColumn(index);
      Vector writtenValues = writtenRows.getColumn(index);
      Column column = columns.get(index);
      if (storedImage == KeyImages.NO_ROW) {
        values.appendFrom(writtenValues, row);
      } else {
        Object stored = values.getObject(storedImage);
        values.appendObject(
            keepsStoredValue[index]
                ? stored
                : foldValues(column, stored, writtenValues.getObject(row)));
      }
    }
    images.finishRows(1);
    return images.getRowCount() - 1;
  }

  private static @Nullable Object foldValues(
      Column column, @Nullable Object stored, @Nullable Object written) {
    Aggregation aggregation = column.getAggregation();
    if (stored == null
        || aggregation == Aggregation.NO_AGGREGATION
        || aggregation == Aggregation.REPLACE) {
      return written;
    }
    if (written == null) {
      return stored;
    }
    return switch (aggregation) {
      case SUM -> addValues(stored, written, column.getType());
      case MIN -> Values.compare(written, stored) < 0 ? written : stored;
      case MAX -> Values.compare(written, stored) > 0 ? written : stored;
      case NO_AGGREGATION, REPLACE, REPLACE_IF_NOT_NULL, UNRECOGNIZED -> written;
    };
  }

  /**
   * A BIGINT wraps as on a node. A DECIMAL beyond its precision throws, which makes the version a
   * gap.
   */
  private static Object addValues(Object stored, Object written, DataType type) {
    if (stored instanceof BigDecimal decimal) {
      return Values.normalize(decimal.add((BigDecimal) written), type);
    }
    return (Long) stored + (Long) written;
  }
}
