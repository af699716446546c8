package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in reading input, in replies and dumps, and in access control. */
class ClientKnownIssuesTest {
  private final IssueDatabase database =
      IssueDatabase.create("CREATE TABLE t (k INT, v VARCHAR(20)) UNIQUE KEY(k)" + ONE_BUCKET);

  @Test
  @ExpectedToFail(
      value = "CLIENTS-27: an unquoted CR at the end of a row is read as part of a CRLF",
      withExceptions = KnownIssueError.class)
  void storesUnquotedFinalCarriageReturn() {
    database.sendLoad("t", "1,a\r\n");

    assertOnlyRows("SELECT length(v) FROM t", "2");
  }

  @Test
  @ExpectedToFail(
      value = "RE8: LOCK TABLES ... READ LOCAL, which dumps send, stops no load",
      withExceptions = KnownIssueError.class)
  void keepsRowsOfLockedTable() throws SQLException {
    database.loadRows("t", "1,a");
    try (Connection connection = database.client().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("LOCK TABLES %s.t READ LOCAL".formatted(database.name()));
      database.sendLoad("t", "1,b", "timeout:30");

      assertOnlyRows("SELECT * FROM t", "1|a");
    }
  }

  private void assertOnlyRows(String query, String... allowedRows) {
    assertCorrectBehavior(() -> assertThat(database.executeSql(query)).isSubsetOf(allowedRows));
  }
}
