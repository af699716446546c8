package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailoverWorkTest extends ScriptedFixture {
  private static final int FAILOVER_COUNT = 20;

  @Test
  void newMasterPublishesUnfinishedLoadsWithoutRefusedOrder() {
    for (int i = 0; i < FAILOVER_COUNT; i++) {
      CoordinatorHost master = cluster.getMaster();
      List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
      for (CoordinatorHost coordinator : cluster.getCoordinators()) {
        if (!coordinator.equals(master)) {
          loads.add(startLoad(coordinator.getServices(), /* twoPhase= */ false));
          scheduler.runFor(scheduler.drawDuration(2, 10));
        }
      }

      master.getProcess().kill();

      loads.forEach(
          load -> assertThat(getResult(load).state()).isEqualTo(TransactionState.VISIBLE));
      master.startIfDead();
      scheduler.runFor(STEP);
    }
    assertThat(scheduler.getCounters()).doesNotContain("node reply: PUBLISH_VERSIONS FUTURE_EPOCH");
    assertThat(scheduler.getCounters()).contains("order in the stored epoch");
  }
}
