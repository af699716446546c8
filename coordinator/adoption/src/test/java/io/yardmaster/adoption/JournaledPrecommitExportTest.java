package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.protocol.Request;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** No node has the rows of a journaled pre-commit, so the manifest must. */
class JournaledPrecommitExportTest {
  private static final int LOGGED_ROW_COUNT = 8_000;

  private CutOverFixture fixture;

  @BeforeEach
  void createTableAfterFinalCutOver() throws IOException {
    fixture =
        new CutOverFixture(
            TestCluster.builder()
                .setCoordinatorCount(1)
                .setNodeCount(3)
                // The rows of stagePrecommit exceed this, and those of logPrecommit do not.
                .putCoordinatorSetting("max_logged_load_bytes", "256KiB"));
    fixture.adoptTier();
    fixture.getClient().executeSql("ALTER SYSTEM FINALIZE CUTOVER");
    fixture
        .getClient()
        .executeSql(
            """
        CREATE TABLE freight.events (shift INT, parcel BIGINT, amount BIGINT) DUPLICATE KEY(shift)
        PARTITION BY RANGE(shift) (FROM (0) TO (2) INTERVAL 1) DISTRIBUTED BY HASH(parcel) BUCKETS 2
        """);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void recoveryWithoutCommitLogsReportsLoadsThatMayHaveCommitted() {
    long pendingId = precommitRow("pending", "0\t1\t10");
    long committedId = precommitRow("committed-later", "1\t2\t20");
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    assertThat(finishLoad(committedId, "commit")).isEqualTo("VISIBLE");
    fixture.testCluster.replaceCoordinators();
    dropCommitLogs();
    String command = "adopt run --recover --manifest " + manifestFile;

    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    assertRefused(
        fixture.runCommand(command), "Found 1 AMBIGUOUS_TRANSACTION;", "label=committed-later");
    fixture.runCommand(command + " --accept AMBIGUOUS_TRANSACTION").requireSuccess();

    assertThat(finishLoad(committedId, "abort")).isEqualTo("ABORTED");
    assertThat(finishLoad(pendingId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events"))
        .containsExactly(new LegacyRow(0, 1, 10), new LegacyRow(1, 2, 20));
  }

  @Test
  @Tag("long")
  void recoveryReportsNoAmbiguityForCommitInManifest() throws IOException {
    long pendingId = precommitRow("pending", "0\t1\t10");
    long stagedId = stagePrecommit();
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    assertThat(finishLoad(stagedId, "commit")).isEqualTo("VISIBLE");
    // An export between that commit and its visibility has this line.
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    ObjectNode line = editor.getLine("transaction", 1);
    line.remove("precommit_timeout_millis");
    ((ObjectNode) line.get("partitions").get(0)).put("version", 2);
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + editor.writeFile(manifestFile)).requireSuccess();

    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    assertThat(finishLoad(pendingId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events")).hasSize(20_001);
  }

  @Test
  @Tag("long")
  void recoveryKeepsBackupOfStagedPrecommit() {
    long txnId = stagePrecommit();
    Path manifestFile = exportAndLoseJournal();
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    for (Member node : fixture.testCluster.getCluster().getNodes()) {
      fixture.testCluster.destroyDisk(node);
      fixture.testCluster.getCluster().startMember(node);
      Polling.sleep(Duration.ofSeconds(15));
    }

    assertThat(finishLoad(txnId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events")).hasSize(20_000);
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "RA2: a pre-commit without staged copies looks aborted, although it has a backup",
      withExceptions = AssertionFailedError.class)
  void recoveryKeepsPrecommitThatHasOnlyItsBackup() throws IOException {
    long txnId = stagePrecommit();
    Path manifestFile = exportAndLoseJournal();
    // This leaves what disk losses leave if repair has cloned the tablets, but restaged nothing.
    for (Member node : fixture.cluster.getNodes()) {
      try (NodeProbe probe = new NodeProbe(node)) {
        Request.Builder request = Request.newBuilder().setEpoch(probe.fetchNodeInfo().getEpoch());
        request.getAbortTransactionsBuilder().addTxnIds(txnId);
        var _ = probe.sendRead(request);
      }
    }

    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    assertThat(fixture.getClient().fetchLoadState("freight", "staged")).isEqualTo("PRECOMMITTED");
  }

  @Test
  void recoveryKeepsLoggedPrecommitInLogWithLaterVersions() {
    long pendingId = logPrecommit("pending");
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    logPrecommit("after-export");
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();

    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    assertThat(fixture.getClient().fetchLoadState("freight", "after-export")).isEqualTo("UNKNOWN");
    assertThat(finishLoad(pendingId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events")).hasSize(LOGGED_ROW_COUNT).doesNotHaveDuplicates();
  }

  @Test
  @Tag("long")
  void recoveryFindsRelocatedRowsAndFreesLabelOfLostOnes() throws IOException {
    logPrecommit("lost");
    long relocatedId = logPrecommit("relocated");
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    // An export before a relocation names a log that is gone, and not the one with the copy.
    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    for (int index = 0; index < 2; index++) {
      for (JsonNode extent : editor.getLine("transaction", index).get("extents")) {
        ((ObjectNode) extent).put("redo_log_txn_id", 1).put("partition_id", 1);
      }
    }
    editor.getLine("transaction", 0).put("stream_id", 1);
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + editor.writeFile(manifestFile)).requireSuccess();

    assertRefused(
        fixture.runCommand("adopt run --manifest " + manifestFile), "MISSING_VERSION", "redo log");
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();
    fixture.runCommand("export --output " + fixture.resolveFile("later.jsonl")).requireSuccess();

    assertThat(fixture.getClient().fetchLoadState("freight", "lost")).isEqualTo("UNKNOWN");
    assertThat(finishLoad(relocatedId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events")).hasSize(LOGGED_ROW_COUNT);
  }

  @Test
  void sampledRowsDecideLoggedPrecommitsWithoutCommitLogs() {
    long pendingId = precommitRow("pending", formatRows(LOGGED_ROW_COUNT, "2"));
    long committedId = precommitRow("committed", formatRows(LOGGED_ROW_COUNT, "\\N"));
    Path manifestFile = exportAndLoseJournal(() -> finishLoad(committedId, "commit"));
    dropCommitLogs();
    String command = "adopt run --recover --manifest " + manifestFile;

    ProgramResult refusal = fixture.runCommand(command);
    fixture.runCommand(command + " --accept AMBIGUOUS_TRANSACTION").requireSuccess();

    assertThat(fixture.getClient().fetchLoadState("freight", "pending")).isEqualTo("PRECOMMITTED");
    assertThat(finishLoad(committedId, "commit")).isEqualTo("VISIBLE");
    assertThat(finishLoad(pendingId, "commit")).isEqualTo("VISIBLE");
    assertThat(
            fixture
                .getClient()
                .executeSql("SELECT count(*) AS n FROM freight.events GROUP BY amount"))
        .extracting(row -> Integer.parseInt(row.get("n")))
        .containsExactly(LOGGED_ROW_COUNT, LOGGED_ROW_COUNT);
    assertRefused(
        refusal,
        "label=pending may have committed after the export, and its commit log is gone. No sampled row",
        "label=committed may have committed after the export, and its commit log is gone. Each of 16 sampled rows");
  }

  @Test
  void recoveryKeepsPrecommitsWhoseRowsEqualThoseOfOtherLoads() {
    String earlierRows = formatRows(LOGGED_ROW_COUNT, "2");
    finishLoad(precommitRow("earlier", earlierRows), "commit");
    precommitRow("equal-to-earlier", earlierRows);
    String sharedRows = formatRows(100, "3");
    precommitRow("equal-to-later", sharedRows);
    long laterId = precommitRow("later", sharedRows);
    Path manifestFile = exportAndLoseJournal(() -> finishLoad(laterId, "commit"));
    dropCommitLogs();

    fixture
        .runCommand("adopt run --recover --accept AMBIGUOUS_TRANSACTION --manifest " + manifestFile)
        .requireSuccess();

    assertThat(Stream.of("equal-to-earlier", "equal-to-later"))
        .extracting(label -> fixture.getClient().fetchLoadState("freight", label))
        .containsOnly("PRECOMMITTED");
  }

  @Test
  @Tag("long")
  void repairKeepsRecoveredLoggedPrecommit() {
    long txnId = logPrecommit("pending");
    Path manifestFile = exportAndLoseJournal();
    fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

    for (Member node : fixture.cluster.getNodes()) {
      fixture.testCluster.destroyDisk(node);
      fixture.cluster.startMember(node);
      Polling.requireWithin(
          CutOverFixture.TIMEOUT, "a copy of the redo log", () -> hasRedoLogRows(node));
    }

    assertThat(finishLoad(txnId, "commit")).isEqualTo("VISIBLE");
    assertThat(fixture.queryRows("events")).hasSize(LOGGED_ROW_COUNT).doesNotHaveDuplicates();
  }

  /** The master does this after an earlier recovery from the same manifest. */
  private void dropCommitLogs() {
    for (Member node : fixture.cluster.getNodes()) {
      try (NodeProbe probe = new NodeProbe(node)) {
        Request.Builder request = Request.newBuilder().setEpoch(probe.fetchNodeInfo().getEpoch());
        probe.fetchReplicas().getGetReplicas().getReplicasList().stream()
            .filter(replica -> replica.getTableId() == CommitLogs.STORAGE_TABLE_ID)
            .forEach(
                log ->
                    request
                        .getDropReplicasBuilder()
                        .addReplicasBuilder()
                        .setTabletId(log.getTabletId())
                        .setReplicaId(log.getReplicaId()));
        var _ = probe.sendRead(request);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static boolean hasRedoLogRows(Member node) {
    try (NodeProbe probe = new NodeProbe(node)) {
      return probe.fetchReplicas().getGetReplicas().getReplicasList().stream()
          .anyMatch(
              replica ->
                  replica.getTableId() == PrecommitRedoLogs.TABLE_ID && replica.getRowCount() > 0);
    } catch (IOException e) {
      return false; // The node is still starting.
    }
  }

  private long logPrecommit(String label) {
    return precommitRow(label, formatRows(LOGGED_ROW_COUNT, "1"));
  }

  private static String formatRows(int rowCount, String amount) {
    return IntStream.range(0, rowCount)
        .mapToObj(parcel -> "0\t%d\t%s".formatted(parcel, amount))
        .collect(Collectors.joining("\n"));
  }

  private long stagePrecommit() {
    return precommitRow("staged", formatRows(20_000, "1"));
  }

  /** Returns the manifest, with which the nodes are fenced. */
  private Path exportAndLoseJournal() {
    return exportAndLoseJournal(() -> {});
  }

  private Path exportAndLoseJournal(Runnable afterExport) {
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    afterExport.run();
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    return manifestFile;
  }

  private long precommitRow(String label, String row) {
    return fixture
        .getClient()
        .sendStreamLoad(
            "freight", "events", Map.of("label", label, "two_phase_commit", "true"), row)
        .path("TxnId")
        .asLong();
  }

  private String finishLoad(long txnId, String operation) {
    return fixture
        .getClient()
        .finishTwoPhaseLoad("freight", txnId, operation)
        .path("state")
        .asText();
  }
}
