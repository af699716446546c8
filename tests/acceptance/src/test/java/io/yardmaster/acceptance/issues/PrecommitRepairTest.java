package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Repair restores the staged rowsets of a pre-commit on real nodes. */
@Tag("long")
class PrecommitRepairTest extends RepairFixture {
  @Test
  void keepsStagedPrecommitsAcrossSuccessiveDiskLosses() {
    startCluster(
        3,
        CREATE_TABLE.formatted(1, 3),
        "CREATE TABLE u (k INT, v STRING, w INT, dropped INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 4",
        "INSERT INTO u VALUES (0, 'old', 7, 0)");
    long transactionId = stagePrecommit();
    // A streamed partial update of 20 MB, in which the last of each key's rows must prevail.
    long updateId =
        database.loadRows(
            "u",
            joinRange(20_000, "\n", row -> row % 100 + "," + "x".repeat(1_000) + row + ",1"),
            "two_phase_commit:true",
            "partial_columns:true",
            "columns:k,v,dropped");
    database.executeSql("ALTER TABLE u DROP COLUMN dropped");
    database.executeSql("ALTER TABLE u ADD COLUMN added INT DEFAULT '2'");

    replaceEveryDisk("t", "u");
    JsonNode reply = database.commitLoad(transactionId);
    JsonNode updateReply = database.commitLoad(updateId);

    assertThat(database.trySql("SELECT count(*) FROM t")).as("%s", reply).containsExactly("40000");
    assertThat(
            database.trySql(
                "SELECT count(*) FROM u WHERE CAST(substr(v, 1001) AS INT) = 19900 + k AND added = 2 AND (k > 0 OR w = 7)"))
        .as("%s", updateReply)
        .containsExactly("100");
  }

  @Test
  void keepsLoggedPrecommitAcrossSuccessiveDiskLosses() {
    builder.putCoordinatorSetting("max_logged_load_bytes", "32MiB");
    startCluster(3, CREATE_TABLE.formatted(1, 3));
    long transactionId = stagePrecommit();

    // This takes longer than the coordinator keeps its own copy.
    replaceEveryDisk("t");
    JsonNode reply = database.commitLoad(transactionId);

    assertThat(database.trySql("SELECT count(*) FROM t WHERE v = k * 7919"))
        .as("%s", reply)
        .containsExactly("40000");
  }

  private void replaceEveryDisk(String... tableNames) {
    for (Member node : cluster.getNodes()) {
      replaceDisk(node);
      Polling.sleep(Duration.ofSeconds(10));
      Polling.requireWithin(
          REPAIR_TIMEOUT,
          "repaired replicas",
          () ->
              Stream.of(tableNames)
                  .allMatch(
                      table ->
                          database
                              .executeSql(
                                  "SHOW REPLICA STATUS FROM %s WHERE State <> 'VOTING'"
                                      .formatted(table))
                              .isEmpty()));
    }
  }
}
