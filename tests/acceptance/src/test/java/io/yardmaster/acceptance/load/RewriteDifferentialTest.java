package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under random writes and DDL, a table that is being rewritten equals one that never is. */
class RewriteDifferentialTest {
  private static final int STEP_COUNT = Integer.getInteger("yardmaster.rewriteSteps", 30);
  private static final List<String> TABLES = List.of("t", "expected");
  private static final int KEY_COUNT = 12;

  private final LoadDatabase database = new LoadDatabase();
  private final RewrittenTable table = new RewrittenTable(database);
  private final List<String> history = new ArrayList<>();
  private Random random;
  private String keyModel;
  private String aggregation;
  private String precommitLabel;
  private boolean isSwitchBlocked;
  private boolean isCodeTinyInt;

  /** Those would have to list an added key column. */
  private boolean hasPartialLoads;

  private int nameCount;
  private int rewriteCount;

  @ParameterizedTest
  @CsvSource({
    "1, DUPLICATE, '', ''",
    "2, UNIQUE, '', ''",
    "3, UNIQUE, '', PROPERTIES ('function_column.sequence_col' = 'amount')",
    "4, AGGREGATE, REPLACE_IF_NOT_NULL, ''",
    "5, AGGREGATE, MAX, ''"
  })
  void rewrittenTableEqualsUnchangedOne(
      long seed, String keyModel, String aggregation, String properties) {
    random = new Random(seed + Long.getLong("yardmaster.rewriteSeed", 0));
    this.keyModel = keyModel;
    hasPartialLoads = keyModel.equals("UNIQUE") && properties.isEmpty();
    this.aggregation = aggregation;
    runOnBoth(
        """
        CREATE TABLE $table (id INT, day INT NOT NULL, code INT %s, amount BIGINT %s, INDEX i (code))
        %s KEY (id, day) PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))
        DISTRIBUTED BY HASH (id) BUCKETS 9 %s
        """
            .formatted(aggregation, aggregation.isEmpty() ? "" : "SUM", keyModel, properties));
    runSteps(STEP_COUNT, /* deletesKeys= */ properties.isEmpty());
    finishRewrite();
    if (rewriteCount == 1) {
      // The first rewrite has outlasted all steps.
      runSteps(STEP_COUNT / 2, /* deletesKeys= */ properties.isEmpty());
      finishRewrite();
    }
    assertThat(rewriteCount).isGreaterThan(1);
  }

  private void runSteps(int stepCount, boolean deletesKeys) {
    for (int step = 0; step < stepCount; step++) {
      advanceRewrite();
      // Several writes in a row share a round of the log.
      for (int count = random.nextInt(3); count >= 0; count--) {
        writeRows(deletesKeys);
      }
      compareTables();
    }
  }

  private void finishRewrite() {
    commitPrecommit();
    allowSwitch();
    table.waitUntilFinished();
    compareTables();
  }

  private void advanceRewrite() {
    if (isSwitchBlocked) {
      if (random.nextInt(3) == 0) {
        allowSwitch();
      }
    } else if (!table.isRunning()) {
      table.waitUntilFinished();
      rewriteCount++;
      isSwitchBlocked = random.nextBoolean();
      if (isSwitchBlocked) {
        runStatement("ALTER TABLE $db.t ADD TEMPORARY PARTITION obstacle VALUES IN (99)");
      }
      String change = drawChange();
      if (change.startsWith("MODIFY COLUMN code")) {
        boolean isTinyInt = change.contains("TINYINT");
        if (isCodeTinyInt && !isTinyInt) {
          commitPrecommit(); // A widening is refused beside a pre-commit from before a rewrite.
        }
        isCodeTinyInt = isTinyInt;
      }
      runStatement("ALTER TABLE $db.t " + change);
    }
  }

  private void allowSwitch() {
    if (isSwitchBlocked) {
      history.add("allow the switch");
      table.allowSwitch();
      isSwitchBlocked = false;
    }
  }

  private String drawChange() {
    String bucketClause = "DISTRIBUTED BY HASH (%s) BUCKETS " + random.nextInt(1, 12);
    return switch (random.nextInt(keyModel.equals("DUPLICATE") ? 7 : 6)) {
      case 0, 1 -> bucketClause.formatted("id");
      case 2 -> bucketClause.formatted("day, id");
      case 3 ->
          "MODIFY COLUMN id %s"
              .formatted(List.of("SMALLINT", "BIGINT", "DECIMAL(9, 0)").get(random.nextInt(3)));
      case 4 ->
          "MODIFY COLUMN code %s %s"
              .formatted(random.nextBoolean() ? "TINYINT" : "SMALLINT", aggregation);
      case 5 ->
          hasPartialLoads
              ? bucketClause.formatted("day")
              : "ADD COLUMN k%d INT KEY DEFAULT '4' FIRST".formatted(nameCount++);
      default -> "ORDER BY (%s)".formatted(random.nextBoolean() ? "day, id" : "id, day");
    };
  }

