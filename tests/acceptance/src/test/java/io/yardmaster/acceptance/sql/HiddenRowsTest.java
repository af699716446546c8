package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user of a view learns nothing about invoice 3, of 777, which the view hides. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HiddenRowsTest {
  private final TestDatabase database = TestDatabase.create();
  private final Connection root;
  private final Connection user;

  HiddenRowsTest() throws SQLException {
    root = database.openConnection("mysql", "");
    String script =
        """
        CREATE TABLE invoices (id INT, customer INT, amount INT, note VARCHAR(9)) DISTRIBUTED BY HASH (id) BUCKETS 2
        CREATE TABLE entitlements (customer INT, active BOOLEAN) DISTRIBUTED BY HASH (customer) BUCKETS 2
        INSERT INTO invoices VALUES (1, 1, 10, 'a'), (2, 1, 20, 'b'), (3, 2, 777, 'c')
        INSERT INTO entitlements VALUES (1, TRUE), (2, FALSE)
        CREATE VIEW joined AS SELECT i.* FROM invoices i JOIN entitlements USING (customer) WHERE active
        CREATE VIEW filtered AS SELECT * FROM invoices WHERE customer IN (SELECT customer FROM entitlements WHERE active)
        CREATE USER $name
        GRANT SELECT_PRIV ON joined TO $name
        GRANT SELECT_PRIV ON filtered TO $name
        GRANT SELECT_PRIV ON own TO $name
        CREATE VIEW own AS SELECT id FROM joined WHERE note REGEXP if(amount > 700, '(', '.') AND 'a' LIKE 'a' ESCAPE if(amount > 700, 'xx', '!')
        """;
    for (String sql : script.replace("$name", database.name()).lines().toList()) {
      executeSql(root, sql);
    }
    user =
        DriverManager.getConnection(
            "jdbc:mysql://%s/%s".formatted(TestDatabase.getAddress(1), database.name()),
            database.name(),
            "");
  }

  @AfterAll
  void closeConnections() throws SQLException {
    root.close();
    user.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EXPLAIN", "EXPLAIN ANALYZE"})
  void explainsViewOnlyToReaderOfItsTables(String prefix) throws SQLException {
    String sql = prefix + " SELECT * FROM joined WHERE id = 3 AND amount > 700";

    assertThat(executeSql(root, sql)).isNotEmpty();
    assertFailsWith(1142, () -> executeSql(user, sql));
  }

  @Test
  void omitsOperatorsFromProfile() throws SQLException {
    executeSql(user, "SET enable_profile = true");
    executeSql(user, "SELECT * FROM joined WHERE amount > 700");
    executeSql(user, "SELECT * FROM joined WHERE amount > 800");
    executeSql(user, "SET enable_profile = false");

    assertThat(executeSql(user, "SHOW QUERY PROFILE"))
        .hasSize(2)
        .allSatisfy(row -> assertThat(row).contains("Not recorded").doesNotContain("rows="));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM %s WHERE amount * 12000000000000000 > %d",
        "SELECT id FROM %s WHERE if(amount > %d, 9223372036854775807 + 1, 0) = 0",
        "SELECT id FROM %s WHERE if(amount > %d, date('24-01-15'), NULL) IS NULL",
        "SELECT id FROM %s WHERE id > 0 AND 'a' LIKE 'a' ESCAPE if(amount > %d, 'xx', '!')",
        "SELECT id FROM (SELECT id, 'a' LIKE 'a' ESCAPE if(amount > %2$d, 'xx', '!') AS x FROM %1$s) t WHERE x",
        "SELECT id FROM %s, (SELECT 1 AS n) t WHERE 'a' LIKE 'a' ESCAPE if(amount + n > %d, 'xx', '!')",
        "SELECT (SELECT count(*) FROM %s WHERE 'a' LIKE 'a' ESCAPE if(amount + n > %d, 'xx', '!')) FROM (SELECT 1 AS n) t"
      })
  void failsIndependentlyOfHiddenRow(String format) {
    for (String view : List.of("joined", "filtered")) {
      var _ = describeOutcome(root, format.formatted(view, 700)); // Caches an unprotected plan.

      assertThat(describeOutcome(user, format.formatted(view, 700)))
          .isEqualTo(describeOutcome(user, format.formatted(view, 800)))
          .doesNotContain("error 1064");
    }
  }

  @Test
  void answersQueriesThatNeedBarrier() throws SQLException {
    assertThat(executeSql(user, "SELECT id FROM own ORDER BY id")).containsExactly("1", "2");
    assertThat(
            executeSql(
                user,
                """
                SELECT id, (SELECT sum(amount) FROM filtered f WHERE f.note REGEXP j.note),
                  json_array(json_array(id))
                FROM joined j WHERE id > 1 AND amount * 12000000000000000 > 0"""))
        .containsExactly("2|20|[[2]]");
  }

  private static List<String> describeOutcome(Connection connection, String sql) {
    try {
      return executeSql(connection, sql).stream().sorted().toList();
    } catch (SQLException e) {
      return List.of("error " + e.getErrorCode());
    }
  }
}
