package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two-phase loads whose rows go to shared redo logs while their bodies arrive. */
class LoggedPrecommitTest {

  /** About 1 MiB in memory, which is several parts of a log. */
  private static final int ROW_COUNT = 60_000;

  private static final String TWO_PHASE = "two_phase_commit:true";

  private final LoadDatabase database = new LoadDatabase();

  @Test
  void commitsLoggedRowsOnAnyCoordinator() {
    int loadCount = 12;
    database.executeSql("CREATE TABLE $db.t (k INT, v INT) DISTRIBUTED BY HASH(k) BUCKETS 2");
    String name = database.getName();
    List<Long> txnIds =
        IntStream.range(0, loadCount)
            .mapToObj(load -> database.loadRows("t", formatRows(10_000, "%d," + load), TWO_PHASE))
            .map(reply -> reply.path("TxnId").asLong())
            .toList();

    double previousReadCount = countReads();

    List<String> states =
        IntStream.range(0, loadCount)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    loadCount,
                    index ->
                        TestCluster.getShared()
                            .getClient(index % 3)
                            .finishTwoPhaseLoad(name, txnIds.get(index), "commit")
                            .path("state")
                            .asText()))
            .toList();

    assertThat(states).containsOnly("VISIBLE");
    assertThat(database.executeSql("SELECT count(*), count(DISTINCT k, v) FROM $db.t"))
        .containsExactly("[120000, 120000]");
    assertThat(countReads() - previousReadCount).isGreaterThanOrEqualTo(loadCount);
  }

  /** The larger load outgrows the log, and is staged. */
  @ParameterizedTest
  @ValueSource(ints = {ROW_COUNT, LoadDatabase.STREAMED_ROW_COUNT})
  void keepsTheOrderOfRows(int rowCount) throws IOException {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 2");

    // A chunked body has no length, so its first rows are logged in any case.
    database.sendLoadInTwoParts(
        "t",
        "-1\t1\n-2\t1\n" + formatRows(ROW_COUNT, "%d\t1"),
        List.of(),
        formatRows(rowCount, "%d\t2") + "-1\t2\n",
        TWO_PHASE,
        "label:ordered");
    assertThat(database.executeSql("SELECT count(*) FROM $db.t")).containsExactly("[0]");
    database.commitLabel("ordered");

    assertThat(database.executeSql("SELECT v, count(*) FROM $db.t GROUP BY v ORDER BY v"))
        .containsExactly("[1, 1]", "[2, %d]".formatted(rowCount + 1));
  }

  @Test
  void givesLoggedRowsTheDefaultOfAnAddedColumn() throws IOException {
    database.executeSql("CREATE TABLE $db.t (k INT, v INT) DISTRIBUTED BY HASH(k) BUCKETS 2");

    database.sendLoadInTwoParts(
        "t",
        formatRows(ROW_COUNT, "{\"k\":%d,\"v\":1}"),
        List.of("ALTER TABLE $db.t ADD COLUMN added INT DEFAULT '7'"),
        "{\"k\":-1,\"v\":1,\"added\":8}\n",
        TWO_PHASE,
        "label:widened",
        "format:json",
        "read_json_by_line:true");
    database.commitLabel("widened");

    assertThat(database.executeSql("SELECT added, count(*) FROM $db.t GROUP BY 1 ORDER BY 1"))
        .containsExactly("[7, %d]".formatted(ROW_COUNT), "[8, 1]");
  }

  @Test
  void checksSumsOfLoggedAndLaterRowsTogether() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v BIGINT SUM) AGGREGATE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String head = "-1,5000000000000000000\n" + formatRows(ROW_COUNT, "%d,1");

    JsonNode overflow = database.sendLoad("t", head + "-1,5000000000000000000", TWO_PHASE);
    database.loadRows("t", head + "-2,-5000000000000000000", TWO_PHASE, "label:fits");
    database.commitLabel("fits");

    assertThat(overflow.path("Status").asText()).as("%s", overflow).isEqualTo("Fail");
    assertThat(database.executeSql("SELECT count(*), sum(v) FROM $db.t"))
        .containsExactly("[%d, %d]".formatted(ROW_COUNT + 2, ROW_COUNT));
  }

  private static double countReads() {
    return IntStream.range(0, 3)
        .mapToObj(TestCluster.getShared()::getClient)
        .map(client -> MetricsPage.fetch(client, Duration.ofMinutes(1)).orElseThrow())
        .mapToDouble(page -> page.sumValues("yardmaster_load_redo_log_reads_total"))
        .sum();
  }

  /** {@code template} takes the row's index. */
  private static String formatRows(int rowCount, String template) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> template.formatted(row) + "\n")
        .collect(Collectors.joining());
  }
}
