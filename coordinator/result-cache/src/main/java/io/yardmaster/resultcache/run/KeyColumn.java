package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** A column stored as its distinct values in ascending order, and each row's rank among them. */
public final class KeyColumn {
  private static final int OVERHEAD_BYTES = 24;

  private final StoredColumn dictionary;
  private final PackedLongs ranks;

  KeyColumn(StoredColumn dictionary, PackedLongs ranks) {
    this.dictionary = dictionary;
    this.ranks = ranks;
  }

  static KeyColumn readFrom(ByteBuffer input, DataType type) {
    return new KeyColumn(StoredColumn.readFrom(input, type), PackedLongs.readFrom(input));
  }

  public int getCardinality() {
    return dictionary.size();
  }

  /** Returns the rank of each row of {@code ranges}, or all ranks if those are fewer. */
  public int[] listPossibleRanks(RowRanges ranges) {
    return ranges.getRowCount() < dictionary.size()
        ? getRanks(ranges.splitIntoRows(Integer.MAX_VALUE))
        : Batch.createRowRange(0, dictionary.size());
  }

  /** Returns the value of each of {@code selectedRanks}. */
  public Vector selectRanks(int[] selectedRanks) {
    return dictionary.selectRows(selectedRanks);
  }

  /**
   * Writes the ranks of the rows in [{@code start}, {@code end}) to the start of {@code output}.
   */
  public void readRanks(int start, int end, long[] output) {
    ranks.unpack(start, end, output);
  }

  /**
   * Returns the ranks in [{@code start}, {@code end}) that pass {@code filter}. Requires strings.
   */
  int[] findCandidates(SubstringFilter filter, int start, int end) {
    return filter.findCandidates(((PlainColumn) dictionary).values(), start, end);
  }

  Vector readDictionary() {
    return dictionary.readAllValues();
  }

  int getRowCount() {
    return ranks.size();
  }

  int getRank(int row) {
    return (int) ranks.get(row);
  }

  void writeTo(ByteArrayDataOutput output) {
    dictionary.writeTo(output);
    ranks.writeTo(output);
  }

  /** Returns the first row of a sorted range that has at least {@code rank}, or {@code end}. */
  int findFirstRow(int rank, int start, int end) {
    return ranks.findLowerBound(rank, start, end);
  }

  /** Returns the end of each rank's rows. Requires that the ranks ascend. */
  PackedLongs findValueEnds() {
    long[] ends = new long[getCardinality()];
    int end = 0;
    for (int rank = 0; rank < ends.length; rank++) {
      end = findFirstRow(rank + 1, end, ranks.size());
      ends[rank] = end;
    }
    return PackedLongs.pack(ends, ends.length);
  }

  /** Returns the rank of each range's first row. */
  int[] getRanks(RowRanges ranges) {
    int[] selectedRanks = new int[ranges.size()];
    for (int index = 0; index < selectedRanks.length; index++) {
      selectedRanks[index] = getRank(ranges.getStart(index));
    }
    return selectedRanks;
  }

  /** Returns the ranks of the values for which {@code comparison} is TRUE. */
  BitSet findRanks(KeyComparison comparison) {
    BitSet matches = new BitSet();
    Vector literals = comparison.literals();
    int firstRank = dictionary.isNull(0) ? 1 : 0;
    for (int index = 0; index < literals.size(); index++) {
      if (literals.isNull(index)) {
        continue;
      }
      int equalStart = findLowerBound(literals, index);
      int equalEnd = equalStart;
      while (equalEnd < dictionary.size()
          && dictionary.compareValue(equalEnd, literals, index) == 0) {
        equalEnd++;
      }
      switch (comparison.kind()) {
        case EQUAL -> matches.set(equalStart, equalEnd);
        case LESS -> matches.set(firstRank, equalStart);
        case LESS_OR_EQUAL -> matches.set(firstRank, equalEnd);
        case GREATER -> matches.set(equalEnd, dictionary.size());
        case GREATER_OR_EQUAL -> matches.set(equalStart, dictionary.size());
      }
    }
    return matches;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES + dictionary.getRetainedBytes() + ranks.getRetainedBytes();
  }

  private int findLowerBound(Vector literals, int literalIndex) {
    int low = 0;
    int high = dictionary.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (dictionary.compareValue(middle, literals, literalIndex) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
