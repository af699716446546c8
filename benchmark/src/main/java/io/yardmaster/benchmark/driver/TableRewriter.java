package io.yardmaster.benchmark.driver;

import io.yardmaster.benchmark.workload.Table;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes changes that rewrite a table and change no answer. It outlasts faults of the cluster. */
record TableRewriter(Driver driver, RandomGenerator random) {
  private static final Duration TIMEOUT = Duration.ofMinutes(20);

  /** Returns when the job has finished, and throws if it fails. */
  void rewriteTable() {
    Table table = driver.getWarehouse().drawTable(random);
    String change =
        random.nextBoolean()
            ? "DISTRIBUTED BY HASH (shipment_id) BUCKETS "
                + (table.bucketCount() + random.nextInt(3))
            : "MODIFY COLUMN shipment_id %s NOT NULL"
                .formatted(random.nextBoolean() ? "BIGINT" : "DECIMAL(19, 0)");
    // A statement without a reply may have started a job, and the next one is then refused.
    var _ =
        tryExecuteSql("ALTER TABLE %s.%s %s".formatted(driver.getDatabase(), table.name(), change));
    String listing =
        "SHOW ALTER TABLE COLUMN FROM %s WHERE State <> 'FINISHED'".formatted(driver.getDatabase());
    Polling.requireWithin(
        TIMEOUT,
        "the end of the rewrite of " + table.name(),
        () -> {
          Optional<String> jobs = tryExecuteSql(listing);
          if (jobs.filter(text -> text.contains("CANCELLED")).isPresent()) {
            throw new ClusterException("A rewrite has failed: " + jobs.get());
          }
          return jobs.filter(text -> !text.contains("RUNNING")).isPresent();
        });
  }

  private Optional<String> tryExecuteSql(String sql) {
    List<CoordinatorClient> coordinators = driver.getCoordinators();
    try {
      return Optional.of(
          coordinators.get(random.nextInt(coordinators.size())).executeSql(sql).toString());
    } catch (ClusterException _) {
      return Optional.empty();
    }
  }
}
