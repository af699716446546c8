package io.yardmaster.acceptance.issues;

import static io.yardmaster.acceptance.issues.IssueDatabase.ONE_BUCKET;
import static io.yardmaster.acceptance.issues.IssueDatabase.TIMEOUT;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/**
 * Compares random loads with a model, with DDL and DML between any two of their steps. Any request
 * may be refused. A confirmed load has its whole effect at its commit, in the table that then has
 * the name {@code live}.
 */
class WriteModelTest {
  private static final int PARTITION_COUNT = 2;
  private static final int KEY_COUNT = 3;
  private static final int STEP_COUNT = Integer.getInteger("yardmaster.stepCount", 120);
  private static final long FIRST_SEED = Long.getLong("yardmaster.seed", 1);
  private static final List<String> TABLES = List.of("live", "staging");

  /** {@code values} is by column id, and lacks the NULLs. */
  private record Row(int partition, int key, boolean isDeletion, Map<Integer, Integer> values) {
    int getId() {
      return partition * KEY_COUNT + key;
    }
  }

  private static final class OpenWrite {
    final String label;
    final boolean isPartial;
    final boolean isTwoPhase;
    final ChunkedRequest request;
    final List<Row> rows = new ArrayList<>();
    long precommitTxnId;

    OpenWrite(String label, boolean isPartial, boolean isTwoPhase, ChunkedRequest request) {
      this.label = label;
      this.isPartial = isPartial;
      this.isTwoPhase = isTwoPhase;
      this.request = request;
    }
  }

  /** Column 0 is NOT NULL, and partial updates write only column 1. DDL changes the others. */
  private final NavigableMap<Integer, String> namesByColumnId =
      new TreeMap<>(Map.of(0, "required", 1, "status"));

  private final List<OpenWrite> writes = new ArrayList<>();
  private final List<String> history = new ArrayList<>();
  private NavigableMap<Integer, Row> liveRows = new TreeMap<>();
  private NavigableMap<Integer, Row> stagingRows = new TreeMap<>();
  private IssueDatabase loads;
  private IssueDatabase statements;
  private Random random;
  private int nextId = 2;
  private int confirmedCount;

