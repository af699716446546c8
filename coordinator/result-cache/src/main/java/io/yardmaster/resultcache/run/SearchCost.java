package io.yardmaster.resultcache.run;

import java.util.BitSet;
import java.util.List;

/**
 * An estimate for one {@link SkipScan}, which assumes independent keys with equally frequent
 * values.
 *
 * @param visitCount the values that it evaluates or seeks for its conditions, apart from groups
 */
public record SearchCost(long visitCount, long selectedRowCount) {

  /** Returns false if the visits are bounded by the number of literals. */
  public static boolean mayBeCostly(List<? extends KeyCondition> conditions) {
    int rangeKey = -1;
    for (KeyCondition condition : conditions) {
      if (!(condition instanceof KeyComparison comparison)) {
        return true;
      }
      if (comparison.kind() != KeyComparison.Kind.EQUAL) {
        if (rangeKey >= 0 && rangeKey != comparison.keyIndex()) {
          return true;
        }
        rangeKey = comparison.keyIndex();
      }
    }
    return false;
  }

  static SearchCost estimate(
      List<KeyColumn> keys,
      int[] sortOrder,
      List<? extends KeyCondition> conditions,
      int rowCount) {
    double visitCount = 0;
    double selectedRowCount = rowCount;
    // The matching combinations of the earlier keys. The next key is sought within each.
    double prefixCount = 1;
    for (int keyIndex : sortOrder) {
      KeyColumn key = keys.get(keyIndex);
      BitSet ranks = null;
      int matchCount = Integer.MAX_VALUE;
      for (KeyCondition condition : conditions) {
        if (condition.keyIndex() != keyIndex) {
          continue;
        }
        if (condition instanceof KeyPredicate predicate) {
          int candidateCount = predicate.estimateCandidateCount(key);
          visitCount += candidateCount;
          matchCount = Math.min(matchCount, candidateCount);
        } else {
          BitSet matches = condition.findRanks(key);
          if (ranks != null) {
            matches.and(ranks);
          }
          ranks = matches;
          matchCount = Math.min(matchCount, ranks.cardinality());
        }
      }
      if (matchCount != Integer.MAX_VALUE) {
        visitCount += prefixCount;
        selectedRowCount *= (double) matchCount / key.getCardinality();
        prefixCount = Math.min(prefixCount * matchCount, selectedRowCount);
      }
    }
    return new SearchCost((long) visitCount, (long) selectedRowCount);
  }
}
