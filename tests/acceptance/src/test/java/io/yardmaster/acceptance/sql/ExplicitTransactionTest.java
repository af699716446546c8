package io.yardmaster.acceptance.sql;

import static io.yardmaster.acceptance.sql.TestDatabase.assertFailsWith;
import static io.yardmaster.acceptance.sql.TestDatabase.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The INSERTs between BEGIN and COMMIT take effect together, once, or not at all. */
class ExplicitTransactionTest {
  private static final String COUNTS =
      "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM items)";

  private final TestDatabase database = TestDatabase.create();
  @AutoClose private final Connection writer = database.openConnection(0);
  @AutoClose private final Connection reader = database.openConnection(1);

  ExplicitTransactionTest() throws SQLException {
    execute(
        "CREATE TABLE orders (id INT NOT NULL, state INT, note STRING) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2",
        """
        CREATE TABLE items (id INT NOT NULL, code STRING, INDEX i (code)) DUPLICATE KEY(id)
        PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (1000000)) DISTRIBUTED BY HASH(id) BUCKETS 3
        """);
  }

  @Test
  void showsAllTablesAtTheCommit() throws SQLException {
    beginOrder("BEGIN", 1);
    execute("INSERT INTO orders (id, state) VALUES (1, 2), (2, 2)");
    assertThat(executeSql(reader, COUNTS)).containsExactly("0|0");

    execute("COMMIT");

    assertThat(executeSql(reader, "SELECT id, state FROM orders ORDER BY 1"))
        .containsExactly("1|2", "2|2");
    assertThat(executeSql(reader, "SELECT id FROM items WHERE code = 'b1'")).containsExactly("1");
  }

  @Test
  void rollbackAndResetDiscardTheRows() throws SQLException {
    beginOrder("START TRANSACTION", 1);
    execute("ROLLBACK", "COMMIT");
    beginOrder("BEGIN", 2);
    writer.unwrap(JdbcConnection.class).resetServerState();
    execute("COMMIT");

    assertThat(executeSql(reader, COUNTS)).containsExactly("0|0");
  }

  @Test
  void labelTakesEffectOnce() throws SQLException {
    beginOrder("BEGIN WITH LABEL first", 1);
    execute("COMMIT");
    beginOrder("BEGIN WITH LABEL first", 1);

    assertThatThrownBy(() -> execute("COMMIT"))
        .hasMessageContaining("[first] has already been used");
    assertThatThrownBy(() -> execute("INSERT INTO items WITH LABEL first VALUES (3, 'c')"))
        .hasMessageContaining("[first] has already been used");
    assertThat(executeSql(reader, COUNTS)).containsExactly("1|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "orders | rows in 'orders' were or may have been removed",
        "items | rows in 'items' were or may have been removed",
        "orders items | CLEAN LABEL `first`"
      })
  void repetitionSaysWhichTablesHaveLostTheRows(String truncatedTables, String expectedMessage)
      throws SQLException {
    beginOrder("BEGIN WITH LABEL first", 1);
    execute("COMMIT");
    for (String table : truncatedTables.split(" ", -1)) {
      execute("TRUNCATE TABLE " + table);
    }
    beginOrder("BEGIN WITH LABEL first", 1);

    assertThatThrownBy(() -> execute("COMMIT")).hasMessageContaining(expectedMessage);
  }

  @Test
  void showTransactionNamesEachRemainingTable() throws SQLException {
    String listing = "SHOW TRANSACTION WHERE label = 'first'";
    beginOrder("BEGIN WITH LABEL first", 1);
    execute("COMMIT");

    assertThat(executeSql(reader, listing)).singleElement(STRING).contains("|first|items,orders|");
    execute("DROP TABLE orders");
    assertThat(executeSql(reader, listing)).singleElement(STRING).contains("|first|items|");
  }

  @Test
  void labelOfOneTableDoesNotAnswerForAnother() throws SQLException {
    execute("INSERT INTO orders WITH LABEL first VALUES (1, 1, 'new')");
    beginOrder("BEGIN WITH LABEL first", 1);

    assertThatThrownBy(() -> execute("COMMIT"))
        .hasMessageContaining("Nothing was loaded into table 'items': label=first");
  }

