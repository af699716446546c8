package io.yardmaster.acceptance.load;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.yardmaster.cli.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks loads above 8 MiB, whose blocks workers convert. */
class ParallelConversionTest {
  private final LoadDatabase database = new LoadDatabase();

  /** The expression takes minutes for the last blocks, and no time for the earlier ones. */
  @Test
  void stopsExpressionAtTimeout() {
    database.executeSql("CREATE TABLE $db.t (k INT, v BIGINT) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String searches =
        IntStream.rangeClosed(1, 400)
            .mapToObj("locate(y,x,%d)"::formatted)
            .collect(joining(",", "length(concat(", "))"));
    String cheapRows = ("1,,," + "z".repeat(100_000) + "\n").repeat(100);
    String costlyRows = ("1," + "a".repeat(100_000) + "," + "a".repeat(50_000) + "b,\n").repeat(4);

    JsonNode reply =
        database.sendLoad(
            "t",
            cheapRows + costlyRows,
            "columns:k,x,y,z,v=" + searches,
            "strict_mode:false",
            "timeout:5");

    assertThat(reply.path("Message").asText()).as("%s", reply).contains("timeout");
    assertThat(reply.path("LoadTimeMs").asLong()).isLessThan(60_000);
  }

  /**
   * The first attempt fails while workers hold further blocks, because these dates convert slowly.
   * Its sender then stalls, while the coordinator copies the rest of the body.
   */
  @Test
  void repeatsKafkaLoadThatStallsAfterRetryableFailure() throws IOException {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, day DATE) PARTITION BY LIST(k) (PARTITION p1 VALUES IN ('1')) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String rows = "1\t2026/3/5\n".repeat(500_000) + "2\t2026/3/5\n".repeat(100_000);

    JsonNode reply =
        database.sendLoadAroundActions(
            "t",
            List.of("", rows, ""),
            List.of(
                () -> database.executeSql("ALTER TABLE $db.t ADD PARTITION p2 VALUES IN ('2')"),
                () -> Polling.sleep(Duration.ofSeconds(1))),
            "label:topic__KC_0");

    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    assertThat(database.executeSql("SELECT count(*) FROM $db.t")).containsExactly("[600000]");
  }
}
