package io.yardmaster.testing.history;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable list that stores a group in 12 bytes, since a history holds hundreds of millions.
 */
final class PackedRanking extends AbstractList<RankedGroup> {
  private final int[] keys;
  private final long[] scores;

  PackedRanking(List<RankedGroup> groups) {
    keys = new int[groups.size()];
    scores = new long[groups.size()];
    Arrays.setAll(keys, index -> groups.get(index).key());
    Arrays.setAll(scores, index -> groups.get(index).score());
  }

  @Override
  public RankedGroup get(int index) {
    return new RankedGroup(keys[index], scores[index]);
  }

  @Override
  public int size() {
    return keys.length;
  }
}
