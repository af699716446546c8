package io.yardmaster.statement.activity;

import static io.yardmaster.statement.activity.ActivityRecorder.MINUTE_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.PhaseTimes;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.proto.ActivityReport;
import io.yardmaster.statement.proto.ActivityRequest;
import io.yardmaster.statement.proto.ActivityRequest.Section;
import io.yardmaster.statement.proto.StatementActivity;
import io.yardmaster.statement.proto.TableActivity;
import io.yardmaster.statement.security.Identity;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ActivityRecorderTest {
  private static final long TABLE_ID = 7;
  private static final Identity ANALYST = new Identity("analyst", "", 1);

  private long nowMillis = 1_000 * MINUTE_MILLIS;
  private final ActivityRecorder recorder = new ActivityRecorder(nowMillis);

  @Test
  void sumsLoadsOfCoordinators() {
    for (int millis = 1; millis <= 1_000; millis++) {
      long nanos = millis * 1_000_000L;
      recorder.recordLoad(
          TABLE_ID,
          10,
          nanos,
          PhaseTimes.NONE.plus(LoadPhase.PARSE, 1_000).plus(LoadPhase.WRITE, nanos));
    }
    recorder.recordLoad(TABLE_ID, 10, 0, /* times= */ null);
    ActivityReport report = createReport(Section.TABLES);

    TableActivity table =
        listTableRows(ActivitySums.mergeReports(List.of(report, report))).getFirst();

    assertThat(table.getLoads().getCount()).isEqualTo(2_002);
    assertThat(table.getLoads().getFailedCount()).isEqualTo(2);
    assertThat(table.getLoadedRowCount()).isEqualTo(20_000);
    assertThat(Timings.estimateMillis(table.getLoads(), 0.5)).isCloseTo(500, withinPercentage(1));
    assertThat(Timings.estimateMillis(table.getLoads(), 0.99)).isCloseTo(990, withinPercentage(1));
    assertThat(TableFigures.findLongestPhase(table)).isEqualTo("write");
    assertThat(TableFigures.computeLongestPhaseMillis(table)).isEqualTo(500.5);
  }

  @Test
  void reportsTwoRecentMinutesAndAnHourOfHistory() {
    for (int minute = 0; minute < 100; minute++) {
      advanceMinute();
      recorder.recordQuery(List.of(TABLE_ID), 1_000_000, /* hasFailed= */ false);
    }
    nowMillis += 30_000;

    assertThat(createReport(Section.TABLES).getRecentMillis()).isEqualTo(90_000);
    assertThat(listTableRows(createReport(Section.TABLES)))
        .extracting(row -> row.getQueries().getCount())
        .containsExactly(2L);
    assertThat(listTableRows(createReport(Section.TABLE_HISTORY)))
        .extracting(row -> row.getMinuteMillis() / MINUTE_MILLIS)
        .hasSize(61)
        .startsWith(1_040L)
        .endsWith(1_100L);
  }

  @Test
  void keepsCostliestTablesAndTotalInHistory() {
    for (long tableId = 1; tableId <= 3_000; tableId++) {
      recorder.recordQuery(List.of(tableId), tableId * 1_000, /* hasFailed= */ false);
    }
    advanceMinute();

    assertThat(createReport(Section.TABLE_HISTORY).getTablesList())
        .extracting(TableActivity::getTableId)
        .hasSize(ActivityRecorder.MAX_HISTORY_TABLE_COUNT + 1)
        .startsWith(ActivityRecorder.ALL_TABLES, 3_000L);
    assertThat(createReport(Section.TOTAL_HISTORY).getTablesList())
        .extracting(row -> row.getQueries().getCount())
        .containsExactly(3_000L);
  }

  @Test
  void keepsCostlyStatementDuringFloodOfDistinctOnes() {
    recordStatement(ANALYST, "SELECT costly", 500, "");
    for (int index = 0; index < 10 * ActivityRecorder.MAX_STATEMENT_COUNT; index++) {
      recordStatement(ANALYST, "SELECT c" + index, 1, "");
    }

    assertThat(createReport(Section.STATEMENTS).getStatementsList())
        .extracting(StatementActivity::getText)
        .hasSizeLessThanOrEqualTo(ActivityRecorder.MAX_STATEMENT_COUNT)
        .startsWith("SELECT costly");
    assertThat(createReport(Section.STATEMENT_HISTORY).getStatementsList())
        .hasSize(ActivityRecorder.MAX_HISTORY_STATEMENT_COUNT);
  }

  @Test
  void removesValuesFromReasons() {
    recordStatement(ANALYST, "SELECT a FROM t2 LIMIT 1", 1, "");
    recordStatement(
        ANALYST, "SELECT a FROM t2 LIMIT 2", 1, "the time 2027-01-10T08:15:30.5 of t2 exceeds 17");

    StatementActivity row = createReport(Section.STATEMENTS).getStatements(0);

    assertThat(row.getScanReason()).isEqualTo("the time ? of t2 exceeds ?");
    assertThat(List.of(row.getRuns().getCount(), row.getScanCount())).containsExactly(2L, 1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"STATEMENTS", "STATEMENT_HISTORY"})
  void reportsOnlyStatementsOfRequestedAccount(Section section) {
    recordStatement(ANALYST, "SELECT own", 1, "");
    recordStatement(new Identity("analyst", "", 2), "SELECT former", 1, "");
    recordStatement(new Identity("other", "", 1), "SELECT other", 1, "");
    ActivityRequest request =
        ActivityRequest.newBuilder()
            .addSections(section)
            .setUser("analyst")
            .setAccountId(1)
            .build();

    assertThat(recorder.createReport(request, nowMillis).getStatementsList())
        .extracting(StatementActivity::getText)
        .containsExactly("SELECT own");
  }

  private void advanceMinute() {
    nowMillis += MINUTE_MILLIS;
    recorder.advanceTime(nowMillis);
  }

  private void recordStatement(Identity identity, String sql, long millis, String scanReason) {
    recorder.recordStatement(
        new ActivityRecorder.StatementRun(
            identity,
            "freight",
            SqlText.tokenize(sql),
            Duration.ofMillis(millis),
            Duration.ZERO,
            /* rowCount= */ 1,
            /* hasFailed= */ false,
            scanReason));
  }

  private ActivityReport createReport(Section section) {
    return recorder
        .createReport(ActivityRequest.newBuilder().addSections(section).build(), nowMillis)
        .build();
  }

  private static List<TableActivity> listTableRows(ActivityReport report) {
    return report.getTablesList().stream().filter(row -> row.getTableId() == TABLE_ID).toList();
  }
}
