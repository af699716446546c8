package io.yardmaster.statement.activity;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.PhaseTimes;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.StatementShape;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.ActivityRequest;
import io.yardmaster.statement.proto.NodeLatency;
import io.yardmaster.statement.proto.StatementActivity;
import io.yardmaster.statement.proto.TableActivity;
import io.yardmaster.statement.security.Identity;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this coordinator has measured: everything of the current and the previous minute, and the
 * costliest tables and statements of each minute of the last hour. Thread-safe.
 */
public final class ActivityRecorder {
  /** The table id of the row that sums the requests of all tables. */
  public static final long ALL_TABLES = 0;

  public static final long MINUTE_MILLIS = 60_000;

  static final Duration RETENTION = Duration.ofHours(1);
  static final int MAX_STATEMENT_COUNT = 1_000;
  static final int MAX_HISTORY_TABLE_COUNT = 100;
  static final int MAX_HISTORY_STATEMENT_COUNT = 40;

  private static final int MAX_TABLE_COUNT = 10_000;
  private static final int MAX_TEXT_LENGTH = 1_000;
  private static final int MAX_NAME_LENGTH = 256;
  private static final List<LoadPhase> LOAD_PHASES = List.of(LoadPhase.values());

  /** The only values that a reason quotes are times and row limits. */
  private static final Pattern NUMBER_OR_TIME =
      Pattern.compile("\\b\\d[\\d:.T-]*+(?: \\d[\\d:.]*+)?");

  /**
   * A finished statement.
   *
   * @param scanReason see {@link io.yardmaster.query.QueryResult#getScanReason}
   */
  public record StatementRun(
      Identity identity,
      String database,
      SqlText text,
      Duration duration,
      Duration queueTime,
      long rowCount,
      boolean hasFailed,
      String scanReason) {}

  private record StatementKey(long digest, String user, long accountId, String database) {}

  private record OpenMinute(
      long startMillis,
      Accumulators<Long, TableActivity.Builder> tables,
      Accumulators<StatementKey, StatementActivity.Builder> statements) {
    OpenMinute(long startMillis) {
      this(
          startMillis,
          new Accumulators<>(MAX_TABLE_COUNT, ActivitySums::getTotalMicros),
          new Accumulators<>(MAX_STATEMENT_COUNT, row -> row.getRunsOrBuilder().getTotalMicros()));
    }

    long getMinuteMillis() {
      return startMillis - startMillis % MINUTE_MILLIS;
    }

    List<TableActivity> listTables() {
      return tables.listValues(TableActivity.Builder::build);
    }

    List<StatementActivity> listStatements() {
      return statements.listValues(StatementActivity.Builder::build);
    }
  }

  /** Both reports are serialized, which takes a fifth of the memory. */
  private record ClosedMinute(
      long minuteMillis, List<TableActivity> total, ByteString tables, ByteString statements) {}

  private final Deque<ClosedMinute> history = new ArrayDeque<>();
  private volatile OpenMinute current;
  private OpenMinute previous;
  private List<NodeLatency> currentNodes = List.of();
  private List<NodeLatency> previousNodes = List.of();

  public ActivityRecorder(long nowMillis) {
    current = new OpenMinute(nowMillis);
    previous = new OpenMinute(nowMillis);
  }

  /** {@code times} is null if the load has failed. */
  public void recordLoad(
      long tableId, long rowCount, long durationNanos, @Nullable PhaseTimes times) {
    updateTables(
        List.of(tableId),
        table -> {
          Timings.addDuration(
              table.getLoadsBuilder(), NANOSECONDS.toMicros(durationNanos), times == null);
          if (times != null) {
            table.setLoadedRowCount(table.getLoadedRowCount() + rowCount);
            for (int index = 0; index < LOAD_PHASES.size(); index++) {
              ActivitySums.addPhaseMicros(
                  table, index, NANOSECONDS.toMicros(times.getNanos(LOAD_PHASES.get(index))));
            }
          }
        });
  }

  public void recordQuery(Collection<Long> tableIds, long durationNanos, boolean hasFailed) {
    updateTables(
        tableIds,
        table ->
            Timings.addDuration(
                table.getQueriesBuilder(), NANOSECONDS.toMicros(durationNanos), hasFailed));
  }

  public void recordStatement(StatementRun run) {
    String reason =
        run.scanReason().isEmpty() ? "" : NUMBER_OR_TIME.matcher(run.scanReason()).replaceAll("?");
    current
        .statements()
        .updateValue(
            new StatementKey(
                StatementShape.computeDigest(run.text()),
                run.identity().user(),
                run.identity().accountId(),
                run.database()),
            key ->
                StatementActivity.newBuilder()
                    .setDigest(key.digest())
                    .setUser(key.user())
                    .setAccountId(key.accountId())
                    .setDatabase(key.database())
                    .setText(StatementShape.formatText(run.text(), MAX_TEXT_LENGTH)),
            row -> {
              Timings.addDuration(
                  row.getRunsBuilder(),
                  NANOSECONDS.toMicros(run.duration().toNanos()),
                  run.hasFailed());
              row.setRowCount(row.getRowCount() + run.rowCount())
                  .setQueueMicros(
                      row.getQueueMicros() + NANOSECONDS.toMicros(run.queueTime().toNanos()));
              if (!reason.isEmpty()) {
                row.setScanCount(row.getScanCount() + 1)
                    .setScanReason(Ascii.truncate(reason, MAX_NAME_LENGTH, "..."));
              }
            });
  }

