package io.yardmaster.benchmark.production.check;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Finds the transactions that an answer contains, from digests that add up to the answer's. The
 * search is exhaustive up to 32 transactions. Beyond that it tries each prefix of the order of
 * acknowledgment, followed by any subset of the next 32.
 */
final class SubsetSearch {
  private static final int MAX_WINDOW_SIZE = 32;
  private static final int WINDOW_SIZE_STEP = 8;

  private SubsetSearch() {}

  static boolean isExhaustive(int digestCount) {
    return digestCount <= MAX_WINDOW_SIZE;
  }

  /** Passes subsets whose sum is {@code target} to {@code acceptor} until it returns true. */
  static boolean findSubset(long[] digests, long target, Predicate<BitSet> acceptor) {
    for (int windowSize = 0; windowSize <= MAX_WINDOW_SIZE; windowSize += WINDOW_SIZE_STEP) {
      int stride = Math.max(1, windowSize / 4);
      long remainder = target;
      for (int start = 0; ; start += stride) {
        int end = Math.min(digests.length, start + windowSize);
        if (searchWindow(digests, start, end, remainder, acceptor)) {
          return true;
        }
        if (end == digests.length) {
          break;
        }
        remainder -= Arrays.stream(digests, start, start + stride).sum();
      }
      if (windowSize >= digests.length) {
        break;
      }
    }
    return false;
  }

  /** Meets in the middle. Of lower halves with equal sums, it tries only one. */
  private static boolean searchWindow(
      long[] digests, int start, int end, long target, Predicate<BitSet> acceptor) {
    int middle = (start + end) / 2;
    long[] lowerSums = sumSubsets(digests, start, middle);
    Long2IntOpenHashMap lowerMasksBySum = new Long2IntOpenHashMap(lowerSums.length);
    lowerMasksBySum.defaultReturnValue(-1);
    for (int mask = 0; mask < lowerSums.length; mask++) {
      lowerMasksBySum.putIfAbsent(lowerSums[mask], mask);
    }
    long[] upperSums = sumSubsets(digests, middle, end);
    for (int upperMask = 0; upperMask < upperSums.length; upperMask++) {
      int lowerMask = lowerMasksBySum.get(target - upperSums[upperMask]);
      if (lowerMask >= 0) {
        long mask = (long) upperMask << (middle - start) | lowerMask;
        BitSet subset = new BitSet();
        subset.set(0, start);
        BitSet.valueOf(new long[] {mask}).stream().forEach(bit -> subset.set(start + bit));
        if (acceptor.test(subset)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the sum of each subset, indexed by its bit mask. */
  private static long[] sumSubsets(long[] digests, int start, int end) {
    long[] sums = new long[1 << (end - start)];
    for (int mask = 1; mask < sums.length; mask++) {
      sums[mask] = sums[mask & (mask - 1)] + digests[start + Integer.numberOfTrailingZeros(mask)];
    }
    return sums;
  }
}
