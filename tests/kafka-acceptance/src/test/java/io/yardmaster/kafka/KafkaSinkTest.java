package io.yardmaster.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Loads topics through a real broker and Connect worker, with {@link ModelSinkTask} as the sink.
 */
@Tag("long")
class KafkaSinkTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int RECORD_COUNT = 3 * ModelSinkTask.BUFFER_RECORD_COUNT;

  private static TestCluster cluster;
  private static CoordinatorClient client;
  private static EmbeddedKafka kafka;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    // Enough load memory for one buffer at a time. Others are refused instead of waiting.
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(1)
            .setNodeCount(3)
            .putCoordinatorSetting("max_load_memory", "8388608")
            .putCoordinatorSetting("max_load_queue_delay", "1ms")
            .start();
    client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE " + ModelSinkTask.DATABASE);
    kafka = new EmbeddedKafka(directory);
  }

  @AfterAll
  static void stopServers() {
    try {
      kafka.close();
    } finally {
      cluster.close();
    }
  }

  @Test
  void losesNoRecordWhileReplicaMajorityIsDown() throws Exception {
    createTopicAndTable("outage");
    List<Member> majority = cluster.getCluster().getNodes().subList(0, 2);
    majority.forEach(node -> cluster.getCluster().getProcess(node).kill());
    double earlierCount = fetchRefusalCount();

    startConnector("outage", "outage", "at_least_once");
    Polling.requireWithin(TIMEOUT, "a refused load", () -> fetchRefusalCount() > earlierCount);
    majority.forEach(cluster.getCluster()::startMember);

    assertLoadsEveryRecordOnce("outage", "outage");
  }

  @Test
  void losesNoRecordUnderOverload() throws Exception {
    List<String> topics = IntStream.range(0, 6).mapToObj(index -> "burst" + index).toList();
    topics.forEach(KafkaSinkTest::createTopicAndTable);
    double earlierCount = fetchRefusalCount();

    try (Socket _ = occupyLoadMemory(topics.getFirst())) {
      for (String topic : topics) {
        startConnector(topic, topic, "at_least_once");
      }
      Polling.requireWithin(TIMEOUT, "a refused load", () -> fetchRefusalCount() > earlierCount);
    }

    topics.forEach(topic -> assertLoadsEveryRecordOnce(topic, topic));
  }

  /** Opens a load without rows, whose bzip2 decoder leaves no memory for a connector's buffer. */
  private static Socket occupyLoadMemory(String table) throws IOException {
    URI uri = URI.create("http://" + client.httpAddress());
    Socket socket = new Socket(uri.getHost(), uri.getPort());
    String head =
        "PUT /api/%s/%s/_stream_load HTTP/1.1\r\nHost:%s\r\nAuthorization:%s\r\ncompress_type:bz2\r\nTransfer-Encoding:chunked\r\n\r\n"
            .formatted(
                ModelSinkTask.DATABASE, table, uri.getHost(), client.formatAuthorizationHeader());
    socket.getOutputStream().write(head.getBytes(StandardCharsets.US_ASCII));
    Polling.requireWithin(
        TIMEOUT,
        "the decoder's reservation",
        () ->
            MetricsPage.fetch(client, TIMEOUT)
                    .orElseThrow()
                    .sumValues("yardmaster_admission_used", "resource=\"loads\"")
                > 4 << 20);
    return socket;
  }

  @Test
  void replaysTopicIntoRecreatedAndTruncatedTable() throws Exception {
    createTopicAndTable("replay");
    startConnector("first", "replay", "exactly_once");
    assertLoadsEveryRecordOnce("first", "replay");

    client.executeSql("DROP TABLE kafka.replay");
    createTable("replay");
    startConnector("second", "replay", "exactly_once");
    assertLoadsEveryRecordOnce("second", "replay");

    client.executeSql("TRUNCATE TABLE kafka.replay");
    startConnector("third", "replay", "exactly_once");
    assertLoadsEveryRecordOnce("third", "replay");
  }

  private static void createTopicAndTable(String name) {
    kafka.produceIds(name, RECORD_COUNT);
    createTable(name);
  }

  private static void createTable(String name) {
    client.executeSql(
        "CREATE TABLE kafka.%s (id BIGINT) DISTRIBUTED BY HASH(id) BUCKETS 2".formatted(name));
  }

  private static void startConnector(String name, String topic, String guarantee) throws Exception {
    kafka.startConnector(
        name,
        Map.of(
            "connector.class", ModelSinkConnector.class.getName(),
            "topics", topic,
            "delivery.guarantee", guarantee,
            "mysql.address", client.mysqlAddress(),
            "http.address", client.httpAddress()));
  }

  private static void assertLoadsEveryRecordOnce(String connectorName, String table) {
    Polling.requireWithin(
        TIMEOUT,
        "the last offset of " + connectorName,
        () -> kafka.fetchCommittedOffset(connectorName) == RECORD_COUNT);
    assertThat(
            client
                .executeSql("SELECT count(*), count(DISTINCT id) FROM kafka." + table)
                .getFirst()
                .values())
        .containsOnly(String.valueOf(RECORD_COUNT));
  }

  private static double fetchRefusalCount() {
    return MetricsPage.fetch(client, TIMEOUT)
        .orElseThrow()
        .sumValues("yardmaster_load_duration_seconds_count", "status=\"fail\"");
  }
}