  synchronized void recordNodes(List<NodeLatency> latencies) {
    currentNodes = ActivitySums.sumNodes(Stream.concat(currentNodes.stream(), latencies.stream()));
  }

  /** Closes the current minute if {@code nowMillis} is in another one. */
  synchronized void advanceTime(long nowMillis) {
    OpenMinute opened = new OpenMinute(nowMillis);
    if (opened.getMinuteMillis() == current.getMinuteMillis()) {
      return;
    }
    previous = current;
    current = opened;
    previousNodes = currentNodes;
    currentNodes = List.of();
    history.add(closeMinute(previous));
    // The count also bounds the history while the clock is set back.
    history.removeIf(
        minute -> nowMillis - minute.minuteMillis() > RETENTION.toMillis() + MINUTE_MILLIS);
    while (history.size() > RETENTION.toMinutes()) {
      history.remove();
    }
  }

  /** Returns the requested sections, except {@code SLOW_PERIODS}. */
  synchronized ActivityReport.Builder createReport(ActivityRequest request, long nowMillis) {
    ActivityReport.Builder report =
        ActivityReport.newBuilder()
            .setRecentMillis(Math.max(1, nowMillis - previous.startMillis()));
    for (ActivityRequest.Section section : request.getSectionsList()) {
      switch (section) {
        case TABLES -> report.addAllTables(listRecentTables(Set.copyOf(request.getTableIdsList())));
        case STATEMENTS -> report.addAllStatements(listRecentStatements(request));
        case NODES ->
            report.addAllNodes(
                ActivitySums.sumNodes(
                    Stream.concat(previousNodes.stream(), currentNodes.stream())));
        case TOTAL_HISTORY -> report.addAllTables(listHistory(ClosedMinute::total));
        case TABLE_HISTORY ->
            report.addAllTables(
                listHistory(minute -> parseReport(minute.tables()).getTablesList()));
        case STATEMENT_HISTORY ->
            report.addAllStatements(
                listHistory(
                    minute ->
                        parseReport(minute.statements()).getStatementsList().stream()
                            .filter(row -> isRequested(row, request))
                            .toList()));
        case SLOW_PERIODS, UNRECOGNIZED -> {}
      }
    }
    return report;
  }

  private void updateTables(Collection<Long> tableIds, Consumer<TableActivity.Builder> update) {
    Accumulators<Long, TableActivity.Builder> tables = current.tables();
    for (Long tableId : tableIds) {
      tables.updateValue(tableId, ActivityRecorder::createTable, update);
    }
    if (!tableIds.isEmpty()) {
      tables.updateValue(ALL_TABLES, ActivityRecorder::createTable, update);
    }
  }

  private static TableActivity.Builder createTable(long tableId) {
    return TableActivity.newBuilder().setTableId(tableId);
  }

  private List<TableActivity> listRecentTables(Set<Long> tableIds) {
    return ActivitySums.sumTables(
        Stream.of(previous, current)
            .flatMap(minute -> minute.listTables().stream())
            .filter(row -> tableIds.isEmpty() || tableIds.contains(row.getTableId())));
  }

  private List<StatementActivity> listRecentStatements(ActivityRequest request) {
    return ActivitySums.sumStatements(
            Stream.of(previous, current)
                .flatMap(minute -> minute.listStatements().stream())
                .filter(row -> isRequested(row, request)))
        .stream()
        .limit(request.getMaxStatementCount() > 0 ? request.getMaxStatementCount() : Long.MAX_VALUE)
        .toList();
  }

  private <T> List<T> listHistory(Function<ClosedMinute, List<T>> reader) {
    return Stream.concat(history.stream(), Stream.of(closeMinute(current)))
        .flatMap(minute -> reader.apply(minute).stream())
        .toList();
  }

  private static boolean isRequested(StatementActivity row, ActivityRequest request) {
    return !request.hasUser()
        || (request.getUser().equals(row.getUser())
            && request.getAccountId() == row.getAccountId());
  }

  private static ClosedMinute closeMinute(OpenMinute minute) {
    long minuteMillis = minute.getMinuteMillis();
    List<TableActivity> tables =
        minute.listTables().stream()
            .sorted(ActivitySums.COSTLIEST_TABLE_FIRST)
            .limit(MAX_HISTORY_TABLE_COUNT + 1)
            .map(row -> row.toBuilder().setMinuteMillis(minuteMillis).build())
            .toList();
    List<StatementActivity> statements =
        minute.listStatements().stream()
            .sorted(ActivitySums.COSTLIEST_STATEMENT_FIRST)
            .limit(MAX_HISTORY_STATEMENT_COUNT)
            .toList();
    return new ClosedMinute(
        minuteMillis,
        tables.stream().filter(row -> row.getTableId() == ALL_TABLES).toList(),
        ActivityReport.newBuilder().addAllTables(tables).build().toByteString(),
        ActivityReport.newBuilder()
            .addAllStatements(
                Lists.transform(
                    statements, row -> row.toBuilder().setMinuteMillis(minuteMillis).build()))
            .build()
            .toByteString());
  }

  private static ActivityReport parseReport(ByteString bytes) {
    try {
      return ActivityReport.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
