package io.yardmaster.acceptance.query;

import com.google.common.collect.Lists;
import io.trino.tpch.TpchTable;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Loads TPC-H through Stream Load, and compares the answers over Connector/J with DuckDB's. */
class TpchTest {
  private static final int TIMED_RUN_COUNT = 3;

  private interface QueryCheck {
    void checkQuery(String name, String sql) throws SQLException;
  }

  @Test
  void answersAllQueriesAtScaleOneHundredth() throws Exception {
    try (MirroredDatabase database =
        new MirroredDatabase(TestCluster.getShared().getClient(0), "tpch_hundredth")) {
      loadAllTables(database, 0.01);

      checkAllQueries((_, sql) -> database.assertSameRows(sql));
    }
  }

  @Test
  void answersAllQueriesThroughShufflesWithANodePausedAndThenKilled() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(4)
                .putCoordinatorSetting("query_max_broadcast_bytes", "1KiB")
                .putCoordinatorSetting("query_max_gather_bytes", "1KiB")
                .start();
        MirroredDatabase database = new MirroredDatabase(cluster.getClient(0), "tpch")) {
      loadAllTables(database, 0.01);
      var node = cluster.getCluster().getProcess(cluster.getCluster().getNodes().getFirst());

      node.pause();
      database.assertSameRows(Tpch.readQuery(9));
      node.kill();
      checkAllQueries((_, sql) -> database.assertSameRows(sql));
    }
  }

  @Test
  void answersQ1AndQ6AtScaleOneTenth() throws Exception {
    try (MirroredDatabase database =
        new MirroredDatabase(TestCluster.getShared().getClient(1), "tpch_tenth")) {
      Tpch.loadTable(database, TpchTable.LINE_ITEM, 0.1);

      database.assertSameRows(Tpch.readQuery(1));
      database.assertSameRows(Tpch.readQuery(6));
    }
  }

  /** Checks every answer, and prints the range of both systems' times after one warm-up run. */
  @Test
  @Tag("long")
  void answersAllQueriesAtScaleOne() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(4)
                .useProductionJvmOptions()
                .start();
        MirroredDatabase database = new MirroredDatabase(cluster.getClient(0), "tpch")) {
      loadAllTables(database, 1);
      database.executeOnCluster("SET enable_result_cache = false");

      System.out.println("| Query | Yardmaster, ms | DuckDB, ms |\n|---|---|---|");
      checkAllQueries((name, sql) -> printTimings(database, name, sql));
    }
  }

  private static void checkAllQueries(QueryCheck check) throws IOException {
    SoftAssertions softly = new SoftAssertions();
    for (int number = 1; number <= Tpch.QUERY_COUNT; number++) {
      String name = "Q" + number;
      String sql = Tpch.readQuery(number);
      softly.assertThatCode(() -> check.checkQuery(name, sql)).as(name).doesNotThrowAnyException();
    }
    softly.assertAll();
  }

  private static void loadAllTables(MirroredDatabase database, double scaleFactor)
      throws IOException, SQLException {
    for (TpchTable<?> table : TpchTable.getTables()) {
      Tpch.loadTable(database, table, scaleFactor);
    }
  }

  private static void printTimings(MirroredDatabase database, String name, String sql)
      throws SQLException {
    database.assertSameRows(sql);
    List<MirroredDatabase.Timings> runs = new ArrayList<>();
    while (runs.size() < TIMED_RUN_COUNT) {
      runs.add(database.assertSameRows(sql));
    }
    System.out.printf(
        "| %s | %s | %s |%n",
        name,
        formatRange(Lists.transform(runs, MirroredDatabase.Timings::cluster)),
        formatRange(Lists.transform(runs, MirroredDatabase.Timings::duckDb)));
  }

  private static String formatRange(List<Duration> times) {
    return Collections.min(times).toMillis() + "-" + Collections.max(times).toMillis();
  }
}
