package io.yardmaster.acceptance.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.AbortTransactionsRequest;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.NodeProbe;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class ConsistencyCheckTest {
  /** Too many for the journal, so that the load is staged on the nodes. */
  private static final int ROW_COUNT = 20_000;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder()
          .setCoordinatorCount(1)
          .putCoordinatorSetting("max_logged_load_bytes", "0")
          .putCoordinatorSetting("replica_check_interval", "2s")
          .start();

  private final CoordinatorClient client = cluster.getClient(0);
  private final String database = "checked";

  @BeforeEach
  void createDatabase() {
    client.executeSql("CREATE DATABASE " + database);
  }

  @Test
  void reportsAReplicaWithTheSameVersionAndRowCountButAnotherValue() throws IOException {
    createInconsistentTable();

    List<Map<String, String>> findings = client.executeSql("ADMIN CHECK TABLE " + database + ".t");

    assertThat(findings).extracting(row -> row.get("Status")).containsExactly("INCONSISTENT");
  }

  @Test
  @Tag("long")
  @ExpectedToFail(
      value = "RA8: the digest of a replica omits DOUBLE sums",
      withExceptions = AssertionFailedError.class)
  void reportsAReplicaWithAnotherDoubleSum() throws IOException {
    List<Long> keys = LongStream.range(0, ROW_COUNT).boxed().toList();
    createInconsistentTable(
        "(n INT, total DOUBLE SUM) AGGREGATE KEY(n)",
        keys.stream().map(key -> key + "\t1\n").collect(joining()),
        List.of(
            Column.newBuilder().setType(Types.INT).setNullable(true).build(),
            Column.newBuilder()
                .setColumnId(1)
                .setType(Types.DOUBLE)
                .setNullable(true)
                .setAggregation(Aggregation.SUM)
                .build()),
        Batch.of(
            ROW_COUNT,
            Vector.of(Types.INT, keys.toArray()),
            Vector.of(Types.DOUBLE, Collections.nCopies(ROW_COUNT, 1000.0).toArray())));

    List<Map<String, String>> findings = client.executeSql("ADMIN CHECK TABLE " + database + ".t");

    assertThat(findings).extracting(row -> row.get("Status")).containsExactly("INCONSISTENT");
  }

  @Test
  @Tag("long")
  void backgroundCheckRaisesAnAlertUntilTheTableIsTruncated() throws IOException {
    createInconsistentTable();
    waitForAlertCount(1);
    assertThat(client.executeSql("SHOW JOBS WHERE Progress LIKE '% 1 inconsistent'")).isNotEmpty();

    client.executeSql("TRUNCATE TABLE " + database + ".t FORCE");
    waitForAlertCount(0);
  }

  private void waitForAlertCount(int expectedCount) {
    Duration timeout = Duration.ofSeconds(30);
    Polling.requireWithin(
        timeout,
        "alertCount=" + expectedCount,
        () ->
            MetricsPage.fetch(client, timeout).orElseThrow().sumValues("yardmaster_cluster_alerts")
                == expectedCount);
  }

  private void createInconsistentTable() throws IOException {
    createInconsistentTable(
        "(n INT)",
        "1\n".repeat(ROW_COUNT),
        List.of(Column.newBuilder().setType(Types.INT).setNullable(true).build()),
        Batch.of(ROW_COUNT, Vector.of(Types.INT, Collections.nCopies(ROW_COUNT, 2L).toArray())));
  }

  /** Two replicas get {@code body}, and the third gets {@code otherRows}. */
  private void createInconsistentTable(
      String schema, String body, List<Column> columns, Batch otherRows) throws IOException {
    client.executeSql(
        "CREATE TABLE %s.t %s DISTRIBUTED BY HASH(n) BUCKETS 1".formatted(database, schema));
    waitForAllReplicas("Version = 1");
    Map<String, String> replica =
        client.executeSql("SHOW TABLETS FROM " + database + ".t").getFirst();
    long txnId =
        client
            .sendStreamLoad(database, "t", Map.of("two_phase_commit", "true"), body)
            .path("TxnId")
            .asLong();
    stageOtherRows(replica, txnId, columns, otherRows);
    client.finishTwoPhaseLoad(database, txnId, "commit");
    waitForAllReplicas("Version = 2");
  }

  /** Replaces what one replica has staged for {@code txnId}. */
  private void stageOtherRows(
      Map<String, String> replica, long txnId, List<Column> columns, Batch rows)
      throws IOException {
    Map<String, String> node =
        client.executeSql("SHOW BACKENDS WHERE BackendId = " + replica.get("BackendId")).getFirst();
    waitForAllReplicas("VersionCount > " + replica.get("VersionCount"));
    WriteItem.Builder item =
        WriteItem.newBuilder()
            .setTabletId(Long.parseLong(replica.get("TabletId")))
            .setReplicaId(Long.parseLong(replica.get("ReplicaId")))
            .setBatch(BatchCodec.encode(rows))
            .setLast(true)
            .setTotalRowCount(ROW_COUNT);
    try (NodeProbe probe = new NodeProbe(node.get("Host") + ":" + node.get("HeartbeatPort"), "")) {
      Request.Builder order = Request.newBuilder().setEpoch(probe.fetchNodeInfo().getEpoch());
      probe.sendRead(
          order.setAbortTransactions(AbortTransactionsRequest.newBuilder().addTxnIds(txnId)));
      probe.sendRead(
          order.setWriteRows(
              WriteRowsRequest.newBuilder().setTxnId(txnId).addAllColumns(columns).addItems(item)));
    }
  }

  private void waitForAllReplicas(String condition) {
    String sql = "SHOW TABLETS FROM %s.t WHERE %s".formatted(database, condition);
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> client.executeSql(sql).size() == 3))
        .as(sql)
        .isTrue();
  }
}
