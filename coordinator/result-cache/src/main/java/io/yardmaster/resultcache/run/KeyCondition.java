package io.yardmaster.resultcache.run;

import java.util.BitSet;

/** A condition on one key of a {@link SortedRun}, which is decided for each distinct value. */
public sealed interface KeyCondition permits KeyComparison, KeyPredicate {
  int keyIndex();

  /** Returns the ranks of the values of {@code key} for which the condition is TRUE. */
  BitSet findRanks(KeyColumn key);
}
