package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Checks what a recovery does with the changes after its backup, as docs/recovery.md lists them.
 */
@Tag("long")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LaterChangeRecoveryTest {
  private static final String LAYOUT =
      " DISTRIBUTED BY HASH(k) BUCKETS 2 PROPERTIES ('replication_num' = '1')";

  private CutOverFixture fixture;
  private long abortedTxnId;
  private long sumTxnId;
  private ProgramResult currentExportResult;
  private ProgramResult outdatedExportResult;

  @BeforeAll
  void recoverCluster() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setNodeCount(1));
    fixture.adoptTier();
    executeSql(
        "ALTER SYSTEM FINALIZE CUTOVER",
        "CREATE TABLE freight.scans (k INT)" + LAYOUT,
        "CREATE TABLE freight.totals (k INT, amount BIGINT SUM) AGGREGATE KEY(k)" + LAYOUT,
        """
        CREATE TABLE freight.retained (k DATE) PARTITION BY RANGE(k) ()
        DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1', 'dynamic_partition.time_unit' = 'DAY',
        'dynamic_partition.prefix' = 'p', 'dynamic_partition.start' = '-3', 'dynamic_partition.end' = '1')
        """,
        "CREATE USER auditor IDENTIFIED BY 'secret'",
        "GRANT SELECT_PRIV ON freight.* TO auditor");
    for (String table : List.of("extended", "dropped", "truncated", "renamed")) {
      executeSql(
          "CREATE TABLE freight.%s LIKE freight.scans".formatted(table),
          "INSERT INTO freight.%s VALUES (1)".formatted(table));
    }
    abortedTxnId = precommitRows("scans", "aborted", "1");
    assertThat(finishLoad(abortedTxnId, "abort")).contains("ABORTED");
    sumTxnId = precommitRows("totals", "sum", "1\t5");
    Path file = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + file).requireSuccess();

    executeSql(
        "ALTER TABLE freight.extended ADD COLUMN weight BIGINT",
        "INSERT INTO freight.extended VALUES (2, 7)",
        "DROP TABLE freight.dropped",
        "TRUNCATE TABLE freight.truncated",
        "ALTER TABLE freight.renamed RENAME new_name",
        "ALTER TABLE freight.retained SET ('dynamic_partition.start' = '-300')",
        "REVOKE SELECT_PRIV ON freight.* FROM auditor",
        "INSERT INTO freight.scans WITH LABEL later_load VALUES (2)");
    var _ = precommitRows("scans", "later_precommit", "3");
    MemberProcess.killAll(
        Lists.transform(
            fixture.cluster.getCoordinators().subList(1, 3), fixture.cluster::getProcess));
    String export = "export --output " + fixture.resolveFile("survivor.jsonl");
    currentExportResult = fixture.runCommand(export);
    outdatedExportResult = fixture.runCommand(export + " --allow-outdated");

    fixture.testCluster.replaceCoordinators();
    ManifestEditor editor = ManifestEditor.readFile(file);
    for (ObjectNode line : editor.lines()) {
      String ddl = line.path("ddl").asText();
      if (ddl.contains("`extended`")) {
        line.put("ddl", ddl.replaceFirst("\n\\)", ", weight BIGINT)")).put("next_column_id", 2);
        line.withObjectProperty("column_ids").put("weight", 1);
      }
    }
    fixture.runCommand("adopt fence --manifest " + editor.writeFile(file)).requireSuccess();
    fixture.runCommand("adopt run --recover --manifest " + file).requireSuccess();
    Polling.requireWithin(
        CutOverFixture.TIMEOUT,
        "a load",
        () -> loadRows("scans", Map.of(), "0").path("Status").asText().equals("Success"));
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void coordinatorWithoutAMajorityExportsWhatItHasAppliedOnlyIfAllowed() {
    assertThat(currentExportResult.exitCode()).isNotZero();
    outdatedExportResult.requireSuccess();
    assertThat(fixture.resolveFile("survivor.jsonl")).content().contains("new_name", "later_load");
  }

  @Test
  void abortedLoadIsUnknownAndItsLabelFree() {
    assertThat(finishLoad(abortedTxnId, "abort")).contains("not found");
    assertStatus(loadRows("scans", Map.of("label", "aborted"), "1"), "Success");
  }

  @Test
  void loadIntoTheSumsOfAKeptPrecommitWaitsForItsEnd() {
    JsonNode reply = loadRows("totals", Map.of(), "1\t1");
    assertThat(reply.path("Retryable").asBoolean()).as("%s", reply).isTrue();
    assertThat(finishLoad(sumTxnId, "commit")).contains("VISIBLE");
    assertStatus(loadRows("totals", Map.of(), "1\t1"), "Success");

    assertThat(queryValues("SELECT amount FROM freight.totals")).containsExactly("6");
  }

  @Test
  void laterColumnIsReadableOnceTheManifestListsIt() {
    assertThat(queryValues("SELECT weight FROM freight.extended ORDER BY k"))
        .containsExactly("NULL", "7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"dropped", "truncated", "renamed"})
  void undoesLaterStatement(String table) {
    assertThat(queryValues("SELECT k FROM freight." + table)).containsExactly("1");
  }

  @Test
  @ExpectedToFail(
      value = "RA5, RB7: a label from after the backup loads its rows again",
      withExceptions = AssertionError.class)
  void laterLabelStaysTaken() {
    assertThat(fixture.getClient().fetchLoadState("freight", "later_load")).isEqualTo("VISIBLE");
  }

  @Test
  @ExpectedToFail(
      value = "RA5: a pre-commit from after the backup is lost",
      withExceptions = AssertionError.class)
  void laterPrecommitIsKept() {
    assertThat(fixture.getClient().fetchLoadState("freight", "later_precommit"))
        .isEqualTo("PRECOMMITTED");
  }

  @Test
  @ExpectedToFail(
      value = "RD2: access that was revoked after the backup returns",
      withExceptions = AssertionError.class)
  void laterRevocationIsKept() {
    assertThat(queryValues("SHOW GRANTS FOR auditor").toString()).doesNotContain("freight");
  }

  @Test
  @ExpectedToFail(
      value =
          "OPERATOR-17: a retention that was extended after the backup leaves no trace on the nodes",
      withExceptions = AssertionError.class)
  void laterRetentionIsKept() {
    assertThat(queryValues("SHOW CREATE TABLE freight.retained").toString()).contains("\"-300\"");
  }

  private long precommitRows(String table, String label, String body) {
    JsonNode reply = loadRows(table, Map.of("label", label, "two_phase_commit", "true"), body);
    assertStatus(reply, "Success");
    return reply.path("TxnId").asLong();
  }

  private String finishLoad(long txnId, String operation) {
    return fixture.getClient().finishTwoPhaseLoad("freight", txnId, operation).toString();
  }

  private JsonNode loadRows(String table, Map<String, String> headers, String body) {
    return fixture.getClient().sendStreamLoad("freight", table, headers, body);
  }

  private List<String> queryValues(String sql) {
    return fixture.getClient().executeSql(sql).stream()
        .flatMap(row -> row.values().stream())
        .toList();
  }

  private void executeSql(String... statements) {
    Stream.of(statements).forEach(fixture.getClient()::executeSql);
  }
}
