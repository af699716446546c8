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
      value = "CLIENTS-15: after SET TRANSACTION READ ONLY, ROLLBACK hides a stored write",
      withExceptions = KnownIssueError.class)
  void refusesRollbackOfStoredWrite() {
    boolean isRolledBack =
        database.isAccepted(
            "SET autocommit = 0",
            "INSERT INTO t VALUES (1, 'a')",
            "SET TRANSACTION READ ONLY",
            "ROLLBACK");

    assertCorrectBehavior(
        () -> assertThat(database.executeSql("SELECT k FROM t")).hasSize(isRolledBack ? 0 : 1));
  }

  @Test
  @ExpectedToFail(
      value = "LEADS-9: error 1213 reports a rollback, but earlier writes stay stored",
      withExceptions = KnownIssueError.class)
  void reportsNoRollbackAfterStoredWrite() {
    database.executeSql(
        "CREATE TABLE orders (k INT, customer INT NOT NULL, status INT) UNIQUE KEY(k)" + ONE_BUCKET,
        "INSERT INTO orders VALUES (1, 7, 0)");
    long transactionId =
        database.loadRows(
            "orders", "1,1", "two_phase_commit:true", "partial_columns:true", "columns:k,status");
    String outcome =
        database
            .trySql(
                "SET autocommit = 0",
                "INSERT INTO t VALUES (1, 'a')",
                "DELETE FROM orders WHERE k = 1")
            .toString();
    database.commitLoad(transactionId);

    assertCorrectBehavior(
        () ->
            assertThat(database.executeSql("SELECT k FROM t"))
                .as(outcome)
                .hasSize(outcome.contains("ERROR 1213") ? 0 : 1));
  }

  @Test
  @ExpectedToFail(
      value = "REVIEW-7: a JSON column accepts a document that is too deep for JSON functions",
      withExceptions = KnownIssueError.class)
  void storesOnlyReadableJson() {
    database.executeSql("CREATE TABLE documents (k INT, v JSON) DUPLICATE KEY(k)" + ONE_BUCKET);
    database.sendLoad("documents", "1," + "[".repeat(102) + "]".repeat(102));

    assertOnlyRows("SELECT json_valid(v) FROM documents", "1");
  }

  @Test
  @ExpectedToFail(
      value = "RB3: in strict mode, an invalid number inside IF is stored as NULL",
      withExceptions = KnownIssueError.class)
  void rejectsInvalidNumberInConditionalExpression() {
    database.sendLoad("t", "1,kg,12x", "columns:k,unit,amount,v=if(unit='kg',amount*1000,0)");

    assertCorrectBehavior(() -> assertThat(database.executeSql("SELECT * FROM t")).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "RE8: LOCK TABLES succeeds and locks nothing",
      withExceptions = KnownIssueError.class)
  void blocksWritesToLockedTable() throws SQLException {
    try (Connection connection = database.client().openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("LOCK TABLES %s.t READ".formatted(database.name()));
      database.sendLoad("t", "1,a", "timeout:30");

      assertCorrectBehavior(() -> assertThat(database.executeSql("SELECT * FROM t")).isEmpty());
    }
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-22: csv_with_names with columns and skip_lines loses the first row",
      withExceptions = KnownIssueError.class)
  void doesNotTakeDataRowForHeader() {
    database.sendLoad(
        "t", "k,v\n1,a\n2,b\n", "format:csv_with_names", "columns:k,v", "skip_lines:1");

    assertOnlyRows("SELECT count(*) FROM t", "0", "2");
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

  @Test
  @ExpectedToFail(
      value = "CLIENTS-24: a load whose columns header lacks the key collapses into one row",
      withExceptions = KnownIssueError.class)
  void refusesLoadWithoutUniqueKey() {
    database.sendLoad("t", "1,a\n2,b\n", "columns:\"k\",v");

    assertOnlyRows("SELECT * FROM t", "1|a", "2|b");
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-25: the byte order mark of a concatenated file becomes part of a key",
      withExceptions = KnownIssueError.class)
  void storesNoLaterByteOrderMark() {
    database.sendLoad("t", "\uFEFFa,1\n\uFEFFa,2\n", "columns:v,k");

    assertOnlyRows("SELECT hex(v) FROM t", "61");
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-27: a CSV load into a single text column skips empty strings",
      withExceptions = KnownIssueError.class)
  void loadsEmptyStringsIntoSingleColumn() {
    database.executeSql("CREATE TABLE notes (k VARCHAR(9))" + ONE_BUCKET);
    database.sendLoad("notes", "\n\na");

    assertOnlyRows("SELECT count(*) FROM notes", "0", "3");
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-28: a JSON field that columns also assigns loses its column's rules",
      withExceptions = KnownIssueError.class)
  void readsReassignedFieldByItsColumnType() {
    database.loadRows("t", "{\"k\": 1, \"v\": true}", "format:json", "columns:k,v,v=trim(v)");

    assertOnlyRows("SELECT v FROM t", "true");
  }

  @Test
  @ExpectedToFail(
      value = "CLIENTS-2: a JSON load with the key of a renamed column succeeds and stores NULL",
      withExceptions = KnownIssueError.class)
  void readsOrRefusesKeyOfRenamedColumn() {
    database.executeSql("ALTER TABLE t RENAME COLUMN v status");
    database.sendLoad("t", "{\"k\": 1, \"v\": \"booked\"}", "format:json");

    assertOnlyRows("SELECT * FROM t", "1|booked");
  }

  private void assertOnlyRows(String query, String... allowedRows) {
    assertCorrectBehavior(() -> assertThat(database.executeSql(query)).isSubsetOf(allowedRows));
  }
}
