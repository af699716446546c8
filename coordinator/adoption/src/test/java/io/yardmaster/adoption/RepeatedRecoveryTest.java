package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Recovers a single coordinator from backups of unusual tables, and twice from the same one. */
@Tag("long")
class RepeatedRecoveryTest {
  private CutOverFixture fixture;
  private Path manifestFile;

  @BeforeEach
  void startProcesses() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1));
    fixture.adoptTier();
    manifestFile = fixture.resolveFile("backup.jsonl");
    executeSql(
        "ALTER SYSTEM FINALIZE CUTOVER",
        "CREATE TABLE freight.t (weight DOUBLE, k INT) DISTRIBUTED BY HASH(k) BUCKETS 2 PROPERTIES ('replication_num' = '1')",
        "INSERT INTO freight.t VALUES (1, 2)");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void restoresATableWithoutKeyFromTheBackupOfAnEarlierRelease() throws IOException {
    executeSql("ALTER TABLE freight.t DROP COLUMN weight");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    ObjectNode table = editor.getLine("table", 0);
    table.put(
        "ddl",
        table.get("ddl").asText().replaceFirst(",\\s*\"enable_duplicate_without_keys.*", ""));
    editor.writeFile(manifestFile);

    recoverJournal().requireSuccess();

    executeSql("INSERT INTO freight.t VALUES (3)");
    assertThat(fixture.getClient().executeSql("SELECT k FROM freight.t ORDER BY k"))
        .containsExactly(Map.of("k", "2"), Map.of("k", "3"));
  }

  @Test
  void secondRecoveryAllocatesOtherIds() {
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    recoverJournal().requireSuccess();
    long firstTxnId = precommitRow();
    recoverJournal().requireSuccess();
    long secondTxnId = precommitRow();
    executeSql(
        "ALTER TABLE freight.t ADD COLUMN salary INT",
        "INSERT INTO freight.t VALUES (1, 3, 77000)");
    assertThatThrownBy(() -> recoverJournal().requireSuccess())
        .hasMessageContaining("Found 1 UNKNOWN_COLUMN");
    fixture
        .runCommand("adopt run --recover --accept UNKNOWN_COLUMN --manifest " + manifestFile)
        .requireSuccess();
    executeSql("ALTER TABLE freight.t ADD COLUMN accidents INT");

    assertThat(fixture.getClient().executeSql("SELECT COUNT(accidents) AS n FROM freight.t"))
        .satisfies(
            rows -> assertThat(rows).isEqualTo(List.of(Map.of("n", "0"))),
            _ -> assertThat(secondTxnId).isGreaterThan(firstTxnId));
  }

  @Test
  void refusesALaterColumnWithAWrongType() throws IOException {
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    executeSql(
        "ALTER TABLE freight.t ADD COLUMN salary BIGINT",
        "INSERT INTO freight.t VALUES (1, 3, 77000)");
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    ObjectNode table = editor.getLine("table", 0);
    table.put("ddl", table.get("ddl").asText().replaceFirst("\n\\)", ", salary DECIMAL(17,17))"));
    table.put("next_column_id", 3).withObjectProperty("column_ids").put("salary", 2);
    editor.writeFile(manifestFile);

    ProgramResult result = recoverJournal();

    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
  }

  @Test
  void rootWithoutAHashKeepsThePasswordOfTheNewCluster() throws IOException {
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    editor
        .lines()
        .add(1, editor.getLine("header", 0).objectNode().put("type", "user").put("name", "root"));
    editor.writeFile(manifestFile);
    fixture.testCluster.replaceCoordinators();
    executeSql("SET PASSWORD FOR root = PASSWORD('secret')");

    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    fixture.runCommand("adopt run --manifest " + manifestFile).requireSuccess();

    assertThatThrownBy(() -> executeSql("SELECT 1")).hasStackTraceContaining("Access denied");
  }

  private long precommitRow() {
    JsonNode reply =
        fixture
            .getClient()
            .sendStreamLoad("freight", "t", Map.of("two_phase_commit", "true"), "1\t4");
    assertStatus(reply, "Success");
    return reply.path("TxnId").asLong();
  }

  private ProgramResult recoverJournal() {
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    return fixture.runCommand("adopt run --recover --manifest " + manifestFile);
  }

  private void executeSql(String... statements) {
    Stream.of(statements).forEach(fixture.getClient()::executeSql);
  }
}
