package io.yardmaster.statement.activity;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.NodeLatency;
import io.yardmaster.statement.proto.SlowPeriod;
import io.yardmaster.statement.proto.StatementActivity;
import io.yardmaster.statement.proto.TableActivity;
import io.yardmaster.statement.proto.TableActivityOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/** Adds up the measurements of several minutes or coordinators. */
public final class ActivitySums {
  static final int MAX_AFFECTED_TABLE_COUNT = 100;

  static final Comparator<TableActivity> COSTLIEST_TABLE_FIRST =
      Comparator.<TableActivity>comparingLong(ActivitySums::getTotalMicros).reversed();
  static final Comparator<StatementActivity> COSTLIEST_STATEMENT_FIRST =
      Comparator.<StatementActivity>comparingLong(row -> row.getRuns().getTotalMicros()).reversed();

  private ActivitySums() {}

  /** Orders tables and statements by minute and then by cost, and periods from the newest. */
  public static ActivityReport mergeReports(List<ActivityReport> reports) {
    return ActivityReport.newBuilder()
        .setRecentMillis(
            reports.stream().mapToLong(ActivityReport::getRecentMillis).max().orElse(0))
        .addAllTables(
            sumTables(reports.stream().flatMap(report -> report.getTablesList().stream())))
        .addAllStatements(
            sumStatements(reports.stream().flatMap(report -> report.getStatementsList().stream())))
        .addAllNodes(sumNodes(reports.stream().flatMap(report -> report.getNodesList().stream())))
        .addAllSlowPeriods(
            mergePeriods(reports.stream().flatMap(report -> report.getSlowPeriodsList().stream())))
        .build();
  }

  static List<TableActivity> sumTables(Stream<TableActivity> rows) {
    return sumByKey(
            rows, row -> List.of(row.getMinuteMillis(), row.getTableId()), ActivitySums::addTables)
        .stream()
        .sorted(
            Comparator.comparingLong(TableActivity::getMinuteMillis)
                .thenComparing(COSTLIEST_TABLE_FIRST))
        .toList();
  }

  static List<StatementActivity> sumStatements(Stream<StatementActivity> rows) {
    return sumByKey(
            rows,
            row ->
                List.of(
                    row.getMinuteMillis(),
                    row.getDigest(),
                    row.getUser(),
                    row.getAccountId(),
                    row.getDatabase()),
            ActivitySums::addStatements)
        .stream()
        .sorted(
            Comparator.comparingLong(StatementActivity::getMinuteMillis)
                .thenComparing(COSTLIEST_STATEMENT_FIRST))
        .toList();
  }

  static List<NodeLatency> sumNodes(Stream<NodeLatency> rows) {
    return List.copyOf(sumByKey(rows, NodePhase::of, ActivitySums::addLatencies));
  }

  static long getTotalMicros(TableActivityOrBuilder table) {
    return table.getLoadsOrBuilder().getTotalMicros()
        + table.getQueriesOrBuilder().getTotalMicros();
  }

  static void addPhaseMicros(TableActivity.Builder table, int phaseIndex, long micros) {
    while (table.getLoadPhaseMicrosCount() <= phaseIndex) {
      table.addLoadPhaseMicros(0);
    }
    table.setLoadPhaseMicros(phaseIndex, table.getLoadPhaseMicros(phaseIndex) + micros);
  }

  static NodeLatency addLatencies(NodeLatency first, NodeLatency second) {
    return first.toBuilder()
        .setCallCount(first.getCallCount() + second.getCallCount())
        .setTotalMicros(first.getTotalMicros() + second.getTotalMicros())
        .setExpectedMicros(first.getExpectedMicros() + second.getExpectedMicros())
        .setMaxMicros(Math.max(first.getMaxMicros(), second.getMaxMicros()))
        .build();
  }

  /** {@code second} must not start before {@code first}. */
  static SlowPeriod addPeriods(SlowPeriod first, SlowPeriod second) {
    return SlowPeriod.newBuilder()
        .setLatency(addLatencies(first.getLatency(), second.getLatency()))
        .setStartMillis(first.getStartMillis())
        .setEndMillis(Math.max(first.getEndMillis(), second.getEndMillis()))
        .setOngoing(first.getOngoing() || second.getOngoing())
        .addAllTableIds(
            Stream.concat(first.getTableIdsList().stream(), second.getTableIdsList().stream())
                .distinct()
                .limit(MAX_AFFECTED_TABLE_COUNT)
                .toList())
        .addAllCoordinatorNames(
            ImmutableSortedSet.copyOf(
                Iterables.concat(
                    first.getCoordinatorNamesList(), second.getCoordinatorNamesList())))
        .build();
  }

  /** Joins the overlapping periods that several coordinators have of one node and phase. */
  private static List<SlowPeriod> mergePeriods(Stream<SlowPeriod> periods) {
    List<SlowPeriod> merged = new ArrayList<>();
    Map<NodePhase, SlowPeriod> latestPeriods = new LinkedHashMap<>();
    periods
        .sorted(Comparator.comparingLong(SlowPeriod::getStartMillis))
        .forEachOrdered(
            period ->
                latestPeriods.merge(
                    NodePhase.of(period.getLatency()),
                    period,
                    (earlier, later) -> {
                      if (earlier.getOngoing()
                          || later.getStartMillis() <= earlier.getEndMillis()) {
                        return addPeriods(earlier, later);
                      }
                      merged.add(earlier);
                      return later;
                    }));
    merged.addAll(latestPeriods.values());
    merged.sort(
        Comparator.comparing(SlowPeriod::getOngoing)
            .thenComparingLong(SlowPeriod::getStartMillis)
            .reversed());
    return merged;
  }

  private static TableActivity addTables(TableActivity first, TableActivity second) {
    TableActivity.Builder sum =
        first.toBuilder()
            .setLoads(Timings.addTimings(first.getLoads(), second.getLoads()))
            .setQueries(Timings.addTimings(first.getQueries(), second.getQueries()))
            .setLoadedRowCount(first.getLoadedRowCount() + second.getLoadedRowCount());
    for (int index = 0; index < second.getLoadPhaseMicrosCount(); index++) {
      addPhaseMicros(sum, index, second.getLoadPhaseMicros(index));
    }
    return sum.build();
  }

  private static StatementActivity addStatements(
      StatementActivity first, StatementActivity second) {
    return first.toBuilder()
        .setRuns(Timings.addTimings(first.getRuns(), second.getRuns()))
        .setRowCount(first.getRowCount() + second.getRowCount())
        .setQueueMicros(first.getQueueMicros() + second.getQueueMicros())
        .setScanCount(first.getScanCount() + second.getScanCount())
        .setScanReason(
            (second.getScanCount() > first.getScanCount() ? second : first).getScanReason())
        .build();
  }

  private static <T> Collection<T> sumByKey(
      Stream<T> rows, Function<T, Object> keyFunction, BinaryOperator<T> addition) {
    Map<Object, T> sums = new LinkedHashMap<>();
    rows.forEachOrdered(row -> sums.merge(keyFunction.apply(row), row, addition));
    return sums.values();
  }
}
