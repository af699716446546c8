package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pause that is too short to mark a node dead must not stop the repair of the other replicas. */
class PausedNodesTest extends HeatFixture {
  private static final Duration PAUSE = Duration.ofMillis(2_600);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsContinueWhileOneNodeAfterAnotherPauses(boolean movesReplicas) {
    addNodes(5);
    addTable("events", 8, 10);
    List<NodeHost> nodes = List.copyOf(cluster.getNodes());

    for (int round = 0; round < 20; round++) {
      if (movesReplicas && round % 2 == 0) {
        setDecommissioning(nodes.get((round / 4 + 2) % nodes.size()), round % 4 == 0);
      }
      NodeHost paused = nodes.get(round % nodes.size());
      paused.getProcess().pause();
      runLoads(PAUSE);
      // A writer leaves out a node that lags by many bytes, so the node resumes with gaps.
      paused.getModel().setDiskFull(true);
      paused.getProcess().resume();
      runLoads(Duration.ofMillis(20));
      paused.getModel().setDiskFull(false);
    }
    scheduler.runFor(SETTLE_TIME);

    // A clone whose source pauses still waits for that one pause.
    assertThat(Collections.max(latencies)).isLessThan(PAUSE.plusSeconds(1));
    assertThat(latencies)
        .filteredOn(latency -> latency.compareTo(Duration.ofSeconds(1)) > 0)
        .hasSizeLessThan(latencies.size() / 3);
    assertAllLoadsAreVisible();
  }

  private void setDecommissioning(NodeHost node, boolean isDecommissioning) {
    Command.DecommissionNodes.Builder request =
        Command.DecommissionNodes.newBuilder()
            .addAddresses(node.getAddress())
            .setCancel(!isDecommissioning);
    var _ =
        getServices()
            .context()
            .master()
            .execute(Command.newBuilder().setDecommissionNodes(request).build());
  }
}
