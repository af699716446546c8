package io.yardmaster.acceptance.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Prints the time of corrections, incident listings and Doris's SQL forms at two sizes. */
@Tag("long")
class StatementScaleTest {
  @Test
  void answersAtTenTimesTheUsualInput() throws Exception {
    try (TestCluster cluster =
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(1)
                .useProductionJvmOptions()
                .start();
        Connection connection = cluster.getClient(0).openConnection("&socketTimeout=0");
        Statement statement = connection.createStatement()) {
      // The first round warms the processes up.
      for (int scale : new int[] {1, 10, 1}) {
        statement.execute("CREATE DATABASE scaled");
        statement.execute("USE scaled");
        Round round = new Round(cluster.getClient(0), statement, scale, 100_000L * scale);
        round.timeCorrections();
        round.timeQueries();
        round.timeWrites();
        round.timeIncidents();
        statement.execute("DROP DATABASE scaled FORCE");
      }
    }
  }

  private record Round(CoordinatorClient client, Statement statement, int scale, long rowCount) {
    void timeCorrections() throws Exception {
      int dayCount = 30 * scale;
      String definition =
          "PARTITION BY RANGE (day) (PARTITION p0 VALUES LESS THAN (1), FROM (1) TO (%d) INTERVAL 1) DISTRIBUTED BY HASH (id) BUCKETS 4 PROPERTIES ('replication_num' = '1')"
              .formatted(dayCount);
      statement.execute(
          "CREATE TABLE scans (day INT, id BIGINT, seen DATETIME, tags STRING, doc JSON) UNIQUE KEY (day, id) "
              + definition);
      statement.execute("CREATE TABLE daily (day INT, id BIGINT) " + definition);
      String rows =
          "SELECT 0, number, seconds_add('2027-01-01', number), concat('a,b,c,d,', number), json_array(1, 2, 3, 4, number) FROM numbers('number' = '%d')"
              .formatted(rowCount);

      timeSql("INSERT", rowCount, "INSERT INTO scans " + rows);
      timeSql("INSERT OVERWRITE", rowCount, "INSERT OVERWRITE TABLE scans PARTITION (p0) " + rows);
      statement.execute("ALTER TABLE scans ADD TEMPORARY PARTITION fix VALUES LESS THAN (1)");
      statement.execute("INSERT INTO scans TEMPORARY PARTITION (fix) SELECT * FROM scans");
      timeSql(
          "REPLACE PARTITION",
          0,
          "ALTER TABLE scans REPLACE PARTITION (p0) WITH TEMPORARY PARTITION (fix)");
      String days = "SELECT id %% %d, id FROM scans".formatted(dayCount);
      timeSql("INSERT of many days", rowCount, "INSERT INTO daily " + days);
      timeSql("INSERT OVERWRITE of all days", rowCount, "INSERT OVERWRITE TABLE daily " + days);
      timeSql(
          "INSERT OVERWRITE of detected days",
          rowCount,
          "INSERT OVERWRITE TABLE daily PARTITION (*) " + days);
    }

    void timeQueries() throws Exception {
      String count = "SELECT count(*) FROM scans ";
      String lateralView = "SELECT count(e) FROM scans LATERAL VIEW %s v AS e";
      timeSql("constant list", 5 * rowCount, lateralView.formatted("explode([1, 2, 3, 4, 5])"));
      timeSql("split string", 5 * rowCount, lateralView.formatted("explode_split(tags, ',')"));
      timeSql("JSON array", 5 * rowCount, lateralView.formatted("explode_json_array_int(doc)"));
      statement.execute(
          "CREATE TABLE lists PROPERTIES ('replication_num' = '1') AS SELECT id, concat('[', repeat('1234,', %d), id, ']') list FROM scans WHERE id < 1000"
              .formatted(100 * scale - 1));
      timeSql(
          "long split strings",
          rowCount,
          "SELECT count(e) FROM lists LATERAL VIEW explode_split(list, ',') v AS e");
      timeSql(
          "long JSON arrays",
          rowCount,
          "SELECT count(e) FROM lists LATERAL VIEW explode_json_array_int(list) v AS e");
      timeSql(
          "time functions",
          rowCount / 2,
          count + "WHERE seconds_diff(seen, minute_floor(seen, 5)) % 2 = 0");
      timeSql("json_set", rowCount, count + "WHERE json_length(json_set(doc, '$[5]', id)) = 6");
      timeSql("uuid", rowCount, count + "WHERE length(uuid()) = 36");
      timeSql(
          "QUALIFY",
          rowCount / 5,
          "SELECT count(*) FROM (SELECT id FROM scans QUALIFY row_number() OVER (PARTITION BY id DIV 5 ORDER BY seen) = 1) t");
      timeSql(
          "window_funnel",
          rowCount / 5 * 2,
          "SELECT sum(n) FROM (SELECT window_funnel(9, 'default', seen, id % 5 = 1, id % 5 = 3) n FROM scans GROUP BY id DIV 5) t");
    }

    void timeWrites() throws Exception {
      timeSql(
          "UPDATE FROM",
          rowCount,
          "UPDATE scans SET tags = d.day FROM daily d WHERE scans.id = d.id");
      timeSql("DELETE USING", rowCount, "DELETE FROM scans USING daily d WHERE scans.id = d.id");
    }

    void timeIncidents() throws Exception {
      int loadCount = 1_000 * scale;
      timeAction(
          "failed loads",
          loadCount,
          () ->
              IntStream.range(0, loadCount)
                  .mapToObj(_ -> client.sendStreamLoad("scaled", "daily", Map.of(), "0\tseven"))
                  .filter(reply -> reply.path("Status").asText().equals("Fail"))
                  .count());
      timeAction(
          "SHOW STREAM LOAD",
          100,
          () -> (long) client.executeSql("SHOW STREAM LOAD FROM scaled LIMIT 100").size());
    }

    private void timeSql(String name, long expected, String sql) throws Exception {
      timeAction(name, expected, () -> executeForCount(sql));
    }

    private long executeForCount(String sql) throws SQLException {
      if (!statement.execute(sql)) {
        return statement.getLargeUpdateCount();
      }
      try (ResultSet result = statement.getResultSet()) {
        assertThat(result.next()).isTrue();
        return result.getLong(1);
      }
    }

    private void timeAction(String name, long expected, Callable<Long> action) throws Exception {
      long initialCpuMillis = measureClusterCpuMillis();
      Stopwatch stopwatch = Stopwatch.createStarted();
      assertThat(action.call()).as(name).isEqualTo(expected);
      System.out.printf(
          "%s at scale=%d: %d ms, and %d ms of CPU%n",
          name,
          scale,
          stopwatch.elapsed().toMillis(),
          measureClusterCpuMillis() - initialCpuMillis);
    }

    private static long measureClusterCpuMillis() {
      return ProcessHandle.current()
          .descendants()
          .flatMap(process -> process.info().totalCpuDuration().stream())
          .mapToLong(Duration::toMillis)
          .sum();
    }
  }
}
