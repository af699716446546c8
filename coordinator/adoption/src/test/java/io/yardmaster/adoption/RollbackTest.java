package io.yardmaster.adoption;

import static io.yardmaster.adoption.CutOverFixture.assertStatus;
import static io.yardmaster.adoption.CutOverFixture.sortRows;
import static io.yardmaster.adoption.legacy.LegacyCoordinator.ALL_NODES;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.adoption.legacy.LegacyCoordinator;
import io.yardmaster.adoption.legacy.LegacyRow;
import io.yardmaster.adoption.legacy.LegacyTable;
import io.yardmaster.adoption.legacy.LegacyTransaction;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Follows "Going back" in docs/cut-over.md. */
class RollbackTest {
  private static final Pattern EPOCH = Pattern.compile("epoch=(\\d+)");

  private final List<LegacyRow> expectedRows = new ArrayList<>();
  private CutOverFixture fixture;
  private LegacyCoordinator legacy;

  @BeforeEach
  void startProcesses() throws IOException {
    fixture = new CutOverFixture(TestCluster.builder().setNodeCount(4));
    legacy = fixture.legacy;
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.close();
  }

  @Test
  void legacyCoordinatorResumesFromExportWithAllRowsAndLabels() throws IOException {
    LegacyTable table = legacy.createTable("events", KeyModel.DUPLICATE, 2, 4);
    assertThat(legacy.loadRows(table, "before", addExpectedRows(table), ALL_NODES)).isTrue();
    fixture.adoptTier();
    changeRowsAndPlacement(table);

    Path exportFile = fixture.resolveFile("export.jsonl");
    long lastEpoch = exportAndStopCoordinators(exportFile);
    legacy.importManifest(exportFile, lastEpoch + 1);

    LegacyTable importedTable = legacy.getTable(table.id());
    assertThat(sortRows(legacy.queryRows(importedTable, ALL_NODES)))
        .isEqualTo(sortRows(expectedRows));
    assertThat(legacy.getLabels()).containsOnlyKeys("before", "adopted", "precommitted");
    verifyNewLoads(importedTable);
  }

  private void changeRowsAndPlacement(LegacyTable table) {
    assertStatus(fixture.loadRows("events", "adopted", addExpectedRows(table)), "Success");
    fixture.decommissionFirstNode();
    assertStatus(
        fixture
            .getClient()
            .sendStreamLoad(
                "freight",
                "events",
                Map.of("label", "precommitted", "two_phase_commit", "true"),
                "0\t1\t2"),
        "Success");
  }

  /** Returns the epoch that the export prints. */
  private long exportAndStopCoordinators(Path exportFile) {
    Member master = fixture.cluster.waitForMaster();
    MemberProcess.terminateAll(
        fixture.cluster.getCoordinators().stream()
            .filter(member -> !member.equals(master))
            .map(fixture.cluster::getProcess)
            .toList());
    String output = fixture.exportDisk(master, exportFile).requireSuccess();
    MemberProcess.terminateAll(List.of(fixture.cluster.getProcess(master)));
    assertThat(output).contains("master_address=" + master.address());
    return Long.parseLong(EPOCH.matcher(output).results().findFirst().orElseThrow().group(1));
  }

  private void verifyNewLoads(LegacyTable table) {
    LegacyTransaction precommitted = legacy.getLabels().get("precommitted");
    legacy.commitTransaction(precommitted);
    expectedRows.add(new LegacyRow(0, 1, 2));
    assertThat(legacy.publishVersions(precommitted, precommitted.partitions(), ALL_NODES)).isTrue();
    assertThat(legacy.loadRows(table, "after", addExpectedRows(table), ALL_NODES)).isTrue();
    assertThat(sortRows(legacy.queryRows(table, ALL_NODES))).isEqualTo(sortRows(expectedRows));

    LegacyTable newTable = legacy.createTable("parcels", KeyModel.UNIQUE, 1, 2);
    assertThat(legacy.loadRows(newTable, "new-table", fixture.createRows(newTable, 5), ALL_NODES))
        .isTrue();
  }

  private List<LegacyRow> addExpectedRows(LegacyTable table) {
    List<LegacyRow> rows = fixture.createRows(table, 20);
    expectedRows.addAll(rows);
    return rows;
  }
}
