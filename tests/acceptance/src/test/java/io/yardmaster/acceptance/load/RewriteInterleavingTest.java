package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A rewrite starts and switches between any two steps of each kind of load. */
class RewriteInterleavingTest {
  private static final String BUCKETS = "DISTRIBUTED BY HASH (id) BUCKETS 5";
  private static final String COLUMNS =
      "MODIFY COLUMN id VARCHAR(12), MODIFY COLUMN amount SMALLINT, ADD COLUMN region INT KEY DEFAULT '7' FIRST";

  enum Position {
    BEFORE_LOAD,
    WITHIN_BODY,
    BETWEEN_PHASES,
    AFTER_LOAD
  }

  enum LoadKind {
    GROUPED(40, false),
    STREAMED(LoadDatabase.STREAMED_ROW_COUNT, false),
    JOURNALED(40, true),
    LOGGED(20_000, true),
    STAGED(LoadDatabase.STREAMED_ROW_COUNT, true);

    final int headRowCount;
    final boolean isTwoPhase;

    LoadKind(int headRowCount, boolean isTwoPhase) {
      this.headRowCount = headRowCount;
      this.isTwoPhase = isTwoPhase;
    }
  }

  private final LoadDatabase database = new LoadDatabase();
  private final RewrittenTable table = new RewrittenTable(database);

  static Stream<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (LoadKind kind : LoadKind.values()) {
      for (Position start : Position.values()) {
        for (Position end : Position.values()) {
          boolean overlapsLoad =
              start != Position.AFTER_LOAD
                  && end != Position.BEFORE_LOAD
                  && start.compareTo(end) <= 0;
          if (overlapsLoad
              && (kind.isTwoPhase
                  || (start != Position.BETWEEN_PHASES && end != Position.BETWEEN_PHASES))) {
            cases.add(Arguments.of(kind, start, end, BUCKETS));
            cases.add(Arguments.of(kind, start, end, COLUMNS));
          }
        }
      }
    }
    return cases.stream();
  }

  static Stream<Arguments> listCasesWithSwitchInLoad() {
    return listCases()
        .filter(
            arguments ->
                arguments.get()[1] == Position.BEFORE_LOAD
                    && arguments.get()[2] != Position.AFTER_LOAD
                    && arguments.get()[3].equals(COLUMNS));
  }

  @ParameterizedTest
  @MethodSource("listCasesWithSwitchInLoad")
  void loadOutlivesTheSwitch(LoadKind kind, Position start, Position end, String change)
      throws IOException {
    loadTakesEffectOnce(kind, start, end, change);
  }

  @Tag("long")
  @ParameterizedTest
  @MethodSource("listCases")
  void loadTakesEffectOnce(LoadKind kind, Position start, Position end, String change)
      throws IOException {
    database.executeSql(
        """
        CREATE TABLE $db.t (id INT, day INT NOT NULL, amount BIGINT) DUPLICATE KEY (id, day)
        PARTITION BY LIST (day) (PARTITION p0 VALUES IN (0), PARTITION p1 VALUES IN (1))
        DISTRIBUTED BY HASH (id) BUCKETS 3
        """);
    int headEnd = 10 + kind.headRowCount;
    int rowCount = headEnd + 10;
    database.loadRows("t", createLines(0, 10), "label:earlier");
    Consumer<Position> advance =
        position -> {
          if (position == start) {
            table.startWithoutSwitch(change);
          }
          if (position == end) {
            table.allowSwitch();
            if (kind == LoadKind.STAGED && position == Position.BETWEEN_PHASES) {
              table.waitForMessage("the staged load with label=open");
            } else if (kind.headRowCount == LoadDatabase.STREAMED_ROW_COUNT
                && start == Position.WITHIN_BODY
                && position == start) {
              table.waitForMessage("a large load");
            } else {
              table.waitUntilFinished();
            }
          }
        };

    advance.accept(Position.BEFORE_LOAD);
    JsonNode reply =
        database.sendLoadAroundActions(
            "t",
            List.of(createLines(10, headEnd), createLines(headEnd, rowCount)),
            List.of(() -> advance.accept(Position.WITHIN_BODY)),
            "column_separator:,",
            "columns:id,day,amount",
            "label:open",
            "two_phase_commit:" + kind.isTwoPhase);
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    if (kind.isTwoPhase) {
      advance.accept(Position.BETWEEN_PHASES);
      database.commitLabel("open");
    }
    advance.accept(Position.AFTER_LOAD);
    table.waitUntilFinished();

    long amountSum = IntStream.range(0, rowCount).mapToLong(id -> id % 1000).sum();
    assertThat(
            database.executeSql(
                "SELECT count(*), sum(CAST(id AS BIGINT)), sum(amount), sum(day) FROM $db.t"))
        .containsExactly(
            "[%d, %d, %d, %d]"
                .formatted(
                    rowCount, (long) rowCount * (rowCount - 1) / 2, amountSum, rowCount / 2));
    // Each of these reads only the bucket that the row must be in.
    for (int id : List.of(3, 12, headEnd - 1, headEnd + 4)) {
      assertThat(database.executeSql("SELECT amount FROM $db.t WHERE id = '%d'".formatted(id)))
          .containsExactly("[%d]".formatted(id % 1000));
    }
    for (String label : List.of("earlier", "open")) {
      JsonNode retry = database.sendLoad("t", "1,1,1", "columns:id,day,amount", "label:" + label);
      assertThat(retry.path("ExistingJobStatus").asText()).as("%s", retry).isEqualTo("FINISHED");
      assertThat(retry.toString()).doesNotContain("removed");
    }
    database.executeSql("DROP DATABASE $db FORCE");
  }

  private static String createLines(int firstId, int endId) {
    return IntStream.range(firstId, endId)
        .mapToObj(id -> id + "," + id % 2 + "," + id % 1000 + "\n")
        .collect(Collectors.joining());
  }
}
