package io.yardmaster.acceptance.issues;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A database of one test, as seen through one coordinator and account. */
record IssueDatabase(CoordinatorClient client, String name) {
  static final String ONE_BUCKET = " DISTRIBUTED BY HASH(k) BUCKETS 1";
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Creates a database in the shared cluster, and runs {@code statements} in it. */
  static IssueDatabase create(String... statements) {
    return create(TestCluster.getShared().getClient(0), statements);
  }

  static IssueDatabase create(CoordinatorClient client, String... statements) {
    IssueDatabase database =
        new IssueDatabase(client, "issue_" + UUID.randomUUID().toString().substring(0, 8));
    client.executeSql("CREATE DATABASE " + database.name);
    database.executeSql(statements);
    return database;
  }

  /** Joins the texts of the indexes from 0 to {@code count - 1}. */
  static String joinRange(int count, String separator, IntFunction<String> formatter) {
    return IntStream.range(0, count).mapToObj(formatter).collect(joining(separator));
  }

  IssueDatabase withCoordinator(Member coordinator) {
    return new IssueDatabase(coordinator.client(), name);
  }

  /** Uses the account that is named like this database. */
  IssueDatabase withOwnUser(String password) {
    return new IssueDatabase(
        new CoordinatorClient(client.mysqlAddress(), client.httpAddress(), name, password), name);
  }

  /**
   * Runs {@code statements}, in which {@code $db} is this database, in one session. Returns the
   * rows of the last one, each as its values joined by {@code |}.
   */
  @CanIgnoreReturnValue
  List<String> executeSql(String... statements) {
    try (Connection connection = client.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("USE " + name);
      for (String sql : statements) {
        statement.execute(sql.replace("$db", name));
      }
      List<String> rows = new ArrayList<>();
      ResultSet result = statement.getResultSet();
      while (result != null && result.next()) {
        List<String> values = new ArrayList<>();
        for (int index = 1; index <= result.getMetaData().getColumnCount(); index++) {
          values.add(result.getString(index));
        }
        rows.add(String.join("|", values));
      }
      return rows;
    } catch (SQLException e) {
      throw new ClusterException("errorCode=" + e.getErrorCode(), e);
    }
  }

  /** Like {@link #executeSql}, but returns an error as the row "ERROR code: message". */
  @CanIgnoreReturnValue
  List<String> trySql(String... statements) {
    try {
      return executeSql(statements);
    } catch (ClusterException e) {
      SQLException cause = (SQLException) e.getCause();
      return List.of("ERROR %d: %s".formatted(cause.getErrorCode(), cause.getMessage()));
    }
  }

  /** Runs {@code statements}, and returns whether all succeeded. */
  boolean isAccepted(String... statements) {
    return trySql(statements).stream().noneMatch(row -> row.startsWith("ERROR "));
  }

  /** Repeats {@code query} until cache entries answer {@code partitionCount} partitions. */
  void waitUntilCached(String query, int partitionCount) {
    Polling.requireWithin(
        TIMEOUT,
        "a cache entry for " + query,
        () ->
            executeSql("EXPLAIN ANALYZE " + query)
                .toString()
                .contains("maintainedPartitions=" + partitionCount));
  }

  /** Each header has the form {@code name:value}. */
  @CanIgnoreReturnValue
  JsonNode sendLoad(String table, String body, String... headers) {
    return sendLoad(table, body.getBytes(UTF_8), headers);
  }

  @CanIgnoreReturnValue
  JsonNode sendLoad(String table, byte[] body, String... headers) {
    Map<String, String> valuesByName = new HashMap<>(Map.of("column_separator", ","));
    for (String header : headers) {
      String[] parts = header.split(":", 2);
      valuesByName.put(parts[0], parts[1]);
    }
    return client.sendStreamLoad(name, table, valuesByName, body);
  }

  /** Sends a load that must succeed, and returns its transaction id. */
  @CanIgnoreReturnValue
  long loadRows(String table, String body, String... headers) {
    JsonNode reply = sendLoad(table, body, headers);
    assertThat(reply.path("Status").asText()).as("%s", reply).isEqualTo("Success");
    return reply.path("TxnId").asLong();
  }

  @CanIgnoreReturnValue
  JsonNode commitLoad(long transactionId) {
    return client.finishTwoPhaseLoad(name, transactionId, "commit");
  }

  /** Sends {@code sql} to {@code /api/query}, and returns the reply. */
  @CanIgnoreReturnValue
  String sendHttpQuery(String sql) {
    try (ChunkedRequest request =
        new ChunkedRequest(client, "POST /api/query/default_cluster/" + name)) {
      request.sendChunk(new ObjectMapper().createObjectNode().put("stmt", sql).toString());
      return request.finishBody();
    }
  }

  ChunkedRequest openLoad(String table, String... headers) {
    return new ChunkedRequest(
        client, "PUT /api/%s/%s/_stream_load".formatted(name, table), headers);
  }

  /** {@code table} may have a PARTITION clause. A local cluster numbers its nodes from 1. */
  List<Member> listReplicaNodes(LocalCluster cluster, String table) {
    return Lists.transform(
        client.executeSql("SHOW REPLICA STATUS FROM %s.%s".formatted(name, table)),
        row -> cluster.getNodes().get(Integer.parseInt(row.get("BackendId")) - 1));
  }
}
