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
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each input states or expands to more bytes than the coordinator's heap has. */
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
    createJob(topic, topic, kafka.getBrokerList("PLAINTEXT"));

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
    createJob("huge", "huge", kafka.getBrokerList("PLAINTEXT"));

    awaitTotals("huge", 2, 5);
    assertThat(client.executeSql("SHOW ROUTINE LOAD ERRORS FOR feeds.huge"))
        .extracting(row -> row.get("KafkaOffset") + ": " + row.get("Reason"))
        .containsExactly("1: the record exceeds maxRowBytes=4194304");
  }

  @Test
  void loadsBacklogOfOneTopicWithManyJobs() throws SQLException {
    int jobCount = 300;
    kafka.createTopic("shared", 1);
    createTable("shared");
    for (int job = 0; job < jobCount; job++) {
      createJob("shared" + job, "shared", kafka.getBrokerList("PLAINTEXT"));
    }
    executeInDatabase("PAUSE ALL ROUTINE LOAD");
    kafka.produce(
        "shared",
        0,
        IntStream.rangeClosed(1, 200)
            .mapToObj(id -> formatRow(id, "a".repeat(20_000)))
            .toArray(String[]::new));

    executeInDatabase("RESUME ALL ROUTINE LOAD");

    awaitTotals("shared", jobCount * 200, jobCount * 20_100);
  }

  @Test
  void refusesServerOfAnotherProtocol() throws IOException {
    createTable("misdirected");
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.startVirtualThread(() -> answerWithHttp(server));

      assertThatThrownBy(
              () -> createJob("misdirected", "misdirected", "127.0.0.1:" + server.getLocalPort()))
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

  private static void executeInDatabase(String sql) throws SQLException {
    try (Connection connection = client.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("USE feeds");
      statement.execute(sql);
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

  /** The topic and the table have one name. */
  private static void createJob(String name, String table, String brokerList) {
    client.executeSql(
        "CREATE ROUTINE LOAD feeds.%s ON %s PROPERTIES ('format' = 'json', 'max_error_number' = '1') FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = '%2$s', 'property.kafka_default_offsets' = 'OFFSET_BEGINNING')"
            .formatted(name, table, brokerList));
  }

  private static void awaitTotals(String table, int rowCount, int idSum) {
    String query = "SELECT count(*) n, sum(id) total FROM feeds." + table;
    var expected = Map.of("n", Integer.toString(rowCount), "total", Integer.toString(idSum));
    var _ = Polling.waitUntil(TIMEOUT, () -> client.executeSql(query).getFirst().equals(expected));
    assertThat(client.executeSql(query)).containsExactly(expected);
  }
}
