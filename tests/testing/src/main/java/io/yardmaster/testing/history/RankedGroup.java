package io.yardmaster.testing.history;

import java.util.Comparator;

/** A group of a top-N query, ordered by descending weight and then by ascending key. */
public record RankedGroup(int key, long weightGrams) implements Comparable<RankedGroup> {
  private static final Comparator<RankedGroup> ORDER =
      Comparator.comparingLong(RankedGroup::weightGrams)
          .reversed()
          .thenComparingInt(RankedGroup::key);

  @Override
  public int compareTo(RankedGroup other) {
    return ORDER.compare(this, other);
  }
}
