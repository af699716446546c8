package io.yardmaster.acceptance.load;

import static io.yardmaster.acceptance.load.LoadDatabase.STREAMED_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Column DDL between two rows of one JSON load, as Flink's CDC sink runs it. */
class OpenLoadSchemaChangeTest {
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
    "v DATETIME, MODIFY COLUMN v DATETIME(3), 2026-01-01 10:00:00.100, 0",
    "v VARCHAR(4), MODIFY COLUMN v VARCHAR(20), Limerick, 0",
    "v VARCHAR(4), MODIFY COLUMN v VARCHAR(20), Limerick, 1",
    "v INT, MODIFY COLUMN v BIGINT, 5000000000, 1",
    "v FLOAT, MODIFY COLUMN v DOUBLE, 0.1, 0",
    "v JSON, MODIFY COLUMN v STRING, Limerick, 0",
    "v INT, DROP COLUMN v, Limerick, 1"
  })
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
