package io.yardmaster.resultcache.run;

import io.yardmaster.admission.RequestControl;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One search of a {@link SortedRun}. It descends through the keys in sort order. At each key it
 * seeks the matching values, and visits them one by one only if they or later keys must be told
 * apart.
 */
final class SkipScan {
  private final List<KeyColumn> keys;
  private final int[] sortOrder;
  private final PackedLongs firstKeyEnds;
  private final BitSet groupKeys;

  /** Null for a key without conditions. */
  private final @Nullable BitSet[] matchingRanks;

  private final RowRanges ranges = new RowRanges();

  /** The length of the shortest prefix of the sort order with all compared and grouped keys. */
  private int levelCount;

  private int visitedValueCount;

  SkipScan(List<KeyColumn> keys, int[] sortOrder, PackedLongs firstKeyEnds, BitSet groupKeys) {
    this.keys = keys;
    this.sortOrder = sortOrder;
    this.firstKeyEnds = firstKeyEnds;
    this.groupKeys = groupKeys;
    matchingRanks = new BitSet[keys.size()];
  }

  RowRanges findRanges(List<? extends KeyCondition> conditions, int rowCount) {
    for (KeyCondition condition : conditions) {
      BitSet ranks = condition.findRanks(keys.get(condition.keyIndex()));
      BitSet previousRanks = matchingRanks[condition.keyIndex()];
      if (previousRanks != null) {
        ranks.and(previousRanks);
      }
      if (ranks.isEmpty()) {
        return ranges;
      }
      matchingRanks[condition.keyIndex()] = ranks;
    }
    for (int level = 0; level < sortOrder.length; level++) {
      if (matchingRanks[sortOrder[level]] != null || groupKeys.get(sortOrder[level])) {
        levelCount = level + 1;
      }
    }
    scanLevel(0, 0, rowCount);
    return ranges;
  }

  /** The rows in [{@code start}, {@code end}) are equal in the keys before {@code level}. */
  private void scanLevel(int level, int start, int end) {
    if (level == levelCount) {
      ranges.addRange(start, end);
      return;
    }
    BitSet matches = matchingRanks[sortOrder[level]];
    if (matches == null) {
      scanMatches(level, start, end);
      return;
    }
    KeyColumn key = keys.get(sortOrder[level]);
    int rank = matches.nextSetBit(key.getRank(start));
    int row = start;
    while (rank >= 0) {
      row = key.findFirstRow(rank, row, end);
      if (row < end && matches.get(key.getRank(row))) {
        int matchStart = row;
        row = key.findFirstRow(matches.nextClearBit(key.getRank(row)), row + 1, end);
        scanMatches(level, matchStart, row);
      }
      rank = row < end ? matches.nextSetBit(key.getRank(row)) : -1;
    }
  }

  private void scanMatches(int level, int start, int end) {
    if (level == levelCount - 1 && !groupKeys.get(sortOrder[level])) {
      ranges.addRange(start, end);
    } else if (level == sortOrder.length - 1) {
      ranges.addRows(start, end);
    } else {
      KeyColumn key = keys.get(sortOrder[level]);
      int row = start;
      while (row < end) {
        RequestControl.checkCurrentInLoop(visitedValueCount++);
        int rank = key.getRank(row);
        int valueEnd =
            level == 0 ? (int) firstKeyEnds.get(rank) : key.findFirstRow(rank + 1, row + 1, end);
        scanLevel(level + 1, row, valueEnd);
        row = valueEnd;
      }
    }
  }
}
