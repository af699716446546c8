package io.yardmaster.acceptance.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delete markers in the objects that enclose the value at {@code json_root}. */
class EnclosingDeleteMarkerTest {
  private static final String MANY_MARKED_ROWS =
      "{'event':{'data':[" + "{'k':1},".repeat(20_000) + "{'k':1}]},'__op':1}";

  private final LoadDatabase database = new LoadDatabase();

  @BeforeEach
  void createTable() {
    database.executeSql(
        "CREATE TABLE $db.t (k INT, v INT) UNIQUE KEY(k) DISTRIBUTED BY HASH(k) BUCKETS 1");
    database.executeSql("INSERT INTO $db.t VALUES (1, 1)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'__op':1,'event':{'data':{'k':1}}}",
        "{'event':{'data':{'k':1}},'__DORIS_DELETE_SIGN__':1}",
        "{'event':{'data':[{'k':1},{},{'k':1}],'__op':'delete'}}"
      })
  void rejectsOnlyRowsOfMarkedDocument(String document) {
    JsonNode reply =
        sendLoad(
            "{'event':{'data':{'k':2}},'__op':0}"
                + document
                + "{'event':{'data':{'k':3}},'other':{'__op':1}}",
            "max_filter_ratio:1");

    assertRows(reply, "[1, 1]", "[2, NULL]", "[3, NULL]");
  }

  @Test
  void failsLoadIfMarkerFollowsRowsOfEarlierBatch() {
    JsonNode reply = sendLoad(MANY_MARKED_ROWS, "max_filter_ratio:1");

    assertThat(reply.path("Message").asText()).contains("__op marks the row as deleted");
    assertRows(reply, "[1, 1]");
  }

  @Test
  void acceptsMarkedRowsThatLoadDeletes() {
    assertRows(sendLoad(MANY_MARKED_ROWS, "merge_type:DELETE"));
  }

  private JsonNode sendLoad(String body, String header) {
    return database.sendLoad(
        "t", body.replace('\'', '"'), "format:json", "json_root:$.event.data", header);
  }

  private void assertRows(JsonNode reply, String... expectedRows) {
    assertThat(database.executeSql("SELECT * FROM $db.t ORDER BY k"))
        .as("%s", reply)
        .containsExactly(expectedRows);
  }
}
