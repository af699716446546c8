package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds the subset of concurrent transactions whose digests add up to what a query returned.
 *
 * <p>Transactions become visible roughly in the order of their acknowledgments, so the subset is
 * nearly a prefix of that order. The search therefore tries the prefixes, and then windows of
 * growing width around the prefix with the closest row count: everything before a window is
 * included, everything after it is excluded, and inside it all subsets are tried by meeting in the
 * middle.
 */
final class SubsetSearch {
  /** Up to this many transactions, a failed search proves that no subset exists. */
  static final int EXHAUSTIVE_LIMIT = 36;

  private static final int WIDTH_STEP = 6;

  private SubsetSearch() {}

  /** Returns the indexes of the {@code digests} whose sum is {@code target}. */
  static Optional<BitSet> findSubset(List<Digest> digests, Digest target) {
    int count = digests.size();
    long[] remainders = new long[count + 1];
    int closestLength = 0;
    long closestDistance = Long.MAX_VALUE;
    Digest remainder = target;
    for (int length = 0; length <= count; length++) {
      if (remainder.hash() == 0) {
        return Optional.of(createPrefix(length));
      }
      remainders[length] = remainder.hash();
      if (Math.abs(remainder.rowCount()) < closestDistance) {
        closestDistance = Math.abs(remainder.rowCount());
        closestLength = length;
      }
      if (length < count) {
        remainder = remainder.minus(digests.get(length));
      }
    }
    for (int limit = WIDTH_STEP;
        limit <= EXHAUSTIVE_LIMIT && limit < count + WIDTH_STEP;
        limit += WIDTH_STEP) {
      int width = Math.min(limit, count);
      int start = Math.clamp((long) closestLength - width / 2, 0, count - width);
      OptionalLong mask = searchWindow(digests.subList(start, start + width), remainders[start]);
      if (mask.isPresent()) {
        BitSet subset = createPrefix(start);
        BitSet.valueOf(new long[] {mask.getAsLong()}).stream()
            .forEach(bit -> subset.set(start + bit));
        return Optional.of(subset);
      }
    }
    return Optional.empty();
  }

  private static OptionalLong searchWindow(List<Digest> window, long targetHash) {
    int lowCount = window.size() / 2;
    long[] lowSums = computeSubsetSums(window.subList(0, lowCount));
    long[] highSums = computeSubsetSums(window.subList(lowCount, window.size()));
    Long2IntOpenHashMap lowMasks = new Long2IntOpenHashMap(lowSums.length);
    for (int mask = 0; mask < lowSums.length; mask++) {
      lowMasks.put(lowSums[mask], mask);
    }
    for (int highMask = 0; highMask < highSums.length; highMask++) {
      int lowMask = lowMasks.getOrDefault(targetHash - highSums[highMask], -1);
      if (lowMask >= 0) {
        return OptionalLong.of((long) highMask << lowCount | lowMask);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the sum of the hashes of every subset, indexed by the subset's bit mask. */
  private static long[] computeSubsetSums(List<Digest> digests) {
    long[] sums = new long[1 << digests.size()];
    for (int mask = 1; mask < sums.length; mask++) {
      sums[mask] =
          sums[mask & (mask - 1)] + digests.get(Integer.numberOfTrailingZeros(mask)).hash();
    }
    return sums;
  }

  private static BitSet createPrefix(int length) {
    BitSet prefix = new BitSet();
    prefix.set(0, length);
    return prefix;
  }
}
