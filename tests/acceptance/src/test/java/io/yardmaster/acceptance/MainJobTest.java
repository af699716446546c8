package io.yardmaster.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.ProgramResult;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Stock clients load labeled batches into 3 coordinators and 5 nodes, and read them back. */
class MainJobTest {
  private static final String TOTALS =
      "SELECT hub, COUNT(*), SUM(weight) FROM %s.scans GROUP BY hub ORDER BY hub";

  @Test
  void readsWithMysqlClientWhatCurlLoaded() throws IOException {
    TestCluster cluster = TestCluster.getShared();
    runMysql(cluster.getClient(0), "CREATE DATABASE main_job; " + formatCreateTable("main_job"));

    JsonNode csvReply =
        runCurl(
            cluster.getClient(0),
            "2026-03-01,1,Reno,2.50\n2026-03-02,2,Dallas,4.00\n",
            "label:csv",
            "column_separator:,");
    JsonNode jsonReply =
        runCurl(
            cluster.getClient(1),
            """
        [{"scan_date": "2026-03-02", "shipment_id": 3, "hub": "Reno", "weight": 1.25}]
        """,
            "label:json",
            "format:json",
            "strip_outer_array:true");
    JsonNode retryReply =
        runCurl(cluster.getClient(2), "2026-03-01,9,Reno,100\n", "label:csv", "column_separator:,");

    assertThat(List.of(csvReply, jsonReply, retryReply))
        .extracting(reply -> reply.path("Status").asText())
        .containsExactly("Success", "Success", "Label Already Exists");
    assertThat(retryReply.path("ExistingJobStatus").asText()).isEqualTo("FINISHED");
    for (int index = 0; index < 3; index++) {
      assertThat(runMysql(cluster.getClient(index), TOTALS.formatted("main_job")))
          .endsWith("Dallas\t1\t4.00\nReno\t2\t3.75\n");
    }
  }

  @Test
  void insertsAndQueriesThroughConnectorJ() throws SQLException {
    TestCluster cluster = TestCluster.getShared();
    String insert =
        "INSERT INTO main_job_jdbc.scans WITH LABEL batch_1 VALUES ('2026-03-01', 1, 'Reno', 2.5), ('2026-03-03', 2, 'Reno', 1)";
    try (Connection connection = cluster.getClient(0).openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE DATABASE main_job_jdbc");
      statement.execute(formatCreateTable("main_job_jdbc"));

      assertThat(statement.executeUpdate(insert)).isEqualTo(2);
      assertThatThrownBy(() -> statement.executeUpdate(insert)).hasMessageContaining("batch_1");
    }

    assertThat(cluster.getClient(1).executeSql(TOTALS.formatted("main_job_jdbc")))
        .extracting(row -> String.join(" ", row.values()))
        .containsExactly("Reno 2 3.50");
  }

  @Test
  void losesNoAcknowledgedLoadWhenEveryProcessIsKilled() {
    try (TestCluster cluster = TestCluster.builder().start()) {
      cluster.getClient(0).executeSql("CREATE DATABASE freight");
      cluster.getClient(0).executeSql(formatCreateTable("freight"));
      Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
      AtomicLong nextId = new AtomicLong();

      try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int sender = 0; sender < 9; sender++) {
          CoordinatorClient client = cluster.getClient(sender % 3);
          // The exception of the broken connection ends the sender.
          senders.submit(
              () ->
                  LongStream.generate(nextId::getAndIncrement)
                      .filter(id -> loadShipment(client, id))
                      .forEach(acknowledgedIds::add));
        }
        Polling.waitUntil(Duration.ofMinutes(1), () -> acknowledgedIds.size() >= 100);
        cluster.getCluster().kill();
      }
      cluster.getCluster().start();

      assertThat(acknowledgedIds).hasSizeGreaterThanOrEqualTo(100);
      assertThat(selectCompleteShipments(cluster.getClient(1))).containsAll(acknowledgedIds);
      List<Long> sentIds = LongStream.range(0, nextId.get()).boxed().toList();
      sentIds.forEach(
          id ->
              Polling.requireWithin(
                  Duration.ofMinutes(1),
                  "shipment " + id,
                  () -> loadShipment(cluster.getClient(2), id)));
      assertThat(selectCompleteShipments(cluster.getClient(0))).isEqualTo(sentIds);
    }
  }

  /** Loads one row into each of two partitions, and returns whether they are visible. */
  private static boolean loadShipment(CoordinatorClient client, long id) {
    JsonNode reply =
        client.sendStreamLoad(
            "freight",
            "scans",
            Map.of("label", "shipment-" + id),
            "2026-03-01\t%1$d\tReno\t1\n2026-03-02\t%1$d\tDallas\t1\n".formatted(id));
    return reply.path("Status").asText().equals("Success")
        || reply.path("ExistingJobStatus").asText().equals("FINISHED");
  }

  private static List<Long> selectCompleteShipments(CoordinatorClient client) {
    List<Map<String, String>> rows =
        client.executeSql(
            "SELECT shipment_id, COUNT(*) AS scans FROM freight.scans GROUP BY shipment_id ORDER BY shipment_id");
    assertThat(rows).extracting(row -> row.get("scans")).containsOnly("2");
    return rows.stream().map(row -> Long.parseLong(row.get("shipment_id"))).toList();
  }

  private static String formatCreateTable(String database) {
    return """
        CREATE TABLE %s.scans (scan_date DATE, shipment_id BIGINT, hub VARCHAR(16), weight DECIMAL(8, 2))
        DUPLICATE KEY (scan_date, shipment_id)
        PARTITION BY RANGE (scan_date) (FROM ('2026-03-01') TO ('2026-03-04') INTERVAL 1 DAY)
        DISTRIBUTED BY HASH (shipment_id) BUCKETS 4
        """
        .formatted(database);
  }

  private static JsonNode runCurl(CoordinatorClient client, String body, String... headers)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "curl", "-sS", "--noproxy", "*", "--location-trusted", "-u", "root:", "-T", "-"));
    Stream.of(headers).forEach(header -> command.addAll(List.of("-H", header)));
    command.add("http://" + client.httpAddress() + "/api/main_job/scans/_stream_load");
    return new ObjectMapper().readTree(ProgramResult.runProgram(body, command).requireSuccess());
  }

  private static String runMysql(CoordinatorClient client, String sql) {
    URI address = URI.create("mysql://" + client.mysqlAddress());
    return ProgramResult.runProgram(
            sql,
            List.of(
                "mysql",
                "--no-defaults",
                "-N",
                "-uroot",
                "-h" + address.getHost(),
                "-P" + address.getPort()))
        .requireSuccess();
  }
}
