package io.yardmaster.benchmark.heavy;

import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;

/**
 * The temporary database of one {@link HeavyCase}.
 *
 * @param master gets all requests of the case, since every load depends on it
 * @param initialReplicaCount the replicas on all nodes before the database was created
 */
public record HeavyDatabase(
    HeavyCase heavyCase, CoordinatorClient master, String name, long initialReplicaCount)
    implements AutoCloseable {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);

  public static HeavyDatabase create(
      HeavyCase heavyCase, List<CoordinatorClient> coordinators, String name) {
    CoordinatorClient master =
        coordinators.stream()
            .filter(coordinator -> coordinator.fetchHealth().isMaster())
            .findFirst()
            .orElse(coordinators.getFirst());
    HeavyDatabase database = new HeavyDatabase(heavyCase, master, name, countReplicas(master));
    try (Connection connection = master.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE " + name);
      statement.execute("USE " + name);
      for (String sql : heavyCase.listSetUpStatements()) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      throw new ClusterException("Cannot set up case=" + heavyCase + " in database=" + name, e);
    }
    return database;
  }

  /** Waits for the nodes to drop the replicas, since that would disturb the next run. */
  @Override
  public void close() {
    master.executeSql("DROP DATABASE " + name + " FORCE");
    // The rebalancer's copies add a few replicas.
    Polling.waitUntil(CLEANUP_TIMEOUT, () -> countReplicas(master) <= initialReplicaCount * 1.01);
  }

  private static long countReplicas(CoordinatorClient coordinator) {
    return coordinator.executeSql("SHOW BACKENDS").stream()
        .mapToLong(row -> Long.parseLong(row.getOrDefault("TabletNum", "0")))
        .sum();
  }
}
