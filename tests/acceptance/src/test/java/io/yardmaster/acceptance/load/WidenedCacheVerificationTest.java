package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WidenedCacheVerificationTest {
  private static final String METRIC = "yardmaster_query_result_cache_verifications_total";
  private static final int ROW_COUNT = 200_000;

  private int updatedRowCount;

  @Test
  void entryOfAFormerColumnRaisesNoAlert() {
    try (TestCluster testCluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {
      CoordinatorClient client = testCluster.getClient(0);
      LoadDatabase database = new LoadDatabase(client, client);
      database.executeSql(
          "CREATE TABLE $db.t (id INT, grams SMALLINT, note INT) UNIQUE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
      database.loadRows(
          "t",
          IntStream.range(0, ROW_COUNT)
              .mapToObj(id -> id + ",1,0")
              .collect(Collectors.joining("\n")));
      database.executeSql("ALTER TABLE $db.t MODIFY COLUMN grams INT");
      updateUntilVerified(database, client, 1);

      database.executeSql("ALTER TABLE $db.t MODIFY COLUMN grams BIGINT");
      updateUntilVerified(database, client, 8);

      assertThat(countVerifications(client, "different")).isZero();
    }
  }

  /** The partial update gives the row a marker that an earlier entry's column does not know. */
  private void updateUntilVerified(
      LoadDatabase database, CoordinatorClient client, int verificationCount) {
    double expectedCount = countVerifications(client, "") + verificationCount;
    Polling.requireWithin(
        Duration.ofMinutes(2),
        "verifications",
        () -> {
          database.loadRows(
              "t", updatedRowCount++ + ",5", "columns:id,grams", "partial_columns:true");
          database.loadRows("t", ROW_COUNT + ",0,0");
          assertThat(database.executeSql("SELECT sum(grams) FROM $db.t"))
              .containsExactly("[" + (ROW_COUNT + 4 * updatedRowCount) + "]");
          return countVerifications(client, "") >= expectedCount
              || countVerifications(client, "different") > 0;
        });
  }

  private static double countVerifications(CoordinatorClient client, String result) {
    return MetricsPage.fetch(client, Duration.ofMinutes(1)).orElseThrow().sumValues(METRIC, result);
  }
}
