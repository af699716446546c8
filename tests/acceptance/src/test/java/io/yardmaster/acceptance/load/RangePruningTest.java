package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A column's cached range follows the values that nodes store, which need not be those loaded. */
class RangePruningTest {
  private static final String QUERY = "SELECT count(*) AS n FROM $db.t WHERE kg > 100";

  private final LoadDatabase database = new LoadDatabase();

  @Test
  void followsAppendsAndDeletes() {
    createTable("DUPLICATE", "");

    database.loadRows("t", "1,1,101,0");
    assertCountAndPruning(1, 3);

    database.executeSql("DELETE FROM $db.t WHERE kg = 101");
    database.executeSql("INSERT INTO $db.t SELECT id, shift, kg * 2, 0 FROM $db.t WHERE shift < 2");
    assertCountAndPruning(2, 2);
  }

  @Test
  void followsUpdates() {
    createTable("UNIQUE", "DEFAULT '500'");

    database.loadRows("t", "1,1,101", "partial_columns:true", "columns:id,shift,kg");
    assertCountAndPruning(1, 3);

    database.executeSql("UPDATE $db.t SET kg = kg * 2 WHERE shift = 2");
    assertCountAndPruning(2, 2);

    // The new row gets the default of kg.
    database.loadRows("t", "2,3,7", "partial_columns:true", "columns:id,shift,stops");
    assertCountAndPruning(3, 1);
  }

  @Test
  void followsASumThatExceedsEveryLoadedValue() {
    createTable("AGGREGATE", "SUM");

    database.loadRows("t", "1,1,60,0\n1,2,60,0");

    assertCountAndPruning(2, 2);
  }

  private void createTable(String keyModel, String valueAttributes) {
    database.executeSql(
        """
        CREATE TABLE $db.t (id INT, shift INT, kg BIGINT %2$s, stops BIGINT %2$s)
        %1$s KEY (id, shift) PARTITION BY RANGE (shift) (FROM (0) TO (4) INTERVAL 1)
        DISTRIBUTED BY HASH (id) BUCKETS 1
        """
            .formatted(keyModel, valueAttributes));
    database.loadRows("t", "1,0,60,0\n1,1,60,0\n1,2,60,0\n1,3,60,0");
    Polling.requireWithin(
        Duration.ofSeconds(30),
        "the ranges to be cached",
        () -> explainQuery().contains("prunedPartitions=3"));
  }

  private void assertCountAndPruning(int expectedRowCount, int expectedPrunedCount) {
    assertThat(database.executeSql(QUERY)).containsExactly("[" + expectedRowCount + "]");
    assertThat(explainQuery()).contains("prunedPartitions=" + expectedPrunedCount);
  }

  private String explainQuery() {
    return database.executeSql("EXPLAIN ANALYZE " + QUERY).toString();
  }
}
