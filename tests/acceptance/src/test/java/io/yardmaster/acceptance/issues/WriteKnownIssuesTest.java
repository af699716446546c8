package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.testing.TestCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of loads, DML and labels. */
class WriteKnownIssuesTest {
  private static final String TWO_PHASE = "two_phase_commit:true";
  private static final String[] PRECOMMITTED_UPDATE = {
    TWO_PHASE, "partial_columns:true", "columns:k,status"
  };
  private static final String CREATE_SCANS =
      "CREATE TABLE scans (k INT) PARTITION BY RANGE(k) (PARTITION p1 VALUES LESS THAN (10), PARTITION p2 VALUES LESS THAN (20))"
          + ONE_BUCKET;
  private static final String CREATE_ORDERS =
      "CREATE TABLE orders (k INT, customer INT NOT NULL, status INT) UNIQUE KEY(k)" + ONE_BUCKET;

  @Test
  @ExpectedToFail(
      value = "RE5: at level 1, a retry across a table swap is told to use another label",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void recognizesRetryAcrossSwapAtLevelOne() {
    try (TestCluster cluster = startCluster("bootstrap_feature_level", "1")) {
      IssueDatabase database =
          IssueDatabase.create(
              cluster.getClient(0), CREATE_SCANS, "CREATE TABLE staging LIKE scans");
      database.loadRows("scans", "1", "label:batch");
      database.executeSql(
          "INSERT INTO staging SELECT * FROM scans",
          "ALTER TABLE scans REPLACE WITH TABLE staging");
      JsonNode reply = database.sendLoad("scans", "1", "label:batch");

      assertCorrectBehavior(
          () ->
              assertThat(reply.path("ExistingJobStatus").asText())
                  .as("%s", reply)
                  .isEqualTo("FINISHED"));
    }
  }

  private static TestCluster startCluster(String settingName, String value) {
    return TestCluster.builder()
        .setCoordinatorCount(1)
        .setNodeCount(3)
        .putCoordinatorSetting(settingName, value)
        .start();
  }
}
