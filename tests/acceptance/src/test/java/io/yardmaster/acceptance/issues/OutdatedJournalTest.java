package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.yardmaster.cli.Main;
import io.yardmaster.cli.cluster.Directories;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.consensus.raft.JournalAdministration;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The only voter returns with a copy of its disk that lacks an acknowledged load. */
@Tag("long")
class OutdatedJournalTest {
  private static final String COUNT_QUERY = "SELECT COUNT(*) FROM t";

  @TempDir Path directory;
  private TestCluster cluster;
  private Member voter;
  private IssueDatabase database;

  @BeforeEach
  void startCluster() {
    cluster =
        TestCluster.builder()
            .putCoordinatorSetting("max_logged_load_bytes", "256KiB")
            .setCoordinatorCount(1)
            .setNodeCount(1)
            .putCoordinatorSetting("watermark_directory", directory.resolve("watermark").toString())
            .start();
    voter = cluster.getCluster().getCoordinators().getFirst();
    database = IssueDatabase.create(voter.client(), defineTable("t"));
    database.loadRows("t", "1");
    cluster.getCluster().getProcess(voter).pause();
    Directories.copyTree(voter.dataDirectory(), directory.resolve("old-disk"));
    Directories.copyTree(directory.resolve("watermark"), directory.resolve("old-watermark"));
    cluster.getCluster().getProcess(voter).resume();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"t, false, has version=3", "u, false, has version=2", "t, true, has epoch="})
  void waitsForOperatorAfterReboot(
      String table, boolean rebootsWithCurrentDisk, String expectedEvidence) {
    database.executeSql(defineTable("u"));
    database.loadRows(table, "2");
    if (rebootsWithCurrentDisk) {
      cluster.getCluster().kill();
      Directories.deleteTree(directory.resolve("watermark"));
      cluster.getCluster().start();
      assertThat(database.executeSql(COUNT_QUERY)).containsExactly("2");
    }
    restoreOldDisk();

    cluster.getCluster().startMember(voter);

    assertThat(waitForDecision()).contains(expectedEvidence);
    assertThat(database.isAccepted(COUNT_QUERY)).isFalse();
    JournalAdministration.forceRecovery(voter.dataDirectory());
    Polling.requireWithin(
        IssueDatabase.TIMEOUT, "a new table", () -> database.isAccepted(defineTable("v")));
    database.loadRows("v", "3");
  }

  @Test
  @ExpectedToFail(
      value = "RA6: a voter that is reverted with its memory sees no reason to ask the nodes",
      withExceptions = KnownIssueError.class)
  void waitsForOperatorIfWatermarkIsRevertedToo() {
    database.loadRows("t", "2");
    restoreOldDisk();
    Directories.copyTree(directory.resolve("old-watermark"), directory.resolve("watermark"));

    cluster.getCluster().startMember(voter);

    var _ = waitForDecision();
    assertCorrectBehavior(() -> assertThat(database.trySql(COUNT_QUERY)).doesNotContain("1"));
  }

  /** The smaller load is logged, and the larger one staged. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 200_000})
  void waitsForOperatorWithDiskFromBeforePrecommit(int rowCount) {
    database.loadRows("t", "2\n".repeat(rowCount), "two_phase_commit:true");

    assertOldDiskIsDetected();
  }

  @Test
  @ExpectedToFail(
      value = "CORE-11, RA6: no other member knows of an only voter's lost definitions",
      withExceptions = KnownIssueError.class)
  void waitsForOperatorWithDiskFromBeforeDefinition() {
    database.executeSql("CREATE DATABASE lost");

    assertOldDiskIsDetected();
  }

  @Test
  void waitsForOperatorWithDiskFromBeforeRecovery() {
    String manifestFile = directory.resolve("manifest.jsonl").toString();
    runCommand("export", "--output", manifestFile);
    cluster.replaceCoordinators();
    runCommand("adopt", "fence", "--manifest", manifestFile);
    runCommand("adopt", "run", "--recover", "--manifest", manifestFile);
    restoreOldDisk();

    cluster.getCluster().startMember(voter);

    assertThat(waitForDecision()).contains("of a later recovery or adoption");
    assertThat(database.isAccepted(COUNT_QUERY)).isFalse();
  }

  @Test
  void waitsForOperatorIfZeroedEndOfLogHeldLoad() throws IOException {
    rebootWithZeroedEntries(() -> database.loadRows("t", "2"));

    assertThat(waitForDecision()).contains("has version=3");
  }

  @Test
  @ExpectedToFail(
      value = "RA7: zeroed entries that reached no node look like a torn write",
      withExceptions = KnownIssueError.class)
  void waitsForOperatorIfZeroedEndOfLogHeldDefinition() throws IOException {
    rebootWithZeroedEntries(() -> database.executeSql("CREATE DATABASE lost"));

    String health = waitForDecision();
    assertCorrectBehavior(() -> assertThat(health).contains("force-recovery"));
  }

  private void assertOldDiskIsDetected() {
    restoreOldDisk();
    cluster.getCluster().startMember(voter);
    String health = waitForDecision();
    assertCorrectBehavior(() -> assertThat(health).contains("force-recovery"));
  }

  /** Zeroes what {@code change} appends to the journal's write-ahead log. */
  private void rebootWithZeroedEntries(Runnable change) throws IOException {
    Path file =
        Directories.listTree(voter.dataDirectory().resolve("journal/log")).stream()
            .filter(path -> path.toString().endsWith(".log"))
            .toList()
            .getLast();
    int intactBytes = Math.toIntExact(Files.size(file));
    change.run();
    cluster.getCluster().getProcess(voter).kill();
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, intactBytes, bytes.length, (byte) 0);
    Files.write(file, bytes);
    Directories.deleteTree(directory.resolve("watermark"));
    cluster.getCluster().startMember(voter);
  }

  private void runCommand(String... arguments) {
    String configOption = "--config=" + voter.configFile();
    assertThat(Main.createCommandLine().execute(ObjectArrays.concat(arguments, configOption)))
        .isZero();
  }

  private void restoreOldDisk() {
    cluster.destroyDisk(voter);
    Directories.deleteTree(directory.resolve("watermark"));
    Directories.copyTree(directory.resolve("old-disk"), voter.dataDirectory());
  }

  /** Returns the voter's health once it is the master or waits for the operator. */
  private String waitForDecision() {
    Polling.requireWithin(
        IssueDatabase.TIMEOUT,
        "the voter's decision",
        () ->
            voter.client().fetchHealth().isAvailable()
                && fetchHealthText().matches("(?s).*(LEADER|force-recovery).*"));
    return fetchHealthText();
  }

  private String fetchHealthText() {
    return voter.client().fetchText("/api/health", IssueDatabase.TIMEOUT);
  }

  private static String defineTable(String name) {
    return "CREATE TABLE %s (k INT) DUPLICATE KEY(k)%s PROPERTIES ('replication_num' = '1')"
        .formatted(name, IssueDatabase.ONE_BUCKET);
  }
}
