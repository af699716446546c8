package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

@Tag("long")
class RepeatedAttemptTest {
  /** A retry of Logstash owns its label, like an attempt that the coordinator repeats. */
  @Test
  @ExpectedToFail(
      value = "WRITES-4: an attempt that finds its label taken reads no rows",
      withExceptions = AssertionFailedError.class)
  void reportsRowCountOfEarlierAttempt() {
    LoadDatabase database = new LoadDatabase();
    database.executeSql("CREATE TABLE $db.t (k INT) DISTRIBUTED BY HASH(k) BUCKETS 1");
    String[] headers = {
      "User-Agent:rest-client/2.1.0", "label:logstash_20270101_100000_000_" + UUID.randomUUID()
    };
    database.loadRows("t", "1", headers);

    JsonNode reply = database.loadRows("t", "1", headers);

    assertThat(reply.path("NumberLoadedRows").asInt()).isEqualTo(1);
  }
}
