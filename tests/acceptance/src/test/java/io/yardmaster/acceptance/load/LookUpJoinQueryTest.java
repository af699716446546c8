package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Look-up joins return the rows of the plain plan, for each key model and pair of key types. */
class LookUpJoinQueryTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT s.id, l.k, l.v FROM $db.small s JOIN %s l ON l.k = s.k WHERE s.tag = %d",
          "SELECT s.id, l.k, l.v FROM $db.small s JOIN %s l ON l.k <=> s.k WHERE s.tag = %d",
          "SELECT s.id, l.v FROM $db.small s LEFT JOIN %s l ON l.k = s.k AND l.v > s.id WHERE s.tag = %d",
          "SELECT s.id, sum(l.v) FROM %s l JOIN $db.small s ON l.k = s.k WHERE s.tag = %d GROUP BY 1",
          "SELECT l.v FROM %s l JOIN $db.small s ON l.k = s.k WHERE s.tag <> %d ORDER BY 1 LIMIT 5",
          "SELECT k, v FROM %s l WHERE k IN (SELECT k FROM $db.small WHERE tag = %d)",
          "SELECT count(*) FROM %s l WHERE k NOT IN (SELECT k FROM $db.small WHERE tag = %d)",
          "SELECT id FROM $db.small s WHERE NOT EXISTS (SELECT 1 FROM %s l WHERE l.k = s.k) AND tag = %d");

  private final LoadDatabase database = new LoadDatabase();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          DUPLICATE; ''; INT; BIGINT; true
          UNIQUE; ''; BIGINT; INT; true
          AGGREGATE; SUM; VARCHAR(20); VARCHAR(30); true
          UNIQUE; ''; DECIMAL(12, 1); INT; true
          DUPLICATE; ''; INT; DECIMAL(12, 1); false
          DUPLICATE; ''; VARCHAR(20); INT; false
          """)
  void returnsTheRowsOfThePlainPlan(
      String keyModel, String aggregation, String largeType, String smallType, boolean canSeek) {
    database.executeSql(
        """
        CREATE TABLE $db.large (k %s, shift INT, v BIGINT %s) %s KEY (k, shift)
        PARTITION BY RANGE (shift) (FROM (0) TO (3) INTERVAL 1) DISTRIBUTED BY HASH (k) BUCKETS 4
        """
            .formatted(largeType, aggregation, keyModel));
    database.executeSql(
        "CREATE TABLE $db.small (tag INT, id INT, k %s) DUPLICATE KEY (tag) DISTRIBUTED BY HASH (tag) BUCKETS 1"
            .formatted(smallType));
    Random random = new Random(1);
    for (int load = 0; load < 2; load++) {
      database.loadRows(
          "large",
          joinLines(12_000, row -> "%s,%d,%d".formatted(drawKey(random), row % 3, row % 100)));
    }
    database.loadRows(
        "small", joinLines(120, row -> "%d,%d,%s".formatted(row % 3, row, drawKey(random))));
    // 2^32 + 1 is outside INT, and must not wrap to 1.
    database.loadRows(
        "small", "0,200,\\N\n0,201," + (smallType.equals("BIGINT") ? 4294967297L : 1));

    for (String query : QUERIES) {
      for (int tag = 0; tag < 4; tag++) {
        // No key is moved below a LIMIT.
        String plainQuery = query.formatted("(SELECT * FROM $db.large LIMIT 1000000)", tag);
        assertThat(database.executeSql(query.formatted("$db.large", tag)))
            .as(query)
            .containsExactlyInAnyOrderElementsOf(database.executeSql(plainQuery));
      }
    }
    String description =
        database
            .executeSql("EXPLAIN ANALYZE " + QUERIES.getFirst().formatted("$db.large", 1))
            .toString();
    assertThat(description.contains("predicates=[in(k, ")).as(description).isEqualTo(canSeek);
  }

  private static String drawKey(Random random) {
    return random.nextInt(200) == 0 ? "\\N" : Integer.toString(random.nextInt(-100, 8000));
  }

  private static String joinLines(int rowCount, IntFunction<String> formatter) {
    return IntStream.range(0, rowCount).mapToObj(formatter).collect(joining("\n"));
  }
}
