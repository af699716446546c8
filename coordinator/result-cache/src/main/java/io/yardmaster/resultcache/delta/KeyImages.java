package io.yardmaster.resultcache.delta;

import io.yardmaster.admission.Reservation;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
  private static final long COPIES_PER_IMAGE = 2;

  /**
   * The keys whose rows must be read at the version of a write, because they cannot be folded.
   *
   * @param writeIndex the last of the writes that the read serves, no two of which share such a key
   * @param imagesByKeyId starts with {@link #NO_ROW} for each key to read
   */
  record AfterRead(int writeIndex, Int2IntMap imagesByKeyId) {}

  private final ImageColumns columns;
  private final Table table;
  private final List<VisibleWrite.Rows> writes;
  private final KeyTable keys;
  private final List<int[]> keyIdsByWrite = new ArrayList<>();
  private final Reservation memory;

  /** The value columns of every state that a key has had. An image is an index into these rows. */
  private final BatchBuilder images;

  private final int[] imagesByKeyId;
  private final BitSet readKeyIds = new BitSet();
  private final List<AfterRead> afterReads = new ArrayList<>();

  /** {@code memory} grows with the images, which can be much wider than the written rows. */
  KeyImages(Table table, ImageColumns columns, List<VisibleWrite.Rows> writes, Reservation memory) {
    this.table = table;
    this.columns = columns;
    this.writes = writes;
    this.memory = memory;
    keys = new KeyTable(ColumnRows.getTypes(columns.keys()));
    writes.forEach(
        write -> keyIdsByWrite.add(keys.addKeys(write.rows().selectColumns(columns.keys()))));
    int imageCount = keys.size() + keyIdsByWrite.stream().mapToInt(ids -> ids.length).sum();
    memory.growTo(COPIES_PER_IMAGE * Long.BYTES * columns.values().size() * imageCount);
    images = new BatchBuilder(ColumnRows.getTypes(columns.values()), imageCount);
    imagesByKeyId = new int[keys.size()];
    Arrays.fill(imagesByKeyId, NO_ROW);
  }

  /** Returns the distinct written keys. A key's id is its row index. */
  Batch getKeys() {
    return keys.getKeys();
  }

  /** Sets the images that {@code keyIds} have before the first write. */
  void addBeforeImages(int[] keyIds, Batch values) {
    int firstImage = appendImages(values);
    for (int row = 0; row < keyIds.length; row++) {
      imagesByKeyId[keyIds[row]] = firstImage + row;
    }
  }

  /** {@code rows} have the key and value columns. */
  void addBeforeImages(Batch rows) {
    addBeforeImages(keys.findKeys(columns.selectKeys(rows)), columns.selectValues(rows));
  }

  /**
   * Returns the reads that a table with a sequence column needs for the keys without a before
   * image: a deleted row that no scan returns may reject their writes (R4).
   */
  List<AfterRead> planAfterReads() {
    Int2IntMap readImages = new Int2IntOpenHashMap();
    for (int index = 0; index < writes.size(); index++) {
      int[] keyIds =
          IntStream.of(keyIdsByWrite.get(index))
              .filter(keyId -> imagesByKeyId[keyId] == NO_ROW)
              .toArray();
      if (IntStream.of(keyIds).anyMatch(readImages::containsKey)) {
        afterReads.add(new AfterRead(index - 1, readImages));
        readImages = new Int2IntOpenHashMap();
      }
      for (int keyId : keyIds) {
        readImages.put(keyId, NO_ROW);
        readKeyIds.set(keyId);
      }
    }
    if (!readImages.isEmpty()) {
      afterReads.add(new AfterRead(writes.size() - 1, readImages));
    }
    return afterReads;
  }

  /** {@code rows} have the key and value columns. */
  void addAfterImages(AfterRead read, Batch rows) {
    int[] keyIds = keys.findKeys(columns.selectKeys(rows));
    int firstImage = appendImages(columns.selectValues(rows));
    for (int row = 0; row < rows.getRowCount(); row++) {
      read.imagesByKeyId().put(keyIds[row], firstImage + row);
    }
  }

  /** Returns the delta of each write. */
  List<StoredDelta> foldWrites() {
    List<StoredDelta> deltas = new ArrayList<>();
    int readIndex = 0;
    for (int index = 0; index < writes.size(); index++) {
      int[] keyIds = keyIdsByWrite.get(index);
      int[] changedKeyIds = listDistinctKeyIds(keyIds);
      RowFolder folder =
          new RowFolder(table, columns.values(), writes.get(index), images, this::reserveImages);
      ColumnRows removed = copyVisibleRows(changedKeyIds, folder);
      folder.foldRows(keyIds, readKeyIds, imagesByKeyId);
      if (!afterReads.isEmpty()) {
        readIndex += afterReads.get(readIndex).writeIndex() < index ? 1 : 0;
        Int2IntMap readImages = afterReads.get(readIndex).imagesByKeyId();
        IntStream.of(changedKeyIds)
            .filter(readKeyIds::get)
            .forEach(keyId -> imagesByKeyId[keyId] = readImages.get(keyId));
      }
      deltas.add(
          StoredDelta.ofImages(
              writes.get(index).change(), removed, copyVisibleRows(changedKeyIds, folder)));
    }
    return deltas;
  }

  /** Returns the current image of a key, which may be a deleted row with its sequence value. */
  int getImage(int keyId) {
    return imagesByKeyId[keyId];
  }

  /** Returns the value columns of all images. */
  Batch getImages() {
    return images.build();
  }

  private int appendImages(Batch values) {
    int firstImage = images.getRowCount();
    images.appendAll(values);
    reserveImages();
    return firstImage;
  }

  private void reserveImages() {
    memory.growTo(COPIES_PER_IMAGE * images.getRetainedBytes());
  }

  private int[] listDistinctKeyIds(int[] keyIds) {
    BitSet seenKeyIds = new BitSet(keys.size());
    IntList distinctKeyIds = new IntArrayList(keyIds.length);
    for (int keyId : keyIds) {
      if (!seenKeyIds.get(keyId)) {
        seenKeyIds.set(keyId);
        distinctKeyIds.add(keyId);
      }
    }
    return distinctKeyIds.toIntArray();
  }

  private ColumnRows copyVisibleRows(int[] keyIds, RowFolder folder) {
    int[] visibleKeyIds = new int[keyIds.length];
    int[] visibleImages = new int[keyIds.length];
    int count = 0;
    for (int keyId : keyIds) {
      if (folder.isVisible(imagesByKeyId[keyId])) {
        visibleKeyIds[count] = keyId;
        visibleImages[count++] = imagesByKeyId[keyId];
      }
    }
    Batch rows =
        getKeys()
            .selectRows(visibleKeyIds, count)
            .appendColumns(getImages().selectRows(visibleImages, count));
    List<Column> deltaColumns = columns.listDeltaColumns();
    Vector[] vectors = new Vector[deltaColumns.size()];
    Arrays.setAll(vectors, index -> copyStrings(rows.getColumn(index)));
    return new ColumnRows(deltaColumns, Batch.of(count, vectors));
  }

  /** A selection of strings retains those of all images. */
  private static Vector copyStrings(Vector column) {
    return Types.isString(column.getType())
        ? Batch.of(column.size(), column).compact().getColumn(0)
        : column;
  }
}
