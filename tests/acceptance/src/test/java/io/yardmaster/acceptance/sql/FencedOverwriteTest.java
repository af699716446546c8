package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Changes of a table while its INSERT OVERWRITE waits for a pre-committed load. */
class FencedOverwriteTest {
  private static final String DATABASE = "fenced_overwrite";

  private final CoordinatorClient client = TestCluster.getShared().getClient(0);

  @Test
  void writesByTheColumnsAndPartitionsThatItReads() throws Exception {
    client.executeSql("CREATE DATABASE " + DATABASE);
    client.executeSql(
        "CREATE TABLE fenced_overwrite.t (hub INT NOT NULL, obsolete INT, weight INT) DUPLICATE KEY(hub) AUTO PARTITION BY LIST (hub) () DISTRIBUTED BY HASH(hub) BUCKETS 1");
    long txnId =
        client
            .sendStreamLoad(DATABASE, "t", Map.of("two_phase_commit", "true"), "1\t0\t10")
            .path("TxnId")
            .asLong();
    try (Connection connection = client.openConnection()) {
      executeSql(connection, "SET overwrite_rejects_loads = true");
      FutureTask<?> overwrite =
          new FutureTask<>(
              () ->
                  executeSql(
                      connection,
                      "INSERT OVERWRITE TABLE fenced_overwrite.t SELECT DISTINCT 1, weight, volume FROM fenced_overwrite.t"));
      Thread.startVirtualThread(overwrite);
      Polling.requireWithin(
          Duration.ofSeconds(20),
          "a rejected load",
          () ->
              client
                  .sendStreamLoad(DATABASE, "t", Map.of(), "1\t0\t10")
                  .path("Message")
                  .asText()
                  .contains("INSERT OVERWRITE"));

      assertThat(
              client.sendStreamLoad(DATABASE, "t", Map.of(), "3\t0\t30").path("Message").asText())
          .contains("INSERT OVERWRITE");
      // Only a replacement brings rows past the fence, in a partition that is younger than it.
      client.executeSql(
          "ALTER TABLE fenced_overwrite.t ADD PARTITION added VALUES IN (2), ADD TEMPORARY PARTITION staged VALUES IN (2)");
      client.executeSql(
          "INSERT INTO fenced_overwrite.t TEMPORARY PARTITION (staged) VALUES (2, 0, 20)");
      client.executeSql(
          "ALTER TABLE fenced_overwrite.t REPLACE PARTITION (added) WITH TEMPORARY PARTITION (staged)");
      client.executeSql(
          "ALTER TABLE fenced_overwrite.t DROP COLUMN obsolete, ADD COLUMN volume INT");
      var _ = client.finishTwoPhaseLoad(DATABASE, txnId, "commit");
      overwrite.get();
    }

    assertThat(client.executeSql("SELECT hub, weight FROM fenced_overwrite.t ORDER BY weight"))
        .map(row -> row.values().toString())
        .containsExactly("[1, 10]", "[1, 20]");
  }
}
