package io.yardmaster.acceptance.load;

import static io.yardmaster.acceptance.load.LoadDatabase.STREAMED_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Column DDL between two rows of one JSON load, as Flink's CDC sink runs it. */
class OpenLoadSchemaChangeTest {
  /** Three parts stay below the 1 MiB that a load keeps while its sender stalls. */
  private static final int PART_ROW_COUNT = 5_000;

  private static final String OLD_ROW = "{\"k\":1,\"v\":1}\n";
  private static final String NEW_ROW = "{\"k\":2,\"Weight\":7,\"extra\":0}\n";

  private final LoadDatabase database = new LoadDatabase();

  @Test
  void bufferedLoadStoresAddedColumn() throws IOException {
    JsonNode reply =
        sendLoad(
            OLD_ROW + "{\"k\":3}",
            NEW_ROW + "{\"k\":3,\"__DORIS_DELETE_SIGN__\":1}",
            "ADD COLUMN weight INT DEFAULT '5' AFTER k");

    assertRows(reply, "[1, 5, 1]", "[2, 7, NULL]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, STREAMED_ROW_COUNT})
  void storesRenamedColumnUnderBothNames(int rowCount) throws IOException {
    JsonNode reply =
        sendLoad(OLD_ROW.repeat(rowCount), NEW_ROW + "{\"k\":3,\"v\":3}", "RENAME COLUMN v weight");

    assertRows(reply, "[1, 1]", "[2, 7]", "[3, 3]");
  }

  @Test
  void streamedLoadIsUnaffectedByAddedColumnThatItLacks() throws IOException {
    assertRows(
        sendLoad(OLD_ROW.repeat(STREAMED_ROW_COUNT), NEW_ROW, "ADD COLUMN other INT"),
        "[1, 1, NULL]",
        "[2, NULL, NULL]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void streamedLoadWithAddedColumnFailsRetryably(boolean twoPhase) throws IOException {
    createTable("v INT");
    assertRetryable(
        database.sendLoadInTwoParts(
            "t",
            OLD_ROW.repeat(STREAMED_ROW_COUNT),
            toStatements("ADD COLUMN weight INT"),
            NEW_ROW,
            "format:json",
            "two_phase_commit:" + twoPhase));
  }

  @Test
  void failsRetryablyIfIgnoredKeyBecomesColumn() throws IOException {
    assertRetryable(sendLoad(NEW_ROW, NEW_ROW, "ADD COLUMN weight INT"));
  }

  @Test
  void failsRetryablyIfAnotherColumnTakesMappedName() throws IOException {
    assertRetryable(sendLoad(OLD_ROW, OLD_ROW, "RENAME COLUMN v weight", "ADD COLUMN v INT"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP COLUMN weight", "RENAME COLUMN weight pounds"})
  void failsRetryablyIfAnotherColumnTakesNameLearnedFromRename(String change) throws IOException {
    createTable("v INT");
    assertRetryable(
        database.sendLoadInParts(
            "t",
            List.of(OLD_ROW, NEW_ROW, NEW_ROW),
            List.of(
                toStatements("RENAME COLUMN v weight"),
                toStatements(change, "ADD COLUMN weight INT")),
            "format:json"));
  }

  @Test
  void failsRetryablyIfRowHasRenamedColumnAndItsReusedName() throws IOException {
    createTable("v INT");
    assertRetryable(
        database.sendLoadInParts(
            "t",
            List.of(OLD_ROW, NEW_ROW, "{\"k\":3,\"weight\":3,\"v\":4}"),
            List.of(toStatements("RENAME COLUMN v weight"), toStatements("ADD COLUMN v INT")),
            "format:json"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"v", "extra"})
  void failsRetryablyIfKeyNamedAnotherColumnTemporarily(String key) throws IOException {
    createTable("v INT");
    String row = "{\"k\":1,\"%s\":1}\n".formatted(key);
    assertRetryable(
        database.sendLoadInParts(
            "t",
            List.of(row, row, ""),
            List.of(
                toStatements("RENAME COLUMN v weight", "ADD COLUMN %s INT".formatted(key)),
                toStatements("RENAME COLUMN %s other".formatted(key))),
            "format:json"));
  }

  @ParameterizedTest
  @CsvSource({
    "DATETIME, DATETIME(3), 2026-01-01 10:00:00.100, 0",
    "DATE, DATETIME, 2026-01-01 10:00:00, 0",
    "VARCHAR(4), VARCHAR(20), Limerick, 0",
    "VARCHAR(4), VARCHAR(20), Limerick, 1",
    "INT, BIGINT, 5000000000, 1",
    "INT, STRING, 007, 0",
    "FLOAT, DOUBLE, 0.1, 0"
  })
  void storesValueOfWidenedType(String from, String to, String value, int maxFilterRatio)
      throws IOException {
    assertRows(
        sendValueAfterChange("v " + from, "MODIFY COLUMN v " + to, value, maxFilterRatio),
        "[1, NULL, NULL]",
        "[2, NULL, %s]".formatted(value));
  }

  /** Each part has several blocks, so that its rows are converted before the DDL. */
  @Test
  void convertsEarlierRowsThroughEachWidening() throws IOException {
    createTable("v INT NOT NULL");
    JsonNode reply =
        database.sendLoadInParts(
            "t",
            List.of(
                formatRows(0, "v", "7"),
                formatRows(1, "v", "5000000000.25"),
                formatRows(2, "weight", "\"heavy\"") + "{\"k\":-1,\"weight\":null,\"extra\":1}"),
            List.of(
                toStatements("MODIFY COLUMN v BIGINT NOT NULL", "MODIFY COLUMN v DECIMAL(22, 2)"),
                toStatements(
                    "MODIFY COLUMN v STRING", "RENAME COLUMN v weight", "ADD COLUMN extra INT")),
            "format:json");

    assertThat(
            database.executeSql(
                "SELECT weight, extra, count(*) FROM $db.t GROUP BY 1, 2 ORDER BY 1"))
        .as("%s", reply)
        .containsExactly(
            "[NULL, 1, 1]",
            "[5000000000.25, NULL, %d]".formatted(PART_ROW_COUNT),
            "[7.00, NULL, %d]".formatted(PART_ROW_COUNT),
            "[heavy, NULL, %d]".formatted(PART_ROW_COUNT));
  }

  @Test
  void twoPhaseLoadConvertsItsLoggedRows() throws IOException {
    createTable("v INT, note STRING");
    JsonNode reply =
        database.sendLoadInTwoParts(
            "t",
            formatRows(0, "v", "7,\"note\":\"%s\"".formatted("x".repeat(40))),
            toStatements("MODIFY COLUMN v BIGINT"),
            "{\"k\":-1,\"v\":5000000000}",
            "format:json",
            "label:widened",
            "two_phase_commit:true");
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    database.commitLabel("widened");

    assertThat(database.executeSql("SELECT v, count(*) FROM $db.t GROUP BY 1 ORDER BY 1"))
        .containsExactly("[7, %d]".formatted(PART_ROW_COUNT), "[5000000000, 1]");
  }

  @Test
  void streamedLoadCommitsIfItsValuesFitTheNarrowerInteger() throws IOException {
    assertRows(
        sendLoad(OLD_ROW.repeat(STREAMED_ROW_COUNT), "{\"k\":2,\"v\":2}", "MODIFY COLUMN v BIGINT"),
        "[1, 1]",
        "[2, 2]");
  }

  @ParameterizedTest
  @CsvSource({
    "BIGINT, 5000000000, strict_mode:false",
    "BIGINT, 5000000000, strict_mode:true",
    "BIGINT, 5000000000, columns:v=v",
    "DOUBLE, 1.5, strict_mode:false"
  })
  void streamedLoadFailsRetryablyIfValueNeedsWidenedType(String type, String value, String header)
      throws IOException {
    createTable("v INT");
    assertRetryable(
        database.sendLoadInTwoParts(
            "t",
            OLD_ROW.repeat(STREAMED_ROW_COUNT),
            toStatements("MODIFY COLUMN v " + type),
            "{\"k\":2,\"v\":%s}".formatted(value),
            "format:json",
            header));
  }

  @Test
  void failsRetryablyIfBooleanWasReadAsNumberForStringColumn() throws IOException {
    assertRetryable(sendLoad(OLD_ROW, "{\"k\":2,\"v\":true}", "MODIFY COLUMN v STRING"));
  }

  @ParameterizedTest
  @CsvSource({"v JSON, MODIFY COLUMN v STRING, Limerick, 0", "v INT, DROP COLUMN v, Limerick, 1"})
  void failsRetryablyIfValueWasConvertedForOutdatedColumn(
      String column, String change, String value, int maxFilterRatio) throws IOException {
    assertRetryable(sendValueAfterChange(column, change, value, maxFilterRatio));
  }

  @Test
  void widenedStringDoesNotFailLoadWithoutRejectedRows() throws IOException {
    assertRows(
        sendValueAfterChange("v VARCHAR(4)", "MODIFY COLUMN v VARCHAR(20)", "Cork", 0),
        "[1, NULL, NULL]",
        "[2, NULL, Cork]");
  }

  @Test
  void invalidRowIsNotRetryableAfterUnrelatedChange() throws IOException {
    JsonNode reply = sendValueAfterChange("v INT", "RENAME COLUMN v weight", "Cork", 0);

    assertThat(reply.path("ErrorCode").asText()).as("%s", reply).isEqualTo("INVALID_DATA");
  }

  @Test
  void laterLoadReadsFormerNameUnlessRowHasCurrentOne() {
    createTable("v INT");
    database.executeSql("ALTER TABLE $db.t RENAME COLUMN v mass");
    database.executeSql("ALTER TABLE $db.t RENAME COLUMN mass weight");
    String rows = OLD_ROW + "{\"k\":2,\"v\":0,\"weight\":2}\n{\"k\":3,\"weight\":3,\"Mass\":0}";

    assertRows(database.sendLoad("t", rows, "format:json"), "[1, 1]", "[2, 2]", "[3, 3]");

    database.executeSql("ALTER TABLE $db.t ADD COLUMN v INT");
    database.executeSql("ALTER TABLE $db.t DROP COLUMN v");
    assertRows(database.sendLoad("t", OLD_ROW, "format:json"), "[1, NULL]", "[2, 2]", "[3, 3]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsRetryablyIfKeyNamedDroppedColumnTemporarily(boolean restoresName) throws IOException {
    createTable("v INT");

    assertRetryable(
        database.sendLoadInParts(
            "t",
            List.of(OLD_ROW, OLD_ROW, ""),
            List.of(
                toStatements("RENAME COLUMN v weight", "ADD COLUMN v INT"),
                restoresName
                    ? toStatements("DROP COLUMN v", "RENAME COLUMN weight v")
                    : toStatements("DROP COLUMN v")),
            "format:json"));
  }

  private JsonNode sendLoad(String head, String tail, String... changes) throws IOException {
    createTable("v INT");
    return database.sendLoadInTwoParts(
        "t",
        head,
        toStatements(changes),
        tail,
        "format:json",
        "hidden_columns:__DORIS_DELETE_SIGN__");
  }

  private JsonNode sendValueAfterChange(
      String column, String change, String value, int maxFilterRatio) throws IOException {
    createTable("other INT, " + column);
    return database.sendLoadInTwoParts(
        "t",
        "{\"k\":1}",
        toStatements(change),
        "{\"k\":2,\"v\":\"%s\"}".formatted(value),
        "format:json",
        "strict_mode:true",
        "max_filter_ratio:" + maxFilterRatio);
  }

  private static String formatRows(int part, String key, String value) {
    return IntStream.range(part * PART_ROW_COUNT, (part + 1) * PART_ROW_COUNT)
        .mapToObj(row -> "{\"k\":%d,\"%s\":%s}\n".formatted(row, key, value))
        .collect(Collectors.joining());
  }

  private void createTable(String valueColumns) {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, %s) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1"
            .formatted(valueColumns));
  }

  private static List<String> toStatements(String... changes) {
    return Stream.of(changes).map("ALTER TABLE $db.t "::concat).toList();
  }

  private void assertRows(JsonNode reply, String... expectedRows) {
    assertThat(database.executeSql("SELECT * FROM $db.t ORDER BY k"))
        .as("%s", reply)
        .containsExactly(expectedRows);
  }

  private void assertRetryable(JsonNode reply) {
    assertThat(reply.path("Retryable").asBoolean()).as("%s", reply).isTrue();
    assertRows(reply);
  }
}
