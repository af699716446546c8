package io.yardmaster.storagenode.compaction;

import io.yardmaster.protocol.KeyModel;
import io.yardmaster.storagenode.rowset.Rowset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses which adjacent rowsets of a replica to merge. See journal/node-compaction.md. */
final class MergePolicy {
  /** P6: a replica with this many mergeable rowsets is eventually compacted. */
  static final int MIN_INPUT_COUNT = 5;

  /** A merge's output is at least this multiple of its largest input, so few merges copy a row. */
  private static final int TIER_RATIO = 4;

  /** What a rowset or a part costs besides its bytes. It puts all tiny rowsets in one tier. */
  private static final long OVERHEAD_BYTES = 1 << 10;

  /** A merge from version 1 folds rows, which speeds up scans, so it is chosen this much sooner. */
  private static final int FOLDING_DISCOUNT = 2;

  /** From this count on, a replica is merged even if it has no full tier and is not idle. */
  private static final int MAX_TOLERATED_COUNT = 32;

  private final int maxInputCount;
  private final int toleratedCount;

  MergePolicy(int maxInputCount, int maxRowsetCount) {
    this.maxInputCount = maxInputCount;
    toleratedCount = Math.min(MAX_TOLERATED_COUNT, maxRowsetCount / 4);
  }

  /**
   * Returns two or more adjacent rowsets, or an empty list. {@code mergeable} starts at version 1.
   */
  List<Rowset> selectInputs(List<Rowset> mergeable, KeyModel keyModel, boolean isIdle) {
    if (mergeable.size() < MIN_INPUT_COUNT) {
      return List.of();
    }
    long[] weights = computeWeights(mergeable, keyModel);
    List<Rowset> tier = selectTier(mergeable, weights);
    return tier.isEmpty() && (isIdle || mergeable.size() >= toleratedCount)
        ? selectRemainder(mergeable, weights)
        : tier;
  }

  /** Returns the longest sequence of rowsets in which none dominates, or an empty list. */
  private List<Rowset> selectTier(List<Rowset> mergeable, long[] weights) {
    int bestStart = 0;
    int bestCount = 0;
    for (int start = 0; weights.length - start > bestCount && bestCount < maxInputCount; start++) {
      long totalWeight = 0;
      long maxWeight = 0;
      for (int count = 1; count <= Math.min(maxInputCount, weights.length - start); count++) {
        totalWeight += weights[start + count - 1];
        maxWeight = Math.max(maxWeight, weights[start + count - 1]);
        if (count >= MIN_INPUT_COUNT
            && count > bestCount
            && totalWeight >= TIER_RATIO * maxWeight) {
          bestStart = start;
          bestCount = count;
        }
      }
    }
    return mergeable.subList(bestStart, bestStart + bestCount);
  }

  /** Returns the lightest rowsets whose merge takes the count below {@link #MIN_INPUT_COUNT}. */
  private List<Rowset> selectRemainder(List<Rowset> mergeable, long[] weights) {
    int count = Math.min(maxInputCount, weights.length - MIN_INPUT_COUNT + 2);
    int start =
        IntStream.rangeClosed(0, weights.length - count)
            .boxed()
            .min(
                Comparator.comparingLong(
                    index -> Arrays.stream(weights, index, index + count).sum()))
            .orElseThrow();
    int end = start + count;
    // Light predecessors join in. Otherwise sizes would even out, and every later merge be heavy.
    long totalWeight = Arrays.stream(weights, start, end).sum();
    while (start > 0
        && end - start < maxInputCount
        && weights[start - 1] <= TIER_RATIO * totalWeight) {
      totalWeight += weights[--start];
    }
    return mergeable.subList(start, end);
  }

  private static long[] computeWeights(List<Rowset> rowsets, KeyModel keyModel) {
    long[] weights = new long[rowsets.size()];
    for (int index = 0; index < weights.length; index++) {
      Rowset rowset = rowsets.get(index);
      weights[index] =
          rowset.getSizeBytes() + OVERHEAD_BYTES * (1 + Math.max(1, rowset.parts().size()));
    }
    if (keyModel != KeyModel.DUPLICATE) {
      weights[0] /= FOLDING_DISCOUNT;
    }
    return weights;
  }
}
