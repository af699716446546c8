package io.yardmaster.acceptance.load;

import static io.yardmaster.acceptance.load.LoadDatabase.STREAMED_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage nodes let a stored SUM wrap, so the load that would cause it must fail. */
class SumRangeTest {
  private static final String OUT_OF_RANGE = "SUM column total";

  private final LoadDatabase database = new LoadDatabase();

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "BIGINT; 9223372036854775807; 1",
        "BIGINT; -9223372036854775808; -1",
        "DECIMAL(38, 2); 999999999999999999999999999999999999.99; 0.01"
      })
  void sumReachesLimitOfItsTypeAndCannotPassIt(String type, BigDecimal limit, BigDecimal step) {
    createTable(type);

    assertThatThrownBy(
            () ->
                database.executeSql("INSERT INTO $db.t VALUES (1, %s), (1, %1$s)".formatted(limit)))
        .hasMessageContaining(OUT_OF_RANGE);
    database.loadRows("t", "1," + limit.subtract(step));
    database.loadRows("t", "1," + step + "\n2," + limit + "\n2,\\N");
    database.assertLoadFails(OUT_OF_RANGE, "t", "1," + step);
    database.assertLoadFails(OUT_OF_RANGE, "t", "2," + step, "two_phase_commit:true");

    assertThat(database.executeSql("SELECT total FROM $db.t"))
        .containsExactly("[" + limit + "]", "[" + limit + "]");
  }

  @Test
  void precommittedLoadCountsBeforeItsCommit() {
    createTable("BIGINT");
    database.loadRows("t", "1," + Long.MAX_VALUE, "two_phase_commit:true", "label:a");

    JsonNode reply = database.sendLoad("t", "1,1");
    database.commitLabel("a");

    assertThat(reply.path("Retryable").asBoolean()).as("%s", reply).isTrue();
    assertThat(database.executeSql("SELECT total FROM $db.t"))
        .containsExactly("[" + Long.MAX_VALUE + "]");
  }

  @Test
  void loadsThatFitSucceedBesidePrecommitsPastThePartitionsBound() {
    createTable("BIGINT");
    database.loadRows("t", "1,5000000000000000000\n3,5000000000000000000");
    database.loadRows("t", "1,2000000000000000000", "two_phase_commit:true", "label:a");

    database.loadRows("t", "1,1000000000000000000", "two_phase_commit:true", "label:b");
    database.loadRows("t", "1,1");
    database.loadRows("t", "2,2000000000000000000");
    JsonNode overflowReply = database.sendLoad("t", "1,2000000000000000000");
    database.commitLabel("a");
    database.commitLabel("b");

    assertThat(overflowReply.path("ErrorCode").asText()).isEqualTo("CONFLICT");
    assertThat(database.executeSql("SELECT total FROM $db.t WHERE id < 3 ORDER BY id"))
        .containsExactly("[8000000000000000001]", "[2000000000000000000]");
  }

  /** The large load has read its key before the INSERT. The sum wraps only with all three. */
  @ParameterizedTest
  @CsvSource({"1, Success", "1500000000000000000, Fail"})
  void largeLoadCountsPrecommitAndConcurrentLoad(long added, String expectedStatus) {
    createTable("BIGINT");
    database.loadRows("t", "1,6000000000000000000\n3,5000000000000000000");
    database.loadRows("t", "1,1000000000000000000", "two_phase_commit:true", "label:a");

    JsonNode reply =
        database.sendLoadAroundStatement(
            "INSERT INTO $db.t VALUES (1, %d)".formatted(added),
            "t",
            "1,1000000000000000000\n" + "2,1\n".repeat(STREAMED_ROW_COUNT));
    database.commitLabel("a");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo(expectedStatus);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE total < 0")).isEmpty();
  }

  /** The sizes are one lookup of a group, several lookups of buffered rows, and a stream. */
  @ParameterizedTest
  @ValueSource(ints = {200_000, 300_000, STREAMED_ROW_COUNT})
  void sumOverChunksOfLargeLoadIsChecked(int rowCount) {
    createTable("BIGINT");
    String largeRow = "1,5000000000000000000\n";
    String smallRows = "2,1\n".repeat(rowCount);

    database.assertLoadFails(OUT_OF_RANGE, "t", largeRow + smallRows + largeRow);
    database.loadRows("t", largeRow + "3,5000000000000000000");
    database.loadRows("t", smallRows);

    assertThat(database.executeSql("SELECT total FROM $db.t WHERE id = 2"))
        .containsExactly("[" + rowCount + "]");
  }

  @ParameterizedTest
  @CsvSource({"1, Success", "4000000000000000000, Fail"})
  void largeLoadConflictsOnlyWithLoadsThatCouldMakeItOverflow(long added, String expectedStatus) {
    createTable("BIGINT");
    database.loadRows("t", "1,5000000000000000000\n3,5000000000000000000");

    JsonNode reply =
        database.sendLoadAroundStatement(
            "INSERT INTO $db.t VALUES (1, %d)".formatted(added),
            "t",
            "1,1000000000000000000\n" + "2,1\n".repeat(STREAMED_ROW_COUNT));

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo(expectedStatus);
    assertThat(database.executeSql("SELECT id FROM $db.t WHERE total < 0")).isEmpty();
  }

  @Test
  void concurrentLoadsFailOnlyIfTheirOwnRowsOverflow() {
    createTable("BIGINT");

    List<String> statuses =
        IntStream.range(0, 16)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    16,
                    index ->
                        database
                            .sendLoad("t", index % 2 + ",2000000000000000000")
                            .path("Status")
                            .asText()))
            .toList();

    assertThat(statuses).filteredOn("Success"::equals).hasSize(8);
    assertThat(database.executeSql("SELECT total FROM $db.t"))
        .containsOnly("[8000000000000000000]");
  }

  private void createTable(String type) {
    database.executeSql(
        "CREATE TABLE $db.t (id INT, total %s SUM) AGGREGATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2"
            .formatted(type));
  }
}
