package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The replica count changes while a table is loaded, and no load fails. */
class ReplicationChangeTest {
  private static final int BUCKET_COUNT = 2;
  private static final String ROWS =
      IntStream.range(0, 10).mapToObj("%d,1\n"::formatted).collect(joining());

  private final LoadDatabase database = new LoadDatabase();

  @Test
  void keepsSmallLoadsAndOpenPrecommits() {
    createTable(3);
    List<Integer> repeatCounts = List.of(1, 2_000, LoadDatabase.STREAMED_ROW_COUNT / 10);
    AtomicBoolean isStopped = new AtomicBoolean();
    CompletableFuture<Long> loadCount = CompletableFuture.supplyAsync(() -> loadUntil(isStopped));
    long precommittedCount = 0;
    try {
      for (int factor : List.of(1, 3)) {
        for (int count : repeatCounts) {
          database.loadRows(
              "t",
              ROWS.repeat(count),
              "two_phase_commit:true",
              "label:%d-%d".formatted(factor, count));
          precommittedCount += count;
        }
        database.executeSql("ALTER TABLE $db.t SET ('replication_num' = '%d')".formatted(factor));
        waitForReplicas(factor);
        repeatCounts.forEach(count -> database.commitLabel(factor + "-" + count));
      }
    } finally {
      isStopped.set(true);
    }

    assertTotal(precommittedCount + loadCount.join());
    assertThat(database.executeSql("ADMIN CHECK TABLE $db.t").toString())
        .doesNotContain("INCONSISTENT");
  }

  @Test
  void newReplicaVotesOnlyAfterAStreamingLoadThatItMissed() throws IOException {
    createTable(1);
    int repeatCount = LoadDatabase.STREAMED_ROW_COUNT / 10;
    Runnable raiseFactor =
        () -> {
          database.executeSql("ALTER TABLE $db.t SET ('replication_num' = '2')");
          Polling.requireWithin(
              Duration.ofMinutes(2),
              "new replicas",
              () -> listReplicas().size() == 2 * BUCKET_COUNT);
          // These give repair the time to promote the replicas.
          IntStream.range(0, 30).forEach(_ -> database.loadRows("t", ROWS));
        };

    JsonNode reply =
        database.sendLoadAroundActions(
            "t",
            List.of(ROWS.repeat(repeatCount), ROWS),
            List.of(raiseFactor),
            "column_separator:,");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    waitForReplicas(2);
    assertTotal(repeatCount + 31);
  }

  private void createTable(int factor) {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v BIGINT SUM) AGGREGATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS %d PROPERTIES ('replication_num' = '%d')"
            .formatted(BUCKET_COUNT, factor));
  }

  private long loadUntil(AtomicBoolean isStopped) {
    long loadCount = 0;
    for (; !isStopped.get(); loadCount++) {
      database.loadRows("t", ROWS);
    }
    return loadCount;
  }

  private void waitForReplicas(int factor) {
    Polling.requireWithin(
        Duration.ofMinutes(2),
        factor + " voting replicas",
        () -> {
          List<String> replicas = listReplicas();
          return replicas.size() == factor * BUCKET_COUNT
              && replicas.stream().allMatch(row -> row.contains("VOTING"));
        });
  }

  private List<String> listReplicas() {
    return database.executeSql("SHOW TABLETS FROM $db.t");
  }

  private void assertTotal(long expectedTotal) {
    assertThat(database.executeSql("SELECT count(*), min(v), max(v) FROM $db.t"))
        .containsExactly("[10, %1$d, %1$d]".formatted(expectedTotal));
  }
}
