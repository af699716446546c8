package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexTest {
  private static final String COLUMNS = "id BIGINT, code VARCHAR(20)";
  private static final String LAYOUT = "DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 5";

  private final LoadDatabase database = new LoadDatabase();

  static void waitUntilComplete(LoadDatabase database, String table) {
    String sql =
        "SHOW INDEX FROM $db.%s WHERE Non_unique = 1 AND Comment <> 'complete'".formatted(table);
    Polling.requireWithin(Duration.ofMinutes(2), sql, () -> database.executeSql(sql).isEmpty());
  }

  @Test
  void lookUpReadsOnlyThePartitionsOfItsRows() {
    database.executeSql(
        """
        CREATE TABLE $db.t (id BIGINT, day DATE NOT NULL, code VARCHAR(20), INDEX i (code)) DUPLICATE KEY (id, day)
        AUTO PARTITION BY RANGE (date_trunc(day, 'day')) () DISTRIBUTED BY HASH (id) BUCKETS 2
        """);
    database.loadRows(
        "t",
        IntStream.range(0, 6_000)
            .mapToObj(id -> "%d,2026-01-%02d,c%d".formatted(id, id % 20 + 1, id / 2))
            .collect(joining("\n")));

    assertThat(database.executeSql("SELECT id FROM $db.t WHERE code = 'c21' ORDER BY 1"))
        .containsExactly("[42]", "[43]");
    assertThat(explainRun("code = 'c21'")).contains("of 20 partitions, 2 by key");
    assertThat(explainRun("code = 'absent'")).contains("of 20 partitions, 0 by key");
    assertThat(database.executeSql("EXPLAIN SELECT id FROM $db.t WHERE code = 'c21'").toString())
        .contains("IndexSeek in t by code, for 20 of 20 partitions");
  }

  @Test
  void listingsIncludeTheIndexAndItsTablets() {
    database.executeSql("CREATE TABLE $db.t (%s, INDEX i (code)) %s".formatted(COLUMNS, LAYOUT));
    database.loadRows("t", createLines(0, 100));

    // The table has five tablets, and its index two.
    String check = "ADMIN CHECK TABLE $db.t";
    Polling.requireWithin(
        Duration.ofMinutes(2),
        check,
        () ->
            database.executeSql(check).stream().filter(row -> row.contains(", OK, ")).count() == 7);
    assertThat(database.executeSql("ADMIN CHECK TABLE $db.t PARTITION (t)")).hasSize(5);
    assertThat(database.executeSql("SHOW TABLETS FROM $db.t").toString()).contains("segment_");
    assertThat(database.executeSql("SHOW DATA FROM $db.t WHERE ReplicaCount >= 21")).hasSize(1);
    assertThat(
            database.executeSql(
                """
                SELECT index_name, non_unique, column_name, index_type, comment
                FROM information_schema.statistics WHERE table_schema = '$db'
                """))
        .containsExactly("[i, 1, code, INVERTED, complete]");
  }

  @Test
  void joinSeeksThroughTheIndexWithTheValuesOfALookUp() {
    database.executeSql("CREATE TABLE $db.t (%s, INDEX i (code)) %s".formatted(COLUMNS, LAYOUT));
    database.executeSql("CREATE TABLE $db.orders (%s) %s".formatted(COLUMNS, LAYOUT));
    database.loadRows("t", createLines(0, 5_000));
    database.loadRows("orders", "1,c7\n1,c9\n1,absent\n1,\\N\n2,c8");

    for (String query :
        List.of(
            "SELECT t.id FROM $db.orders o JOIN $db.t t ON t.code = o.code WHERE o.id = 1",
            "SELECT id FROM $db.t WHERE code IN (SELECT code FROM $db.orders WHERE id = 1)")) {
      assertThat(database.executeSql(query)).containsExactlyInAnyOrder("[7]", "[9]");
      assertThat(database.executeSql("EXPLAIN ANALYZE " + query).toString()).contains("1 by key");
    }
    assertThat(
            database.executeSql(
                "SELECT t.id FROM $db.orders o LEFT JOIN $db.t t ON t.code = o.code WHERE o.id = 1"))
        .containsExactlyInAnyOrder("[7]", "[9]", "[NULL]", "[NULL]");
  }

  @Test
  void buildsTheIndexOfStoredRowsAndScansForAFrequentValue() {
    database.executeSql("CREATE TABLE $db.t (%s) %s".formatted(COLUMNS, LAYOUT));
    database.loadRows("t", createLines(0, LoadDatabase.STREAMED_ROW_COUNT));
    database.loadRows(
        "t", IntStream.range(0, 5_000).mapToObj(id -> id + ",frequent").collect(joining("\n")));

    database.executeSql("CREATE INDEX i ON $db.t (code)");

    String finished = "SHOW BUILD INDEX FROM $db WHERE TableName = 't' AND State = 'FINISHED'";
    Polling.requireWithin(
        Duration.ofMinutes(2), finished, () -> !database.executeSql(finished).isEmpty());
    assertFindsByKey(0, 250_000, LoadDatabase.STREAMED_ROW_COUNT - 1);
    assertThat(explainRun("code = 'frequent'")).contains("not used");
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE code = 'frequent'")).hasSize(5_000);
    assertThatThrownBy(() -> database.executeSql("CANCEL BUILD INDEX ON $db.t"))
        .cause()
        .hasMessageContaining("jobIds=[]");
  }

  @Test
  void streamedLoadOutlivesTheCreationAndTheDropOfAnIndex() throws IOException {
    database.executeSql("CREATE TABLE $db.t (%s, INDEX i (code)) %s".formatted(COLUMNS, LAYOUT));
    int rowCount = LoadDatabase.STREAMED_ROW_COUNT;
    database.loadRows("t", createLines(0, rowCount));
    assertFindsByKey(0, rowCount - 1);

    JsonNode reply =
        database.sendLoadInTwoParts(
            "t",
            createLines(rowCount, 2 * rowCount),
            List.of("DROP INDEX i ON $db.t", "CREATE INDEX j ON $db.t (code)"),
            createLines(2 * rowCount, 2 * rowCount + 1),
            "column_separator:,");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE code = 'c%d'".formatted(rowCount)))
        .hasSize(1);
    waitUntilComplete(database, "t");
    assertFindsByKey(0, rowCount, 2 * rowCount);
  }

  @Test
  void addedColumnIsScannedForItsDefaultAndLosesItsIndexWhenDropped() {
    database.executeSql("CREATE TABLE $db.t (id BIGINT, n INT) " + LAYOUT);
    database.loadRows("t", "1,1");
    database.executeSql(
        "ALTER TABLE $db.t ADD COLUMN code VARCHAR(20) DEFAULT 'none', ADD INDEX i (code)");
    database.loadRows("t", "2,2,c2");
    waitUntilComplete(database, "t");

    assertFindsByKey(2);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE code IN ('none', 'c2')")).hasSize(2);
    database.executeSql("ALTER TABLE $db.t DROP COLUMN code");
    assertThat(database.executeSql("SHOW INDEX FROM $db.t")).isEmpty();
    database.loadRows("t", "3,3");
  }

  @Test
  void columnThatReplacesOneOfTheSameNameGetsAnIndexOfItsOwn() {
    database.executeSql("CREATE TABLE $db.t (%s, INDEX i (code)) %s".formatted(COLUMNS, LAYOUT));
    database.loadRows("t", "1,c1");

    database.executeSql(
        "ALTER TABLE $db.t DROP COLUMN code, ADD COLUMN code VARCHAR(20), ADD INDEX i (code)");
    database.loadRows("t", "2,c2");

    waitUntilComplete(database, "t");
    assertFindsByKey(2);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE code = 'c1'")).isEmpty();
  }

  @Test
  void findsTheSequenceValueThatAPartialUpdateOfADeletedRowKeeps() {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, n INT, version BIGINT) UNIQUE KEY (id) PROPERTIES ('function_column.sequence_col' = 'version')");
    database.loadRows("t", "1,1,50");
    database.executeSql("DELETE FROM $db.t WHERE n = 1");
    database.executeSql("CREATE INDEX i ON $db.t (version)");
    String building = "SHOW INDEX FROM $db.t WHERE Comment LIKE 'incomplete%'";
    Polling.requireWithin(
        Duration.ofMinutes(2), building, () -> database.executeSql(building).isEmpty());

    database.loadRows("t", "1,2", "partial_columns:true", "columns:id,n");

    assertThat(database.executeSql("SELECT n FROM $db.t WHERE version = 50"))
        .containsExactly("[2]");
  }

  @Test
  void tableWithoutKeyColumnsStoresNoIndex() {
    database.executeSql("CREATE TABLE $db.t (ratio DOUBLE, code INT, INDEX i (code))");

    assertThat(database.executeSql("SHOW INDEX FROM $db.t").toString())
        .contains("no effect: the table has no key columns");
  }

  @Test
  void continuesInANewSegmentAndFreesTheOldOneWithItsLastPartition() {
    database.executeSql(
        """
        CREATE TABLE $db.t (id BIGINT, day INT NOT NULL, code VARCHAR(20), INDEX i (code)) DUPLICATE KEY (id, day)
        PARTITION BY LIST (day) (PARTITION a VALUES IN (0), PARTITION b VALUES IN (1), PARTITION c VALUES IN (2))
        DISTRIBUTED BY HASH (id) BUCKETS 2
        """);
    database.loadRows(
        "t", IntStream.range(0, 1_000_000).mapToObj(id -> id + ",0,old").collect(joining("\n")));
    database.loadRows("t", "1,1,c1");

    database.executeSql("TRUNCATE TABLE $db.t PARTITION (a) FORCE");
    Polling.requireWithin(Duration.ofMinutes(2), "a second segment", () -> countSegments() == 2);
    database.loadRows("t", "2,1,c2\n3,2,c3");

    assertFindsByKey(1, 2, 3);
    database.executeSql("TRUNCATE TABLE $db.t PARTITION (b) FORCE");
    assertThat(countSegments()).isOne();
    assertFindsByKey(3);
  }

  @Test
  void overwriteThatRejectsLoadsWritesItsOwnEntries() {
    database.executeSql("CREATE TABLE $db.t (%s, INDEX i (code)) %s".formatted(COLUMNS, LAYOUT));

    database.executeSql(
        "INSERT OVERWRITE TABLE $db.t SELECT /*+ SET_VAR(overwrite_rejects_loads = true) */ 1, 'c1'");

    assertFindsByKey(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          TINYINT; 1,-1,127; 1,1.0,1.5,'1',300,-1,true,1e0
          LARGEINT; 1,-1,18446744073709551617; 1,-1,18446744073709551617,18446744073709551615,1.0
          DECIMAL(9, 2); 1,1.01,-0.5; 1,1.010,1.005,-0.50,'1.01',99999999999,1.01e0
          DATE; '2026-01-01','1969-12-31'; '2026-01-01','2026-01-01 00:00:00','2026-01-01 10:00:00',19691231
          DATETIME(3); '2026-01-01','2026-01-01 10:00:00.5'; '2026-01-01',CAST('2026-01-01' AS DATE),'2026-01-01 10:00:00.500','2026-01-01 10:00:00.5001'
          CHAR(4); '','a','a ','é','01'; '','a','a ','A','é','longer',1
          BOOLEAN; true,false; true,0,2,'1'
          """)
  void findsWhatAScanFindsForLiteralsOfOtherTypes(String type, String values, String literals) {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, code %s, INDEX i (code)) %s".formatted(type, LAYOUT));
    List<String> storedValues = Splitter.on(',').splitToList(values);
    database.executeSql(
        IntStream.range(0, storedValues.size())
            .mapToObj(id -> "(%d, %s)".formatted(id, storedValues.get(id)))
            .collect(joining(",", "INSERT INTO $db.t VALUES ", "")));

    assertThat(explainRun("code = " + storedValues.getFirst())).contains("1 by key");
    for (String literal : Splitter.on(',').split(literals)) {
      for (String condition :
          List.of(
              "code = " + literal, "code IN (%s, %s)".formatted(literal, storedValues.getLast()))) {
        assertThat(database.executeSql("SELECT id FROM $db.t WHERE " + condition))
            .as(condition)
            .containsExactlyInAnyOrderElementsOf(
                database.executeSql(
                    "SELECT id FROM (SELECT * FROM $db.t LIMIT 99) t WHERE " + condition));
      }
    }
  }

  @Test
  void retryOfALabelLearnsThatItsPartitionIsGone() {
    database.executeSql(
        "CREATE TABLE $db.t (%s, INDEX i (code)) DUPLICATE KEY (id) PARTITION BY LIST (id) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2))"
            .formatted(COLUMNS));
    database.loadRows("t", "1,c1", "label:removed");
    database.loadRows("t", "2,c2", "label:kept");

    database.executeSql("TRUNCATE TABLE $db.t PARTITION (a)");
    database.executeSql("DROP INDEX i ON $db.t");

    assertThat(database.sendLoad("t", "1,c1", "label:removed").toString())
        .contains("Its rows were removed");
    assertThat(database.sendLoad("t", "2,c2", "label:kept").toString()).doesNotContain("removed");
  }

  @Test
  void warnsOfEachIndexThatHasNoEffect() throws SQLException {
    try (Connection connection = TestCluster.getShared().getClient(0).openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE index_warnings");
      statement.execute(
          """
          CREATE TABLE index_warnings.t (id BIGINT, code VARCHAR(20), ratio DOUBLE MAX, total BIGINT SUM,
            INDEX a (code) USING NGRAM_BF, INDEX b (code) USING INVERTED PROPERTIES ("parser" = "english"),
            INDEX c (id, code), INDEX d (ratio), INDEX e (total), INDEX f (code) USING BITMAP COMMENT 'kept')
          AGGREGATE KEY (id, code)
          """);

      assertThat(Iterables.transform(statement.getWarnings(), Throwable::getMessage))
          .satisfiesExactly(
              message -> assertThat(message).contains("'a'", "NGRAM_BF"),
              message -> assertThat(message).contains("'b'", "full-text"),
              message -> assertThat(message).contains("'c'", "several columns"),
              message -> assertThat(message).contains("'d'", "DOUBLE"),
              message -> assertThat(message).contains("'e'", "SUM"));
      assertThat(database.executeSql("SHOW INDEX FROM index_warnings.t WHERE Comment = 'complete'"))
          .containsExactly(
              "[t, 1, f, 1, code, NULL, NULL, NULL, NULL, YES, BITMAP, complete, kept]");
      statement.execute("ALTER TABLE index_warnings.t RENAME COLUMN ratio share");
      assertThat((Object) statement.getWarnings()).isNull();
    }
  }

  private void assertFindsByKey(int... ids) {
    for (int id : ids) {
      String condition = "code = 'c%d'".formatted(id);
      assertThat(database.executeSql("SELECT id FROM $db.t WHERE " + condition))
          .containsExactly("[" + id + "]");
      assertThat(explainRun(condition)).contains("1 by key");
    }
  }

  private int countSegments() {
    String plan = database.executeSql("EXPLAIN SELECT id FROM $db.t WHERE code = 'c3'").toString();
    return Integer.parseInt(plan.replaceFirst("(?s).*segments=(\\d+).*", "$1"));
  }

  private String explainRun(String condition) {
    return database
        .executeSql("EXPLAIN ANALYZE SELECT id FROM $db.t WHERE " + condition)
        .toString();
  }

  private static String createLines(int firstId, int endId) {
    return IntStream.range(firstId, endId).mapToObj(id -> id + ",c" + id).collect(joining("\n"));
  }
}
