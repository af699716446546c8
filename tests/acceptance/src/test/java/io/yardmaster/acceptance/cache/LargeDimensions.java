package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.GeneratedTable.DATABASE;
import static io.yardmaster.acceptance.cache.ValueColumn.chooseAlternative;

import io.yardmaster.cli.cluster.CoordinatorClient;
import java.util.random.RandomGenerator;

/**
 * Two dimension tables with unique keys, too large to be joined as constants. Their ids include the
 * small values of {@link ValueColumn#WEIGHT}.
 */
record LargeDimensions(CoordinatorClient client, RandomGenerator random) {
  private static final String NAMES = "unique_owners|aggregate_owners";
  private static final int ROW_COUNT = 21_000;

  static String chooseTable(RandomGenerator random) {
    return DATABASE + "." + chooseAlternative(random, NAMES);
  }

  void createTables() {
    createTable("unique_owners", "UNIQUE", "", "");
    createTable("aggregate_owners", "AGGREGATE", "REPLACE", "SUM");
  }

  /** Changes, adds and deletes rows that facts refer to. */
  void writeTables() {
    for (int write = 0; write < 6; write++) {
      int firstId = random.nextInt(-300, 300);
      String range = "owner_id >= %d AND owner_id < %d".formatted(firstId, firstId + 40);
      executeSql(
          switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM %s WHERE %s".formatted(chooseTable(random), range);
            case 1 ->
                "UPDATE %s.unique_owners SET tier = tier + 1 WHERE %s".formatted(DATABASE, range);
            default -> formatInsert(chooseTable(random), firstId, random.nextInt(1, 150));
          });
    }
  }

  /** Replaces a column or the partitions of a table. */
  void applyDdl() {
    String table = DATABASE + ".unique_owners";
    switch (random.nextInt(3)) {
      case 0 -> {
        executeSql("ALTER TABLE %s DROP COLUMN tier".formatted(table));
        executeSql(
            "ALTER TABLE %s ADD COLUMN tier BIGINT DEFAULT '%d'"
                .formatted(table, random.nextInt(3)));
      }
      case 1 -> executeSql("TRUNCATE TABLE %s PARTITION (negative)".formatted(table));
      default ->
          executeSql(
              "INSERT OVERWRITE TABLE %1$s SELECT owner_id, upper(segment), tier FROM %1$s"
                  .formatted(table));
    }
  }

  private void createTable(
      String name, String model, String segmentAggregation, String tierAggregation) {
    executeSql(
        """
        CREATE TABLE %s.%s (owner_id BIGINT, segment VARCHAR(8) %s, tier BIGINT %s) %s KEY (owner_id)
        PARTITION BY RANGE (owner_id) (PARTITION negative VALUES LESS THAN ('0'), PARTITION other VALUES LESS THAN (MAXVALUE))
        DISTRIBUTED BY HASH (owner_id) BUCKETS 2
        """
            .formatted(DATABASE, name, segmentAggregation, tierAggregation, model));
    executeSql(formatInsert(DATABASE + "." + name, -250, ROW_COUNT));
  }

  private String formatInsert(String table, int firstId, int rowCount) {
    return """
    INSERT INTO %s (owner_id, segment, tier)
    SELECT nullif(number + %d, 7), elt((number + %d) %% 4, 'food', 'Food', ''), number %% 3 FROM numbers("number" = "%d")
    """
        .formatted(table, firstId, random.nextInt(4), rowCount);
  }

  private void executeSql(String sql) {
    client.executeSql(sql);
  }
}
