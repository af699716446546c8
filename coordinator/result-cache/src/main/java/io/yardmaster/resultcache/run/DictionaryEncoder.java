package io.yardmaster.resultcache.run;

import com.google.common.collect.ImmutableList;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.Arrays;
import java.util.List;

/** Replaces each value of a column by its rank among the distinct values. NULL has the lowest. */
final class DictionaryEncoder {
  private static final ImmutableList<PlanNode.Sort.Key> ASCENDING_KEYS =
      ImmutableList.of(PlanNode.Sort.Key.newBuilder().setNullsFirst(true).build());
  private static final RowOrder ASCENDING = new RowOrder(ASCENDING_KEYS);

  private final Vector dictionary;
  private final int[] ranks;

  DictionaryEncoder(Vector values) {
    // Floating-point values are compared by their bits, so that -0 does not become 0.
    DataType hashedType = Types.isFloatingPoint(values.getType()) ? Types.BIGINT : values.getType();
    KeyNumbering numbering =
        KeyNumbering.create(
            List.of(hashedType), List.of(Batch.of(values.size(), values.withType(hashedType))));
    ranks = numbering.ids().getFirst();
    Vector distinctValues = numbering.keys().getColumn(0).withType(values.getType());
    int[] sortedIds = sortValues(distinctValues);
    dictionary = distinctValues.select(sortedIds, sortedIds.length);
    int[] ranksById = new int[sortedIds.length];
    for (int rank = 0; rank < sortedIds.length; rank++) {
      ranksById[sortedIds[rank]] = rank;
    }
    for (int row = 0; row < ranks.length; row++) {
      ranks[row] = ranksById[ranks[row]];
    }
  }

  DictionaryEncoder(Vector dictionary, int[] ranks) {
    this.dictionary = dictionary;
    this.ranks = ranks;
  }

  /** Encodes the concatenated rows of {@code columns}, which are best ordered from the largest. */
  static DictionaryEncoder concatColumns(DataType type, List<KeyColumn> columns) {
    DictionaryEncoder merged = mergeDictionaries(type, columns);
    int[] ranks = new int[columns.stream().mapToInt(KeyColumn::getRowCount).sum()];
    long[] block = new long[PackedLongs.BLOCK_SIZE];
    int outputRow = 0;
    int dictionaryStart = 0;
    for (KeyColumn column : columns) {
      for (int start = 0; start < column.getRowCount(); start += block.length) {
        int count = Math.min(block.length, column.getRowCount() - start);
        column.readRanks(start, start + count, block);
        for (int index = 0; index < count; index++) {
          ranks[outputRow++] = merged.ranks[dictionaryStart + (int) block[index]];
        }
      }
      dictionaryStart += column.getCardinality();
    }
    return new DictionaryEncoder(merged.dictionary, ranks);
  }

  int getCardinality() {
    return dictionary.size();
  }

  Vector decodeRows(int[] rows) {
    return dictionary.select(selectRanks(rows), rows.length);
  }

  /** Returns the encoding of {@code rows}, whose dictionary has no other value. */
  DictionaryEncoder selectRows(int[] rows) {
    int[] selectedRanks = selectRanks(rows);
    boolean[] isUsed = new boolean[getCardinality()];
    for (int rank : selectedRanks) {
      isUsed[rank] = true;
    }
    int[] oldRanks = new int[isUsed.length];
    int[] newRanks = new int[isUsed.length];
    int count = 0;
    for (int rank = 0; rank < isUsed.length; rank++) {
      oldRanks[count] = rank;
      newRanks[rank] = count;
      count += isUsed[rank] ? 1 : 0;
    }
    if (count == isUsed.length) {
      return new DictionaryEncoder(dictionary, selectedRanks);
    }
    for (int row = 0; row < selectedRanks.length; row++) {
      selectedRanks[row] = newRanks[selectedRanks[row]];
    }
    return new DictionaryEncoder(dictionary.select(oldRanks, count), selectedRanks);
  }

  /** Returns the length of the strings of all rows. */
  long sumStringLengths() {
    long byteCount = 0;
    if (Types.isString(dictionary.getType())) {
      for (int rank : ranks) {
        byteCount += dictionary.getStringLength(rank);
      }
    }
    return byteCount;
  }

  /** Returns {@code rows} in the direction of {@code key}. Rows that tie keep their order. */
  int[] sortByRank(int[] rows, PlanNode.Sort.Key key) {
    return sortByCounting(rows, key, ranks);
  }

