package io.yardmaster.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link OwnerPlanFile} and {@link InitialOwnerPlan}. */
class SavedOwnerPlanTest {
  private static final WorkKey KEY = WorkKey.ofTable(7);

  private final InitialOwnerPlan initialPlan = new InitialOwnerPlan();

  @TempDir private Path directory;

  @Test
  void usesAndReportsTheSavedPlanUntilAMasterHasOne() {
    startExchange().updatePlan(createStatus("a"));

    OwnerExchange exchange = startExchange();
    exchange.updatePlan(ClusterStatus.getDefaultInstance());

    assertThat(exchange.getRanking().assignments()).containsEntry(KEY, List.of("a"));
    assertThat(getReportedPlan(exchange).getSavedTimeMillis()).isPositive();
    exchange.updatePlan(createStatus("b"));
    assertThat(startExchange().getRanking().assignments()).containsEntry(KEY, List.of("b"));
  }

  @Test
  void keepsAPlanThatArrivedBeforeTheFileWasRead() {
    startExchange().updatePlan(createStatus("a"));
    OwnerExchange exchange = new OwnerExchange();

    exchange.updatePlan(createStatus("b"));
    exchange.attachFile(new OwnerPlanFile(getPath(), Runnable::run));

    assertThat(exchange.getRanking().assignments()).containsEntry(KEY, List.of("b"));
    assertThat(startExchange().getRanking().assignments()).containsEntry(KEY, List.of("b"));
  }

  @Test
  void ignoresADamagedFile() throws IOException {
    startExchange().updatePlan(createStatus("a"));
    byte[] bytes = Files.readAllBytes(getPath());
    bytes[bytes.length - 1]++;
    Files.write(getPath(), bytes);

    assertThat(startExchange().getRanking().assignments()).isEmpty();
  }

  @Test
  void prefersTheNewestSavedPlanAndThenThatOfARunningCoordinator() {
    initialPlan.offerPlan(createPlan("a", /* savedTimeMillis= */ 10));
    initialPlan.offerPlan(createPlan("b", /* savedTimeMillis= */ 30));
    initialPlan.offerPlan(createPlan("c", /* savedTimeMillis= */ 20));
    initialPlan.offerPlan(OwnerPlan.getDefaultInstance());
    assertThat(initialPlan.getPlan().getAssignments(0).getAddressesList()).containsExactly("b");

    initialPlan.offerPlan(createPlan("d", /* savedTimeMillis= */ 0));
    initialPlan.offerPlan(createPlan("e", /* savedTimeMillis= */ 40));
    assertThat(initialPlan.getPlan().getAssignments(0).getAddressesList()).containsExactly("d");
  }

  @Test
  void waitsForLateCoordinatorsAfterARestartButNotAfterAFailover() {
    initialPlan.offerPlan(createPlan("a", /* savedTimeMillis= */ 10));
    assertThat(initialPlan.isSettled(Duration.ofSeconds(2), /* areAllServing= */ true)).isFalse();
    assertThat(initialPlan.isSettled(Duration.ofSeconds(3), /* areAllServing= */ true)).isTrue();
    assertThat(initialPlan.isSettled(Duration.ofSeconds(59), /* areAllServing= */ false)).isFalse();
    assertThat(initialPlan.isSettled(Duration.ofSeconds(60), /* areAllServing= */ false)).isTrue();

    initialPlan.offerPlan(createPlan("b", /* savedTimeMillis= */ 0));
    assertThat(initialPlan.isSettled(Duration.ofSeconds(3), /* areAllServing= */ false)).isTrue();
  }

  private OwnerExchange startExchange() {
    OwnerExchange exchange = new OwnerExchange();
    exchange.attachFile(new OwnerPlanFile(getPath(), Runnable::run));
    return exchange;
  }

  private Path getPath() {
    return directory.resolve("owner-plan");
  }

  private static OwnerPlan getReportedPlan(OwnerExchange exchange) {
    CoordinatorStatus.Builder heartbeat = CoordinatorStatus.newBuilder();
    exchange.fillHeartbeat(heartbeat);
    return heartbeat.getOwnerPlan();
  }

  private static ClusterStatus createStatus(String owner) {
    return ClusterStatus.newBuilder()
        .setOwnerPlan(createPlan(owner, /* savedTimeMillis= */ 0))
        .build();
  }

  private static OwnerPlan createPlan(String owner, long savedTimeMillis) {
    return new OwnerRanking(Map.of(KEY, List.of(owner)), Set.of())
        .encodePlan().toBuilder().setSavedTimeMillis(savedTimeMillis).build();
  }
}