  private void writeRows(boolean deletesKeys) {
    boolean isUnique = keyModel.equals("UNIQUE");
    switch (random.nextInt(hasPartialLoads ? 11 : isUnique ? 9 : 8)) {
      case 0, 1, 2 -> loadRows("columns:id,day,code,amount");
      case 3 ->
          runOnBoth(
              "INSERT INTO $table (id, day, code, amount) VALUES (%s)"
                  .formatted(drawLine().replace("\\N", "NULL")));
      case 4, 5 -> advanceTwoPhaseLoad();
      case 6 -> {
        if (deletesKeys) {
          runOnBoth(
              "DELETE FROM $table WHERE id %s %d"
                  .formatted(random.nextInt(4) == 0 ? ">" : "=", random.nextInt(KEY_COUNT)));
        }
      }
      case 7 -> changePartition();
      case 8 ->
          runOnBoth(
              "UPDATE $table SET code = code %% 7 + 1 WHERE id < %d"
                  .formatted(random.nextInt(KEY_COUNT)));
      case 9 -> loadRows("columns:id,day,code,ignored", "partial_columns:true");
      default -> loadRows("columns:id,day,code,amount", "merge_type:MERGE", "delete:amount < 5");
    }
  }

  private void changePartition() {
    commitPrecommit(); // It would refuse these statements.
    int day = random.nextInt(2);
    switch (random.nextInt(4)) {
      case 0 ->
          runOnBoth(
              "TRUNCATE TABLE $table PARTITION (p%d)%s"
                  .formatted(day, random.nextBoolean() ? " FORCE" : ""));
      case 1 -> {
        runOnBoth("ALTER TABLE $table DROP PARTITION p" + day);
        allowSwitch();
        table.waitUntilFinished();
        runOnBoth("RECOVER PARTITION p%d FROM $table".formatted(day));
      }
      case 2 -> {
        runOnBoth("DROP TABLE $table");
        runOnBoth("RECOVER TABLE $table");
      }
      default -> loadRows("columns:id,day,code,amount");
    }
  }

  private void advanceTwoPhaseLoad() {
    if (precommitLabel != null) {
      commitPrecommit();
      return;
    }
    precommitLabel = "label" + nameCount++;
    // The larger size exceeds max_journaled_load_bytes.
    String lines =
        drawLines().repeat(keyModel.equals("DUPLICATE") || random.nextBoolean() ? 1 : 2_000);
    history.add("pre-commit " + lines.lines().limit(8).toList());
    TABLES.forEach(
        name ->
            database.loadRows(
                name,
                lines,
                "columns:id,day,code,amount",
                "two_phase_commit:true",
                "label:" + precommitLabel + name));
  }

  private void commitPrecommit() {
    if (precommitLabel != null) {
      history.add("commit");
      TABLES.forEach(name -> database.commitLabel(precommitLabel + name));
      precommitLabel = null;
    }
  }

  private void compareTables() {
    for (String query :
        List.of(
            "SELECT id, day, code, amount FROM $db.%s",
            "SELECT day, count(*), sum(amount), sum(code) FROM $db.%s GROUP BY day",
            "SELECT id, amount FROM $db.%s WHERE code = " + random.nextInt(8),
            "SELECT day, amount FROM $db.%s WHERE id = " + random.nextInt(KEY_COUNT))) {
      assertThat(database.executeSql(query.formatted("t")))
          .as(() -> "%s after\n%s".formatted(query, String.join("\n", history)))
          .containsExactlyInAnyOrderElementsOf(database.executeSql(query.formatted("expected")));
    }
  }

  private void loadRows(String... headers) {
    String lines = drawLines();
    history.add(List.of(headers) + " " + lines.lines().toList());
    TABLES.forEach(name -> database.loadRows(name, lines, headers));
  }

  private void runOnBoth(String sql) {
    history.add(sql);
    TABLES.forEach(name -> database.executeSql(sql.replace("$table", "$db." + name)));
  }

  private void runStatement(String sql) {
    history.add(sql);
    database.executeSql(sql);
  }

  private String drawLines() {
    return Stream.generate(() -> drawLine() + "\n")
        .limit(random.nextInt(1, 9))
        .collect(Collectors.joining());
  }

  private String drawLine() {
    return "%d,%d,%s,%d"
        .formatted(
            random.nextInt(KEY_COUNT),
            random.nextInt(2),
            random.nextInt(8) == 0 ? "\\N" : random.nextInt(8),
            random.nextInt(10));
  }
}