  /**
   * Like {@link #sortByRank}, but values that are equal and differ in bits, as -0 and 0 do, tie.
   */
  int[] sortByValue(int[] rows, PlanNode.Sort.Key key) {
    return sortByCounting(rows, key, rankByValue());
  }

  /**
   * Shifts each row's word left by {@code bitCount}, and adds the position of its value in the
   * direction of {@code key}. Ties are those of {@link #sortByValue}.
   */
  void appendPositions(long[] words, int bitCount, PlanNode.Sort.Key key) {
    int[] valueRanks = rankByValue();
    int lastRank = getCardinality() - 1;
    int rotation = getRotation(key);
    boolean isDescending = key.getDescending();
    for (int row = 0; row < words.length; row++) {
      int position = valueRanks[row] < rotation ? lastRank : valueRanks[row] - rotation;
      words[row] = (words[row] << bitCount) | (isDescending ? lastRank - position : position);
    }
  }

  /** Returns 1 if NULL must be the highest value, to which rotating the ranks by one leads. */
  private int getRotation(PlanNode.Sort.Key key) {
    return dictionary.isNull(0) && key.getNullsFirst() == key.getDescending() ? 1 : 0;
  }

  /** Returns for each row the lowest rank with an equal value. The caller must not change them. */
  private int[] rankByValue() {
    if (!Types.isFloatingPoint(dictionary.getType())) {
      return ranks;
    }
    Batch values = Batch.of(getCardinality(), dictionary);
    int[] lowestEqualRanks = new int[getCardinality()];
    for (int rank = 1; rank < lowestEqualRanks.length; rank++) {
      lowestEqualRanks[rank] =
          ASCENDING.compareRows(values, rank - 1, values, rank) == 0
              ? lowestEqualRanks[rank - 1]
              : rank;
    }
    return Arrays.stream(ranks).map(rank -> lowestEqualRanks[rank]).toArray();
  }

  private int[] sortByCounting(int[] rows, PlanNode.Sort.Key key, int[] ranksByRow) {
    int cardinality = getCardinality();
    int[] offsets = new int[cardinality];
    for (int rank : ranksByRow) {
      offsets[rank]++;
    }
    int rotation = getRotation(key);
    int offset = 0;
    for (int index = 0; index < cardinality; index++) {
      int rotated = (key.getDescending() ? cardinality - 1 - index : index) + rotation;
      int rank = rotated == cardinality ? 0 : rotated;
      int rowCount = offsets[rank];
      offsets[rank] = offset;
      offset += rowCount;
    }
    int[] sortedRows = new int[rows.length];
    for (int row : rows) {
      sortedRows[offsets[ranksByRow[row]]++] = row;
    }
    return sortedRows;
  }

  KeyColumn createColumn(int[] sortedRows) {
    long[] sortedRanks = new long[sortedRows.length];
    for (int index = 0; index < sortedRows.length; index++) {
      sortedRanks[index] = ranks[sortedRows[index]];
    }
    return new KeyColumn(
        StoredColumn.copyOf(dictionary), PackedLongs.pack(sortedRanks, sortedRanks.length));
  }

  private int[] selectRanks(int[] rows) {
    int[] selectedRanks = new int[rows.length];
    for (int index = 0; index < rows.length; index++) {
      selectedRanks[index] = ranks[rows[index]];
    }
    return selectedRanks;
  }

  /** Encodes the concatenated dictionaries of {@code columns}. */
  private static DictionaryEncoder mergeDictionaries(DataType type, List<KeyColumn> columns) {
    VectorBuilder values =
        new VectorBuilder(type, columns.stream().mapToInt(KeyColumn::getCardinality).sum());
    for (KeyColumn column : columns) {
      values.appendAll(column.readDictionary());
    }
    if (Types.isFloatingPoint(type)) {
      return new DictionaryEncoder(values.build()); // A comparison cannot tell -0 from 0.
    }
    DictionaryMerger merger = new DictionaryMerger(values.build());
    columns.reversed().forEach(column -> merger.addPrecedingList(column.getCardinality()));
    return merger.finish();
  }

  private static int[] sortValues(Vector values) {
    if (!values.hasIntegerSlots() || values.mayHaveNulls()) {
      return BatchSorter.sortBatch(Batch.of(values.size(), values), ASCENDING_KEYS, () -> {});
    }
    return RadixSort.sortRows(values.getSlots(), values.size());
  }
}
