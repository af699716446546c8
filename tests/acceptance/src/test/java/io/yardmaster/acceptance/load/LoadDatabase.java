package io.yardmaster.acceptance.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** A database for the loads and statements of one test. */
final class LoadDatabase {
  /**
   * So many rows of two columns exceed the 6 MiB that a coordinator of the shared cluster buffers
   * for a group.
   */
  static final int STREAMED_ROW_COUNT = 500_000;

  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  private final String name = "loaded_" + DATABASE_COUNT.incrementAndGet();
  private final Curl curl;
  private final CoordinatorClient loadClient;
  private final CoordinatorClient sqlClient;

  /** In the shared cluster, loads use one coordinator, and statements another. */
  LoadDatabase() {
    this(TestCluster.getShared().getClient(0), TestCluster.getShared().getClient(1));
  }

  LoadDatabase(CoordinatorClient loadClient, CoordinatorClient sqlClient) {
    curl = Curl.ofRoot(loadClient);
    this.loadClient = loadClient;
    this.sqlClient = sqlClient;
    executeSql("CREATE DATABASE $db");
  }

  String getName() {
    return name;
  }

  /** Runs {@code sql}, in which {@code $db} is this database, and returns each row as text. */
  @CanIgnoreReturnValue
  List<String> executeSql(String sql) {
    return Lists.transform(
        sqlClient.executeSql(sql.replace("$db", name)), row -> row.values().toString());
  }

  JsonNode sendLoad(String table, String body, String... headers) {
    return sendLoad(table, body, () -> {}, headers);
  }

  /** Runs {@code sql} after the coordinator has parsed {@code body}, and before it commits. */
  JsonNode sendLoadAroundStatement(String sql, String table, String body, String... headers) {
    return sendLoad(table, addPadding(body), () -> executeSql(sql), headers);
  }

  /**
   * Runs {@code statements} after the coordinator has parsed {@code head}, and then sends {@code
   * tail}.
   */
  JsonNode sendLoadInTwoParts(
      String table, String head, List<String> statements, String tail, String... headers)
      throws IOException {
    return sendLoadInParts(table, List.of(head, tail), List.of(statements), headers);
  }

  /**
   * Runs each list of {@code statements} after the coordinator has parsed the part at its index.
   */
  JsonNode sendLoadInParts(
      String table, List<String> bodyParts, List<List<String>> statements, String... headers)
      throws IOException {
    return sendLoadAroundActions(
        table,
        bodyParts,
        Lists.<List<String>, Runnable>transform(
            statements, list -> () -> list.forEach(this::executeSql)),
        headers);
  }

  /** Runs each of {@code actions} after the coordinator has read the part at its index. */
  JsonNode sendLoadAroundActions(
      String table, List<String> bodyParts, List<Runnable> actions, String... headers)
      throws IOException {
    URI uri =
        URI.create(
            "http://%s/api/%s/%s/_stream_load".formatted(loadClient.httpAddress(), name, table));
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection();
    connection.setRequestMethod("PUT");
    connection.setDoOutput(true);
    connection.setChunkedStreamingMode(64 * 1024);
    connection.setRequestProperty("Authorization", loadClient.formatAuthorizationHeader());
    for (String header : headers) {
      String[] parts = header.split(":", 2);
      connection.setRequestProperty(parts[0], parts[1]);
    }
    try (OutputStream body = connection.getOutputStream()) {
      for (int index = 0; index < actions.size(); index++) {
        body.write(addPadding(bodyParts.get(index)).getBytes(UTF_8));
        actions.get(index).run();
      }
      body.write(bodyParts.getLast().getBytes(UTF_8));
    }
    return new ObjectMapper().readTree(connection.getInputStream());
  }

  /** The blank lines exceed all buffers between here and the coordinator's parser. */
  private static String addPadding(String body) {
    return body + "\n".repeat(16 << 20);
  }

  private JsonNode sendLoad(String table, String body, Runnable beforeEnd, String... headers) {
    return curl.sendPut(
        "/api/%s/%s/_stream_load".formatted(name, table),
        body,
        beforeEnd,
        ObjectArrays.concat("column_separator:,", headers));
  }

  @CanIgnoreReturnValue
  JsonNode loadRows(String table, String body, String... headers) {
    JsonNode reply = sendLoad(table, body, headers);
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    return reply;
  }

  /** Asserts that the load fails and is not retryable. */
  void assertLoadFails(String expectedMessage, String table, String body, String... headers) {
    JsonNode reply = sendLoad(table, body, headers);
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Fail");
    assertThat(reply.path("Message").asText()).contains(expectedMessage);
    assertThat(reply.path("Retryable").asBoolean()).isFalse();
  }

  void commitLabel(String label) {
    commitLabel(label, "txn_operation");
  }

  void commitLabel(String label, String operationHeader) {
    JsonNode reply = sendCommit(label, operationHeader);
    assertThat(reply.path("state").asText()).as("%s", reply).isEqualTo("VISIBLE");
  }

  JsonNode sendCommit(String label, String operationHeader) {
    return curl.sendPut(
        "/api/%s/_stream_load_2pc".formatted(name),
        "",
        "label:" + label,
        operationHeader + ":commit");
  }
}
