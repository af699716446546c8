package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.KnownIssueError.assertCorrectBehavior;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in the answers of queries. */
class AnswerKnownIssuesTest {
  private final IssueDatabase database =
      IssueDatabase.create("CREATE VIEW shares AS SELECT 1.0 / 250000.0 AS share");

  @Test
  @ExpectedToFail(
      value = "RB5: a decimal quotient is rounded when it leaves an inner query",
      withExceptions = KnownIssueError.class)
  void keepsPrecisionOfQuotientFromView() {
    List<String> rows = database.executeSql("SELECT round(share * 90000.00, 2) FROM shares");

    assertCorrectBehavior(() -> assertThat(rows).containsExactly("0.36"));
  }
}
