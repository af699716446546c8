package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cached results follow every kind of write as the real nodes apply it, without a new scan. */
class CachedWritesTest {
  /** Enough for nodes to seek the changed keys. */
  private static final int ROW_COUNT = 20_000;

  private static final long ID_STEP = 10_000;
  private static final String PANEL =
      "SELECT status, count(*), sum(kg), sum(price), count(price) FROM $db.t GROUP BY status";

  private final LoadDatabase database = new LoadDatabase();
  private int scanCount;

  @Test
  void followsADuplicateTable() {
    createTable("kg BIGINT, price DECIMAL(12, 2), status VARCHAR(8)) DUPLICATE", "");

    assertFollowsCommonWrites("INT DEFAULT '3'");
    assertFollowsStatement("DELETE FROM $db.t WHERE kg = 7 AND status NOT IN ('s1')");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "PROPERTIES ('function_column.sequence_col' = 'kg')"})
  void followsAUniqueTable(String properties) {
    createTable("kg BIGINT, price DECIMAL(12, 2), status VARCHAR(8)) UNIQUE", properties);

    assertFollowsLoad("10000,\\N,9.5\n77,b,1.25", "partial_columns:true", "columns:id,depot,price");
    assertFollowsLoad("20000,a,500,0,x\n30000,a,500,0,x", "merge_type:DELETE");
    // With a sequence column, the deleted row rejects the first of these.
    assertFollowsLoad("20000,a,499,1,late\n30000,a,501,1,new");
    assertFollowsStatement("UPDATE $db.t SET status = 'moved', kg = kg + 1 WHERE kg = 9");
    assertFollowsStatement("DELETE FROM $db.t WHERE kg = 11");
    assertFollowsCommonWrites("INT DEFAULT '3'");
  }

  @Test
  void followsAnAggregateTable() {
    createTable(
        "kg BIGINT MAX, price DECIMAL(12, 2) SUM, status VARCHAR(8) REPLACE_IF_NOT_NULL) AGGREGATE",
        "");

    assertFollowsCommonWrites("INT MIN DEFAULT '3'");
  }

  private void createTable(String valueColumnsAndModel, String properties) {
    database.executeSql(
        "CREATE TABLE $db.t (id BIGINT, depot VARCHAR(8), %s KEY (id, depot) DISTRIBUTED BY HASH (id) BUCKETS 2 %s"
            .formatted(valueColumnsAndModel, properties));
    database.loadRows("t", formatRows(ROW_COUNT));
    awaitEntry(PANEL);
  }

  private void assertFollowsCommonWrites(String addedColumnType) {
    assertFollowsLoad(
        "0,a,900,1.5,s1\n0,a,901,\\N,\\N\n40000,a,1,2.5,s2\n40000,\\N,2,2,s2\n\\N,a,3,3,s3");
    assertFollowsLoad("\\N,a,4,4,s4\n40000,\\N,5,5,s0");
    assertFollowsLoad(formatRows(ROW_COUNT / 4));
    assertFollowsStatement(
        "INSERT INTO $db.t VALUES (50000, 'a', 700, 0.01, 'sql'), (5, 'a', 1, 1, 'sql')");
    assertFollowsStatement(
        "INSERT INTO $db.t SELECT id, depot, kg + 1, price, 'copy' FROM $db.t WHERE kg = 5");
    assertFollowsStatement("DELETE FROM $db.t WHERE id >= 100000 AND id < 200000");

    database.loadRows("t", "60000,a,800,8,second", "two_phase_commit:true", "label:pending");
    assertFollowsLoad("60000,a,800,7,first");
    database.commitLabel("pending");
    assertEntryEqualsScan(PANEL);

    database.executeSql("ALTER TABLE $db.t ADD COLUMN stops " + addedColumnType);
    String newPanel = PANEL.replace("kg", "stops");
    awaitEntry(newPanel);
    assertFollowsLoad("70000,a,800,8,s1,1\n80000,a,800,8,s1,5");
    assertEntryEqualsScan(newPanel);
  }

  private void assertFollowsLoad(String body, String... headers) {
    database.loadRows("t", body, headers);
    assertEntryEqualsScan(PANEL);
  }

  private void assertFollowsStatement(String sql) {
    database.executeSql(sql);
    assertEntryEqualsScan(PANEL);
  }

  /** A query that has not run before is never cached, so a new factor makes it a scan. */
  private void assertEntryEqualsScan(String panel) {
    assertThat(explainPanel(panel)).contains("maintainedPartitions=1");
    String scan = panel.replace("count(price)", "count(price * %d)".formatted(2 + scanCount++));
    assertThat(database.executeSql(panel))
        .containsExactlyInAnyOrderElementsOf(database.executeSql(scan));
  }

  private void awaitEntry(String panel) {
    Polling.requireWithin(
        Duration.ofSeconds(30),
        "the panel is cached",
        () -> explainPanel(panel).contains("maintainedPartitions=1"));
  }

  private String explainPanel(String panel) {
    return database.executeSql("EXPLAIN ANALYZE " + panel).toString();
  }

  private static String formatRows(int rowCount) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> "%d,a,%d,0.25,s%d".formatted(row * ID_STEP, row % 100, row % 3))
        .collect(Collectors.joining("\n"));
  }
}
