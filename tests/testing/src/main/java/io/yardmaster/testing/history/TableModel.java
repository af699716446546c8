package io.yardmaster.testing.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The contents of a table after the transactions that are known to be visible, indexed for given
 * queries so that evaluating one reads no rows. Not thread-safe.
 */
final class TableModel {
  private static final int MIN_PARALLEL_ROW_COUNT = 100_000;

  private final Map<QueryShape, DigestIndex> digestIndexes = new EnumMap<>(QueryShape.class);
  private final Map<QueryShape, RankingIndex> rankingIndexes = new EnumMap<>(QueryShape.class);
  private final List<RowIndex> indexes = new ArrayList<>();

  TableModel(List<QueryRecord> queries) {
    queries.stream()
        .collect(Collectors.groupingBy(record -> record.query().shape()))
        .forEach(
            (shape, records) -> {
              digestIndexes.put(shape, new DigestIndex(shape, records));
              RankingIndex.create(shape).ifPresent(index -> rankingIndexes.put(shape, index));
            });
    indexes.addAll(digestIndexes.values());
    indexes.addAll(rankingIndexes.values());
  }

  void applyTransactions(List<Transaction> transactions) {
    long rowCount = transactions.stream().mapToLong(Transaction::countAddedRows).sum();
    (rowCount < MIN_PARALLEL_ROW_COUNT ? indexes.stream() : indexes.parallelStream())
        .forEach(
            index ->
                transactions.forEach(transaction -> transaction.forEachChange(index::applyChange)));
  }

  Digest computeDigest(QueryRecord record) {
    return requireNonNull(digestIndexes.get(record.query().shape())).computeDigest(record);
  }

  Optional<RankingIndex> findRankingIndex(QueryShape shape) {
    return Optional.ofNullable(rankingIndexes.get(shape));
  }
}
