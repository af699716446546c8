package io.yardmaster.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The inputs state or expand to sizes that the coordinator must not allocate. */
@Tag("long")
class RoutineLoadMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static TestCluster cluster;
  private static CoordinatorClient client;
  private static KafkaBrokers kafka;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    kafka = new KafkaBrokers(directory, 1);
    cluster = TestCluster.builder().setCoordinatorCount(1).setNodeCount(3).start();
    client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE feeds");
  }

  @AfterAll
  static void stopServers() {
    try {
      kafka.close();
    } finally {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"value", "key", "header"})
  void loadsRecordsThatCompressWell(String field) {
    String topic = "packed_" + field;
    kafka.createTopic(topic, 1);
    String padding = "a".repeat(900_000);
    try (var producer = kafka.createProducer(Map.of("compression.type", "zstd"))) {
      for (int id = 1; id <= 1_000; id++) {
        String value = formatRow(id, field.equals("value") ? padding : "");
        var record = new ProducerRecord<>(topic, field.equals("key") ? padding : null, value);
        record.headers().add("absent", null);
        record.headers().add("trace", (field.equals("header") ? padding : "").getBytes(UTF_8));
        var _ = producer.send(record);
      }
    }

    createTable(topic);
    createJob(topic, kafka.getBrokerList("PLAINTEXT"));

    awaitTotals(topic, 1_000, 500_500);
  }

  @Test
  void rejectsOnlyTheRecordWhoseValueExceedsTheLimit() {
    kafka.createTopic("huge", 1);
    String padding = "a".repeat(50_000_000);
    try (var producer =
        kafka.createProducer(
            Map.of(
                "compression.type", "zstd",
                "max.request.size", 60_000_000,
                "buffer.memory", 60_000_000))) {
      KafkaBrokers.await(producer.send(new ProducerRecord<>("huge", padding, formatRow(1, ""))));
      KafkaBrokers.await(producer.send(new ProducerRecord<>("huge", formatRow(2, padding))));
      KafkaBrokers.await(producer.send(new ProducerRecord<>("huge", formatRow(4, ""))));
    }

    createTable("huge");
    createJob("huge", kafka.getBrokerList("PLAINTEXT"));

    awaitTotals("huge", 2, 5);
    assertThat(client.executeSql("SHOW ROUTINE LOAD ERRORS FOR feeds.huge"))
        .extracting(row -> row.get("KafkaOffset") + ": " + row.get("Reason"))
        .containsExactly("1: the record exceeds maxRowBytes=4194304");
  }

  @Test
  void loadsLargeRecordsOfManyPartitions() {
    int partitionCount = 400;
    kafka.createTopic("wide", partitionCount);
    String value = formatRow(1, "a".repeat(3_500_000));
    try (var producer =
        kafka.createProducer(Map.of("compression.type", "zstd", "max.request.size", 5_000_000))) {
      for (int index = 0; index < 6 * partitionCount; index++) {
        var _ = producer.send(new ProducerRecord<>("wide", index % partitionCount, null, value));
      }
    }

    createTable("wide");
    createJob("wide", kafka.getBrokerList("PLAINTEXT"));

    awaitTotals("wide", 6 * partitionCount, 6 * partitionCount);
  }

  @Test
  void refusesServerOfAnotherProtocol() throws IOException {
    createTable("misdirected");
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(() -> answerWithHttp(server));

      assertThatThrownBy(() -> createJob("misdirected", "127.0.0.1:" + server.getLocalPort()))
          .rootCause()
          .hasMessageContaining("check kafka_broker_list");
    }
  }

  private static void answerWithHttp(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8));
        var _ = socket.getInputStream().readAllBytes();
      } catch (IOException _) {
        // The client has reset the connection, or the test has closed the server.
      }
    }
  }

  private static String formatRow(int id, String padding) {
    return "{\"id\":%d,\"padding\":\"%s\"}".formatted(id, padding);
  }

  private static void createTable(String name) {
    client.executeSql(
        "CREATE TABLE feeds.%s (id BIGINT) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1"
            .formatted(name));
  }

  /** The job, its topic and its table have one name. */
  private static void createJob(String name, String brokerList) {
    client.executeSql(
        "CREATE ROUTINE LOAD feeds.%1$s ON %1$s PROPERTIES ('format' = 'json', 'max_error_number' = '1') FROM KAFKA ('kafka_broker_list' = '%2$s', 'kafka_topic' = '%1$s', 'property.kafka_default_offsets' = 'OFFSET_BEGINNING')"
            .formatted(name, brokerList));
  }

  private static void awaitTotals(String table, int rowCount, int idSum) {
    String query = "SELECT count(*) n, sum(id) total FROM feeds." + table;
    var expected = Map.of("n", Integer.toString(rowCount), "total", Integer.toString(idSum));
    var _ = Polling.waitUntil(TIMEOUT, () -> client.executeSql(query).getFirst().equals(expected));
    assertThat(client.executeSql(query)).containsExactly(expected);
  }
}
