package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.yardmaster.cluster.proto.Probe;
import io.yardmaster.rpc.RpcMethod;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class FlappingOwnerTest extends ScriptedFixture {
  private static final RpcMethod<Probe, Probe> PEER_CALL =
      new RpcMethod<>("ingest.probe", Probe.parser(), Probe.parser());

  @Test
  void coordinatorThatKeepsPausingOwnsNoTablesForFiveMinutes() {
    CoordinatorHost slow =
        Iterables.find(cluster.getCoordinators(), host -> !host.equals(cluster.getMaster()));

    pauseDuringCalls(slow);
    assertThat(listOwnerAddresses()).contains(slow.getAddress());
    pauseDuringCalls(slow);
    assertThat(listOwnerAddresses()).hasSize(2).doesNotContain(slow.getAddress());
    assertThat(getResult(startLoad(slow.getServices(), /* twoPhase= */ false))).isNotNull();
    scheduler.runFor(Duration.ofMinutes(5));
    assertThat(listOwnerAddresses()).contains(slow.getAddress());
  }

  private void pauseDuringCalls(CoordinatorHost paused) {
    paused.getProcess().pause();
    for (CoordinatorHost host : cluster.getCoordinators()) {
      if (!host.equals(paused)) {
        var _ =
            host.getServices()
                .context()
                .peerHealth()
                .callPeer(paused.getAddress(), PEER_CALL, Probe.getDefaultInstance(), STEP);
      }
    }
    scheduler.runFor(Duration.ofMillis(1_100));
    paused.getProcess().resume();
    // Requests for an owner keep the probes going.
    scheduler.runFor(STEP);
    cluster
        .getCoordinators()
        .forEach(host -> host.getServices().context().ownership().listEntryOwners());
    scheduler.runFor(STEP);
  }

  /** Returns the owners of 100 tables, on each of which all coordinators must agree. */
  private Set<String> listOwnerAddresses() {
    Set<String> addresses = new HashSet<>();
    for (long tableId = 1; tableId <= 100; tableId++) {
      addresses.add(Iterables.getOnlyElement(findOwnerAddresses(tableId)));
    }
    return addresses;
  }

  private Set<String> findOwnerAddresses(long tableId) {
    return cluster.getCoordinators().stream()
        .map(
            host ->
                Objects.requireNonNullElse(
                    host.getServices().context().ownership().findDeltaOwner(tableId, 0),
                    host.getAddress()))
        .collect(Collectors.toSet());
  }
}
