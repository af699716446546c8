package io.yardmaster.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Prints the timings of journal/remaining-scans.md. Each pair of variants must return equal rows.
 */
@Tag("long")
class ScanBenchmarkTest {
  private static final int ROUND_COUNT = 3;
  private static final int DAY_COUNT = 180;
  private static final long FIRST_EPOCH_SECOND = 20_000 * 86_400L;

  /** {@code sqlByRun} returns the query of each run. */
  private record Variant(String name, Statement session, IntFunction<String> sqlByRun) {}

  static IntStream listRowCounts() {
    int rowCount = Integer.getInteger("yardmaster.rowCount", 36_000_000);
    return IntStream.of(rowCount / 100, rowCount);
  }

  @ParameterizedTest
  @MethodSource("listRowCounts")
  void printTimings(int rowCount) throws SQLException {
    try (TestCluster serialCluster = startCluster(1);
        TestCluster parallelCluster = startCluster(4);
        Connection serialConnection =
            serialCluster.getClient(0).openConnection("&socketTimeout=0");
        Connection parallelConnection =
            parallelCluster.getClient(0).openConnection("&socketTimeout=0")) {
      Statement serial = loadReadings(serialConnection, rowCount);
      Statement parallel = loadReadings(parallelConnection, rowCount);
      System.out.printf("timing of rowCount=%d%n", rowCount);
      timeParallelScans(serial, parallel);
      serial.execute("SET enable_result_cache = true");
      timeWindows(serial);
      timePercentiles(serial);
    }
  }

  /** {@code epoch + 0} is divided into the same panes, but prunes nothing. */
  private static void timeWindows(Statement session) throws SQLException {
    for (int stepSeconds : new int[] {0, 900}) {
      Function<String, Variant> createVariant =
          time ->
              new Variant(
                  "window on %s, stepSeconds=%d".formatted(time, stepSeconds),
                  session,
                  run ->
                      "SELECT site, sum(watts) FROM readings WHERE %1$s >= %2$d AND %1$s < %2$d + 900 GROUP BY 1 ORDER BY 1"
                          .formatted(
                              time,
                              FIRST_EPOCH_SECOND
                                  + (DAY_COUNT - 1) * 86_400L
                                  + 7
                                  + (long) run * stepSeconds));
      compareVariants(
          stepSeconds == 0 ? 2_000 : 9,
          createVariant.apply("epoch + 0"),
          createVariant.apply("epoch"));
    }
  }

  /** Nodes count only the values of exact types. */
  private static void timePercentiles(Statement session) throws SQLException {
    for (boolean usesCache : new boolean[] {true, false}) {
      session.execute("SET enable_result_cache = " + usesCache);
      for (String call :
          List.of(
              "percentile(watts%s, 0.95)", "round(percentile_approx(id%s, 0.5) / max(id), 1)")) {
        Function<String, Variant> createVariant =
            suffix ->
                new Variant(
                    call.formatted(suffix) + ", usesCache=" + usesCache,
                    session,
                    _ -> "SELECT " + call.formatted(suffix) + " FROM readings WHERE day < 18");
        compareVariants(3, createVariant.apply("_double"), createVariant.apply(""));
      }
    }
  }

  private static void timeParallelScans(Statement serial, Statement parallel) throws SQLException {
    serial.execute("SET enable_result_cache = false");
    parallel.execute("SET enable_result_cache = false");
    for (String sql :
        List.of(
            "SELECT site, sum(watts) FROM readings WHERE watts > 100 GROUP BY 1 ORDER BY 1",
            "SELECT id % 50000, sum(watts) FROM readings GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
            "SELECT id % 300000, sum(watts) FROM readings GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
            "SELECT id FROM readings ORDER BY watts DESC, id LIMIT 10")) {
      compareVariants(
          3,
          new Variant("1 core: " + sql, serial, _ -> sql),
          new Variant("4 cores", parallel, _ -> sql));
    }
  }

  /** Prints the median of each round, after one round of warm-up. */
  private static void compareVariants(int runCount, Variant first, Variant second)
      throws SQLException {
    ListMultimap<String, String> mediansByName =
        MultimapBuilder.linkedHashKeys().arrayListValues().build();
    for (int round = 0; round <= ROUND_COUNT; round++) {
      List<List<String>> results = new ArrayList<>();
      for (Variant variant : List.of(first, second)) {
        List<String> values = new ArrayList<>();
        double[] millis = new double[runCount];
        for (int run = 0; run < runCount; run++) {
          long startNanos = System.nanoTime();
          values.addAll(
              readValues(variant.session(), variant.sqlByRun().apply(round * runCount + run)));
          millis[run] = (System.nanoTime() - startNanos) / 1e6;
        }
        results.add(values);
        if (round > 0) {
          mediansByName.put(
              variant.name(), "%.2f ms".formatted(Quantiles.median().compute(millis)));
        }
      }
      assertThat(results.getLast()).as(second.name()).isNotEmpty().isEqualTo(results.getFirst());
    }
    mediansByName
        .asMap()
        .forEach((name, medians) -> System.out.printf("timing of %s: %s%n", name, medians));
  }

  private static List<String> readValues(Statement session, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet result = session.executeQuery(sql)) {
      while (result.next()) {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
      }
    }
    return values;
  }

  private static TestCluster startCluster(int scanParallelism) {
    return TestCluster.builder()
        .setCoordinatorCount(1)
        .setNodeCount(1)
        .useProductionJvmOptions()
        .putCoordinatorSetting("query_scan_parallelism", Integer.toString(scanParallelism))
        .start();
  }

  private static Statement loadReadings(Connection connection, int rowCount) throws SQLException {
    Statement session = connection.createStatement();
    session.execute("CREATE DATABASE meters");
    session.execute("USE meters");
    session.execute(
        """
        CREATE TABLE readings (id INT, day INT, epoch BIGINT, site INT, watts INT, watts_double DOUBLE, id_double DOUBLE)
        DUPLICATE KEY (id) PARTITION BY RANGE (day) (FROM (0) TO (%d) INTERVAL 1)
        DISTRIBUTED BY HASH (id) BUCKETS 2 PROPERTIES ('replication_num' = '1')
        """
            .formatted(DAY_COUNT));
    for (int day = 0; day < DAY_COUNT; day++) {
      session.execute(
          """
          INSERT INTO readings SELECT id, %1$d, %2$d + number * 86400 DIV %3$d, id %% 40, id %% 997, id %% 997, id
          FROM (SELECT number, %1$d * %3$d + number AS id FROM numbers('number' = '%3$d')) ids
          """
              .formatted(day, FIRST_EPOCH_SECOND + day * 86_400L, rowCount / DAY_COUNT));
    }
    return session;
  }
}
