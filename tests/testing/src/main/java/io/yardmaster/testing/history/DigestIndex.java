package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The digests that given queries of one shape read. Its size depends on the queries, not on the
 * rows. A cell holds the rows of one partition, filter value and, for a top-N shape, returned
 * group, as a Fenwick tree over the intervals between the queries' range bounds.
 */
final class DigestIndex implements RowIndex {
  private final QueryShape shape;
  private final int[] rangeBounds;

  /** Tree node {@code n} has its hash at index {@code 2 * n}, followed by its row count. */
  private final Long2ObjectMap<long[]> cells = new Long2ObjectOpenHashMap<>();

  DigestIndex(QueryShape shape, List<QueryRecord> records) {
    this.shape = shape;
    rangeBounds =
        records.stream()
            .map(QueryRecord::query)
            .flatMapToInt(query -> IntStream.of(query.rangeStart(), query.rangeEnd()))
            .distinct()
            .sorted()
            .toArray();
    for (QueryRecord record : records) {
      for (long key : listCellKeys(record)) {
        cells.computeIfAbsent(key, _ -> new long[2 * rangeBounds.length]);
      }
    }
  }

  @Override
  public void applyChange(Row row, int sign) {
    int group = shape.isTopN() ? shape.getGrouping().getValue(row) : 0;
    long[] tree = cells.get(encodeCellKey(row.age(), shape.getFilter().getValue(row), group));
    if (tree == null) {
      return;
    }
    // The number of bounds that are at most the row's value.
    int node = Math.abs(Arrays.binarySearch(rangeBounds, shape.getRange().getValue(row)) + 1);
    Digest digest = Digest.ofRow(shape.getGrouping(), row, sign);
    for (; node > 0 && node < rangeBounds.length; node += Integer.lowestOneBit(node)) {
      tree[2 * node] += digest.hash();
      tree[2 * node + 1] += digest.rowCount();
    }
  }

  /** Evaluates one of the given queries; a top-N query is evaluated for the returned groups. */
  Digest computeDigest(QueryRecord record) {
    Digest sum = Digest.EMPTY;
    for (long key : listCellKeys(record)) {
      long[] tree = cells.get(key);
      sum =
          sum.plus(sumRowsBelow(tree, record.query().rangeEnd()))
              .minus(sumRowsBelow(tree, record.query().rangeStart()));
    }
    return sum;
  }

  private Digest sumRowsBelow(long[] tree, int bound) {
    Digest sum = Digest.EMPTY;
    for (int node = Arrays.binarySearch(rangeBounds, bound); node > 0; node &= node - 1) {
      sum = sum.plus(new Digest(tree[2 * node], tree[2 * node + 1]));
    }
    return sum;
  }

  private static long[] listCellKeys(QueryRecord record) {
    Query query = record.query();
    int[] groups =
        query.shape().isTopN()
            ? record.answer().ranking().stream().mapToInt(RankedGroup::key).toArray()
            : new int[] {0};
    LongArrayList keys = new LongArrayList();
    for (int age = query.minAge(); age <= query.maxAge(); age++) {
      for (int filterValue : query.filterValues()) {
        for (int group : groups) {
          keys.add(encodeCellKey(age, filterValue, group));
        }
      }
    }
    return keys.toLongArray();
  }

  /** Only a look-up has a {@code filterValue} above 24 bits, and its {@code group} is 0. */
  private static long encodeCellKey(int age, int filterValue, int group) {
    return (long) age << 51 | (long) group << 24 | filterValue;
  }
}
