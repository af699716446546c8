package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Overwrites a partition with its own rows, which must change nothing, beside loads and a
 * dashboard.
 */
class OverwriteRaceTest {
  private static final int LOAD_COUNT = 60;

  /** Too large for the journal, so that a two-phase load stages its rows on the nodes. */
  private static final String LARGE_NOTE = "x".repeat(600_000);

  private final TestDatabase database = TestDatabase.create();
  private final CoordinatorClient client = TestCluster.getShared().getClient(0);
  private final List<String> acknowledgedIds = new CopyOnWriteArrayList<>();
  private volatile boolean isLoading = true;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsExactlyTheAcknowledgedLoads(boolean rejectsLoads) throws Exception {
    try (Connection connection = database.openConnection(0);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      executeSql(
          connection, "CREATE TABLE scans (id INT, note STRING) DISTRIBUTED BY HASH(id) BUCKETS 2");
      Future<Integer> overwriteCount = executor.submit(() -> overwriteRepeatedly(rejectsLoads));
      Future<Integer> pollCount = executor.submit(this::pollRepeatedly);
      try {
        Random random = new Random(1);
        for (int id = 0; id < LOAD_COUNT; id++) {
          sendLoad(id);
          Thread.sleep(random.nextInt(100)); // An overwrite succeeds only between two loads.
        }
      } finally {
        isLoading = false;
      }

      assertThat(overwriteCount.get()).isPositive();
      assertThat(pollCount.get()).isPositive();
      assertThat(executeSql(connection, "SELECT id FROM scans ORDER BY id"))
          .isNotEmpty()
          .isEqualTo(acknowledgedIds);
      System.out.printf(
          "%d overwrites, %d polls, %d of %d loads acknowledged%n",
          overwriteCount.get(), pollCount.get(), acknowledgedIds.size(), LOAD_COUNT);
    }
  }

  private void sendLoad(int id) {
    boolean twoPhase = id % 3 > 0;
    JsonNode reply =
        client.sendStreamLoad(
            database.name(),
            "scans",
            Map.of("two_phase_commit", String.valueOf(twoPhase)),
            id + "\t" + (id % 3 == 2 ? LARGE_NOTE : "x"));
    if (!reply.path("Status").asText().equals("Success")) {
      assertThat(reply.path("Retryable").asBoolean()).as("%s", reply).isTrue();
      return;
    }
    if (twoPhase) {
      JsonNode commit =
          client.finishTwoPhaseLoad(database.name(), reply.path("TxnId").asLong(), "commit");
      assertThat(commit.path("state").asText()).as("%s", commit).isEqualTo("VISIBLE");
    }
    acknowledgedIds.add(String.valueOf(id));
  }

  /** Ends with a success, after the loads if none was possible between them. */
  private int overwriteRepeatedly(boolean rejectsLoads) throws SQLException, InterruptedException {
    int successCount = 0;
    try (Connection connection = database.openConnection(1)) {
      executeSql(connection, "SET overwrite_rejects_loads = " + rejectsLoads);
      while (isLoading || successCount == 0) {
        try {
          executeSql(connection, "INSERT OVERWRITE TABLE scans SELECT id, '' FROM scans");
          successCount++;
          Thread.sleep(rejectsLoads ? 150 : 0); // A load then succeeds only between two overwrites.
        } catch (SQLException e) {
          assertThat(rejectsLoads).as("%s", e).isFalse();
          assertThat(e.getMessage()).containsAnyOf("would be lost", "is pre-committed");
        }
      }
    }
    return successCount;
  }

  private int pollRepeatedly() throws SQLException {
    int pollCount = 0;
    try (Connection connection = database.openConnection(2)) {
      for (; isLoading; pollCount++) {
        List<String> expectedIds = List.copyOf(acknowledgedIds);
        assertThat(executeSql(connection, "SELECT id FROM scans GROUP BY id HAVING count(*) = 1"))
            .containsAll(expectedIds);
      }
    }
    return pollCount;
  }
}
