package io.yardmaster.storagenode.rowset;

import java.util.function.IntPredicate;

/** A binary search over indexes, for sequences that are not lists of comparable elements. */
public final class BinarySearch {
  private BinarySearch() {}

  /** Searches {@code [0, count)}, in which the indexes that match precede all others. */
  public static int countLeadingMatches(int count, IntPredicate matches) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (matches.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
