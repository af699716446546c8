package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A manifest keeps what pre-commits need after a rewrite, and cancels an unfinished one. */
class RewriteRecoveryTest {
  private CutOverFixture fixture;

  @Test
  void precommitFromBeforeARewriteCommitsAfterARecovery() throws IOException {
    try (CutOverFixture started =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      fixture = started;
      fixture.adoptTier();
      executeSql("ALTER SYSTEM FINALIZE CUTOVER");
      executeSql(
          "CREATE TABLE freight.scans (id INT, day INT NOT NULL, code VARCHAR(9)) UNIQUE KEY (id, day) PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0)) DISTRIBUTED BY HASH (id) BUCKETS 2");
      executeSql("INSERT INTO freight.scans VALUES (1, 0, '10')");
      long txnId =
          fixture
              .getClient()
              .sendStreamLoad(
                  "freight",
                  "scans",
                  Map.of("label", "open", "two_phase_commit", "true"),
                  "2\t0\t20")
              .path("TxnId")
              .asLong();
      executeSql("ALTER TABLE freight.scans MODIFY COLUMN id VARCHAR(9), MODIFY COLUMN code INT");
      waitForLastJob("FINISHED");
      // The temporary partition keeps the second rewrite from its switch.
      executeSql("ALTER TABLE freight.scans ADD TEMPORARY PARTITION obstacle VALUES IN (1)");
      executeSql("ALTER TABLE freight.scans MODIFY COLUMN code SMALLINT");
      waitForLastJob("temporary partitions");
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();

      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
      fixture
          .runCommand("adopt run --recover --accept UNKNOWN_PARTITION --manifest " + manifestFile)
          .requireSuccess();

      waitForLastJob("CANCELLED");
      assertThat(
              fixture
                  .getClient()
                  .finishTwoPhaseLoad("freight", txnId, "commit")
                  .path("state")
                  .asText())
          .isEqualTo("VISIBLE");
      assertThat(
              executeSql("SELECT id, code FROM freight.scans WHERE id IN ('1', '2') ORDER BY id"))
          .containsExactly(Map.of("id", "1", "code", "10"), Map.of("id", "2", "code", "20"));
    }
  }

  private void waitForLastJob(String text) {
    String sql =
        "SHOW ALTER TABLE COLUMN FROM freight WHERE TableName = 'scans' ORDER BY JobId DESC LIMIT 1";
    Polling.requireWithin(
        Duration.ofMinutes(2), text, () -> executeSql(sql).toString().contains(text));
  }

  @CanIgnoreReturnValue
  private List<Map<String, String>> executeSql(String sql) {
    return fixture.getClient().executeSql(sql);
  }
}
