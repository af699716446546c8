package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under random writes and DDL, a query through an index returns the rows of a whole scan. */
class IndexDifferentialTest {
  private static final int STEP_COUNT = Integer.getInteger("yardmaster.indexSteps", 40);
  private static final int KEY_COUNT = 10;
  private static final int VALUE_COUNT = 25;
  private static final int DAY_COUNT = 3;

  private final LoadDatabase database = new LoadDatabase();
  private final List<String> history = new ArrayList<>();
  private Random random;
  private String keyModel;
  private String precommitLabel;
  private int nameCount;
  private int keyedQueryCount;

  @ParameterizedTest
  @CsvSource({
    "1, DUPLICATE, '', VARCHAR(20)",
    "2, UNIQUE, '', VARCHAR(20) DEFAULT \"7\"",
    "3, UNIQUE, '', INT",
    "4, AGGREGATE, REPLACE_IF_NOT_NULL, 'DECIMAL(30, 2)'",
    "5, AGGREGATE, MAX, BIGINT"
  })
  void indexFindsTheRowsOfAScan(long seed, String keyModel, String aggregation, String type) {
    this.random = new Random(seed + Long.getLong("yardmaster.indexSeed", 0));
    this.keyModel = keyModel;
    database.executeSql(
        """
        CREATE TABLE $db.t (id INT, day INT NOT NULL, code %s %s, amount BIGINT %s, INDEX i (code))
        %s KEY (id, day) PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1), PARTITION p2 VALUES IN (2))
        DISTRIBUTED BY HASH (id) BUCKETS 5
        """
            .formatted(type, aggregation, aggregation.isEmpty() ? "" : "SUM", keyModel));
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(3) == 0) {
        changeCatalog();
      } else {
        writeRows();
      }
      compareAnswers();
    }
    assertThat(keyedQueryCount).as("queries that sought keys").isGreaterThan(STEP_COUNT / 3);
  }

  private void writeRows() {
    boolean isUnique = keyModel.equals("UNIQUE");
    switch (random.nextInt(isUnique ? 11 : 7)) {
      case 0, 1 -> loadRows(drawLines(4), "columns:id,day,code,amount");
      case 2 -> runStatement("INSERT INTO $db.t (id, day, code, amount) VALUES " + drawTuples(-1));
      case 3 ->
          runStatement(
              "INSERT INTO $db.t (id, day) VALUES (%d, %d)".formatted(drawKey(), drawDay()));
      case 4 -> advanceTwoPhaseLoad();
      case 5 -> runStatement("DELETE FROM $db.t WHERE id = " + drawKey());
      case 6 -> {
        commitPrecommit();
        int day = drawDay();
        runStatement(
            "INSERT OVERWRITE TABLE $db.t PARTITION (p%d) (id, day, code, amount) VALUES %s"
                .formatted(day, drawTuples(day)));
      }
      case 7 -> loadRows(drawLines(3), "partial_columns:true", "columns:id,day,code");
      case 8 -> loadRows(drawLines(3), "partial_columns:true", "columns:id,day,amount");
      case 9 ->
          runStatement(
              "UPDATE $db.t SET code = '%d' WHERE code = '%d'".formatted(drawValue(), drawValue()));
      default ->
          loadRows(
              drawLines(4), "columns:id,day,code,amount", "merge_type:MERGE", "delete:amount < 5");
    }
  }

  private void changeCatalog() {
    int change = random.nextInt(8);
    int day = drawDay();
    if (change >= 2) {
      commitPrecommit(); // It would refuse most of these statements.
    }
    switch (change) {
      case 0 -> {
        runStatement("DROP INDEX i ON $db.t");
        writeRows();
        runStatement("CREATE INDEX i ON $db.t (code) USING INVERTED");
        // Most builds run beside the next steps.
        if (random.nextInt(3) == 0) {
          waitForIndex();
        }
      }
      case 1 -> waitForIndex();
      case 2 -> {
        runStatement(
            "TRUNCATE TABLE $db.t PARTITION (p%d)%s"
                .formatted(day, random.nextBoolean() ? " FORCE" : ""));
      }
      case 3 -> {
        runStatement("ALTER TABLE $db.t DROP PARTITION p" + day);
        compareAnswers();
        if (random.nextBoolean()) {
          runStatement("ALTER TABLE $db.t DROP INDEX i");
          runStatement("ALTER TABLE $db.t ADD INDEX i (code)");
          waitForIndex();
        }
        runStatement("RECOVER PARTITION p%d FROM $db.t".formatted(day));
      }
      case 4 -> {
        runStatement(
            "ALTER TABLE $db.t ADD TEMPORARY PARTITION staged VALUES IN (%d)".formatted(day));
        runStatement(
            "INSERT INTO $db.t TEMPORARY PARTITION (staged) (id, day, code, amount) VALUES "
                + drawTuples(day));
        runStatement(
            "ALTER TABLE $db.t REPLACE PARTITION (p%d) WITH TEMPORARY PARTITION (staged)"
                .formatted(day));
      }
      case 5 -> {
        String copy = "copy" + nameCount++;
        runStatement("CREATE TABLE $db.%s LIKE $db.t".formatted(copy));
        runStatement("INSERT INTO $db.%s SELECT * FROM $db.t".formatted(copy));
        runStatement("ALTER TABLE $db.t REPLACE WITH TABLE " + copy);
      }
      case 6 -> {
        runStatement("DROP TABLE $db.t");
        runStatement("RECOVER TABLE $db.t");
      }
      default -> {
        runStatement("ALTER TABLE $db.t RENAME COLUMN code old_code");
        runStatement(
            "ALTER TABLE $db.t ADD COLUMN extra INT %s DEFAULT '1' AFTER day"
                .formatted(keyModel.equals("AGGREGATE") ? "MAX" : ""));
        runStatement("INSERT INTO $db.t (id, day, old_code, amount) VALUES " + drawTuples(-1));
        runStatement("ALTER TABLE $db.t DROP COLUMN extra, RENAME COLUMN old_code code");
      }
    }
  }

  private void advanceTwoPhaseLoad() {
    if (precommitLabel == null) {
      precommitLabel = "label" + nameCount++;
      // The larger size exceeds max_journaled_load_bytes.
      String lines = drawLines(4) + "\n";
      loadRows(
          keyModel.equals("DUPLICATE") || random.nextBoolean() ? lines : lines.repeat(2_000),
          "columns:id,day,code,amount",
          "two_phase_commit:true",
          "label:" + precommitLabel);
    } else {
      commitPrecommit();
    }
  }

  private void commitPrecommit() {
    if (precommitLabel != null) {
      history.add("commit " + precommitLabel);
      database.commitLabel(precommitLabel);
      precommitLabel = null;
    }
  }

  private void compareAnswers() {
    int value = drawValue();
    List<String> conditions =
        List.of(
            "code = '%d'".formatted(value),
            // All values but the default, so that any missing entry shows.
            IntStream.range(-5, VALUE_COUNT - 5)
                .filter(other -> other != 7)
                .mapToObj("'%d'"::formatted)
                .collect(joining(", ", "code IN (", ")")),
            "(code = '%d' OR code = '%d') AND day > 0".formatted(drawValue(), drawValue()));
    for (String condition : conditions) {
      String outputs = random.nextInt(4) == 0 ? "count(*), sum(amount)" : "id, day, code, amount";
      String query = "SELECT %s FROM %s t WHERE %s";
      // No condition is moved below a LIMIT.
      assertThat(database.executeSql(query.formatted(outputs, "$db.t", condition)))
          .as(() -> "%s after\n%s".formatted(condition, String.join("\n", history)))
          .containsExactlyInAnyOrderElementsOf(
              database.executeSql(
                  query.formatted(outputs, "(SELECT * FROM $db.t LIMIT 1000000)", condition)));
    }
    String execution =
        database
            .executeSql("EXPLAIN ANALYZE SELECT * FROM $db.t WHERE " + conditions.get(1))
            .toString();
    if (execution.matches("(?s).*IndexSeek .*, [1-9] by key.*")) {
      keyedQueryCount++;
    }
  }

  private void waitForIndex() {
    history.add("wait");
    IndexTest.waitUntilComplete(database, "t");
  }

  private void loadRows(String lines, String... headers) {
    history.add(List.of(headers) + " " + lines.lines().limit(12).toList());
    database.loadRows("t", lines, headers);
  }

  private void runStatement(String sql) {
    history.add(sql);
    database.executeSql(sql);
  }

  private String drawLines(int columnCount) {
    return Stream.generate(
            () -> drawRow(drawDay(), "\\N").stream().limit(columnCount).collect(joining(",")))
        .limit(random.nextInt(1, 12))
        .collect(joining("\n"));
  }

  /** A negative {@code day} stands for random ones. */
  private String drawTuples(int day) {
    return Stream.generate(
            () -> "(" + String.join(",", drawRow(day < 0 ? drawDay() : day, "NULL")) + ")")
        .limit(random.nextInt(1, 12))
        .collect(joining(","));
  }

  private List<String> drawRow(int day, String nullText) {
    return List.of(
        random.nextInt(15) == 0 ? nullText : Integer.toString(drawKey()),
        Integer.toString(day),
        random.nextInt(15) == 0 ? nullText : Integer.toString(drawValue()),
        Integer.toString(random.nextInt(10)));
  }

  private int drawKey() {
    return random.nextInt(KEY_COUNT);
  }

  private int drawDay() {
    return random.nextInt(DAY_COUNT);
  }

  private int drawValue() {
    return random.nextInt(-5, VALUE_COUNT - 5);
  }
}
