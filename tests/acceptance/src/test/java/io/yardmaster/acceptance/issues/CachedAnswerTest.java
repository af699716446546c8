package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose cached answers once differed from their scans. */
class CachedAnswerTest {
  private final IssueDatabase database = IssueDatabase.create();

  @Test
  void answersCachedTopGroupsWithinMemoryOfScan() {
    database.executeSql(
        "CREATE TABLE scans (day INT, k VARCHAR(80), weight INT NOT NULL) DUPLICATE KEY(day) PARTITION BY RANGE(day) (FROM (0) TO (24) INTERVAL 1) DISTRIBUTED BY HASH(k) BUCKETS 3",
        "INSERT INTO scans SELECT number % 24, lpad(number, 64, '0'), number FROM numbers('number' = '120000')");
    String query = "SELECT sum(weight) FROM scans GROUP BY day, k ORDER BY 1 DESC, k LIMIT 1";
    String memoryLimit = "SET exec_mem_limit = 8388608";
    assertThat(database.executeSql(memoryLimit, "SET enable_result_cache = false", query))
        .containsExactly("119999");
    database.waitUntilCached(query, 24);

    assertThat(database.trySql(memoryLimit, query)).containsExactly("119999");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT east FROM velocities ORDER BY k LIMIT 1",
        "SELECT slope FROM velocities ORDER BY slope, k LIMIT 1",
        "SELECT min_by(east, k) FROM velocities",
        "SELECT min(east) FROM velocities",
        "SELECT east FROM velocities GROUP BY east ORDER BY east LIMIT 1"
      })
  void followsUpdatesOfTheSignOfZero(String query) {
    database.executeSql(
        "CREATE TABLE velocities (k INT, east DOUBLE, slope FLOAT) UNIQUE KEY(k)" + ONE_BUCKET);
    database.loadRows("velocities", joinRange(100, "\n", "%1$d,%1$d,%1$d"::formatted));
    database.waitUntilCached(query, 1);

    for (String zero : List.of("-0.0", "0.0", "-0.0")) {
      database.loadRows("velocities", "0,%1$s,%1$s".formatted(zero));

      assertThat(database.executeSql(query).getFirst().startsWith("-"))
          .as("the sign after loading %s", zero)
          .isEqualTo(zero.startsWith("-"));
    }
  }
}
