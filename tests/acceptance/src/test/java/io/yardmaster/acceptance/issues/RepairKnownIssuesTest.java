package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs by which repair does not restore a lost copy. */
@Tag("long")
class RepairKnownIssuesTest extends RepairFixture {
  @Test
  @ExpectedToFail(
      value = "RA2, RA3, RE3: a staged pre-commit regains no lost copy",
      withExceptions = KnownIssueError.class)
  void keepsStagedPrecommitAcrossSuccessiveDiskLosses() {
    startCluster(3, CREATE_TABLE.formatted(1, 3));
    long transactionId = stagePrecommit();
    for (Member node : cluster.getNodes()) {
      replaceDisk(node);
      Polling.sleep(Duration.ofSeconds(10));
      Polling.waitUntil(
          REPAIR_TIMEOUT,
          () ->
              database.executeSql("SHOW REPLICA STATUS FROM t WHERE State <> 'VOTING'").isEmpty());
    }
    JsonNode reply = database.commitLoad(transactionId);

    assertCorrectBehavior(
        () ->
            assertThat(database.trySql("SELECT count(*) FROM t"))
                .as("%s", reply)
                .containsExactly("40000"));
  }
}
