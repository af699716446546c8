package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.Trees;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Grants, as users without them experience them. */
class PrivilegeTest {
  /** At least one statement of every kind that needs a privilege. */
  private static final ImmutableList<String> GUARDED_STATEMENTS =
      ImmutableList.copyOf(
          """
      SELECT * FROM secret
      SELECT * FROM missing
      SELECT * FROM open WHERE id IN (SELECT id FROM secret)
      SELECT * FROM secret_view
      SHOW TABLES WHERE 1 IN (SELECT id FROM secret)
      EXPLAIN SELECT * FROM secret
      DESC secret
      USE other
      KILL 1
      INSERT INTO open VALUES (1, 1)
      UPDATE open SET n = 1
      DELETE FROM open WHERE id = 1
      TRUNCATE TABLE open
      CREATE DATABASE other
      DROP DATABASE other
      ALTER DATABASE other RENAME mine
      CREATE TABLE mine (id INT)
      CREATE TABLE mine LIKE open
      CREATE TABLE mine AS SELECT * FROM open
      CREATE VIEW mine AS SELECT * FROM open
      ALTER VIEW secret_view AS SELECT 1
      DROP VIEW secret_view
      DROP TABLE IF EXISTS open
      ALTER TABLE open ADD COLUMN c INT
      ALTER TABLE open RENAME mine
      RECOVER DATABASE other
      RECOVER TABLE dropped
      RECOVER PARTITION p FROM open
      CLEAN LABEL FROM other
      CREATE USER intruder
      ALTER USER root IDENTIFIED BY 'x'
      SET PASSWORD FOR root = PASSWORD('x')
      DROP USER IF EXISTS intruder
      CREATE ROLE intruders
      DROP ROLE intruders
      GRANT SELECT_PRIV ON open TO intruder
      REVOKE SELECT_PRIV ON open FROM intruder
      GRANT 'admin' TO intruder
      ALTER SYSTEM ADD BACKEND 'unused'
      ALTER SYSTEM DROP BACKEND 'unused'
      ALTER SYSTEM DECOMMISSION BACKEND 'unused'
      ALTER SYSTEM DECOMMISSION ZONE 'unused'
      ALTER SYSTEM DRAIN RACK 'unused' POSTPONE REPAIR FOR '1h'
      CANCEL DRAIN RACK 'unused'
      ALTER SYSTEM MODIFY BACKEND 'unused' HOSTNAME 'unused'
      SHOW STOP SAFETY FOR RACK 'unused'
      ADMIN SET FRONTEND CONFIG ('unused' = '1')
      ADMIN RESET FRONTEND CONFIG ('unused')
      ADMIN SHOW FRONTEND CONFIG
      SET GLOBAL unused = 1
      SET @a = 1, @@global.unused = DEFAULT
      UNSET GLOBAL VARIABLE unused
      ALTER SYSTEM MODIFY BACKEND 'unused' SET ('tag.zone' = 'a')
      ALTER SYSTEM ADD FOLLOWER 'unused'
      ALTER SYSTEM TRANSFER MASTER TO 'unused'
      ALTER SYSTEM SET FEATURE LEVEL 2
      ADMIN REPAIR TABLE open
      ADMIN DISCARD LOST ROWS OF TRANSACTION 1
      ADMIN CHECK TABLE open
      SHOW TABLES FROM other
      SHOW TABLE STATUS FROM other
      SHOW ALTER TABLE COLUMN FROM other
      SHOW DYNAMIC PARTITION TABLES FROM other
      ALTER SYSTEM FINALIZE CUTOVER
      SHOW COLUMNS FROM secret
      SHOW INDEX FROM secret
      BUILD INDEX i ON open
      CANCEL BUILD INDEX ON open
      CANCEL ALTER TABLE COLUMN FROM open
      SHOW BUILD INDEX FROM other
      SHOW CREATE TABLE secret
      SHOW CREATE DATABASE other
      SHOW CATALOG RECYCLE BIN
      DROP CATALOG RECYCLE BIN WHERE 'DbId' = 1
      SHOW BACKENDS
      SHOW FRONTENDS
      SHOW PARTITIONS FROM secret
      SHOW TABLETS FROM open
      SHOW TABLET 1
      SHOW REPLICA DISTRIBUTION FROM open
      SHOW DATA FROM secret
      SHOW TRANSACTION FROM other
      SHOW JOBS
      PAUSE JOB 1
      RESUME JOB 1
      CANCEL JOB 1
      CREATE ROUTINE LOAD feed ON open FROM KAFKA ()
      ALTER ROUTINE LOAD FOR other.feed FROM KAFKA ()
      STOP ROUTINE LOAD FOR other.feed
      SHOW ROUTINE LOAD FROM other
      SHOW ALL GRANTS
      SHOW GRANTS FOR root
      SHOW ROLES
      """
              .lines()
              .toList());

