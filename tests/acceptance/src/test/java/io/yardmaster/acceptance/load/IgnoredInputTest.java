package io.yardmaster.acceptance.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Input that no column reads, and that must not be ignored. */
class IgnoredInputTest {
  private final LoadDatabase database = new LoadDatabase();

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE", "DUPLICATE"})
  void rejectsEverySpellingOfUnreadDeleteMarker(String keyModel) {
    createTable("v", keyModel);
    String template = "{\"k\":1,\"v\":5,\"__DORIS_DELETE_SIGN__\":$marker}";

    for (String marker : new String[] {"1", "\"True\"", "1.0", "\" 1\"", "\"01\"", "\"DELETE\""}) {
      database.assertLoadFails(
          "marks the row as deleted", "t", template.replace("$marker", marker), "format:json");
    }
    database.loadRows("t", template.replace("$marker", "\"0\""), "format:json");

    assertThat(database.executeSql("SELECT * FROM $db.t")).containsExactly("[1, 5]");
  }

  @Test
  void rejectsListedDeleteMarkerOfTableWithoutDeletions() {
    createTable("v", "DUPLICATE");
    String columns = "columns:k,v,__DORIS_DELETE_SIGN__";

    database.loadRows("t", "1,5,0", columns);
    database.assertLoadFails("marks the row as deleted", "t", "1,5,1", columns);
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "CLIENTS-35: a delete marker that only a skipped header line names is ignored",
      withExceptions = AssertionError.class)
  void storesNoRowWithDeleteMarkerOfSkippedHeaderLine() {
    createTable("v", "UNIQUE");

    var _ =
        database.sendLoad(
            "t", "k,v,__DORIS_DELETE_SIGN__\n1,5,1", "skip_lines:1", "columns:k,v,unused");

    assertThat(database.executeSql("SELECT * FROM $db.t")).isEmpty();
  }

  @Test
  void refusesColumnNameThatClientEncodedWithQuestionMarks() {
    createTable("`重量`", "DUPLICATE");

    database.assertLoadFails("UTF-8", "t", "1,5", "columns:k,`??`");
    database.assertLoadFails(
        "UTF-8", "t", "{\"k\":1}", "format:json", "jsonpaths:[\"$.k\",\"$.??\"]");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "CLIENTS-3: question marks that a client substitutes in a literal look intended",
      withExceptions = AssertionFailedError.class)
  void dropsNoRowForLiteralThatClientEncodedWithQuestionMarks() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, city VARCHAR(9)) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String header = new String("where:city = '北京'".getBytes(ISO_8859_1), ISO_8859_1);

    JsonNode reply = database.sendLoad("t", "1,北京", header);

    assertThat(database.executeSql("SELECT k FROM $db.t"))
        .as("%s", reply)
        .isEqualTo(reply.path("Status").asText().equals("Success") ? List.of("[1]") : List.of());
  }

  @Test
  void filtersMultilineRecordOnlyIfItsLinesCannotBeRows() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v VARCHAR(4)) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String[] headers = {"enclose:\"", "max_filter_ratio:0.5"};

    database.assertLoadFails("Lines 1 to 3", "t", "1,\"a\n2,b\n3,c\"\n4,d", headers);
    database.assertLoadFails("Lines 1 to 3", "t", "1,\"a\n2,b\n3\",c\n4,d", headers);
    database.loadRows("t", "1,\"Main St\nCork\"\n5,e", headers);

    assertThat(database.executeSql("SELECT k FROM $db.t")).containsExactly("[5]");
  }

  private void createTable(String columnName, String keyModel) {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, %s INT) %s KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1"
            .formatted(columnName, keyModel));
  }
}
