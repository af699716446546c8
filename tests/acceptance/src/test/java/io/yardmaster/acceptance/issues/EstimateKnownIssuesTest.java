package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.joinRange;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of cost estimates. */
class EstimateKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "STRESS-6: the cost estimate refuses an ordinary query over one row",
      withExceptions = KnownIssueError.class)
  void runsPivotByHourOfText() {
    IssueDatabase database =
        IssueDatabase.create(
            "CREATE TABLE trips (k INT, departed VARCHAR(32)) DUPLICATE KEY(k)" + ONE_BUCKET,
            "INSERT INTO trips VALUES (1, '2026-03-05 00:10:00')");
    String query =
        "SELECT %s FROM trips".formatted(joinRange(24, ",", "sum(hour(departed) = %d)"::formatted));

    assertCorrectBehavior(
        () -> assertThat(database.trySql(query)).containsExactly("1" + "|0".repeat(23)));
  }

  @Test
  @ExpectedToFail(
      value = "OTHER-2: the cost estimate refuses a load with date_format of a field",
      withExceptions = KnownIssueError.class)
  void loadsDateFormatOfField() {
    IssueDatabase database =
        IssueDatabase.create("CREATE TABLE scans (k INT, seen DATETIME, day DATE)" + ONE_BUCKET);
    JsonNode reply =
        database.sendLoad(
            "scans",
            "{\"k\": 1, \"seen\": \"2026-03-05 10:00:00\"}",
            "format:json",
            "columns:k,seen,day=date_format(seen,'%Y-%m-%d')");

    assertCorrectBehavior(() -> assertThat(reply.path("Message").asText()).isEqualTo("OK"));
  }
}
