package io.yardmaster.resultcache.run;

import com.google.common.collect.ImmutableList;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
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

  int getCardinality() {
    return dictionary.size();
  }

  /** Returns {@code rows} in the direction of {@code key}. Rows that tie keep their order. */
  int[] sortByRank(int[] rows, PlanNode.Sort.Key key) {
    return sortByCounting(rows, key, ranks);
  }

  /**
   * Like {@link #sortByRank}, but values that are equal and differ in bits, as -0 and 0 do, tie.
   */
  int[] sortByValue(int[] rows, PlanNode.Sort.Key key) {
    if (!Types.isFloatingPoint(dictionary.getType())) {
      return sortByRank(rows, key);
    }
    Batch values = Batch.of(getCardinality(), dictionary);
    int[] lowestEqualRanks = new int[getCardinality()];
    for (int rank = 1; rank < lowestEqualRanks.length; rank++) {
      lowestEqualRanks[rank] =
          ASCENDING.compareRows(values, rank - 1, values, rank) == 0
              ? lowestEqualRanks[rank - 1]
              : rank;
    }
    return sortByCounting(
        rows, key, Arrays.stream(ranks).map(rank -> lowestEqualRanks[rank]).toArray());
  }

  private int[] sortByCounting(int[] rows, PlanNode.Sort.Key key, int[] ranksByRow) {
    int cardinality = getCardinality();
    int[] offsets = new int[cardinality];
    for (int rank : ranksByRow) {
      offsets[rank]++;
    }
    // Rotating the ranks by one makes NULL the highest.
    int rotation = dictionary.isNull(0) && key.getNullsFirst() == key.getDescending() ? 1 : 0;
    int offset = 0;
    for (int index = 0; index < cardinality; index++) {
      int rank = ((key.getDescending() ? cardinality - 1 - index : index) + rotation) % cardinality;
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

  private static int[] sortValues(Vector values) {
    if (!values.hasIntegerSlots() || values.mayHaveNulls()) {
      return BatchSorter.sortBatch(Batch.of(values.size(), values), ASCENDING_KEYS, () -> {});
    }
    // Sorting the values and looking up their rows is faster than an indirect sort.
    long[] sortedValues = Arrays.copyOf(values.getSlots(), values.size());
    Arrays.sort(sortedValues);
    List<Batch> batches =
        List.of(
            Batch.of(values.size(), values),
            Batch.of(values.size(), Vector.wrap(values.getType(), sortedValues)));
    return KeyNumbering.create(List.of(values.getType()), batches).ids().getLast();
  }
}
