package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.PendingLoad;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** {@code ALTER SYSTEM DROP FOLLOWER} of a voter that is serving clients, which do not retry. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CoordinatorRemovalTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int ROW_COUNT = 200;

  /** Its 40 MB exceed the socket buffers, so it runs until the client has read the result. */
  private static final String LARGE_QUERY =
      "SELECT lpad(a.id + b.id, 1000, '0') FROM freight.events a, freight.events b";

  private TestCluster testCluster;
  private LocalCluster cluster;
  private Member voter;
  private CoordinatorClient otherClient;
  private String dropStatement;

  @BeforeAll
  void startCluster() {
    testCluster = TestCluster.builder().setNodeCount(1).start();
    cluster = testCluster.getCluster();
    voter = cluster.getCoordinators().getLast();
    otherClient = testCluster.getClient(0);
    dropStatement = "ALTER SYSTEM DROP FOLLOWER '%s'".formatted(voter.address());
    otherClient.executeSql("CREATE DATABASE freight");
    otherClient.executeSql(
        "CREATE TABLE freight.events (id INT) DISTRIBUTED BY HASH(id) BUCKETS 1 PROPERTIES ('replication_num' = '1')");
    otherClient.sendStreamLoad(
        "freight",
        "events",
        Map.of(),
        IntStream.range(0, ROW_COUNT).mapToObj(String::valueOf).collect(Collectors.joining("\n")));
  }

  @AfterAll
  void stopCluster() {
    testCluster.close();
  }

  @Test
  @Order(1)
  void keepsServingAfterRefusedDrop() {
    assertThatThrownBy(() -> voter.client().executeSql(dropStatement))
        .hasMessageContaining("connect to another coordinator");
    assertThatThrownBy(() -> otherClient.executeSql(dropStatement.replace("FOLLOWER", "OBSERVER")))
        .hasMessageContaining("is a voter");
    assertThatThrownBy(
            () -> otherClient.executeSql(dropStatement.replace("DROP FOLLOWER", "ADD OBSERVER")))
        .hasMessageContaining("is a voter");
    cluster.getProcess(cluster.getCoordinators().get(1)).kill();
    assertThatThrownBy(() -> otherClient.executeSql(dropStatement))
        .hasMessageContaining("only 1 of the remaining 2 voters");

    assertThat(countRows(voter.client())).isEqualTo(ROW_COUNT);
  }

  @Test
  @Order(2)
  @Tag("long")
  void reopensPortsWhenDropFailsAfterDrain() throws IOException {
    cluster.start();
    otherClient.executeSql(
        "ALTER SYSTEM TRANSFER MASTER TO '%s'"
            .formatted(cluster.getCoordinators().getFirst().address()));
    otherClient.executeSql("CREATE TABLE freight.scans LIKE freight.events");
    try (PendingLoad load = new PendingLoad(voter.client(), "freight", "scans")) {
      CompletableFuture<Void> drop = startDrop();

      cluster.getProcess(cluster.getCoordinators().get(1)).kill();

      assertThat(load.finishLoad()).contains("\"Success\"");
      assertThatThrownBy(drop::join).hasMessageContaining("only 1 of the remaining 2 voters");
    }
    Polling.requireWithin(
        TIMEOUT, voter + " to reopen its ports", () -> voter.client().fetchHealth().isAvailable());
    assertThat(countRows(voter.client())).isEqualTo(ROW_COUNT);
  }

  @Test
  @Order(3)
  void finishesRunningLoadAndQueryAndThenExits() throws IOException, SQLException {
    cluster.start();
    otherClient.executeSql("ALTER SYSTEM TRANSFER MASTER TO '%s'".formatted(voter.address()));
    try (PendingLoad load = new PendingLoad(voter.client(), "freight", "events");
        Connection connection = voter.client().openConnection();
        Statement statement = connection.createStatement()) {

      statement.setFetchSize(Integer.MIN_VALUE);
      ResultSet rows = statement.executeQuery(LARGE_QUERY);

      CompletableFuture<Void> drop = startDrop();

      assertThat(load.finishLoad()).contains("\"Success\"");
      int receivedCount = 0;
      while (rows.next()) {
        receivedCount++;
      }
      assertThat(receivedCount).isEqualTo(ROW_COUNT * ROW_COUNT);
      drop.join();
    }
    Polling.requireWithin(
        TIMEOUT, voter + " to exit", () -> !cluster.getProcess(voter).isRunning());
    assertThat(otherClient.executeSql("SHOW FRONTENDS")).hasSize(2);
    assertThat(countRows(otherClient)).isEqualTo(ROW_COUNT + 1);
  }

  @Test
  @Order(4)
  @Tag("long")
  void startsLocalClusterWithoutWaitingForDroppedVoter() {
    cluster.start();

    assertThat(otherClient.executeSql("SHOW FRONTENDS")).hasSize(2);
  }

  /** Returns once the voter has begun to drain. */
  private CompletableFuture<Void> startDrop() {
    CompletableFuture<Void> drop =
        CompletableFuture.runAsync(
            () -> otherClient.executeSql(dropStatement), Thread::startVirtualThread);
    Polling.requireWithin(
        TIMEOUT, voter + " to close its ports", () -> !voter.client().fetchHealth().isAvailable());
    return drop;
  }

  private static int countRows(CoordinatorClient client) {
    return client.executeSql("SELECT id FROM freight.events").size();
  }
}
