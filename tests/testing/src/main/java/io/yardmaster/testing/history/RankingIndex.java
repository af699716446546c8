package io.yardmaster.testing.history;

import java.util.List;
import java.util.Optional;

/** Evaluates {@link Answer#ranking}, the part of an answer that is not linear in the rows. */
interface RankingIndex extends RowIndex {
  /** Today's partition has an age below this, before and after a change of day. */
  int TODAY_AGE_LIMIT = 2;

  /** Returns an empty index, unless the digest covers the whole answer of {@code shape}. */
  static Optional<RankingIndex> create(QueryShape shape) {
    return switch (shape) {
      case TOP_CUSTOMERS_OF_HUB -> Optional.of(new TopCustomersIndex());
      case DISTINCT_CUSTOMERS_BY_HUB -> Optional.of(new DistinctCustomersIndex());
      case OLDEST_OF_STATUS_BY_HUB -> Optional.of(new OldestEventIndex());
      case LATEST_ROWS_OF_HUB -> Optional.of(new LatestRowsIndex());
      default -> Optional.empty();
    };
  }

  /**
   * Returns the expected ranking, and leaves the contents of the index unchanged.
   *
   * @param seenChanges selected rows that the query saw and that the index lacks
   * @param optionalChanges the selected rows of each transaction that a top-N query may have seen.
   *     They count only where they lower a group, which may explain its absence from the answer.
   */
  List<RankedGroup> computeRanking(
      QueryRecord record, RowChanges seenChanges, List<RowChanges> optionalChanges);
}
