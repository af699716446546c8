package io.yardmaster.simulator.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.Load;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.simulator.node.NodeHost;
import org.junit.jupiter.api.Test;

/** Before a final cut-over, the staged rowsets of a pre-commit are its only copies. */
class PrecommitWithoutRedoLogTest extends ScriptedFixture {
  /** Each test creates its own table. */
  @Override
  void createTablet() {}

  @Override
  boolean isAdopted() {
    return true;
  }

  @Override
  Settings createSettings() {
    return super.createSettings().with(MasterSettings.PLACEMENT_GROUP_SIZE, "1");
  }

  @Test
  void precommitOnOneSurvivingVoterDelaysReplacementButNoLoad() {
    super.createTablet();
    NodeHost replacement = addNode();
    voters.getLast().getModel().setDiskFull(true);
    long txnId = loadRow(/* twoPhase= */ true).txnId();
    voters.getLast().getModel().setDiskFull(false);

    cluster.destroyNode(voters.getFirst());
    for (int i = 0; i < 10; i++) {
      assertLoadBecomesVisible();
    }
    assertThat(listVoterHosts()).containsExactlyInAnyOrderElementsOf(voters);

    getServices().context().master().commitPrecommitted(txnId, STEP);
    assertThat(getResult(getServices().context().master().awaitVisible(txnId, STEP))).isTrue();
    assertLoadBecomesVisible();
    assertThat(listVoterHosts())
        .containsExactlyInAnyOrder(voters.get(1), voters.get(2), replacement);
  }

  @Test
  void discardKeepsRowsOfTabletThatHasItsCopy() {
    addNode();
    createTable(/* replicationFactor= */ 1, /* bucketCount= */ 2);
    scheduler.runFor(SETTLE_TIME);
    long txnId = precommitRows();

    NodeHost firstHost = listVoterHosts().getFirst();
    assertThat(getHost(getPartition().layout().getTablet(1).getVoters().getFirst()))
        .isNotSameAs(firstHost);
    firstHost.wipeDisk();
    getResult(getServices().context().master().commitPrecommitted(txnId, STEP));
    firstHost.startIfDead();
    scheduler.runFor(SETTLE_TIME);
    discardLostRows(txnId);
    scheduler.runFor(SETTLE_TIME);

    assertThat(countVisibleRows()).containsExactly(0);
    int keptRowCount = countRowsOfSecondTablet();
    assertThat(keptRowCount).isPositive();
    getResult(getServices().context().master().commitPrecommitted(precommitRows(), STEP));
    assertThat(countRowsOfSecondTablet()).isEqualTo(2 * keptRowCount);
  }

  private long precommitRows() {
    LoadRequest request =
        LoadRequest.builder(cluster.getCommittedImage().getTableOf(getPartition()), "root")
            .setLabel("label" + scheduler.nanoTime())
            .setTwoPhase(true)
            .build();
    BatchBuilder rows = new BatchBuilder(Tables.TYPES);
    for (long key = 0; key < 20; key++) {
      rows.appendValues(0L, key, key);
    }
    try (Load load = getServices().loads().beginLoad(request)) {
      load.appendRows(rows.build());
      return getResult(load.commit()).txnId();
    }
  }

  private int countRowsOfSecondTablet() {
    Tablet tablet = getPartition().layout().getTablet(1);
    Replica voter = tablet.getVoters().getFirst();
    return requireNonNull(getHost(voter).getModel().findReplica(tablet.id(), voter.id()))
        .readVersion(getPartition().getVisibleTabletVersion(1))
        .orElseThrow()
        .stream()
        .mapToInt(ColumnBatch::getRowCount)
        .sum();
  }
}
