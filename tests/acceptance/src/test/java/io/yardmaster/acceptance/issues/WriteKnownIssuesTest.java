package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.testing.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of loads, DML and labels. */
class WriteKnownIssuesTest {
  private static final String TWO_PHASE = "two_phase_commit:true";
  private static final String CREATE_SCANS =
      "CREATE TABLE scans (k INT) PARTITION BY RANGE(k) (PARTITION p1 VALUES LESS THAN (10), PARTITION p2 VALUES LESS THAN (20))"
          + ONE_BUCKET;

  @Test
  @ExpectedToFail(
      value =
          "RC4: an UPDATE conflicts with loads of other keys if it reads their partition for over 2 s",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void updatesSlowPartitionBesideLoadsOfOtherKeys() {
    List<String> errors = SlowUpdateTest.updateBesideLoads(SlowUpdateTest.createScans(), -1);

    assertCorrectBehavior(() -> assertThat(errors).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "RC5: the values of a pre-commit count against the sums of other keys",
      withExceptions = KnownIssueError.class)
  void addsSumOfOtherKeyBesidePrecommit() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE totals (k INT, amount BIGINT SUM) AGGREGATE KEY(k)" + ONE_BUCKET);
    long transactionId = database.loadRows("totals", "1,6000000000000000000", TWO_PHASE);
    JsonNode reply = database.sendLoad("totals", "2,6000000000000000000", TWO_PHASE);
    database.commitLoad(transactionId);

    assertCorrectBehavior(
        () -> assertThat(reply.path("ErrorCode").asText()).isNotEqualTo("CONFLICT"));
  }

  @Test
  @ExpectedToFail(
      value =
          "RC3: a partial update whose keys exceed its memory conflicts with loads of other keys",
      withExceptions = KnownIssueError.class)
  @Tag("long")
  void commitsLargePartialUpdateBesideLoadOfOtherKey() {
    try (TestCluster cluster = startCluster("max_load_memory", "32MiB")) {
      IssueDatabase database =
          IssueDatabase.create(
              cluster.getClient(0),
              "CREATE TABLE orders (k VARCHAR(1000), status INT, created DATETIME DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(k)"
                  + ONE_BUCKET);
      String rows = IssueDatabase.joinRange(40_000, "\n", key -> "x".repeat(900) + key + ",1");
      try (ChunkedRequest load =
          database.openLoad(
              "orders", "column_separator:,", "partial_columns:true", "columns:k,status")) {
        load.sendChunk(rows);
        database.executeSql("INSERT INTO orders (k, status) VALUES ('other', 0)");
        String reply = load.finishBody();

        assertCorrectBehavior(() -> assertThat(reply).doesNotContain("CONFLICT"));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "WRITES-33: a new load hides a truncation between two swaps from a retry",
      withExceptions = KnownIssueError.class)
  void reportsTruncationBetweenSwapsAfterNewLoad() {
    IssueDatabase database = IssueDatabase.create(CREATE_SCANS, "CREATE TABLE staging LIKE scans");
    database.loadRows("scans", "1", "label:batch");
    database.executeSql(
        "ALTER TABLE staging REPLACE WITH TABLE scans",
        "TRUNCATE TABLE staging",
        "ALTER TABLE scans REPLACE WITH TABLE staging",
        "INSERT INTO scans VALUES (2)");
    JsonNode reply = database.sendLoad("scans", "1", "label:batch");

    assertCorrectBehavior(() -> assertThat(reply.path("Message").asText()).contains("removed"));
  }

  private static TestCluster startCluster(String settingName, String value) {
    return TestCluster.builder()
        .setCoordinatorCount(1)
        .setNodeCount(3)
        .putCoordinatorSetting(settingName, value)
        .start();
  }
}
