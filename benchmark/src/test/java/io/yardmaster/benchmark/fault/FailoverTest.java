package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import io.yardmaster.testing.fault.Fault;
import io.yardmaster.testing.fault.FaultInjector;
import io.yardmaster.testing.fault.FaultKind;
import io.yardmaster.testing.fault.FencingCheck;
import io.yardmaster.testing.fault.RandomFaults;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The short, seeded part of the fault harness. */
class FailoverTest {
  private static final int SENDER_COUNT = 4;

  @Test
  void keepsPromisesUnderRandomFaultsAndFencesReplacedMaster() {
    try (LoadedCluster loaded = LoadedCluster.start()) {
      // Skewing a clock needs libfaketime, so it is left to the long tests.
      List<FaultKind> kinds = List.copyOf(EnumSet.complementOf(EnumSet.of(FaultKind.SKEW_CLOCK)));
      RandomFaults faults =
          new RandomFaults(loaded.cluster, loaded.network, kinds, 1, System.out::println);
      for (int round = 0; round < 3; round++) {
        faults.runRound();
      }

      FencingCheck.Result result =
          new FencingCheck(loaded.cluster, loaded.network).run(loaded::finishLoads);

      assertThat(result.refusedCommands()).containsKey("heartbeat");
      assertThat(result.violations()).isEmpty();
      loaded.verifyPromises();
    }
  }

  @Test
  void appliesLabelSentToAllCoordinatorsOnceWhileMasterIsKilledOrPaused() {
    try (TestCluster testCluster = TestCluster.builder().setNodeCount(3).start()) {
      sendLabelsThroughFault(testCluster.getCluster(), "killed", FaultInjector::killMember);
      testCluster.getCluster().start();
      sendLabelsThroughFault(testCluster.getCluster(), "paused", FaultInjector::pauseMember);
    }
  }

  private static void sendLabelsThroughFault(
      LocalCluster cluster, String tableName, BiFunction<FaultInjector, Member, Fault> fault) {
    Member master = cluster.waitForMaster();
    List<CoordinatorClient> clients =
        cluster.getCoordinators().stream().map(Member::client).toList();
    ProbeTable table = ProbeTable.create(master.client(), tableName);
    AtomicLong nextId = new AtomicLong();
    AtomicBoolean sending = new AtomicBoolean(true);
    CompletableFuture<?> senders =
        Concurrency.startTask(
            () ->
                Concurrency.runTasks(
                    SENDER_COUNT,
                    index -> {
                      while (sending.get()) {
                        sendToAllCoordinators(clients, table, nextId.getAndIncrement());
                      }
                      return index;
                    }));

    Polling.requireWithin(
        LoadedCluster.TIMEOUT,
        "the first labels",
        () -> nextId.get() > 5 * SENDER_COUNT || senders.isDone());
    try (Fault _ = fault.apply(new FaultInjector(cluster), master)) {
      assertThat(cluster.waitForMaster()).isNotEqualTo(master);
    }
    sending.set(false);
    senders.join();

    assertThat(table.selectIds(cluster.waitForMaster().client()))
        .isEqualTo(LongStream.range(0, nextId.get()).boxed().toList());
  }

  private static void sendToAllCoordinators(
      List<CoordinatorClient> clients, ProbeTable table, long id) {
    String label = table.name() + "-" + id;
    List<JsonNode> replies = new ArrayList<>();
    Polling.requireWithin(
        LoadedCluster.TIMEOUT,
        label + " to become visible",
        () -> {
          replies.addAll(
              Concurrency.runTasks(
                  clients.size(), index -> table.sendLoad(clients.get(index), label, id)));
          return replies.stream().anyMatch(ProbeTable::isVisible);
        });
    assertThat(replies)
        .filteredOn(reply -> reply.path("Status").asText().equals("Success"))
        .hasSizeLessThanOrEqualTo(1);
  }
}
