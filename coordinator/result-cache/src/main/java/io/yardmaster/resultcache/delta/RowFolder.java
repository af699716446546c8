package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkArgument;
import static io.yardmaster.resultcache.delta.KeyImages.NO_ROW;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.ReadableVector;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the rows of one write to their keys' rows as a node does (R4 to R6), one column at a
 * time. With a sequence column a deleted row remains an image, whose delete marker is set.
 */
final class RowFolder {
  private final List<Column> columns;
  private final boolean[] keepsStoredValues;
  private final BatchBuilder images;
  private final Runnable memoryCheck;
  private final Batch writtenRows;
  private final @Nullable Vector deleteMarkers;

  /** Indexes into {@link #columns}, which are -1 without a sequence column. */
  private final int sequenceIndex;

  private final int markerIndex;

  /**
   * Prepares to append to {@code images}, which has the value {@code columns}.
   *
   * @param memoryCheck is called after {@code images} has grown, and may throw
   */
  RowFolder(
      Table table,
      List<Column> columns,
      VisibleWrite.Rows write,
      BatchBuilder images,
      Runnable memoryCheck) {
    this.columns = columns;
    keepsStoredValues = new boolean[columns.size()];
    for (int index = 0; index < columns.size(); index++) {
      keepsStoredValues[index] = write.partial() && !write.rows().hasColumn(columns.get(index));
    }
    this.images = images;
    this.memoryCheck = memoryCheck;
    writtenRows = write.rows().selectColumns(columns);
    TableDefinition definition = table.definition();
    int markerId = definition.hasDeleteMarkerColumnId() ? definition.getDeleteMarkerColumnId() : -1;
    checkArgument(
        !write.rows().omittedColumnIds().contains(markerId),
        "The delete markers of version=%s were discarded",
        write.change().version());
    int writtenIndex = ColumnRows.findColumn(write.rows().columns(), markerId);
    deleteMarkers = writtenIndex < 0 ? null : write.rows().batch().getColumn(writtenIndex);
    boolean hasSequence = definition.hasSequenceColumnId();
    sequenceIndex =
        hasSequence ? ColumnRows.findColumn(columns, definition.getSequenceColumnId()) : -1;
    markerIndex = hasSequence ? ColumnRows.findColumn(columns, markerId) : -1;
  }

  /** Returns whether a scan returns {@code image}. */
  boolean isVisible(int image) {
    return image != NO_ROW && (markerIndex < 0 || !images.getColumn(markerIndex).getBoolean(image));
  }

  /**
   * Advances {@code imagesByKeyId} by the written rows, which have {@code keyIds}. It ignores those
   * of {@code skippedKeyIds}.
   */
  void foldRows(int[] keyIds, BitSet skippedKeyIds, int[] imagesByKeyId) {
    int firstImage = images.getRowCount();
    int[] appliedRows = new int[keyIds.length];
    int[] storedImages = new int[keyIds.length];
    int count = 0;
    for (int row = 0; row < keyIds.length; row++) {
      int keyId = keyIds[row];
      int storedImage = imagesByKeyId[keyId];
      if (skippedKeyIds.get(keyId) || (sequenceIndex >= 0 && !tryFoldSequence(storedImage, row))) {
        continue;
      }
      if (markerIndex >= 0) {
        foldMarker(storedImage, row);
      } else if (deleteMarkers != null && deleteMarkers.getBoolean(row)) {
        imagesByKeyId[keyId] = NO_ROW;
        continue;
      }
      appliedRows[count] = row;
      storedImages[count] = isVisible(storedImage) ? storedImage : NO_ROW;
      imagesByKeyId[keyId] = firstImage + count++;
    }
    for (int index = 0; index < columns.size(); index++) {
      if (index != sequenceIndex && index != markerIndex) {
        foldColumn(index, writtenRows.getColumn(index).select(appliedRows, count), storedImages);
      }
    }
    images.finishRows(count);
    memoryCheck.run();
  }

  /** Appends the sequence value of the next image, unless the stored one rejects {@code row}. */
  private boolean tryFoldSequence(int storedImage, int row) {
    VectorBuilder values = images.getColumn(sequenceIndex);
    Vector written = writtenRows.getColumn(sequenceIndex);
    if (storedImage != NO_ROW && keepsStoredValues[sequenceIndex]) {
      values.appendFrom(values, storedImage);
    } else if (storedImage == NO_ROW || !isLower(written, row, values, storedImage)) {
      values.appendFrom(written, row);
    } else {
      return false;
    }
    return true;
  }

  private void foldMarker(int storedImage, int row) {
    VectorBuilder values = images.getColumn(markerIndex);
    if (keepsStoredValues[markerIndex] && isVisible(storedImage)) {
      values.appendFrom(values, storedImage);
    } else {
      values.appendFrom(writtenRows.getColumn(markerIndex), row);
    }
  }

  private static boolean isLower(Vector written, int row, ReadableVector stored, int image) {
    return !stored.isNull(image)
        && (written.isNull(row) || written.compareValues(row, stored, image) < 0);
  }

  /** A stored image may be one that an earlier row of {@code written} has made. */
  private void foldColumn(int index, Vector written, int[] storedImages) {
    VectorBuilder values = images.getColumn(index);
    Aggregation aggregation = columns.get(index).getAggregation();
    boolean keepsStoredValue = keepsStoredValues[index];
    if (!keepsStoredValue
        && (aggregation == Aggregation.NO_AGGREGATION || aggregation == Aggregation.REPLACE)) {
      values.appendAll(written);
      return;
    }
    byte[] checkedBytes = values.getStringBytes();
    for (int row = 0; row < written.size(); row++) {
      int image = storedImages[row];
      if (image == NO_ROW || (!keepsStoredValue && values.isNull(image))) {
        values.appendFrom(written, row);
      } else if (keepsStoredValue || written.isNull(row)) {
        values.appendFrom(values, image);
      } else {
        appendAggregate(aggregation, values, image, written, row);
      }
      // Many rows of one key can each copy a long stored value.
      if (values.getStringBytes().length != checkedBytes.length) {
        checkedBytes = values.getStringBytes();
        memoryCheck.run();
      }
    }
  }

  /**
   * A BIGINT sum wraps as on a node. A DECIMAL beyond its precision throws, which makes the version
   * a gap.
   */
  private static void appendAggregate(
      Aggregation aggregation, VectorBuilder values, int image, Vector written, int row) {
    if (aggregation == Aggregation.SUM && Types.isDecimal(values.getType())) {
      BigDecimal sum = values.getDecimal(image).add(written.getDecimal(row));
      values.appendObject(Values.normalize(sum, values.getType()));
    } else if (aggregation == Aggregation.SUM) {
      values.appendLong(values.getLong(image) + written.getLong(row));
    } else if ((aggregation == Aggregation.MIN && written.compareValues(row, values, image) >= 0)
        || (aggregation == Aggregation.MAX && written.compareValues(row, values, image) <= 0)) {
      values.appendFrom(values, image);
    } else {
      values.appendFrom(written, row);
    }
  }
}
