package io.yardmaster.benchmark.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.yardmaster.cli.cluster.ClusterException;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A table beside the traffic, with the partitions {@code low} and {@code high}, for single loads.
 */
record ProbeTable(String name) {
  static final String DATABASE = "probe";

  /** The first id in the partition {@code high}. */
  static final long HIGH_ID = 1_000_000;

  static final int PADDING_ROW_COUNT = 10_000;

  static ProbeTable create(CoordinatorClient client, String name) {
    return create(client, name, /* bucketCount= */ 2);
  }

  static ProbeTable create(CoordinatorClient client, String name, int bucketCount) {
    client.executeSql("CREATE DATABASE IF NOT EXISTS " + DATABASE);
    ProbeTable table = new ProbeTable(name);
    client.executeSql(
        """
        CREATE TABLE %s (id BIGINT NOT NULL) DUPLICATE KEY (id)
        PARTITION BY RANGE (id) (PARTITION low VALUES LESS THAN ('%d'), PARTITION high VALUES LESS THAN ('%d'))
        DISTRIBUTED BY HASH (id) BUCKETS %d
        """
            .formatted(table, HIGH_ID, 2 * HIGH_ID, bucketCount));
    return table;
  }

  /** Returns the reply, or a missing node if the connection failed. */
  JsonNode sendLoad(CoordinatorClient client, String label, long... ids) {
    try {
      return sendLoad(client, Map.of("label", label), ids);
    } catch (ClusterException e) {
      return MissingNode.getInstance();
    }
  }

  /** Returns the transaction id of a two-phase load. */
  long preCommitLoad(CoordinatorClient client, String label, long... ids) {
    JsonNode reply = sendLoad(client, Map.of("label", label, "two_phase_commit", "true"), ids);
    assertThat(reply.path("Status").asText()).as(reply.toString()).isEqualTo("Success");
    return reply.path("TxnId").asLong();
  }

  /** Adds so many rows to the partition {@code low} that the load is staged on the nodes. */
  long preCommitLargeLoad(CoordinatorClient client, String label, long... ids) {
    return preCommitLoad(
        client,
        label,
        LongStream.concat(LongStream.range(-PADDING_ROW_COUNT, 0), LongStream.of(ids)).toArray());
  }

  /** Commits a two-phase load, and returns the message of the reply. */
  static String commitLoad(CoordinatorClient client, long transactionId) {
    return client
        .finishTwoPhaseLoad(ProbeTable.DATABASE, transactionId, "commit")
        .path("msg")
        .asText();
  }

  List<Long> selectIds(CoordinatorClient client) {
    return client.executeSql("SELECT id FROM " + this + " ORDER BY id").stream()
        .map(row -> Long.parseLong(row.get("id")))
        .toList();
  }

  static boolean isVisible(JsonNode reply) {
    return reply.path("Status").asText().equals("Success")
        || reply.path("ExistingJobStatus").asText().equals("FINISHED");
  }

  private JsonNode sendLoad(CoordinatorClient client, Map<String, String> headers, long... ids) {
    return client.sendStreamLoad(
        DATABASE,
        name,
        headers,
        LongStream.of(ids).mapToObj(id -> id + "\n").collect(Collectors.joining()));
  }

  @Override
  public String toString() {
    return DATABASE + "." + name;
  }
}
