package io.yardmaster.acceptance.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Queries whose rows exceed the coordinator's memory, with results that follow from the row count.
 */
class LargeQueryTest {
  private static final int SCANS_PER_SHIPMENT = 5;
  private static final int HUB_COUNT = 40;

  @Test
  void answersWithinASmallMemoryLimit() throws SQLException {
    checkQueries(TestCluster.getShared().getClient(0), 500_000, 32 << 20);
  }

  @Test
  @Tag("long")
  void answersOnFiftyMillionRowsWithAHeapOfOneGibibyte() throws SQLException {
    try (TestCluster cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(2)
            .useProductionJvmOptions()
            .addCoordinatorJvmOption("-Xmx1g")
            .start()) {
      checkQueries(cluster.getClient(0), 5_000_000, 0);
      checkQueries(cluster.getClient(0), 50_000_000, 0);
    }
  }

  private static void checkQueries(CoordinatorClient client, long rowCount, long memoryLimitBytes)
      throws SQLException {
    long shipmentCount = rowCount / SCANS_PER_SHIPMENT;
    try (Connection connection = client.openConnection("&socketTimeout=0");
        Statement statement = connection.createStatement()) {
      loadScans(statement, rowCount);
      statement.execute("SET exec_mem_limit = " + memoryLimitBytes);
      checkRow(
          statement,
          "latest status",
          rowCount,
          "SELECT count(*), count_if(status = 's4') FROM (SELECT status, row_number() OVER (PARTITION BY shipment ORDER BY time DESC) n FROM scans) t WHERE n = 1",
          shipmentCount,
          shipmentCount);
      checkRow(
          statement,
          "dwell time",
          rowCount,
          "SELECT count(dwell), min(dwell), max(dwell) FROM (SELECT time - lag(time) OVER (PARTITION BY shipment ORDER BY time) dwell FROM scans) t",
          rowCount - shipmentCount,
          shipmentCount,
          shipmentCount);
      checkRow(
          statement,
          "moving sum without partitions",
          rowCount,
          "SELECT count_if(total = 3 * time) FROM (SELECT time, sum(time) OVER (ORDER BY time ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) total FROM scans) t",
          rowCount - 2);
      checkRow(
          statement,
          "group_concat",
          rowCount,
          "SELECT count_if(route = 's0,s1,s2,s3,s4') FROM (SELECT group_concat(status ORDER BY time) route FROM scans GROUP BY shipment) t",
          shipmentCount);
      checkRow(
          statement,
          "latest status joined with its scans",
          rowCount,
          "SELECT count_if(l.status = 's4'), count_if(l.status = s.status) FROM scans s JOIN (SELECT shipment, status FROM scans QUALIFY row_number() OVER (PARTITION BY shipment ORDER BY time DESC) = 1) l USING (shipment)",
          rowCount,
          shipmentCount);
      checkRow(
          statement,
          "distinct count beside a percentile",
          rowCount,
          "SELECT count(DISTINCT shipment), percentile_approx(hub, 1) FROM scans",
          shipmentCount,
          HUB_COUNT - 1);
      checkRow(
          statement,
          "window_funnel",
          rowCount,
          "SELECT count_if(steps = 3) FROM (SELECT window_funnel(1000000000, 'default', seconds_add('2020-01-01', time), status = 's0', status = 's2', status = 's4', status = 's1') steps FROM scans GROUP BY shipment) t",
          shipmentCount);
      checkRow(statement, "median", rowCount, "SELECT 2 * median(time) FROM scans", rowCount - 1);
      checkRow(
          statement,
          "percentile_approx",
          rowCount,
          "SELECT count_if(round(a * 100 / n) = 50 AND round(b * 100 / n) = 90 AND round(c * 100 / n) = 99) FROM (SELECT percentile_approx(seconds, 0.5) a, percentile_approx(time, 0.9) b, percentile_approx(time, 0.99) c, max(time) n FROM scans GROUP BY hub) t",
          HUB_COUNT);
      checkSortedExport(statement, rowCount);
      statement.execute("DROP DATABASE large_queries FORCE");
    }
  }

  /**
   * Each time from 0 to {@code rowCount} - 1 occurs once, and no query's order is the stored one.
   */
  private static void loadScans(Statement statement, long rowCount) throws SQLException {
    statement.execute("CREATE DATABASE large_queries");
    statement.execute("USE large_queries");
    statement.execute("CREATE TABLE digits (n BIGINT) PROPERTIES ('replication_num' = '1')");
    statement.execute(
        "INSERT INTO digits VALUES "
            + IntStream.range(0, 1_000).mapToObj("(%d)"::formatted).collect(joining(",")));
    statement.execute(
        "CREATE TABLE scans (scanner INT, shipment BIGINT, time BIGINT, hub INT, status VARCHAR(8), seconds DOUBLE) DUPLICATE KEY(scanner) DISTRIBUTED BY HASH(scanner) BUCKETS 8 PROPERTIES ('replication_num' = '1')");
    statement.execute(
        """
        INSERT INTO scans
        SELECT t * 48271 %% 2147483647 %% 100003, t %% %1$d, t, t %% %2$d, concat('s', t DIV %1$d), t
        FROM (SELECT a.n * 100000 + b.n * 1000 + c.n t FROM digits a, digits b, digits c WHERE a.n < %3$d AND b.n < 100) times
        """
            .formatted(rowCount / SCANS_PER_SHIPMENT, HUB_COUNT, rowCount / 100_000));
  }

  private static void checkRow(
      Statement statement, String name, long rowCount, String sql, long... expectedValues)
      throws SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (ResultSet result = statement.executeQuery(sql)) {
      assertThat(result.next()).isTrue();
      for (int index = 0; index < expectedValues.length; index++) {
        assertThat(result.getLong(index + 1)).as(name).isEqualTo(expectedValues[index]);
      }
    }
    System.out.printf("%s of %d rows: %s%n", name, rowCount, stopwatch);
  }

  private static void checkSortedExport(Statement statement, long rowCount) throws SQLException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    statement.setFetchSize(Integer.MIN_VALUE); // Connector/J then streams the rows.
    long expectedTime = 0;
    try (ResultSet result =
        statement.executeQuery("SELECT time, shipment, status FROM scans ORDER BY time")) {
      while (result.next() && result.getLong(1) == expectedTime) {
        expectedTime++;
      }
    }
    assertThat(expectedTime).isEqualTo(rowCount);
    System.out.printf("sorted export of %d rows: %s%n", rowCount, stopwatch);
  }
}
