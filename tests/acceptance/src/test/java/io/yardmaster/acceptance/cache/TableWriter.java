package io.yardmaster.acceptance.cache;

import static io.yardmaster.acceptance.cache.GeneratedTable.DATABASE;
import static io.yardmaster.acceptance.cache.GeneratedTable.KEY_COUNT;
import static io.yardmaster.acceptance.cache.ValueColumn.chooseAlternative;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Applies random writes and DDL to {@code table}. A refusal throws {@link ClusterException}. */
record TableWriter(GeneratedTable table, CoordinatorClient client, RandomGenerator random) {
  private static final ImmutableList<ValueColumn> ALL_COLUMNS =
      ImmutableList.copyOf(ValueColumn.values());

  /** On a table without a unique key, the kinds that require one are plain loads. */
  enum Write {
    LOAD,
    LARGE_LOAD,
    TWO_PHASE_LOAD,
    INSERT_VALUES,
    INSERT_SELECT,
    DELETE_BY_KEY,
    DELETE_BY_VALUE,
    PARTIAL_UPDATE,
    DELETE_LOAD,
    UPDATE
  }

  enum Ddl {
    REPLACE_COLUMN,
    EXCHANGE_COLUMN_NAMES,
    TRUNCATE_PARTITION,
    RECOVER_PARTITION,
    RECOVER_TABLE,
    OVERWRITE,
    SWAP_TABLE;

    boolean replacesPartitions() {
      return this == TRUNCATE_PARTITION || this == OVERWRITE;
    }
  }

  void createTable() {
    executeSql(table.formatCreateStatement(""), table.formatCreateStatement("_spare"));
    applyWrite(Write.LARGE_LOAD);
    executeSql("INSERT INTO $table_spare SELECT * FROM $table WHERE hub > 0");
  }

  void applyWrite(Write write) {
    int rowCount = random.nextInt(1, 60);
    int id = random.nextInt(random.nextBoolean() ? 30 : KEY_COUNT);
    String condition =
        "hub = %s AND status = '%s'"
            .formatted(
                ValueColumn.HUB.generateValue(random), ValueColumn.STATUS.generateValue(random));
    switch (isSupported(write) ? write : Write.LOAD) {
      case LOAD -> loadRows(rowCount, ALL_COLUMNS, Map.of());
      case LARGE_LOAD -> loadRows(KEY_COUNT, ALL_COLUMNS, Map.of());
      case TWO_PHASE_LOAD -> loadInTwoPhases(() -> applyWrite(Write.LOAD));
      case INSERT_VALUES ->
          executeSql("INSERT INTO $table ($columns) VALUES " + generateTuples(rowCount));
      case INSERT_SELECT ->
          executeSql(
              "INSERT INTO $table ($columns) SELECT id + 1, ts, hub, weight, price, -ratio, status, seen, epoch, stops FROM $table WHERE id < 30 AND "
                  + condition);
      case DELETE_BY_KEY ->
          executeSql(
              "DELETE FROM $table WHERE "
                  + chooseAlternative(
                      random,
                      "id IS NULL|id >= %1$d|id < %1$d|id IN (%1$d, 7)|id NOT IN (%1$d) AND ts < '%2$s'"
                          .formatted(id, ValueColumn.SEEN.generateValue(random))));
      case DELETE_BY_VALUE ->
          executeSql(
              "DELETE FROM $table WHERE "
                  + chooseAlternative(random, condition + "|weight < -200|stops IS NULL"));
      case PARTIAL_UPDATE ->
          loadRows(
              rowCount,
              ALL_COLUMNS.stream()
                  .filter(column -> column == ValueColumn.EPOCH || random.nextBoolean())
                  .toList(),
              Map.of("partial_columns", "true"));
      case DELETE_LOAD -> loadRows(rowCount, ALL_COLUMNS, Map.of("merge_type", "DELETE"));
      case UPDATE ->
          executeSql("UPDATE $table SET weight = weight + 100, hub = stops WHERE " + condition);
    }
  }

  void applyDdl(Ddl ddl) {
    switch (ddl) {
      case REPLACE_COLUMN -> {
        executeSql("ALTER TABLE $table DROP COLUMN stops");
        executeSql(
            "ALTER TABLE $table ADD COLUMN %s DEFAULT '%d'"
                .formatted(table.definitions().get(ValueColumn.STOPS), random.nextInt(5)));
      }
      case EXCHANGE_COLUMN_NAMES ->
          loadInTwoPhases(
              () ->
                  executeSql(
                      "ALTER TABLE $table RENAME COLUMN hub old_hub",
                      "ALTER TABLE $table RENAME COLUMN stops hub",
                      "ALTER TABLE $table RENAME COLUMN old_hub stops"));
      case TRUNCATE_PARTITION -> executeSql("TRUNCATE TABLE $table PARTITION (p0)");
      case RECOVER_PARTITION ->
          executeSql("ALTER TABLE $table DROP PARTITION p1", "RECOVER PARTITION p1 FROM $table");
      case RECOVER_TABLE -> executeSql("DROP TABLE $table", "RECOVER TABLE $table");
      case OVERWRITE ->
          executeSql("INSERT OVERWRITE TABLE $table SELECT * FROM $table WHERE hub <> 1");
      case SWAP_TABLE ->
          executeSql(
              "ALTER TABLE $table REPLACE WITH TABLE %s_spare PROPERTIES ('swap' = 'true', 'discard_concurrent_loads' = 'true')"
                  .formatted(table.name()));
    }
  }

  private boolean isSupported(Write write) {
    return switch (write) {
      case PARTIAL_UPDATE, DELETE_LOAD, UPDATE -> table.isUnique();
      case DELETE_BY_VALUE -> table.model() != GeneratedTable.Model.AGGREGATE;
      default -> true;
    };
  }

  private void loadInTwoPhases(Runnable actionBetweenPhases) {
    long txnId =
        loadRows(40, ALL_COLUMNS, Map.of("two_phase_commit", "true")).path("TxnId").asLong();
    actionBetweenPhases.run();
    JsonNode reply =
        client.finishTwoPhaseLoad(
            DATABASE, txnId, chooseAlternative(random, "commit|commit|commit|abort"));
    checkSuccess(reply, "status");
  }

  @CanIgnoreReturnValue
  private JsonNode loadRows(int rowCount, List<ValueColumn> columns, Map<String, String> options) {
    Map<String, String> headers = new HashMap<>(options);
    headers.put("column_separator", ",");
    headers.put("columns", formatColumnNames(columns));
    JsonNode reply =
        client.sendStreamLoad(
            DATABASE, table.name(), headers, table.generateRows(rowCount, columns, random));
    checkSuccess(reply, "Status");
    return reply;
  }

  private String generateTuples(int rowCount) {
    return table
        .generateRows(rowCount, ALL_COLUMNS, random)
        .lines()
        .map(row -> "('" + row.replace(",", "','") + "')")
        .collect(joining(","))
        .replace("'" + GeneratedTable.NULL_FIELD + "'", "NULL");
  }

  private void executeSql(String... statements) {
    for (String sql : statements) {
      client.executeSql(
          sql.replace("$table", table.getQualifiedName())
              .replace("$columns", formatColumnNames(ALL_COLUMNS)));
    }
  }

  private static String formatColumnNames(List<ValueColumn> columns) {
    return columns.stream().map(ValueColumn::getName).collect(joining(",", "id,ts,", ""));
  }

  private static void checkSuccess(JsonNode reply, String statusField) {
    if (!reply.path(statusField).asText().equals("Success")) {
      throw new ClusterException("The load failed with reply=" + reply);
    }
  }
}
