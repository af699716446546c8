package io.yardmaster.resultcache.delta;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Follows the rows of the keys that consecutive versions write, from their before images on, and so
 * yields each version's delta. It is used once, by one thread at a time.
 */
final class KeyImages {
  /** The image of a key without a row. */
  static final int NO_ROW = -1;

  /** An image is also in the deltas that add and remove it. */
  private static final long COPIES_PER_IMAGE = 3;

  /** Returns the image of a key after the written {@code row}. */
  private interface Transition {
    int getNextImage(int keyId, int row);
  }

  private final Table table;
  private final List<Column> keyColumns;
  private final List<Column> columns;
  private final List<VisibleWrite.Rows> writes;
  private final KeyTable keys;
  private final Reservation memory;

  /** Every state that a key has had. An image is an index into these rows. */
  private final BatchBuilder images;

  /** {@code memory} grows with the images, which can be much wider than the written rows. */
  KeyImages(
      Table table, List<Column> readerColumns, List<VisibleWrite.Rows> writes, Reservation memory) {
    this.memory = memory;
    this.table = table;
    this.writes = writes;
    keyColumns = table.getKeyColumns();
    columns = ColumnRows.mergeColumns(keyColumns, readerColumns);
    keys = new KeyTable(ColumnRows.getTypes(keyColumns));
    writes.forEach(write -> keys.addKeys(write.rows().selectColumns(keyColumns)));
    long rowCount = writes.stream().mapToLong(write -> write.rows().batch().getRowCount()).sum();
    memory.growTo(COPIES_PER_IMAGE * Long.BYTES * columns.size() * rowCount);
    images = new BatchBuilder(ColumnRows.getTypes(columns), 2 * keys.size());
  }

  /** Returns the columns of the images, which start with the key. */
  List<Column> getColumns() {
    return columns;
  }

  Batch getKeys() {
    return keys.getKeys();
  }

  /** Computes the after images from the keys' rows before the first write. */
  List<StoredDelta> foldWrites(Batch beforeRows) {
    int[] imagesByKeyId = addImages(beforeRows);
    List<StoredDelta> deltas = new ArrayList<>();
    for (VisibleWrite.Rows write : writes) {
      RowFolder folder = new RowFolder(table, columns, write, images);
      deltas.add(
          applyWrite(
              write, imagesByKeyId, (keyId, row) -> folder.foldRow(imagesByKeyId[keyId], row)));
    }
    return deltas;
  }

  /**
   * Assigns the keys' rows before and after all writes to the writes, no two of which share a key.
   */
  List<StoredDelta> matchImages(Batch beforeRows, Batch afterRows) {
    int[] imagesByKeyId = addImages(beforeRows);
    int[] afterImagesByKeyId = addImages(afterRows);
    return writes.stream()
        .map(write -> applyWrite(write, imagesByKeyId, (keyId, _) -> afterImagesByKeyId[keyId]))
        .toList();
  }

  /** Returns the image of each key in {@code rows}, by key id. */
  private int[] addImages(Batch rows) {
    int[] imagesByKeyId = new int[keys.size()];
    Arrays.fill(imagesByKeyId, NO_ROW);
    int[] keyIds = findKeyIds(new ColumnRows(columns, rows));
    for (int row = 0; row < rows.getRowCount(); row++) {
      imagesByKeyId[keyIds[row]] = images.getRowCount() + row;
    }
    images.appendAll(rows);
    return imagesByKeyId;
  }

  private StoredDelta applyWrite(
      VisibleWrite.Rows write, int[] imagesByKeyId, Transition transition) {
    Int2IntMap beforeImagesByKeyId = new Int2IntLinkedOpenHashMap();
    int[] keyIds = findKeyIds(write.rows());
    for (int row = 0; row < write.rows().batch().getRowCount(); row++) {
      int keyId = keyIds[row];
      beforeImagesByKeyId.putIfAbsent(keyId, imagesByKeyId[keyId]);
      imagesByKeyId[keyId] = transition.getNextImage(keyId, row);
      memory.growTo(COPIES_PER_IMAGE * images.getRetainedBytes());
    }
    return StoredDelta.ofImages(
        write.change(),
        copyImages(beforeImagesByKeyId.values().intStream()),
        copyImages(beforeImagesByKeyId.keySet().intStream().map(keyId -> imagesByKeyId[keyId])));
  }

  private int[] findKeyIds(ColumnRows rows) {
    return keys.findKeys(rows.selectColumns(keyColumns));
  }

  private ColumnRows copyImages(IntStream selectedImages) {
    int[] rows = selectedImages.filter(image -> image != NO_ROW).toArray();
    return new ColumnRows(columns, images.build().selectRows(rows, rows.length).compact());
  }
}
