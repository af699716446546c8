package io.yardmaster.testing.history;

import static io.yardmaster.testing.history.LoadRecord.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.history.Violation.Kind;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryTest {
  private static final Query TOTALS =
      new Query("events", QueryShape.DAILY_TOTALS, List.of(0), 0, 0);

  private final RandomGenerator random = new SplittableRandom(1);
  private final History history = new History();

  @Test
  void acceptsAnySubsetOfConcurrentLoads() {
    List<Digest> loads =
        IntStream.range(0, 30).mapToObj(index -> recordLoad(0, 100 + index)).toList();
    recordQuery(10, 20, loads.stream().filter(_ -> random.nextBoolean()).toArray(Digest[]::new));

    assertThat(history.checkRecords()).isEqualTo(new CheckResult(1, 0, List.of()));
  }

  @Test
  void explainsNearlyOrderedSnapshotOfThousandConcurrentLoads() {
    List<Digest> loads =
        IntStream.range(0, 1000).mapToObj(index -> recordLoad(0, 100 + index)).toList();
    recordQuery(
        10,
        20,
        IntStream.range(0, 520)
            .filter(index -> index < 500 || index % 2 == 0)
            .mapToObj(loads::get)
            .toArray(Digest[]::new));

    assertThat(history.checkRecords()).isEqualTo(new CheckResult(1, 0, List.of()));
  }

  @Test
  void countsAnswerAsUndecidedWhenSearchIsNotExhaustive() {
    List<Digest> loads =
        IntStream.range(0, 100).mapToObj(index -> recordLoad(0, 100 + index)).toList();
    recordQuery(10, 20, loads.getFirst(), loads.getLast());

    assertThat(history.checkRecords()).isEqualTo(new CheckResult(0, 1, List.of()));
  }

  @Test
  void rejectsLoadThatDisappearsAfterQuerySawIt() {
    Digest load = recordLoad(0, NEVER);
    recordQuery(10, 20, load);
    recordQuery(30, 40);

    assertThat(findViolations()).containsExactly(Kind.STALE);
  }

  @Test
  void rejectsLaterLoadWithoutEarlierOne() {
    recordLoad(10, 20);
    recordQuery(0, 100, recordLoad(30, 40));

    assertThat(findViolations()).containsExactly(Kind.STALE);
  }

  @Test
  void rejectsLoadWhoseAttemptsWereAllRefused() {
    recordQuery(10, 20, recordLoad(NEVER, NEVER));

    assertThat(findViolations()).containsExactly(Kind.PARTIAL);
  }

  @Test
  void rejectsPartOfTransaction() {
    recordLoad(0, 100, 7L);
    recordQuery(10, 20, recordLoad(0, 100, 7L));

    assertThat(findViolations()).containsExactly(Kind.PARTIAL);
  }

  @Test
  void rejectsLabelThatSucceededInTwoTransactions() {
    recordLoad(0, 10, 7L, 8L);

    assertThat(findViolations()).containsExactly(Kind.DUPLICATED);
  }

  @Test
  void remembersLoadsOfEarlierChecks() {
    recordLoad(0, 10);
    assertThat(findViolations()).isEmpty();
    recordQuery(20, 30);

    assertThat(findViolations()).containsExactly(Kind.STALE);
  }

  @Test
  void acceptsShortRankingWithoutGroupOfConcurrentLoad() {
    recordLoad(0, 100);
    Query query = new Query(TOTALS.table(), QueryShape.TOP_CUSTOMERS_OF_HUB, List.of(0), 0, 0);
    history.recordQuery(
        new QueryRecord(query, "coordinator", 10, 20, new Answer(Digest.EMPTY, List.of()), false));

    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 0", "0, 200, 1", "30, 1, 1"})
  void acceptsTopGroupsWithoutLeaderOnlyIfConcurrentUpsertLowersItEnough(
      long upsertDelayNanos, int newWeight, int expectedViolationCount) {
    List<Row> rows =
        IntStream.rangeClosed(0, 10)
            .mapToObj(key -> new Row(0, key, 0, key, 0, 1, 100 - key, key, 0))
            .toList();
    RowChanges preload = new RowChanges();
    rows.forEach(preload.added()::add);
    history.recordLoad(new LoadRecord("shipments", "preload", preload, 0, 1, Set.of()));
    RowChanges upsert = new RowChanges();
    upsert.removed().add(rows.getFirst());
    upsert.added().add(new Row(0, 0, 0, 0, 0, 1, newWeight, 77, 0));
    history.recordLoad(
        new LoadRecord("shipments", "upsert", upsert, 5 + upsertDelayNanos, 100, Set.of()));
    List<Row> returned = rows.subList(1, 11);
    Answer answer =
        new Answer(
            returned.stream()
                .map(row -> Digest.ofRow(Dimension.CUSTOMER, row, 1))
                .reduce(Digest.EMPTY, Digest::plus),
            returned.stream()
                .map(row -> new RankedGroup(row.customer(), row.weightGrams()))
                .toList());
    Query query = new Query("shipments", QueryShape.TOP_CUSTOMERS_OF_HUB, List.of(0), 0, 0);
    history.recordQuery(new QueryRecord(query, "coordinator", 10, 20, answer, false));

    assertThat(findViolations())
        .isEqualTo(Collections.nCopies(expectedViolationCount, Kind.MISRANKED));
  }

  @Test
  void infersNothingFromLoadsThatMoveRowIntoFilterAndOutAgain() {
    Row row = new Row(0, 1, 0, 0, 0, 1, 500, 77, 0);
    RowChanges insert = new RowChanges();
    insert.added().add(row);
    history.recordLoad(new LoadRecord(TOTALS.table(), "insert", insert, 14, 15, Set.of()));
    RowChanges move = new RowChanges();
    move.removed().add(row);
    move.added().add(new Row(0, 1, 1, 0, 0, 1, 500, 78, 0));
    history.recordLoad(new LoadRecord(TOTALS.table(), "move", move, 16, 17, Set.of()));
    Answer earlier = new Answer(recordLoad(0, 30), List.of());
    Answer later = new Answer(earlier.digest().plus(recordLoad(0, 40)), List.of());
    Query query = new Query(TOTALS.table(), QueryShape.STATUSES_OF_HUB, List.of(0), 0, 0);
    history.recordQuery(new QueryRecord(query, "coordinator", 10, 20, earlier, false));
    history.recordQuery(new QueryRecord(query, "coordinator", 12, 13, later, false));

    assertThat(history.checkRecords()).isEqualTo(new CheckResult(2, 0, List.of()));
  }

  private Digest recordLoad(long sentNanos, long visibleNanos, Long... transactionIds) {
    Row row = new Row(0, 0, 0, 0, 0, 1, 500, random.nextLong(1L << 40), 0);
    RowChanges changes = new RowChanges();
    changes.added().add(row);
    history.recordLoad(
        new LoadRecord(
            TOTALS.table(),
            "load-" + row.auditCode(),
            changes,
            sentNanos,
            visibleNanos,
            Set.of(transactionIds)));
    return Digest.ofRow(Dimension.AGE, row, 1);
  }

  private void recordQuery(long startNanos, long endNanos, Digest... seenLoads) {
    Answer answer = new Answer(Stream.of(seenLoads).reduce(Digest.EMPTY, Digest::plus), List.of());
    history.recordQuery(
        new QueryRecord(TOTALS, "coordinator", startNanos, endNanos, answer, false));
  }

  private List<Kind> findViolations() {
    return history.checkRecords().violations().stream().map(Violation::kind).toList();
  }
}
