package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Alters table t before, within and after each kind of write. The model is a table with the same
 * writes, which has the widest type from the start and is never altered.
 */
class LiveChangeModelTest {
  private static final int KEY_COUNT = 12;
  private static final String WIDEST_TYPE = "DECIMAL(38, 2)";

  private record ValueType(String name, long maxValue) {}

  private static final List<ValueType> TYPES =
      List.of(
          new ValueType("SMALLINT", 30_000),
          new ValueType("INT", 2_000_000_000),
          new ValueType("BIGINT", 1_000_000_000_000L),
          new ValueType(WIDEST_TYPE, 1_000_000_000_000L));

  /** A SUM column starts as BIGINT. */
  private static final List<ValueType> SUM_TYPES =
      List.of(
          new ValueType("BIGINT", 1_000_000),
          new ValueType("BIGINT", 1_000_000),
          new ValueType("BIGINT", 1_000_000),
          new ValueType(WIDEST_TYPE, 1_000_000));

  enum Model {
    APPEND("DUPLICATE", "", ""),
    UPSERT("UNIQUE", "", "DEFAULT '7'"),
    UPSERT_NOT_NULL("UNIQUE", "", "NOT NULL"),
    REPLACE("AGGREGATE", "REPLACE", "DEFAULT '7'"),
    SUM("AGGREGATE", "SUM", "");

    private final String key;
    private final String aggregation;
    private final String attributes;

    Model(String key, String aggregation, String attributes) {
      this.key = key;
      this.aggregation = aggregation;
      this.attributes = attributes;
    }
  }

  /** Decides whether a load is buffered or streamed, and where a pre-commit waits. */
  enum Size {
    JOURNALED(1),
    LOGGED(1_000),
    STAGED(LoadDatabase.STREAMED_ROW_COUNT / KEY_COUNT);

    private final int repeatCount;

    Size(int repeatCount) {
      this.repeatCount = repeatCount;
    }
  }

  private enum Position {
    WITHIN_BODY,
    WITHIN_PRECOMMITTED_BODY,
    BETWEEN_PHASES
  }

  private final LoadDatabase database = new LoadDatabase();
  private final List<String> history = new ArrayList<>();
  private Random random;
  private Model model;
  private int typeIndex;

  static Stream<Arguments> listCases() {
    return Lists.<Object>cartesianProduct(
            List.of(Model.values()), List.of(Size.values()), List.of(false, true))
        .stream()
        .filter(
            values -> values.get(2).equals(false) || ((Model) values.get(0)).key.equals("UNIQUE"))
        .map(values -> Arguments.of(values.toArray()));
  }