  @Test
  void singleTableKeepsItsLabelAndOrder() throws SQLException {
    execute(
        "BEGIN WITH LABEL single",
        "INSERT INTO orders VALUES (1, 1, 'a')",
        "INSERT INTO orders (id, state) VALUES (1, 2)",
        "COMMIT");

    assertThat(executeSql(reader, "SELECT * FROM orders")).containsExactly("1|2|NULL");
    assertThat(executeSql(reader, "SHOW TRANSACTION WHERE label = 'single'")).hasSize(1);
  }

  @Test
  void failedStatementAddsNoRowAndKeepsTheEarlierOnes() throws SQLException {
    createSource();
    beginOrder("BEGIN", 1);

    assertThatThrownBy(
            () ->
                execute(
                    "INSERT INTO items SELECT if(n = 99999, 1000000, n), repeat('x', 40) FROM source ORDER BY n"))
        .hasMessageContaining("no partition");
    execute("COMMIT");

    assertThat(executeSql(reader, COUNTS)).containsExactly("1|2");
  }

  @Test
  void keepsTheOrderOfRowsThatExceedMemory() throws SQLException {
    createSource();
    execute(
        "BEGIN",
        "INSERT INTO orders VALUES (1, -1, 'first'), (-1, -1, 'first')",
        "INSERT INTO orders SELECT n, 1, repeat('x', 500) FROM source",
        "INSERT INTO items SELECT n, n FROM source",
        "INSERT INTO orders VALUES (2, 7, 'last')",
        "COMMIT");

    assertThat(executeSql(reader, "SELECT state, count(*) FROM orders GROUP BY 1 ORDER BY 1"))
        .containsExactly("-1|1", "1|99999", "7|1");
    assertThat(executeSql(reader, COUNTS)).containsExactly("100001|100000");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "UPDATE orders SET state = 1 WHERE id = 1 | UPDATE is not supported",
        "DELETE FROM items WHERE id = 1 | DELETE is not supported",
        "TRUNCATE TABLE items | TRUNCATE is not supported",
        "INSERT OVERWRITE TABLE items VALUES (1, 'a') | INSERT OVERWRITE",
        "INSERT INTO items WITH LABEL a VALUES (1, 'a') | BEGIN WITH LABEL",
        "SELECT * FROM orders | has written",
        "INSERT INTO items SELECT id, note FROM orders | has written",
        "BEGIN | COMMIT or ROLLBACK first",
        "LOCK TABLES items WRITE | COMMIT or ROLLBACK first",
        "INSERT /*+ SET_VAR(enable_unique_key_partial_update = true) */ INTO orders (id, state) VALUES (1, 1) | other columns",
      })
  void refusesStatementThatCannotJoin(String sql, String expectedMessage) throws SQLException {
    beginOrder("BEGIN", 1);

    assertThatThrownBy(() -> execute(sql)).hasMessageContaining(expectedMessage);

    execute("COMMIT");
    assertThat(executeSql(reader, COUNTS)).containsExactly("1|2");
  }

  @Test
  void refusesWritesOfReadOnlyTransactionAndSecondDatabase() throws SQLException {
    TestDatabase other = TestDatabase.create();
    execute("CREATE TABLE %s.t LIKE orders".formatted(other.name()), "START TRANSACTION READ ONLY");
    assertThatThrownBy(() -> execute("INSERT INTO items VALUES (1, 'a')"))
        .hasMessageContaining("READ ONLY");
    execute("COMMIT");

    beginOrder("BEGIN", 1);
    assertFailsWith(
        1235, () -> execute("INSERT INTO %s.t (id) VALUES (1)".formatted(other.name())));
  }

  @ParameterizedTest
  @CsvSource({
    "TRUNCATE TABLE items",
    "DROP TABLE items",
    "ALTER TABLE items REPLACE WITH TABLE copy PROPERTIES ('swap' = 'false')"
  })
  void removalOfOneTableFailsTheWholeTransaction(String sql) throws SQLException {
    execute("CREATE TABLE copy LIKE items", "INSERT INTO items VALUES (9, 'a')");
    execute("INSERT INTO copy SELECT * FROM items");
    beginOrder("BEGIN", 1);
    executeSql(reader, sql);

    assertThatThrownBy(() -> execute("COMMIT")).isInstanceOf(SQLException.class);

    assertThat(executeSql(writer, "SELECT count(*) FROM orders")).containsExactly("0");
  }

  @Test
  void sumThatWouldWrapFailsTheWholeTransaction() throws SQLException {
    execute(
        "CREATE TABLE totals (id INT, total BIGINT SUM) AGGREGATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1",
        "INSERT INTO totals VALUES (1, 9000000000000000000)");
    beginOrder("BEGIN", 1);
    execute("INSERT INTO totals VALUES (2, 9000000000000000000)", "COMMIT");
    beginOrder("BEGIN", 2);
    String addition = "INSERT INTO totals VALUES (1, 200000000000000000)";
    execute(addition, addition);

    assertThatThrownBy(() -> execute("COMMIT")).hasMessageContaining("total");

    assertThat(executeSql(reader, COUNTS)).containsExactly("1|2");
    assertThat(executeSql(reader, "SELECT total FROM totals"))
        .containsExactly("9000000000000000000", "9000000000000000000");
  }

  @Test
  void concurrentTransactionsShareVersionsAndNoQuerySeesAPart() throws Exception {
    int writerCount = 16;
    int orderCount = 12;
    List<Future<?>> writers = new ArrayList<>();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < writerCount; index++) {
        int writerIndex = index;
        writers.add(executor.submit(() -> writeOrders(writerIndex, orderCount)));
      }
      while (!writers.stream().allMatch(Future::isDone)) {
        String[] counts = executeSql(reader, COUNTS).getFirst().split("\\|", -1);
        assertThat(Long.parseLong(counts[1])).isEqualTo(2 * Long.parseLong(counts[0]));
      }
    }
    for (Future<?> result : writers) {
      result.get();
    }

    int expectedCount = writerCount * orderCount - writerCount / 2;
    assertThat(executeSql(reader, COUNTS)).containsExactly(expectedCount + "|" + 2 * expectedCount);
    Set<String> txnIds = new HashSet<>();
    for (int index = 0; index < writerCount; index++) {
      String sql = "SHOW TRANSACTION WHERE label = 'order_%d'".formatted(100 * index + 5);
      txnIds.add(executeSql(reader, sql).getFirst().split("\\|", -1)[0]);
    }
    assertThat(txnIds).hasSizeLessThan(writerCount);
  }

  /** Two writers start with the same order, so a shared commit is refused for one of its labels. */
  private Void writeOrders(int writerIndex, int orderCount) throws SQLException {
    try (Connection connection = database.openConnection(0)) {
      for (int index = 0; index < orderCount; index++) {
        int id = index == 0 ? 100 * (writerIndex / 2) : 100 * writerIndex + index;
        beginOrder(connection, "BEGIN WITH LABEL order_" + id, id);
        try {
          executeSql(connection, "COMMIT");
        } catch (SQLException e) {
          assertThat(index).isZero();
          assertThat(e.getMessage()).contains("has already been used");
        }
      }
    }
    return null;
  }

  private void beginOrder(String begin, int id) throws SQLException {
    beginOrder(writer, begin, id);
  }

  private static void beginOrder(Connection connection, String begin, int id) throws SQLException {
    executeSql(connection, begin);
    executeSql(connection, "INSERT INTO orders VALUES (%d, 1, 'new')".formatted(id));
    executeSql(
        connection, "INSERT INTO items VALUES (%1$d, 'a%1$d'), (%1$d, 'b%1$d')".formatted(id));
  }

  /** Creates the table {@code source}, with each {@code n} below 100,000. */
  private void createSource() throws SQLException {
    execute(
        "CREATE TABLE digits (n INT) DISTRIBUTED BY HASH(n) BUCKETS 1",
        "INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)",
        "CREATE TABLE source LIKE digits",
        """
        INSERT INTO source SELECT a.n + 10 * b.n + 100 * c.n + 1000 * d.n + 10000 * e.n
        FROM digits a, digits b, digits c, digits d, digits e
        """);
  }

  private void execute(String... statements) throws SQLException {
    for (String sql : statements) {
      executeSql(writer, sql);
    }
  }
}
