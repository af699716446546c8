package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A manifest lists temporary and recycled partitions as dropped, though they can return later. */
class RestoredPartitionRecoveryTest {
  private CutOverFixture fixture;

  @BeforeEach
  void adoptTier() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3));
    fixture.adoptTier();
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void recoveryStopsBeforeItRecyclesLaterLoads() throws IOException {
    executeStatements(
        """
        CREATE TABLE freight.events (shift INT, parcel BIGINT, amount BIGINT) DUPLICATE KEY(shift)
        PARTITION BY RANGE(shift) (PARTITION original VALUES [('0'), ('1')))
        DISTRIBUTED BY HASH(parcel) BUCKETS 2
        """,
        "CREATE TABLE freight.recovered LIKE freight.events",
        "CREATE TABLE freight.dropped LIKE freight.events",
        "INSERT INTO freight.dropped VALUES (0, 1, 10)",
        "DROP TABLE freight.recovered",
        "DROP TABLE freight.dropped",
        "ALTER TABLE freight.events ADD TEMPORARY PARTITION corrected VALUES [('0'), ('1'))");
    Path manifestFile = fixture.resolveFile("backup.jsonl");
    fixture.runCommand("export --output " + manifestFile).requireSuccess();
    executeStatements(
        "ALTER TABLE freight.events REPLACE PARTITION (original) WITH TEMPORARY PARTITION (corrected)",
        "RECOVER TABLE freight.recovered",
        "INSERT INTO freight.events VALUES (0, 2, 20)",
        "INSERT INTO freight.recovered VALUES (0, 3, 30)");
    fixture.testCluster.replaceCoordinators();
    fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
    String command = "adopt run --recover --manifest " + manifestFile;

    assertRefused(
        fixture.runCommand(command), "Found 2 RESTORED_PARTITION;", "'corrected'", "'recovered'");

    ManifestEditor editor = ManifestEditor.readFile(manifestFile);
    // The lines are in the order of creation.
    editor.getLine("partition", 0).put("drop_time_millis", 1);
    editor.getLine("partition", 3).remove("drop_time_millis");
    editor.getLine("table", 1).remove("drop_time_millis");
    editor.writeFile(manifestFile);
    fixture.runCommand(command).requireSuccess();

    assertThat(fixture.queryRows("events")).containsExactly(new LegacyRow(0, 2, 20));
    assertThat(fixture.queryRows("recovered")).containsExactly(new LegacyRow(0, 3, 30));
  }

  private void executeStatements(String... statements) {
    Stream.of(statements).forEach(fixture.getClient()::executeSql);
  }
}
