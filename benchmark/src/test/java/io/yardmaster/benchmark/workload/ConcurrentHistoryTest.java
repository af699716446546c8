package io.yardmaster.benchmark.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.testing.history.Answer;
import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Digest;
import io.yardmaster.testing.history.History;
import io.yardmaster.testing.history.LoadRecord;
import io.yardmaster.testing.history.Query;
import io.yardmaster.testing.history.QueryRecord;
import io.yardmaster.testing.history.QueryShape;
import io.yardmaster.testing.history.RankedGroup;
import io.yardmaster.testing.history.Row;
import io.yardmaster.testing.history.RowList;
import java.time.LocalTime;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checker must raise no false alarm about a correct database whose requests overlap. */
class ConcurrentHistoryTest {
  private static final int STEP_COUNT = 600;
  private static final int MAX_DELAY_STEPS = 8;

  private final RandomGenerator random = new SplittableRandom(1);

  @ParameterizedTest
  @EnumSource(KeyModel.class)
  void verifiesEveryAnswerOfLinearizableDatabase(KeyModel keyModel) {
    Table table = new Table("facts", keyModel, 3, 1);
    Warehouse warehouse =
        new Warehouse(List.of(table)).withLargeData(new LargeData(0, 0, LocalTime.MIDNIGHT));
    LoadGenerator loads = new LoadGenerator(warehouse, new AtomicInteger()::incrementAndGet);
    QueryGenerator queries = new QueryGenerator(warehouse, loads, random, QueryMix.DASHBOARDS, 100);
    History history = new History();
    Set<Row> contents = new HashSet<>();
    ListMultimap<Integer, Load> acknowledgments = ArrayListMultimap.create();
    int queryCount = 0;

    // Each request takes effect at its step, and is sent earlier and answered later.
    for (int step = 0; step < STEP_COUNT; step++) {
      acknowledgments.get(step - MAX_DELAY_STEPS).forEach(loads::markAcknowledged);
      Load load = loads.generateLoad(random, table, 12);
      listRows(load.changes().removed()).forEach(contents::remove);
      contents.addAll(listRows(load.changes().added()));
      int acknowledgmentStep = step + drawDelay();
      acknowledgments.put(acknowledgmentStep, load);
      history.recordLoad(
          new LoadRecord(
              table.name(),
              load.label(),
              load.changes(),
              step - drawDelay(),
              acknowledgmentStep,
              Set.of()));
      for (Query query : queries.generateArrival()) {
        history.recordQuery(
            new QueryRecord(
                query,
                "model",
                step - drawDelay(),
                step + drawDelay(),
                evaluateQuery(query, contents),
                false));
        queryCount++;
      }
    }

    assertThat(history.checkRecords()).isEqualTo(new CheckResult(queryCount, 0, List.of()));
  }

  private int drawDelay() {
    return random.nextInt(1, MAX_DELAY_STEPS);
  }

  private static Answer evaluateQuery(Query query, Set<Row> contents) {
    Map<Integer, List<Row>> groups =
        contents.stream()
            .filter(query::selectsRow)
            .collect(Collectors.groupingBy(query.shape().getGrouping()::getValue));
    QueryShape shape = query.shape();
    List<RankedGroup> result =
        groups.entrySet().stream()
            .map(group -> new RankedGroup(group.getKey(), computeScore(shape, group.getValue())))
            .sorted()
            .limit(shape.isTopN() ? QueryShape.TOP_GROUP_COUNT : groups.size())
            .toList();
    Digest digest =
        result.stream()
            .flatMap(
                group ->
                    groups.get(group.key()).stream()
                        .map(
                            row ->
                                Digest.ofGroup(
                                    group.key(),
                                    1,
                                    row.parcelCount(),
                                    row.weightGrams(),
                                    row.auditCode())))
            .reduce(Digest.EMPTY, Digest::plus);
    return new Answer(digest, result);
  }

  private static long computeScore(QueryShape shape, List<Row> rows) {
    return switch (shape) {
      case DISTINCT_CUSTOMERS_BY_HUB -> rows.stream().mapToInt(Row::customer).distinct().count();
      case OLDEST_OF_STATUS_BY_HUB -> rows.stream().mapToInt(Row::second).min().orElseThrow();
      case LATEST_ROWS_OF_HUB ->
          Row.computeRecency(rows.getFirst().second(), rows.getFirst().auditCode());
      default -> rows.stream().mapToLong(Row::weightGrams).sum();
    };
  }

  private static List<Row> listRows(RowList rows) {
    return IntStream.range(0, rows.size()).mapToObj(rows::get).toList();
  }
}
