package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Each test has its own tables, which all go through one backup and one recovery. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RecoveredStateTest {
  private static final String LAYOUT =
      " DISTRIBUTED BY HASH(k) BUCKETS 2 PROPERTIES ('replication_num' = '1')";

  private CutOverFixture fixture;
  private JsonNode updateReply;
  private JsonNode temporaryReply;
  private ProgramResult checkResult;
  private ProgramResult foreignExportResult;
  private ProgramResult addedColumnResult;

  @BeforeAll
  void recoverCluster() throws IOException {
    exportAndRecoverCluster(/* isCutOverFinal= */ true);
  }

  void exportAndRecoverCluster(boolean isCutOverFinal) throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(1));
    fixture.adoptTier();
    if (isCutOverFinal) {
      executeSql("ALTER SYSTEM FINALIZE CUTOVER");
    }
    createTables();
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    executeSql(
        "ALTER TABLE freight.widened MODIFY COLUMN k DATETIME(3) KEY",
        "INSERT INTO freight.widened VALUES ('2027-01-01 10:00:00.400', 2)",
        "ALTER TABLE freight.extended MODIFY COLUMN note VARCHAR(10)",
        "ALTER TABLE freight.extended ADD COLUMN (weight BIGINT, depot VARCHAR(5))",
        "INSERT INTO freight.extended VALUES (2, 'longer', 7, 'north')",
        "DELETE FROM freight.extended WHERE weight = 30",
        "ALTER TABLE freight.totals ADD COLUMN weight BIGINT SUM",
        "INSERT INTO freight.totals VALUES (1, 1, 1)",
        "INSERT INTO freight.unchanged VALUES ('2027-01-01 10:00:00.400', 2)");

    fixture.testCluster.replaceCoordinators();
    executeSql(
        "ALTER SYSTEM ADD BACKEND '%s'".formatted(fixture.cluster.getNodes().getFirst().address()));
    Path copyFile = Files.copy(manifestFile, fixture.resolveFile("copy.jsonl"));
    foreignExportResult = fixture.runCommand("export --output " + copyFile);

    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    addedColumnResult = checkWithAddedColumns(manifestFile);
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    editor.lines().stream()
        .filter(line -> line.has("ddl"))
        .forEach(line -> line.put("ddl", line.get("ddl").asText().replace("\"-300\"", "\"-3\"")));
    checkResult =
        fixture.runCommand(
            "adopt check --recover --manifest "
                + editor.writeFile(fixture.resolveFile("short.jsonl")));
    String options =
        checkResult
            .output()
            .lines()
            .filter(line -> line.startsWith("RISK "))
            .map(line -> " --accept=" + line.substring("RISK ".length(), line.indexOf(':')))
            .reduce("", String::concat);
    fixture.runCommand("adopt run --recover --manifest " + manifestFile + options).requireSuccess();
    Polling.requireWithin(
        CutOverFixture.TIMEOUT,
        "a load",
        () -> loadRows("scans", Map.of(), "2").path("Status").asText().equals("Success"));
  }

  /** Adds the later columns of table 'extended', of which {@code weight} gets a wrong type. */
  private ProgramResult checkWithAddedColumns(Path manifestFile) throws IOException {
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    for (ObjectNode line : editor.lines()) {
      String ddl = line.path("ddl").asText();
      if (ddl.contains("extended")) {
        line.put("ddl", ddl.replaceFirst("\n\\)", ", weight INT, depot VARCHAR(5))"))
            .put("next_column_id", 4)
            .withObjectProperty("column_ids")
            .put("weight", 2)
            .put("depot", 3);
      }
    }
    return fixture.runCommand(
        "adopt check --recover --manifest " + editor.writeFile(fixture.resolveFile("added.jsonl")));
  }

  private void createTables() {
    LocalDate oldDay = LocalDate.now(ZoneOffset.UTC).minusDays(30);
    executeSql(
        "CREATE TABLE freight.scans (k INT)" + LAYOUT,
        "CREATE TABLE freight.scans_copy LIKE freight.scans",
        "CREATE TABLE freight.truncated LIKE freight.scans",
        "CREATE TABLE freight.parcels (k INT, weight INT NOT NULL, status INT) UNIQUE KEY(k)"
            + LAYOUT,
        "INSERT INTO freight.parcels VALUES (1, 10, 0)",
        "CREATE TABLE freight.daily (k INT) PARTITION BY RANGE(k) (PARTITION p VALUES LESS THAN (10))"
            + LAYOUT,
        "INSERT INTO freight.daily VALUES (9)",
        "ALTER TABLE freight.daily ADD TEMPORARY PARTITION fix VALUES LESS THAN (10)",
        "CREATE TABLE freight.extended (k INT, note VARCHAR(3)) DUPLICATE KEY(k)" + LAYOUT,
        "INSERT INTO freight.extended SELECT number, 'old' FROM numbers('number' = '100')",
        "CREATE TABLE freight.totals (k INT, amount BIGINT SUM) AGGREGATE KEY(k)" + LAYOUT,
        "CREATE TABLE freight.renamed (k INT, mass INT)" + LAYOUT,
        "ALTER TABLE freight.renamed RENAME COLUMN mass weight",
        "CREATE TABLE freight.widened (k DATETIME, v INT) UNIQUE KEY(k)" + LAYOUT,
        "CREATE TABLE freight.unchanged (k DATETIME(1), v INT) UNIQUE KEY(k)" + LAYOUT,
        """
        CREATE TABLE freight.retained (k DATE) PARTITION BY RANGE(k) (PARTITION old VALUES LESS THAN ('%s'))
        DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1', 'dynamic_partition.time_unit' = 'DAY',
        'dynamic_partition.prefix' = 'p', 'dynamic_partition.start' = '-300', 'dynamic_partition.end' = '1')
        """
            .formatted(oldDay),
        "INSERT INTO freight.retained VALUES ('%s')".formatted(oldDay.minusDays(1)));
    executeSql(
        "CREATE TABLE freight.reverted LIKE freight.scans",
        "CREATE TABLE freight.reverted_copy LIKE freight.scans");
    assertStatus(loadRows("reverted", Map.of("label", "reverted"), "1"), "Success");
    executeSql("ALTER TABLE freight.reverted REPLACE WITH TABLE reverted_copy");
    executeSql("CREATE TABLE freight.sums LIKE freight.totals");
    assertStatus(
        loadRows("sums", Map.of("two_phase_commit", "true"), "1\t" + (Long.MAX_VALUE / 3 * 2)),
        "Success");
    executeSql("CREATE TABLE freight.reserved LIKE freight.scans");
    assertStatus(loadRows("reserved", Map.of("two_phase_commit", "true"), "1"), "Success");
    executeSql("ALTER TABLE freight.reserved RENAME moved");
    temporaryReply =
        loadRows("daily", Map.of("temporary_partitions", "fix", "two_phase_commit", "true"), "2");
    updateReply =
        loadRows(
            "parcels",
            Map.of("partial_columns", "true", "columns", "k,status", "two_phase_commit", "true"),
            "1\t9");
    Stream.of(
            loadRows("scans", Map.of("label", "inherited"), "1"),
            loadRows("truncated", Map.of("label", "truncated"), "1"),
            loadRows("daily", Map.of("label", "visible", "temporary_partitions", "fix"), "1"),
            temporaryReply,
            updateReply)
        .forEach(reply -> assertStatus(reply, "Success"));
    executeSql(
        "TRUNCATE TABLE freight.truncated",
        "INSERT INTO freight.scans_copy SELECT * FROM freight.scans",
        "ALTER TABLE freight.scans REPLACE WITH TABLE scans_copy");
  }

  @AfterAll
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void swappedTableKeepsItsInheritedLabels() {
    executeSql("DROP TABLE freight.scans_copy FORCE", "CLEAN LABEL FROM freight");

    assertThat(
            loadRows("scans", Map.of("label", "inherited"), "1").path("ExistingJobStatus").asText())
        .isEqualTo("FINISHED");
  }

  @Test
  void replacedTableRegainsItsLabelsWhenItsSuccessorIsDropped() {
    assertReplacedTableRegainsItsLabels();
  }

  void assertReplacedTableRegainsItsLabels() {
    executeSql(
        "DROP TABLE freight.reverted FORCE",
        "ALTER TABLE freight.reverted_copy RENAME reverted",
        "CLEAN LABEL FROM freight");

    assertThat(
            loadRows("reverted", Map.of("label", "reverted"), "1")
                .path("ExistingJobStatus")
                .asText())
        .isEqualTo("FINISHED");
  }

  @Test
  void precommittedSumStillConflictsWithALoadThatWouldWrapIt() {
    assertStatus(loadRows("sums", Map.of(), "1\t" + (Long.MAX_VALUE / 3 * 2)), "Fail");
  }

  @Test
  void retryLearnsThatItsRowsWereTruncated() {
    assertRetryReportsTruncation();
  }

  @Test
  void labelOfTemporaryPartitionIsExportedAsPossiblyRemoved() throws IOException {
    assertThat(ManifestEditor.readFile(fixture.resolveFile("backup.jsonl")).lines())
        .filteredOn(line -> line.path("possibly_removed").asBoolean())
        .map(line -> line.path("label").asText())
        .containsExactlyInAnyOrder("truncated", "visible");
  }

  void assertRetryReportsTruncation() {
    assertThat(loadRows("truncated", Map.of("label", "truncated"), "1").path("Message").asText())
        .contains("may have removed its rows");
  }

  @Test
  void precommittedPartialUpdateStillConflictsWithDeletions() {
    assertStatus(loadRows("parcels", Map.of("merge_type", "DELETE"), "1\t10\t0"), "Fail");
    commitLoad(updateReply);

    assertThat(fixture.getClient().executeSql("SELECT weight, status FROM freight.parcels"))
        .containsExactly(Map.of("weight", "10", "status", "9"));
    assertStatus(loadRows("parcels", Map.of("merge_type", "DELETE"), "1\t10\t0"), "Success");
  }

  @Test
  void temporaryPartitionKeepsItsLoadsAndCanBeInstalled() {
    assertTemporaryPartitionKeepsItsLoads();
  }

  void assertTemporaryPartitionKeepsItsLoads() {
    commitLoad(temporaryReply);
    assertThat(fixture.getClient().executeSql("SHOW TEMPORARY PARTITIONS FROM freight.daily"))
        .hasSize(1);
    executeSql("ALTER TABLE freight.daily REPLACE PARTITION (p) WITH TEMPORARY PARTITION (fix)");

    assertThat(fixture.getClient().executeSql("SELECT k FROM freight.daily ORDER BY k"))
        .isEqualTo(List.of(Map.of("k", "1"), Map.of("k", "2")));
  }

  @Test
  void reportsAColumnThatWasWidenedAfterTheBackup() {
    assertThat(checkResult.output())
        .containsPattern("RISK WIDENED_COLUMN.*'widened'")
        .doesNotContainPattern("RISK.*'unchanged'");
  }

  @Test
  void reportsAStringColumnThatWasWidenedAfterTheBackup() {
    assertThat(checkResult.output()).containsPattern("RISK WIDENED_COLUMN.*'note'.*'extended'");
  }

  @Test
  void reportsColumnsThatWereAddedAndLoadedAfterTheBackup() {
    assertThat(checkResult.output())
        .containsPattern("RISK UNKNOWN_COLUMN.*'extended'.*column_id=2 .*BIGINT")
        .containsPattern("RISK UNKNOWN_COLUMN.*'extended'.*column_id=3 .*STRING")
        .containsPattern("RISK UNKNOWN_COLUMN.*'totals'.*column_id=2 .*BIGINT.*SUM")
        .doesNotContain("UNSAMPLED_NODE");
  }

  @Test
  void refusesALaterColumnWithAWrongType() {
    assertThat(addedColumnResult.output())
        .containsPattern("ERROR WRONG_SCHEMA.*'extended'.*column_id=2 .*BIGINT")
        .doesNotContainPattern("'extended'.*column_id=3");
  }

  @Test
  void loadStillReadsTheFormerNameOfAColumn() {
    assertLoadReadsFormerColumnName();
  }

  void assertLoadReadsFormerColumnName() {
    assertStatus(loadRows("renamed", Map.of("format", "json"), "{\"k\":1,\"mass\":5}"), "Success");

    assertThat(fixture.getClient().executeSql("SELECT weight FROM freight.renamed"))
        .containsExactly(Map.of("weight", "5"));
  }

  @Test
  void precommitStillReservesTheNameOfItsTable() {
    executeSql("ALTER TABLE freight.moved RENAME reserved");

    assertThatThrownBy(
            () ->
                executeSql(
                    "ALTER TABLE freight.reserved RENAME moved",
                    "CREATE TABLE freight.reserved LIKE freight.moved"))
        .hasStackTraceContaining("pre-committed");
  }

  @Test
  void reportsPartitionsThatTheRestoredRetentionWouldDrop() {
    assertThat(checkResult.output()).containsPattern("RISK EXPIRED_PARTITION.*'old'.*'retained'");
  }

  @Test
  void reportsPartitionsWhoseLaterLabelsAreLost() {
    assertThat(checkResult.output())
        .containsPattern("NOTICE LOST_LABELS.*'unchanged'")
        .doesNotContainPattern("LOST_LABELS.*'parcels'");
  }

  @Test
  void exportOfAnotherClusterDoesNotReplaceABackup() {
    assertRefused(foreignExportResult, "is the backup of cluster_id=");
    assertThat(fixture.resolveFile("copy.jsonl"))
        .hasSameBinaryContentAs(fixture.resolveFile("backup.jsonl"));
  }

  private void commitLoad(JsonNode precommitReply) {
    assertThat(
            fixture
                .getClient()
                .finishTwoPhaseLoad("freight", precommitReply.path("TxnId").asLong(), "commit")
                .path("state")
                .asText())
        .isEqualTo("VISIBLE");
  }

  private JsonNode loadRows(String tableName, Map<String, String> headers, String body) {
    return fixture.getClient().sendStreamLoad("freight", tableName, headers, body);
  }

  private void executeSql(String... statements) {
    Stream.of(statements).forEach(fixture.getClient()::executeSql);
  }
}
