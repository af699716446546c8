package io.yardmaster.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class PartialAlterTest {

  @Test
  @ExpectedToFail(
      value = "HISTORY-20: a dependent clause on temporary partitions starts a second step",
      withExceptions = AssertionError.class)
  void appliesNoClauseBeforeRefusedTemporaryPartition() {
    assertRowSurvives("DROP PARTITION p1, ADD TEMPORARY PARTITION p2 VALUES IN (1)");
  }

  private static void assertRowSurvives(String clauses) {
    try (TestCluster cluster =
        TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start()) {

      CoordinatorClient client = cluster.getClient(0);
      client.executeSql("CREATE DATABASE freight");
      client.executeSql(
          "CREATE TABLE freight.legs (id INT) PARTITION BY LIST(id) (PARTITION p1 VALUES IN (1),"
              + " PARTITION p2 VALUES IN (2)) DISTRIBUTED BY HASH(id) BUCKETS 1");
      client.executeSql("INSERT INTO freight.legs VALUES (1)");

      Throwable refusal =
          catchThrowable(() -> client.executeSql("ALTER TABLE freight.legs " + clauses));

      assertThat(client.executeSql("SELECT id FROM freight.legs")).as("%s", refusal).hasSize(1);
    }
  }
}