  /** These concern the session alone, or filter their rows by the user's privileges. */
  private static final ImmutableList<String> UNGUARDED_STATEMENTS =
      ImmutableList.of(
          "SET @a = 1",
          "SET TRANSACTION READ WRITE",
          "BEGIN",
          "COMMIT",
          "SYNC",
          "UNLOCK TABLES",
          "SHOW STREAM LOAD",
          "SHOW DATABASES",
          "SHOW VARIABLES",
          "SHOW PROCESSLIST",
          "SHOW ENGINES");

  private final TestDatabase database = TestDatabase.create();
  private final String userName = database.name();
  private final Connection root;
  private final Connection user;

  PrivilegeTest() throws SQLException {
    root = database.openConnection(0);
    executeSql(
        root, "CREATE TABLE open (id INT, n INT) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    executeSql(root, "CREATE TABLE secret LIKE open");
    executeSql(root, "INSERT INTO secret WITH LABEL secret_label VALUES (7, 42)");
    executeSql(root, "CREATE VIEW secret_view AS SELECT id FROM secret");
    executeSql(root, "CREATE USER " + userName + " IDENTIFIED BY 'secret'");
    executeSql(root, "GRANT SELECT_PRIV ON open TO " + userName);
    user =
        DriverManager.getConnection(
            "jdbc:mysql://%s/%s".formatted(TestDatabase.getAddress(1), database.name()),
            userName,
            "secret");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    root.close();
    user.close();
  }

  @Test
  void deniesEveryKindOfStatementWithoutItsPrivilege() {
    assertThat(findUntestedStatementKinds()).isEmpty();
    assertThat(GUARDED_STATEMENTS)
        .allSatisfy(sql -> assertFailsWith(1142, () -> executeSql(user, sql)));
  }

  @Test
  void listsOnlyPermittedObjects() throws SQLException {
    assertThat(executeSql(user, "SHOW DATABASES"))
        .containsExactly("information_schema", database.name());
    assertThat(executeSql(user, "SHOW TABLES")).containsExactly("open");
    assertThat(executeSql(user, "SHOW DATA")).singleElement().asString().startsWith("open|");
    assertThat(executeSql(user, "SHOW PROCESSLIST")).hasSize(1);
    assertThat(executeSql(user, "SHOW TRANSACTION WHERE label = 'secret_label'")).isEmpty();
    for (String table : List.of("tables", "columns", "partitions", "statistics")) {
      assertThat(
              executeSql(
                  user,
                  "SELECT DISTINCT table_name FROM information_schema.%s WHERE table_schema != 'information_schema'"
                      .formatted(table)))
          .containsExactly("open");
    }
    assertThat(executeSql(user, "SELECT * FROM information_schema.views")).isEmpty();
  }

  @Test
  void revokingARoleOnAnotherCoordinatorAppliesToACachedQuery() throws SQLException {
    executeSql(root, "CREATE ROLE " + userName);
    executeSql(
        root,
        "GRANT SELECT_PRIV ON internal.%s.* TO ROLE '%s'".formatted(database.name(), userName));
    executeSql(root, "GRANT '%s' TO '%s'@'%%'".formatted(userName, userName));
    assertThat(executeSql(user, "SELECT sum(n) FROM secret")).containsExactly("42");

    executeSql(root, "REVOKE '%s' FROM %s".formatted(userName, userName));

    assertFailsWith(1142, () -> executeSql(user, "SELECT sum(n) FROM secret"));
  }

  @Test
  void aViewExposesOnlyItsOwnColumns() throws SQLException {
    executeSql(root, "GRANT SELECT_PRIV, ALTER_PRIV ON secret_view TO " + userName);

    assertThat(executeSql(user, "SELECT * FROM secret_view")).containsExactly("7");
    assertFailsWith(1142, () -> executeSql(user, "SELECT n FROM secret_view, secret"));
    assertFailsWith(1142, () -> executeSql(user, "ALTER VIEW secret_view AS SELECT * FROM secret"));
  }

  @Test
  void returnsAccountAsCurrentUser() throws SQLException {
    String sql = "SELECT current_user(), current_user, user()";

    assertThat(executeSql(root, sql)).containsExactly("'root'@'%'|'root'@'%'|'root'@'127.0.0.1'");
    assertThat(executeSql(user, sql))
        .containsExactly("'%1$s'@'%%'|'%1$s'@'%%'|'%1$s'@'127.0.0.1'".formatted(userName));
  }

  @Test
  void aUserCannotGainPrivileges() throws SQLException {
    executeSql(root, "GRANT GRANT_PRIV ON *.* TO " + userName);
    executeSql(root, "GRANT ALTER_PRIV, CREATE_PRIV, LOAD_PRIV ON * TO " + userName);

    assertThat(
            List.of(
                "GRANT SELECT_PRIV ON secret TO " + userName,
                "GRANT 'admin' TO " + userName,
                "CREATE USER accomplice DEFAULT ROLE 'admin'",
                "SET PASSWORD FOR root = PASSWORD('')",
                "ALTER TABLE open REPLACE WITH TABLE secret",
                "INSERT INTO open SELECT * FROM secret",
                "UPDATE secret SET n = n WHERE n = 42"))
        .allSatisfy(sql -> assertFailsWith(1142, () -> executeSql(user, sql)));
  }

  @Test
  void grantsAndRevokesTheBuiltInRole() throws SQLException {
    executeSql(root, "GRANT 'admin' TO " + userName);
    assertThat(executeSql(user, "SHOW BACKENDS")).isNotEmpty();

    executeSql(root, "REVOKE 'admin' FROM " + userName);
    assertThatThrownBy(() -> executeSql(user, "SHOW BACKENDS")).hasMessageContaining("ADMIN_PRIV");
  }

  /** Compares the two lists with the grammar, so that a new statement cannot be overlooked. */
  private static Set<Class<?>> findUntestedStatementKinds() {
    Set<Class<?>> kinds =
        Stream.of(SqlParser.class.getDeclaredClasses())
            .filter(
                type ->
                    (type.getSimpleName() + type.getSuperclass().getSimpleName())
                        .matches(".*(Statement|Listing)Context.*"))
            .collect(Collectors.toCollection(HashSet::new));
    kinds.remove(SqlParser.UnsupportedStatementContext.class);
    SqlTextParser parser = new SqlTextParser();
    Stream.concat(GUARDED_STATEMENTS.stream(), UNGUARDED_STATEMENTS.stream())
        .map(SqlText::tokenize)
        .filter(text -> !text.isQuery())
        .flatMap(
            text ->
                Trees.getDescendants(parser.parse(text, SqlParser::standaloneStatement)).stream())
        .forEach(node -> kinds.removeIf(kind -> kind.isInstance(node)));
    return kinds;
  }
}