  @RepeatedTest(3)
  void tablesMatchModelAfterEachStep(RepetitionInfo repetition) throws IOException {
    long seed = FIRST_SEED + repetition.getCurrentRepetition() - 1;
    random = new Random(seed);
    loads =
        IssueDatabase.create(
            "CREATE TABLE live (p INT, k INT, required INT NOT NULL, status INT) UNIQUE KEY(p, k) PARTITION BY LIST(p) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))"
                + ONE_BUCKET,
            "CREATE TABLE staging LIKE live");
    statements = new IssueDatabase(TestCluster.getShared().getClient(1), loads.name());
    try {
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextInt(3) == 0) {
          runStatement();
        } else if (writes.isEmpty() || (writes.size() < 3 && random.nextInt(4) == 0)) {
          openWrite();
        } else {
          advanceWrite(writes.get(random.nextInt(writes.size())));
        }
        assertThat(List.of(readRows("live"), readRows("staging")))
            .as("seed=%d after%n%s", seed, String.join("\n", history))
            .containsExactly(formatRows(liveRows), formatRows(stagingRows));
      }
    } finally {
      writes.forEach(write -> write.request.close());
      statements.executeSql("DROP DATABASE $db FORCE");
    }
    assertThat(confirmedCount).as("confirmed loads of seed=%d", seed).isPositive();
  }

  private void openWrite() {
    String label = "write-" + nextId++;
    boolean isPartial = random.nextInt(3) == 0;
    boolean isTwoPhase = random.nextBoolean();
    List<String> headers =
        Lists.newArrayList("format:json", "label:" + label, "two_phase_commit:" + isTwoPhase);
    headers.addAll(
        isPartial
            ? List.of("partial_columns:true", "columns:p,k,status")
            : List.of("hidden_columns:__DORIS_DELETE_SIGN__"));
    OpenWrite write =
        new OpenWrite(
            label, isPartial, isTwoPhase, loads.openLoad("live", headers.toArray(String[]::new)));
    writes.add(write);
    history.add("open " + headers);
    sendRow(write);
    Polling.requireWithin(
        TIMEOUT,
        "the start of " + label,
        () -> loads.client().fetchLoadState(loads.name(), label).equals("PREPARE"));
  }

  private void sendRow(OpenWrite write) {
    Map<Integer, Integer> values = new TreeMap<>();
    for (int columnId : write.isPartial ? Set.of(1) : namesByColumnId.keySet()) {
      values.put(columnId, nextId++);
    }
    Row row =
        new Row(
            random.nextInt(PARTITION_COUNT),
            random.nextInt(KEY_COUNT),
            !write.isPartial && random.nextInt(6) == 0,
            values);
    ObjectNode json =
        JsonNodeFactory.instance.objectNode().put("p", row.partition()).put("k", row.key());
    values.forEach((columnId, value) -> json.put(namesByColumnId.get(columnId), value));
    if (!write.isPartial) {
      json.put("__DORIS_DELETE_SIGN__", row.isDeletion() ? 1 : 0);
    }
    write.rows.add(row);
    history.add(write.label + " sends " + json);
    write.request.sendChunk(json + "\n");
  }

  private void advanceWrite(OpenWrite write) throws IOException {
    boolean isConfirmed;
    JsonNode reply;
    if (write.precommitTxnId != 0) {
      reply = loads.commitLoad(write.precommitTxnId);
      isConfirmed = reply.path("state").asText().equals("VISIBLE");
    } else if (random.nextInt(3) == 0) {
      sendRow(write);
      return;
    } else {
      reply = new ObjectMapper().readTree(write.request.finishBody());
      write.request.close();
      assertThat(reply.path("Status").asText()).as("%s", reply).isIn("Success", "Fail");
      isConfirmed = reply.path("Status").asText().equals("Success");
      if (isConfirmed && write.isTwoPhase) {
        history.add(write.label + " is pre-committed");
        write.precommitTxnId = reply.path("TxnId").asLong();
        return;
      }
    }
    history.add(write.label + " ends with " + reply);
    writes.remove(write);
    if (isConfirmed) {
      confirmedCount++;
      write.rows.forEach(row -> applyRow(row, write.isPartial));
    }
  }

  private void applyRow(Row row, boolean isPartial) {
    if (row.isDeletion()) {
      liveRows.remove(row.getId());
    } else if (isPartial) {
      assertThat(liveRows)
          .as("a confirmed update of a new key, after%n%s", String.join("\n", history))
          .containsKey(row.getId());
      liveRows.get(row.getId()).values().putAll(row.values());
    } else {
      liveRows.put(row.getId(), row);
    }
  }

  private void runStatement() {
    int partition = random.nextInt(PARTITION_COUNT);
    int key = random.nextInt(KEY_COUNT);
    String force = random.nextInt(3) == 0 ? " FORCE" : "";
    Runnable clearPartition = () -> liveRows.values().removeIf(row -> row.partition() == partition);
    switch (random.nextInt(11)) {
      case 0 ->
          runSql(
              "ALTER TABLE live REPLACE WITH TABLE staging PROPERTIES ('discard_concurrent_loads' = 'true')",
              this::swapTables);
      case 1 -> swapByRenames();
      case 2 ->
          runSql(
              "TRUNCATE TABLE live PARTITION (p%d)%s".formatted(partition, force), clearPartition);
      case 3 ->
          runSql(
              "ALTER TABLE live DROP PARTITION p" + partition + force,
              () -> {
                clearPartition.run();
                statements.executeSql(
                    "ALTER TABLE live ADD PARTITION p%1$d VALUES IN (%1$d)".formatted(partition));
              });
      case 4 ->
          runSql(
              "ALTER TABLE live DROP PARTITION p" + partition,
              () -> statements.executeSql("RECOVER PARTITION p%d FROM live".formatted(partition)));
      case 5 -> runSql("DROP TABLE live", () -> statements.executeSql("RECOVER TABLE live"));
      case 6 ->
          runSql(
              "INSERT OVERWRITE TABLE live SELECT * FROM live WHERE k != " + key,
              () -> liveRows.values().removeIf(row -> row.key() == key));
      case 7 ->
          runSql(
              "DELETE FROM live WHERE k = " + key,
              () -> liveRows.values().removeIf(row -> row.key() == key));
      case 8 ->
          runSql(
              "UPDATE live SET required = 0 WHERE k = " + key,
              () ->
                  liveRows.values().stream()
                      .filter(row -> row.key() == key)
                      .forEach(row -> row.values().put(0, 0)));
      default -> changeColumn();
    }
  }

  private void swapByRenames() {
    runSql(
        "ALTER TABLE live RENAME spare",
        () -> {
          boolean isSwapped = statements.isAccepted("ALTER TABLE staging RENAME live");
          statements.executeSql("ALTER TABLE spare RENAME " + (isSwapped ? "staging" : "live"));
          if (isSwapped) {
            swapTables();
          }
        });
  }

  private void swapTables() {
    NavigableMap<Integer, Row> rows = liveRows;
    liveRows = stagingRows;
    stagingRows = rows;
  }

  /** Column DDL is never refused, and both tables get it. */
  private void changeColumn() {
    int columnId = namesByColumnId.lastKey();
    String newName = "c%08x".formatted(random.nextInt());
    String change;
    if (columnId == 1 || random.nextInt(3) == 0) {
      namesByColumnId.put(nextId++, newName);
      change = "ADD COLUMN %s INT".formatted(newName);
    } else if (random.nextBoolean()) {
      change = "RENAME COLUMN %s %s".formatted(namesByColumnId.put(columnId, newName), newName);
    } else {
      change = "DROP COLUMN " + namesByColumnId.remove(columnId);
    }
    history.add(change);
    TABLES.forEach(table -> statements.executeSql("ALTER TABLE %s %s".formatted(table, change)));
  }

  private void runSql(String sql, Runnable onSuccess) {
    List<String> errors = statements.trySql(sql);
    history.add(sql + " " + errors);
    if (errors.isEmpty()) {
      onSuccess.run();
    }
  }

  private List<String> readRows(String table) {
    return statements.executeSql("SELECT * FROM %s ORDER BY p, k".formatted(table));
  }

  private List<String> formatRows(NavigableMap<Integer, Row> rows) {
    return rows.values().stream()
        .map(
            row ->
                Stream.concat(
                        Stream.of(row.partition(), row.key()),
                        namesByColumnId.keySet().stream().map(row.values()::get))
                    .map(value -> Objects.toString(value))
                    .collect(joining("|")))
        .toList();
  }
}
