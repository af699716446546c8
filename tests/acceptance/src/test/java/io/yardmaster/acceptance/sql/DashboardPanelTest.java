package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Panels in the SQL of Grafana and Superset need no scan for new literals after a load. */
class DashboardPanelTest {
  /** Enough for nodes to seek the changed keys. */
  private static final int ROW_COUNT = 20_000;

  private static final int ROWS_PER_INSERT = 5_000;
  private static final LocalDateTime NOW = LocalDateTime.parse("2026-03-02T08:02:11");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSSSSS");
  private static final Pattern MACRO = Pattern.compile("\\$([a-z]+)(\\d*)");

  /** The number after a time macro is the length of its window in minutes. */
  private static final String PANELS =
      """
      SELECT UNIX_TIMESTAMP(ts) DIV 60 * 60 AS "time", site AS metric, AVG(watts) FROM readings WHERE $grafana15 GROUP BY 1, 2 ORDER BY 1
      SELECT UNIX_TIMESTAMP(ts) DIV 20 * 20 AS "time", MAX(watts), MIN(watts) FROM readings WHERE $grafana360 AND site IN ('s$n', 's3') GROUP BY 1 ORDER BY 1
      SELECT COUNT(DISTINCT meter), STDDEV_SAMP(watts) FROM readings WHERE $grafana600
      SELECT epoch DIV 300 * 300 AS "time", SUM(watts) FROM readings WHERE $epoch60 GROUP BY 1 ORDER BY 1
      SELECT UNIX_TIMESTAMP(ts) AS time_sec, site, watts FROM readings WHERE $grafana60 AND meter = $n ORDER BY ts DESC, id LIMIT 50
      SELECT id, watts FROM readings WHERE $grafana180 ORDER BY watts DESC, id LIMIT 10
      SELECT DISTINCT meter FROM readings WHERE site = 's$n'
      SELECT site, MAX_BY(watts, id), MIN(ts) FROM readings WHERE ts > $now - INTERVAL 5 MINUTE GROUP BY site
      SELECT DATE_FORMAT(ts, '%Y-%m-%d %H:00:00') AS ts, site AS site, sum(watts) AS `SUM(watts)` FROM readings WHERE $superset1440 AND meter IN ($n, 7) GROUP BY DATE_FORMAT(ts, '%Y-%m-%d %H:00:00'), site ORDER BY `SUM(watts)` DESC LIMIT 10000
      SELECT DATE(ts), meter, COUNT(*) FROM readings JOIN (SELECT meter AS meter__, sum(watts) AS mme_inner__ FROM readings WHERE $superset240 GROUP BY meter ORDER BY mme_inner__ DESC, meter LIMIT 5) AS series_limit ON meter = meter__ WHERE $superset240 GROUP BY DATE(ts), meter
      SELECT site, COUNT(*) AS count FROM (SELECT * FROM readings WHERE watts > 0) AS virtual_table WHERE site NOT IN ('s$n') AND lower(site) LIKE '%s%' GROUP BY site HAVING COUNT(*) > $n LIMIT 100
      SELECT site, SUM(watts) FROM readings WHERE watts BETWEEN 1$n AND 8$n GROUP BY site WITH ROLLUP
      """;

  @ParameterizedTest
  @CsvSource({"DUPLICATE,''", "UNIQUE,''", "AGGREGATE,REPLACE"})
  void answersWithoutAScan(String keyModel, String aggregation) throws SQLException {
    TestDatabase database = TestDatabase.create();
    try (Connection cached = database.openConnection(0);
        Connection uncached = database.openConnection(0)) {
      executeSql(uncached, "SET enable_result_cache = false");
      executeSql(
          uncached,
          """
          CREATE TABLE readings (id BIGINT, ts DATETIME(6), site VARCHAR(8) %2$s, meter INT %2$s,
            watts INT %2$s, epoch BIGINT %2$s) %1$s KEY (id, ts)
          PARTITION BY RANGE (ts) (FROM ('2026-03-01') TO ('2026-03-03') INTERVAL 1 DAY)
          DISTRIBUTED BY HASH (id) BUCKETS 2
          """
              .formatted(keyModel, aggregation));
      for (int firstId = 0; firstId < ROW_COUNT; firstId += ROWS_PER_INSERT) {
        insertRows(uncached, IntStream.range(firstId, firstId + ROWS_PER_INSERT), 0);
      }
      for (String panel : PANELS.lines().toList()) {
        Polling.requireWithin(
            Duration.ofSeconds(30),
            "views answer " + panel,
            () -> isMaintained(explainPanel(cached, expandMacros(panel, 0))));
      }

      insertRows(uncached, IntStream.of(-1, 0, 100), 1);

      for (String panel : PANELS.lines().toList()) {
        String sql = expandMacros(panel, 1);
        assertThat(explainPanel(cached, sql)).as(sql).matches(DashboardPanelTest::isMaintained);
        assertThat(executeSql(cached, sql))
            .as(sql)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(executeSql(uncached, sql));
      }
    }
  }

  private static boolean isMaintained(String analyzedPlan) {
    return analyzedPlan
        .lines()
        .filter(line -> line.contains("Gather"))
        .allMatch(
            line ->
                line.matches(
                    ".* cache=incremental( prunedPartitions=1)? maintainedPartitions=\\d+(?!.*Partitions=).*"));
  }

  private static String explainPanel(Connection connection, String sql) {
    try {
      return String.join("\n", executeSql(connection, "EXPLAIN ANALYZE " + sql));
    } catch (SQLException e) {
      throw new AssertionError(sql, e);
    }
  }

  /** Each refresh has another variable value, and a later time. */
  private static String expandMacros(String panel, int refreshIndex) {
    LocalDateTime end = NOW.plusSeconds(37L * refreshIndex);
    return MACRO
        .matcher(panel)
        .replaceAll(
            match -> {
              LocalDateTime start = end.minusMinutes(Integer.parseInt("0" + match.group(2)));
              return switch (match.group(1)) {
                case "grafana" ->
                    "ts BETWEEN FROM_UNIXTIME(%d) AND FROM_UNIXTIME(%d)"
                        .formatted(toEpoch(start), toEpoch(end));
                case "epoch" ->
                    "epoch >= %d AND epoch <= %d".formatted(toEpoch(start), toEpoch(end));
                case "superset" ->
                    "ts >= %s AND ts < %s".formatted(formatTime(start), formatTime(end));
                case "now" -> formatTime(end);
                default -> Integer.toString(refreshIndex);
              };
            });
  }

  private static long toEpoch(LocalDateTime time) {
    return time.toEpochSecond(ZoneOffset.UTC);
  }

  private static String formatTime(LocalDateTime time) {
    return "STR_TO_DATE('" + TIME_FORMAT.format(time) + "', '%Y-%m-%d %H:%i:%s.%f')";
  }

  /** Rows with higher ids are older. */
  private static void insertRows(Connection connection, IntStream ids, int revision)
      throws SQLException {
    StringJoiner sql = new StringJoiner(", ", "INSERT INTO readings VALUES ", "");
    ids.forEach(
        id -> {
          LocalDateTime time = NOW.minus(2_000_003L * id, ChronoUnit.MICROS);
          sql.add(
              "(%d, '%s', 's%d', %d, %d, %d)"
                  .formatted(
                      id,
                      TIME_FORMAT.format(time),
                      (id + revision) % 4,
                      (id + revision) % 23,
                      id % 97 + 50 * revision,
                      toEpoch(time)));
        });
    executeSql(connection, sql.toString());
  }
}
