package io.yardmaster.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaAffinityTest {
  private static final int BUCKET_COUNT = 5;

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table events = warehouse.createUnpartitionedTable("events", BUCKET_COUNT);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse, Settings.DEFAULTS.with(AdmissionSettings.RESULT_CACHE_BYTES, "0"));

  @Test
  void readsOneReplicaOfEachTabletForScansAndLookUps() {
    warehouse.setRowCountStatistics(BUCKET_COUNT * 20_000);

    fixture.runQuery(Plans.scanTable(events));
    runLookUps();

    assertThat(countReadReplicas()).isEqualTo(BUCKET_COUNT);
  }

  @Test
  void spreadsTheReadsOfTinyTabletsOverAllReplicas() {
    warehouse.setRowCountStatistics(BUCKET_COUNT * 100);

    runLookUps();

    assertThat(countReadReplicas()).isEqualTo(3 * BUCKET_COUNT);
  }

  @Test
  void readsOnlySmallTabletsInOwnZone() {
    fixture.topology.updateOwnZone("zone1");

    warehouse.setRowCountStatistics(BUCKET_COUNT * 1_000);
    runLookUps();
    assertThat(fixture.nodes.takeExecuteRequests())
        .isNotEmpty()
        .allMatch(request -> request.getNodeId() % 3 == 1);

    warehouse.setRowCountStatistics(BUCKET_COUNT * 20_000);
    runLookUps();
    assertThat(fixture.nodes.takeExecuteRequests())
        .anyMatch(request -> request.getNodeId() % 3 != 1);
  }

  @Test
  void avoidsThePreferredReplicasOfDeadNodes() {
    warehouse.setRowCountStatistics(BUCKET_COUNT * 20_000);
    List<Long> deadNodeIds = List.of(1L, 3L);
    deadNodeIds.forEach(fixture::markNodeDead);

    runLookUps();

    assertThat(fixture.nodes.takeExecuteRequests())
        .isNotEmpty()
        .noneMatch(request -> deadNodeIds.contains(request.getNodeId()));
  }

  @Test
  void readsDrainedNodesOnlyIfNoOtherHasTheTablet() {
    warehouse.setRowCountStatistics(BUCKET_COUNT * 20_000);
    List<Long> drainedNodeIds = List.of(1L, 3L);
    drainedNodeIds.forEach(warehouse::drainNode);

    runLookUps();

    assertThat(fixture.nodes.takeExecuteRequests())
        .isNotEmpty()
        .noneMatch(request -> drainedNodeIds.contains(request.getNodeId()));

    warehouse.getImage().nodes().keySet().forEach(warehouse::drainNode);
    runLookUps();

    assertThat(countReadReplicas()).isEqualTo(BUCKET_COUNT);
  }

  private void runLookUps() {
    for (int id = 0; id < 100; id++) {
      fixture.runQuery(Plans.scanTable(events, Plans.compareColumn(TestWarehouse.ID, "equal", id)));
    }
  }

  private long countReadReplicas() {
    return fixture.nodes.takeExecuteRequests().stream()
        .flatMap(request -> request.getExecuteFragment().getPlan().getScanReplicasList().stream())
        .flatMap(replicas -> replicas.getReplicaIdsList().stream())
        .distinct()
        .count();
  }
}