  @ParameterizedTest
  @CsvSource({"APPEND, LOGGED, false", "UPSERT, JOURNALED, true"})
  void alteredTableHasTheRowsOfTheModel(Model model, Size size, boolean isPartial)
      throws IOException {
    runCase(model, size, isPartial);
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listCases")
  void holdsForEveryModelAndSize(Model model, Size size, boolean isPartial) throws IOException {
    runCase(model, size, isPartial);
  }

  private void runCase(Model model, Size size, boolean isPartial) throws IOException {
    this.model = model;
    random =
        new Random(
            List.of(model.name(), size.name(), isPartial).hashCode()
                + Long.getLong("yardmaster.alterSeed", 0));
    createTable("t", getType().name());
    createTable("model", WIDEST_TYPE);
    List<Position> positions = new ArrayList<>(List.of(Position.values()));
    // The first widening adds the marker, so each position should come first in some case.
    Collections.rotate(
        positions, List.of(Model.values()).indexOf(model) + List.of(Size.values()).indexOf(size));
    loadRows(drawLines(false), describeLoad(false));
    for (Position position : positions) {
      writeRandomRows();
      loadAcrossChange(position, size, isPartial);
      compareAnswers();
      writeRandomRows();
    }
    assertThat(database.executeSql("ADMIN CHECK TABLE $db.t").toString())
        .doesNotContain("INCONSISTENT");
    mergeGenerations();
  }

  /** Afterwards even a delete predicate can test the column. */
  private void mergeGenerations() {
    database.executeSql(
        "ALTER TABLE $db.t MODIFY COLUMN %s PROPERTIES ('rewrite' = 'true')"
            .formatted(describeColumn(WIDEST_TYPE)));
    Polling.requireWithin(
        Duration.ofMinutes(2),
        "the rewrite",
        () ->
            database
                .executeSql("SHOW ALTER TABLE COLUMN FROM $db WHERE State != 'FINISHED'")
                .isEmpty());
    compareAnswers();
    if (model == Model.APPEND) {
      runStatement("DELETE FROM $table WHERE v IS NOT NULL AND k < 6");
      compareAnswers();
    }
  }

  private void createTable(String name, String type) {
    database.executeSql(
        """
        CREATE TABLE $db.%s (k INT, %s, other BIGINT %s%s) %s KEY (k)
        PARTITION BY RANGE (k) (PARTITION low VALUES LESS THAN (4), PARTITION high VALUES LESS THAN (100))
        DISTRIBUTED BY HASH (k) BUCKETS 2"""
            .formatted(
                name,
                describeColumn(type),
                model.aggregation,
                name.equals("t") && model != Model.SUM ? ", INDEX i (v)" : "",
                model.key));
  }

  private void loadAcrossChange(Position position, Size size, boolean isPartial)
      throws IOException {
    history.add(position.name());
    String lines = drawLines(isPartial).repeat(size.repeatCount);
    String label = "load" + typeIndex;
    String[] headers = ObjectArrays.concat(describeLoad(isPartial), "label:" + label);
    if (position != Position.WITHIN_BODY) {
      headers = ObjectArrays.concat(headers, "two_phase_commit:true");
    }
    if (position == Position.BETWEEN_PHASES) {
      database.loadRows("t", lines, headers);
      if (size == Size.STAGED && isPartial) {
        CompletableFuture<Void> change = CompletableFuture.runAsync(this::alterTable);
        loadRows(drawLines(isPartial), describeLoad(isPartial));
        database.commitLabel(label);
        change.join();
        typeIndex++;
      } else {
        alterAndWrite();
        database.commitLabel(label);
      }
    } else {
      JsonNode reply =
          database.sendLoadAroundActions(
              "t",
              List.of(lines, ""),
              List.of(this::alterAndWrite),
              ObjectArrays.concat(headers, "column_separator:,"));
      history.add(reply.toString());
      if (!reply.path("Status").asText().equals("Success")) {
        assertThat(size == Size.STAGED && isPartial && reply.path("Retryable").asBoolean())
            .as("only a streamed partial update may fail: %s", reply)
            .isTrue();
        database.loadRows("t", lines, headers);
      }
      if (position == Position.WITHIN_PRECOMMITTED_BODY) {
        database.commitLabel(label);
      }
    }
    database.loadRows("model", lines, describeLoad(isPartial));
  }

  /** The open write then follows rows that have the new type. */
  private void alterAndWrite() {
    alterTable();
    typeIndex++;
    loadRows(drawLines(false), describeLoad(false));
    compareAnswers();
  }

  private void alterTable() {
    boolean isOdd = typeIndex % 2 == 1;
    database.executeSql(
        "ALTER TABLE $db.t MODIFY COLUMN %s, ORDER BY (k, %s), SET ('replication_num' = '%d'), MODIFY DISTRIBUTION DISTRIBUTED BY HASH (k) BUCKETS %d"
            .formatted(
                describeColumn(listTypes().get(typeIndex + 1).name()),
                isOdd ? "v, other" : "other, v",
                isOdd ? 3 : 1,
                3 + typeIndex));
  }

  private void writeRandomRows() {
    boolean isUnique = model.key.equals("UNIQUE");
    for (int step = 0; step < 3; step++) {
      int key = random.nextInt(KEY_COUNT);
      switch (random.nextInt(isUnique ? 7 : 3)) {
        case 0 ->
            runStatement(
                "INSERT INTO $table (k, v) VALUES (%d, %s)".formatted(key, drawValue("NULL")));
        case 1 ->
            runStatement(
                model == Model.UPSERT_NOT_NULL
                    ? "UPDATE $table SET other = v WHERE k = " + key
                    : "INSERT INTO $table (k, other) VALUES (%d, 1)".formatted(key));
        case 2 -> runStatement("DELETE FROM $table WHERE k = " + (KEY_COUNT + key % 2));
        case 3 -> runStatement("UPDATE $table SET v = -v, other = 2 WHERE v > 0 AND k >= " + key);
        case 4 -> runStatement("UPDATE $table SET other = 3 WHERE v < 0 OR v IS NULL");
        case 5 -> runStatement("DELETE FROM $table WHERE v < 0 AND k >= " + KEY_COUNT);
        default -> loadRows(drawLines(true), describeLoad(true));
      }
      // Only these keys are deleted, since a partial update of a NOT NULL column is not the
      // subject.
      runStatement(
          "INSERT INTO $table (k, v) VALUES (%d, %s)"
              .formatted(KEY_COUNT + key % 2, drawValue("NULL")));
      compareAnswers();
    }
  }

  /** The repeated queries are answered by the result cache, and the list by the index. */
  private void compareAnswers() {
    String value = "CAST(v AS %s)".formatted(WIDEST_TYPE);
    String storedValues =
        database
            .executeSql("SELECT DISTINCT CAST(v AS BIGINT) FROM $db.model WHERE v != 7")
            .stream()
            .map(row -> row.substring(1, row.length() - 1) + ", ")
            .collect(joining("", "", "0"));
    for (String query :
        List.of(
            "SELECT k, %s, other, count(*) FROM $table GROUP BY 1, 2, 3".formatted(value),
            "SELECT count(v), sum(%s), sum(other) FROM $table WHERE v > 0 OR v IS NULL"
                .formatted(value),
            "SELECT DISTINCT %s FROM $table WHERE k = %d"
                .formatted(value, random.nextInt(KEY_COUNT)),
            "SELECT k, count(*) FROM $table WHERE v IN (%s) GROUP BY k".formatted(storedValues))) {
      assertThat(database.executeSql(query.replace("$table", "$db.t")))
          .as(() -> "%s after\n%s".formatted(query, String.join("\n", history)))
          .containsExactlyInAnyOrderElementsOf(
              database.executeSql(query.replace("$table", "$db.model")));
    }
  }

  private void runStatement(String sql) {
    history.add(sql);
    database.executeSql(sql.replace("$table", "$db.t"));
    database.executeSql(sql.replace("$table", "$db.model"));
  }

  private void loadRows(String lines, String[] headers) {
    history.add(List.of(headers) + " " + lines.lines().toList());
    database.loadRows("t", lines, headers);
    database.loadRows("model", lines, headers);
  }

  private static String[] describeLoad(boolean isPartial) {
    return isPartial
        ? new String[] {"partial_columns:true", "columns:k,v"}
        : new String[] {"columns:k,v,other"};
  }

  private String describeColumn(String type) {
    return "v %s %s %s".formatted(type, model.aggregation, model.attributes);
  }

  /** Omits some keys, so that rows of every generation remain. */
  private String drawLines(boolean isPartial) {
    int firstKey = random.nextInt(KEY_COUNT);
    return IntStream.range(0, KEY_COUNT)
        .mapToObj(
            row ->
                "%d,%s%s\n"
                    .formatted(
                        (firstKey + row % 7) % KEY_COUNT,
                        drawValue("\\N"),
                        isPartial ? "" : "," + row))
        .collect(joining());
  }

  private String drawValue(String nullText) {
    return model != Model.UPSERT_NOT_NULL && random.nextInt(5) == 0
        ? nullText
        : Long.toString(random.nextLong(-getType().maxValue(), getType().maxValue()));
  }

  private ValueType getType() {
    return listTypes().get(typeIndex);
  }

  private List<ValueType> listTypes() {
    return model == Model.SUM ? SUM_TYPES : TYPES;
  }
}
