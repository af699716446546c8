package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Table and partition DDL between two rows of one load. */
class OpenLoadCatalogChangeTest {
  private final LoadDatabase database = new LoadDatabase();

  @BeforeEach
  void createTable() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v INT, created DATETIME DEFAULT CURRENT_TIMESTAMP) UNIQUE KEY(k) PARTITION BY RANGE(k) (PARTITION p1 VALUES LESS THAN (10)) DISTRIBUTED BY HASH(k) BUCKETS 1");
  }

  @Test
  void rowOfAddedPartitionFailsLoadRetryably() throws IOException {
    assertRetryable(
        "ALTER TABLE $db.t ADD PARTITION p2 VALUES LESS THAN (20)", 11, "max_filter_ratio:1");
  }

  @Test
  void lookupInReplacedTableFailsRetryably() throws IOException {
    database.executeSql("CREATE TABLE $db.staging LIKE $db.t");

    assertRetryable(
        "ALTER TABLE $db.t REPLACE WITH TABLE staging PROPERTIES ('swap' = 'false')",
        2,
        "partial_columns:true");
  }

  private void assertRetryable(String statement, int laterKey, String header) throws IOException {
    JsonNode reply =
        database.sendLoadInTwoParts(
            "t",
            "{\"k\":1}",
            List.of(statement),
            "{\"k\":%d}".formatted(laterKey),
            "format:json",
            "columns:k,v",
            header);

    assertThat(reply.path("Retryable").asBoolean()).as("%s", reply).isTrue();
  }
}
