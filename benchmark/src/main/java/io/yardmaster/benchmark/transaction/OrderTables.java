package io.yardmaster.benchmark.transaction;

import java.util.List;
import java.util.stream.Stream;

/**
 * The SQL of {@link TransactionTraffic}. Each writer commits its orders 1, 2, 3 and so on, one at a
 * time, so any correct snapshot has the first n of them in all three tables.
 */
final class OrderTables {
  /** Each row has a writer, followed by columns that must all equal its n. */
  static final List<String> QUERIES =
      List.of(
          "SELECT writer, count(*), max(id) FROM orders GROUP BY writer",
          "SELECT writer, count(*) / 2, sum(quantity) / 3, max(id) FROM items GROUP BY writer",
          "SELECT writer, sum(order_count) FROM totals GROUP BY writer",
          "SELECT i.writer, count(*) / 2, count(o.id) / 2 FROM items i LEFT JOIN orders o ON o.writer = i.writer AND o.id = i.id GROUP BY i.writer",
          "SELECT o.writer, max(o.id), coalesce(sum(i.quantity), 0) / 3 FROM orders o LEFT JOIN items i ON o.writer = i.writer AND o.id = i.id GROUP BY o.writer",
          "SELECT i.writer, count(*) / 2, max(t.order_count) FROM items i JOIN totals t ON t.writer = i.writer GROUP BY i.writer",
          "SELECT writer, sum(a), sum(b) FROM (SELECT writer, 1 a, 0 b FROM orders UNION ALL SELECT writer, 0, order_count FROM totals) u GROUP BY writer");

  private OrderTables() {}

  static List<String> formatCreateStatements(String database) {
    return Stream.of(
            "orders (writer INT, id INT) UNIQUE KEY (writer, id) DISTRIBUTED BY HASH (id) BUCKETS 2",
            "items (writer INT, id INT, quantity INT) DUPLICATE KEY (writer, id) DISTRIBUTED BY HASH (id, quantity) BUCKETS 3",
            "totals (writer INT, order_count BIGINT SUM) AGGREGATE KEY (writer) DISTRIBUTED BY HASH (writer) BUCKETS 1")
        .map(definition -> "CREATE TABLE %s.%s".formatted(database, definition))
        .toList();
  }

  /** Returns the statements of one transaction, without its COMMIT. */
  static List<String> formatOrder(int writer, long id) {
    return List.of(
        "BEGIN WITH LABEL order_%d_%d".formatted(writer, id),
        "INSERT INTO items VALUES (%d, %d, 1)".formatted(writer, id),
        "INSERT INTO orders VALUES (%d, %d)".formatted(writer, id),
        "INSERT INTO totals VALUES (%d, 1)".formatted(writer),
        "INSERT INTO items VALUES (%d, %d, 2)".formatted(writer, id));
  }
}
