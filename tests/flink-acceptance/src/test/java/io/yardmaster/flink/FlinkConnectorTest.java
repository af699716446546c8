package io.yardmaster.flink;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.doris.flink.cfg.DorisExecutionOptions;
import org.apache.doris.flink.cfg.DorisOptions;
import org.apache.doris.flink.cfg.DorisReadOptions;
import org.apache.doris.flink.sink.DorisSink;
import org.apache.doris.flink.sink.writer.serializer.SimpleStringSerializer;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.util.ratelimit.RateLimiterStrategy;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.datagen.source.DataGeneratorSource;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Streams the ids 0, 1, 2, ... through the real connector, with a fault between checkpoints. */
class FlinkConnectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int WRITER_COUNT = 8;

  private static TestCluster cluster;

  @TempDir Path directory;

  /** Formats a row, and fails its task once if the file exists. */
  private record RowFormatter(String template, File failureRequest)
      implements MapFunction<Long, String> {
    @Override
    public String map(Long id) {
      if (failureRequest.delete()) {
        throw new IllegalStateException("Requested task failure");
      }
      return template.formatted(id);
    }
  }

  @BeforeAll
  static void startCluster() {
    // Flink warns of a metric name collision at every checkpoint.
    ((LoggerContext) LoggerFactory.getILoggerFactory())
        .getLogger("org.apache.flink")
        .setLevel(Level.ERROR);
    cluster = TestCluster.builder().setNodeCount(3).start();
    cluster.getClient(0).executeSql("CREATE DATABASE flink");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void loadsEachRowOnceWhenTaskFails() throws Exception {
    File failureRequest = directory.resolve("fail").toFile();
    CoordinatorClient client = cluster.getClient(0);
    JobClient job =
        startJob(
            "task_failure",
            /* parallelism= */ 1,
            new RowFormatter("{\"id\":%d}", failureRequest),
            Map.of("format", "json", "read_json_by_line", "true", "compress_type", "gz"));
    try {
      awaitMoreRows(client, "task_failure");
      Files.createFile(failureRequest.toPath());
      Polling.requireWithin(TIMEOUT, "the task failure", () -> !failureRequest.exists());
      awaitMoreRows(client, "task_failure");

      assertIdsAreConsecutive(client, "task_failure");
    } finally {
      job.cancel().get();
    }
  }

  @Test
  void loadsEachRowOnceWhenMasterIsKilled() throws Exception {
    LocalCluster members = cluster.getCluster();
    JobClient job =
        startJob(
            "master_failure",
            WRITER_COUNT,
            new RowFormatter("%d", directory.resolve("fail").toFile()),
            Map.of());
    try {
      awaitMoreRows(cluster.getClient(0), "master_failure");
      Member master = members.waitForMaster();
      CoordinatorClient survivor =
          members.getCoordinators().stream()
              .filter(member -> !member.equals(master))
              .findFirst()
              .orElseThrow()
              .client();
      members.getProcess(master).kill();
      awaitMoreRows(survivor, "master_failure");

      assertIdsAreConsecutive(survivor, "master_failure");
      assertLoadsShareVersions(survivor, "master_failure");
    } finally {
      job.cancel().get();
      members.start();
    }
  }

  private static JobClient startJob(
      String table, int parallelism, RowFormatter formatter, Map<String, String> headers)
      throws Exception {
    cluster
        .getClient(0)
        .executeSql(
            "CREATE TABLE flink.%s (id BIGINT) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2"
                .formatted(table));
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "500ms",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "20",
                "restart-strategy.fixed-delay.delay", "200ms",
                "rest.bind-address", "127.0.0.1",
                "jobmanager.bind-host", "127.0.0.1"));
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
    environment
        .fromSource(
            new DataGeneratorSource<>(
                id -> id, Integer.MAX_VALUE, RateLimiterStrategy.perSecond(500), Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "ids")
        .map(formatter)
        .sinkTo(createSink(table, headers))
        .setParallelism(parallelism);
    return environment.executeAsync(table);
  }

  private static DorisSink<String> createSink(String table, Map<String, String> headers) {
    String addresses =
        IntStream.range(0, 3)
            .mapToObj(index -> cluster.getClient(index).httpAddress())
            .collect(Collectors.joining(","));
    Properties properties = new Properties();
    headers.forEach(properties::setProperty);
    return DorisSink.<String>builder()
        .setDorisOptions(
            DorisOptions.builder()
                .setFenodes(addresses)
                .setTableIdentifier("flink." + table)
                .setUsername("root")
                .setPassword("")
                .build())
        .setDorisReadOptions(DorisReadOptions.builder().build())
        .setDorisExecutionOptions(
            DorisExecutionOptions.builder()
                .setLabelPrefix("job")
                .enable2PC()
                .setStreamLoadProp(properties)
                .build())
        .setSerializer(new SimpleStringSerializer())
        .build();
  }

  /** Waits for three commits of one writer, of which at most two can have been under way before. */
  private static void awaitMoreRows(CoordinatorClient client, String table) {
    // Flink distributes the ids round-robin.
    String sql = "SELECT count(*) FROM flink.%s WHERE id %% %d = 0".formatted(table, WRITER_COUNT);
    for (int commit = 0; commit < 3; commit++) {
      List<Map<String, String>> previous = client.executeSql(sql);
      Polling.requireWithin(
          TIMEOUT, "a checkpoint's rows", () -> !client.executeSql(sql).equals(previous));
    }
  }

  private static void assertLoadsShareVersions(CoordinatorClient client, String table) {
    long loadCount =
        client.executeSql("SHOW TRANSACTION FROM flink WHERE label LIKE 'job%'").stream()
            .filter(row -> table.equals(row.get("TableName")) && row.containsValue("VISIBLE"))
            .count();
    String version =
        client.executeSql("SHOW PARTITIONS FROM flink." + table).getFirst().get("VisibleVersion");
    assertThat(Long.parseLong(version)).isLessThan(loadCount * 3 / 4);
  }

  /** The writers of a checkpoint commit separately, so a gap is a loss only if it persists. */
  private static void assertIdsAreConsecutive(CoordinatorClient client, String table) {
    long idCount = selectNumber(client, "SELECT max(id) + 1 FROM flink." + table);
    String source = " FROM flink.%s WHERE id < %d".formatted(table, idCount);
    Polling.requireWithin(
        TIMEOUT,
        "every id below " + idCount,
        () -> selectNumber(client, "SELECT count(DISTINCT id)" + source) == idCount);
    assertThat(selectNumber(client, "SELECT count(*) - count(DISTINCT id) FROM flink." + table))
        .isZero();
  }

  private static long selectNumber(CoordinatorClient client, String sql) {
    return Long.parseLong(client.executeSql(sql).getFirst().values().iterator().next());
  }
}
