package io.yardmaster.adoption;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AlteredTableRecoveryTest {
  @Test
  void recoversWidenedColumnAndReplicaCounts() throws IOException {
    try (CutOverFixture fixture =
        new CutOverFixture(TestCluster.builder().setCoordinatorCount(1).setNodeCount(2))) {
      fixture.adoptTier();
      Stream.of(
              "ALTER SYSTEM FINALIZE CUTOVER",
              """
              CREATE TABLE freight.t (k INT, v SMALLINT DEFAULT '7') UNIQUE KEY(k)
              PARTITION BY RANGE(k) (PARTITION p VALUES LESS THAN (10) ('replication_num' = '2'))
              DISTRIBUTED BY HASH(k) BUCKETS 1 PROPERTIES ('replication_num' = '1')""",
              "INSERT INTO freight.t VALUES (1, -1), (2, -2)",
              "ALTER TABLE freight.t MODIFY COLUMN v INT",
              "ALTER TABLE freight.t MODIFY COLUMN v BIGINT",
              "ALTER TABLE freight.t ADD PARTITION q VALUES LESS THAN (20)",
              "INSERT INTO freight.t VALUES (2, NULL), (11, 5000000000)")
          .forEach(sql -> executeSql(fixture, sql));
      Path manifestFile = fixture.resolveFile("backup.jsonl");
      fixture.runCommand("export --output " + manifestFile).requireSuccess();
      executeSql(fixture, "INSERT INTO freight.t VALUES (3, 6000000000)");
      fixture.testCluster.replaceCoordinators();

      fixture.runCommand("adopt fence --manifest " + manifestFile).requireSuccess();
      fixture.runCommand("adopt run --recover --manifest " + manifestFile).requireSuccess();

      Polling.requireWithin(
          CutOverFixture.TIMEOUT,
          "both nodes",
          () -> executeSql(fixture, "SHOW BACKENDS WHERE Alive = 'true'").size() == 2);
      assertThat(executeSql(fixture, "SELECT * FROM freight.t ORDER BY k"))
          .map(row -> row.get("v"))
          .containsExactly("-1", "NULL", "6000000000", "5000000000");
      assertThat(executeSql(fixture, "SHOW PARTITIONS FROM freight.t"))
          .map(row -> row.get("ReplicationNum"))
          .containsExactly("2", "1");
    }
  }

  @CanIgnoreReturnValue
  private static List<Map<String, String>> executeSql(CutOverFixture fixture, String sql) {
    return fixture.testCluster.getClient(0).executeSql(sql);
  }
}
