package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in reading input, in replies and dumps, and in access control. */
class ClientKnownIssuesTest {
  private final IssueDatabase database =
      IssueDatabase.create("CREATE TABLE t (k INT, v VARCHAR(20)) UNIQUE KEY(k)" + ONE_BUCKET);

  @Test
  @ExpectedToFail(
      value = "CLIENTS-6: a decimal above 38 digits is stored with the precision of a DOUBLE",
      withExceptions = KnownIssueError.class)
  void storesLongDecimalExactly() {
    String amount = "123456.123456789012345678";
    database.executeSql(
        "CREATE TABLE charges (k INT, amount DECIMAL(38, 18)) UNIQUE KEY(k)" + ONE_BUCKET,
        "INSERT INTO charges VALUES (1, 0)",
        "UPDATE charges SET amount = %s%s WHERE k = 1".formatted(amount, "0".repeat(18)));

    assertCorrectBehavior(
        () ->
            assertThat(database.executeSql("SELECT amount FROM charges")).containsExactly(amount));
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-23: merge_type MERGE stores a row with the delete marker as an upsert",
      withExceptions = KnownIssueError.class)
  void appliesOrRejectsDeleteMarkerBesideDeleteCondition() {
    database.loadRows("t", "1,booked");
    database.sendLoad(
        "t",
        "{\"k\": 1, \"__DORIS_DELETE_SIGN__\": 1}",
        "format:json",
        "merge_type:MERGE",
        "delete:k=9");

    assertOnlyRows("SELECT * FROM t", "1|booked");
  }

  private void assertOnlyRows(String query, String... allowedRows) {
    assertCorrectBehavior(() -> assertThat(database.executeSql(query)).isSubsetOf(allowedRows));
  }
}
