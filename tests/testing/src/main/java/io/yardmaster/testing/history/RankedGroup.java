package io.yardmaster.testing.history;

import java.util.Comparator;

/**
 * A group of a result, ordered by descending score and then by ascending key.
 *
 * @param score a weight, a distinct count, a minimum event time or a recency, by query shape
 */
public record RankedGroup(int key, long score) implements Comparable<RankedGroup> {
  private static final Comparator<RankedGroup> ORDER =
      Comparator.comparingLong(RankedGroup::score).reversed().thenComparingInt(RankedGroup::key);

  @Override
  public int compareTo(RankedGroup other) {
    return ORDER.compare(this, other);
  }
}
