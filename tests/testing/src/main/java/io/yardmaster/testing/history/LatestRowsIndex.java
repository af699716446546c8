package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The recency of today's rows, by hub. A recency contains the audit code, so it is unique. */
final class LatestRowsIndex implements RankingIndex {
  private static final int UNKNOWN_SHIPMENT = -1;

  private final Int2ObjectMap<LongMultiset> cells = new Int2ObjectOpenHashMap<>();

  @Override
  public void applyChange(Row row, int sign) {
    if (row.age() < TODAY_AGE_LIMIT) {
      getNegatedScores(row.age(), row.hub()).applyChange(-computeScore(row), sign);
    }
  }

  @Override
  public List<RankedGroup> computeRanking(
      QueryRecord record, RowChanges seenChanges, List<RowChanges> optionalChanges) {
    Set<Long> removedScores =
        Stream.concat(Stream.of(seenChanges), optionalChanges.stream())
            .flatMap(changes -> changes.removed().stream())
            .map(LatestRowsIndex::computeScore)
            .collect(Collectors.toSet());
    Stream<Long> indexedScores =
        getNegatedScores(record.query().minAge(), record.query().filterValues().getFirst())
            .listSmallest(QueryShape.TOP_GROUP_COUNT + removedScores.size())
            .longStream()
            .mapToObj(score -> -score);
    return Stream.concat(
            indexedScores, seenChanges.added().stream().map(LatestRowsIndex::computeScore))
        .filter(score -> !removedScores.contains(score))
        .sorted(Comparator.reverseOrder())
        .limit(QueryShape.TOP_GROUP_COUNT)
        .map(score -> findReturnedRow(record.answer(), score))
        .toList();
  }

  /** The index holds no shipments; the digest proves that the returned ones have these contents. */
  private static RankedGroup findReturnedRow(Answer answer, long score) {
    return answer.ranking().stream()
        .filter(row -> row.score() == score)
        .findFirst()
        .orElse(new RankedGroup(UNKNOWN_SHIPMENT, score));
  }

  private static long computeScore(Row row) {
    return Row.computeRecency(row.second(), row.auditCode());
  }

  private LongMultiset getNegatedScores(int age, int hub) {
    return cells.computeIfAbsent(hub * TODAY_AGE_LIMIT + age, _ -> new LongMultiset());
  }
}
