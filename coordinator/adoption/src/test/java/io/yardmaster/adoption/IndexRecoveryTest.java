package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.metadata.Companions;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A manifest lists no segments, so an adoption builds each index again. */
class IndexRecoveryTest {
  private CutOverFixture fixture;

  @Test
  void storesADeclaredIndexOnlyOnRequestAndRebuildsItAfterARecovery() throws IOException {
    try (CutOverFixture started =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(3))) {
      fixture = started;
      fixture.adoptTier();
      executeSql(
          "CREATE TABLE freight.scans (id INT, code INT, INDEX i (code)) DUPLICATE KEY (id) DISTRIBUTED BY HASH (id) BUCKETS 2");
      executeSql("INSERT INTO freight.scans VALUES (1, 10)");
      assertThatThrownBy(() -> executeSql("BUILD INDEX i ON freight.scans"))
          .hasStackTraceContaining("FINALIZE CUTOVER");
      executeSql("ALTER SYSTEM FINALIZE CUTOVER");
      executeSql("ALTER TABLE freight.scans RENAME COLUMN code tracking_number");
      assertThat(fetchIndexState()).isEqualTo("not built");
      executeSql("BUILD INDEX i ON freight.scans");
      waitForIndex();
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      executeSql("INSERT INTO freight.scans VALUES (2, 20)");

      fixture.testCluster.replaceCoordinators();
      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
      fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();
      executeSql("INSERT INTO freight.scans VALUES (3, 30)");

      String query = "SELECT id FROM freight.scans WHERE tracking_number IN (10, 20, 30)";
      assertThat(executeSql(query)).hasSize(3);
      waitForIndex();
      assertThat(executeSql(query)).hasSize(3);
      assertThat(executeSql("EXPLAIN ANALYZE " + query).toString()).contains("1 by key");
      // The nodes keep only the new segment, which has one tablet.
      Polling.requireWithin(
          Duration.ofMinutes(2),
          "the drop of the former segment",
          () ->
              fixture.fetchReplicas(0).getGetReplicas().getReplicasList().stream()
                      .filter(replica -> replica.getTableId() == Companions.STORAGE_TABLE_ID)
                      .count()
                  == 1);
    }
  }

  private void waitForIndex() {
    Polling.requireWithin(
        Duration.ofMinutes(2), "the index", () -> fetchIndexState().equals("complete"));
  }

  private String fetchIndexState() {
    return executeSql("SHOW INDEX FROM freight.scans").getFirst().get("Comment");
  }

  @CanIgnoreReturnValue
  private List<Map<String, String>> executeSql(String sql) {
    return fixture.getClient().executeSql(sql);
  }
}
