package io.yardmaster.acceptance.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void storesNoRowWithDeleteMarkerOfSkippedHeaderLine() {
    createTable("v", "UNIQUE");

    database.assertLoadFails(
        "marks the row as deleted",
        "t",
        "k,v,__DORIS_DELETE_SIGN__\n1,5,1",
        "skip_lines:1",
        "columns:k,v,unused");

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
  void readsEscapedQuestionMarksInLiteral() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, city VARCHAR(9)) DISTRIBUTED BY HASH(k) BUCKETS 1");

    database.loadRows("t", "1,??\n2,Cork", "where:city = '\\?\\?'");

    assertThat(database.executeSql("SELECT k FROM $db.t")).containsExactly("[1]");
  }

  @Test
  void skipsNoValidRowAsHeader() {
    createTable("v", "DUPLICATE");
    String rows = "7,5\n8,6\n";

    database.assertLoadFails("lower skip_lines", "t", rows, "skip_lines:1");
    database.assertLoadFails("lower skip_lines", "t", "k,v\n" + rows, "skip_lines:9");
    database.assertLoadFails("format:csv if", "t", rows, "format:csv_with_names", "columns:k,v");
    database.assertLoadFails(
        "format:csv_with_names if", "t", "k,v\n" + rows, "format:csv_with_names_and_types");
    database.loadRows("t", "0,1\n" + rows, "skip_lines:1");
    database.loadRows("t", "Number,2024\n" + rows, "skip_lines:1");
    database.loadRows("t", "k,v", "skip_lines:1");

    assertThat(database.executeSql("SELECT count(*) FROM $db.t")).containsExactly("[4]");
  }

  @Test
  void skipsHeaderOfPivotTable() {
    database.executeSql(
        "CREATE TABLE $db.t (k VARCHAR(9), a INT, b INT) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String body = "Country,2023,2024\nie,5,7\n";

    database.loadRows("t", body, "skip_lines:1");
    database.loadRows("t", body, "format:csv_with_names", "columns:k,a,b");
    database.assertLoadFails("lower skip_lines", "t", body, "skip_lines:2");

    assertThat(database.executeSql("SELECT sum(a) FROM $db.t")).containsExactly("[10]");
  }

  @Test
  void readsHeadersThatAreSpelledWithHyphens() {
    createTable("v", "UNIQUE");
    database.loadRows("t", "1,5\n2,6");

    database.loadRows("t", "2,0", "merge-type:DELETE");
    database.loadRows("t", "1", "columns:k", "partial-columns:true");
    database.loadRows("t", "3,7", "two-phase-commit:true", "two_phase_commit:true", "label:later");
    database.assertLoadFails(
        "merge_type has the values", "t", "1,0", "merge-type:DELETE", "merge_type:APPEND");

    assertThat(database.executeSql("SELECT * FROM $db.t")).containsExactly("[1, 5]");
    database.commitLabel("later", "txn-operation");
    assertThat(database.executeSql("SELECT count(*) FROM $db.t")).containsExactly("[2]");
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
