package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Each test gives a manifest partition values that exclude rows other than a tablet's first ones.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HiddenRowAdoptionTest {
  private CutOverFixture fixture;

  @BeforeAll
  void startProcesses() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1));
    fixture.adoptTier();
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          upper_bound | RANGE(a)    | [(0), (10))            | [(0), (9))             | 9, 'm'
          lower_bound | RANGE(a)    | [(0), (10))            | [(1), (10))            | 0, 'm'
          null_key    | RANGE(a)    | LESS THAN (10)         | [(0), (10))            | NULL, 'm'
          second_key  | RANGE(a, k) | [(0, 0), (9, 51))      | [(0, 0), (9, 50))      | 9, 'm'
          list_key    | LIST(b)     | IN ('a', 'g', 'm')     | IN ('a', 'h', 'm')     | 5, 'g'
          short_list  | LIST(b)     | IN ('a', 'm', NULL)    | IN ('a', 'm')          | 5, NULL
          """)
  void refusesValuesThatExcludeOneRow(
      String name, String partitioning, String values, String wrongValues, String excludedRow)
      throws IOException {
    Stream.of(
            "CREATE TABLE freight.%s (k INT, a INT, b VARCHAR(5)) DUPLICATE KEY(k) PARTITION BY %s (PARTITION %1$s VALUES %s) DISTRIBUTED BY HASH(k) BUCKETS 2 PROPERTIES ('replication_num' = '1')"
                .formatted(name, partitioning, values),
            "INSERT INTO freight.%s SELECT number, 5, IF(number < 40, 'a', 'm') FROM numbers('number' = '100')"
                .formatted(name),
            "INSERT INTO freight.%s VALUES (50, %s)".formatted(name, excludedRow))
        .forEach(fixture.getClient()::executeSql);
    ManifestEditor editor = exportManifest();
    assertThat(checkManifest(editor, "")).doesNotContain("WRONG_ROUTING", "UNSAMPLED");

    editor.lines().stream()
        .filter(line -> line.path("name").asText().equals(name))
        .forEach(line -> line.put("values", wrongValues));

    assertThat(checkManifest(editor, "")).containsPattern("ERROR WRONG_ROUTING.*'" + name + "'");
    assertThat(checkManifest(editor, " --sample-only"))
        .contains("NOT_FENCED")
        .doesNotContain("WRONG_ROUTING");
  }

  @Test
  void reportsAKeyWithMoreFractionalDigitsThanItsColumn() throws IOException {
    Stream.of(
            "CREATE TABLE freight.times (k DATETIME(3)) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')",
            "INSERT INTO freight.times VALUES ('2027-01-01 10:00:00.400')")
        .forEach(fixture.getClient()::executeSql);
    ManifestEditor editor = exportManifest();

    editor.lines().stream()
        .filter(line -> line.has("ddl"))
        .forEach(
            line -> line.put("ddl", line.get("ddl").asText().replace("datetime(3)", "datetime")));

    assertThat(checkManifest(editor, "")).containsPattern("RISK WIDENED_COLUMN.*'times'");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "RB8: nodes store no column names, so two swapped columns of one definition pass",
      withExceptions = AssertionError.class)
  void reportsSwappedColumnsOfOneDefinition() throws IOException {
    Stream.of(
            "CREATE TABLE freight.swapped (k INT, width INT, height INT) DUPLICATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')",
            "INSERT INTO freight.swapped VALUES (1, 2, 3)")
        .forEach(fixture.getClient()::executeSql);
    ManifestEditor editor = exportManifest();
    editor.lines().stream()
        .filter(line -> line.path("ddl").asText().contains("`swapped`"))
        .forEach(line -> line.withObjectProperty("column_ids").put("width", 2).put("height", 1));

    assertThat(checkManifest(editor, "")).containsPattern("(ERROR|RISK) .*'swapped'");
  }

  private ManifestEditor exportManifest() throws IOException {
    Path file = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + file).requireSuccess();
    return ManifestEditor.readFile(file);
  }

  private String checkManifest(ManifestEditor editor, String options) throws IOException {
    Path file = editor.writeFile(fixture.resolveFile("edited.jsonl"));
    return fixture.runCommand("adopt check --manifest " + file + options).output();
  }
}
