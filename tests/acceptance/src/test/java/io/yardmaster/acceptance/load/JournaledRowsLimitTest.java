package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JournaledRowsLimitTest {
  private static final String DATABASE = "journaled_rows";
  private static final int LOAD_COUNT = 300;
  private static final int CONCURRENCY = 16;
  private static final String ROW = "1\t" + "x".repeat(60_000);

  private final CoordinatorClient client = TestCluster.getShared().getClient(0);

  @Test
  void logsLoadsOnNodesOnceJournalHoldsItsShare() {
    client.executeSql("CREATE DATABASE " + DATABASE);
    client.executeSql(
        "CREATE TABLE " + DATABASE + ".t (k INT, v STRING) DISTRIBUTED BY HASH(k) BUCKETS 1");

    List<Long> txnIds =
        IntStream.range(0, LOAD_COUNT)
            .boxed()
            .gather(Gatherers.mapConcurrent(CONCURRENCY, _ -> precommitRow()))
            .toList();
    double peakMebibytes = fetchJournaledBytes() / (1 << 20);
    List<String> states =
        txnIds.stream().gather(Gatherers.mapConcurrent(CONCURRENCY, this::commitLoad)).toList();

    assertThat(peakMebibytes).isBetween(12.0, 13.5);
    assertThat(states).containsOnly("VISIBLE");
    assertThat(client.executeSql("SELECT count(*) AS n FROM " + DATABASE + ".t"))
        .containsExactly(Map.of("n", String.valueOf(LOAD_COUNT)));
    assertThat(fetchJournaledBytes()).isLessThan(ROW.length());
  }

  private long precommitRow() {
    return client
        .sendStreamLoad(DATABASE, "t", Map.of("two_phase_commit", "true"), ROW)
        .path("TxnId")
        .asLong();
  }

  private String commitLoad(long txnId) {
    return client.finishTwoPhaseLoad(DATABASE, txnId, "commit").path("state").asText();
  }

  private double fetchJournaledBytes() {
    return MetricsPage.fetch(client, Duration.ofMinutes(1))
        .orElseThrow()
        .sumValues("yardmaster_cluster_journaled_precommit_bytes");
  }
}
