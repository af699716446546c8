package io.yardmaster.testing.history;

import java.util.List;

/**
 * What a query returned.
 *
 * @param ranking the groups of a top-N query in the order of their arrival, or the sorted groups of
 *     a query with a distinct count or a minimum; otherwise empty
 */
public record Answer(Digest digest, List<RankedGroup> ranking) {
  public Answer {
    ranking = ranking.isEmpty() ? List.of() : new PackedRanking(ranking);
  }
}
