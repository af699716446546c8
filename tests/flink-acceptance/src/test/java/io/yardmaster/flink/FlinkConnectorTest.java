package io.yardmaster.flink;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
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
import java.util.stream.Stream;
import org.apache.doris.flink.catalog.doris.FieldSchema;
import org.apache.doris.flink.cfg.DorisExecutionOptions;
import org.apache.doris.flink.cfg.DorisOptions;
import org.apache.doris.flink.cfg.DorisReadOptions;
import org.apache.doris.flink.sink.DorisSink;
import org.apache.doris.flink.sink.schema.SchemaChangeManager;
import org.apache.doris.flink.sink.writer.serializer.DorisRecordSerializer;
import org.apache.doris.flink.sink.writer.serializer.JsonDebeziumSchemaSerializer;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Streams the ids 0, 1, 2, ... through the real connector, with a fault between checkpoints. */
class FlinkConnectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int WRITER_COUNT = 8;
  private static final String EVENT_SOURCE =
      "\"source\":{\"connector\":\"mysql\",\"db\":\"flink\",\"table\":\"cdc\"}";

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

  private record JobShape(
      String columns, int parallelism, String checkpointInterval, int rowsPerSecond) {}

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
      awaitMoreRows(client, "task_failure", WRITER_COUNT);
      Files.createFile(failureRequest.toPath());
      Polling.requireWithin(TIMEOUT, "the task failure", () -> !failureRequest.exists());
      awaitMoreRows(client, "task_failure", WRITER_COUNT);

      // One writer commits in order, so not even a transient gap is allowed.
      assertThat(
              selectNumber(
                  client, "SELECT max(id) + 1 - count(DISTINCT id) FROM flink.task_failure"))
          .isZero();
      assertIdsAreConsecutive(client, "task_failure");
    } finally {
      job.cancel().get();
    }
  }

  @Test
  void loadsEachRowOnceWhenMasterIsKilled() throws Exception {
    RowFormatter formatter = new RowFormatter("%d", directory.resolve("fail").toFile());
    killMasterDuringJob(
        "master_failure",
        WRITER_COUNT,
        startJob("master_failure", WRITER_COUNT, formatter, Map.of()));
  }

  /** A writer sends about 200 KB in each checkpoint, which waits in a shared redo log. */
  @Test
  @Tag("long")
  void loadsEachRowOf200WritersOnceWhenMasterIsKilled() throws Exception {
    String template = "%d\t" + "x".repeat(10_000);
    JobShape shape =
        new JobShape(
            "id BIGINT, payload STRING", /* parallelism= */ 200, "5s", /* rowsPerSecond= */ 800);
    JobClient job =
        startJob(
            "many_writers",
            shape,
            new RowFormatter(template, directory.resolve("fail").toFile()),
            Map.of());

    CoordinatorClient survivor = killMasterDuringJob("many_writers", shape.parallelism(), job);

    assertThat(selectNumber(survivor, "SELECT min(length(payload)) FROM flink.many_writers"))
        .isEqualTo(10_000);
    assertThat(
            MetricsPage.fetch(survivor, TIMEOUT)
                .orElseThrow()
                .sumValues("yardmaster_load_redo_log_bytes_total"))
        .isPositive();
  }

  /** Cancels {@code job}, and returns a coordinator that was not killed. */
  @CanIgnoreReturnValue
  private static CoordinatorClient killMasterDuringJob(String table, int writerCount, JobClient job)
      throws Exception {
    LocalCluster members = cluster.getCluster();
    try {
      awaitMoreRows(cluster.getClient(0), table, writerCount);
      Member master = members.waitForMaster();
      CoordinatorClient survivor =
          members.getCoordinators().stream()
              .filter(member -> !member.equals(master))
              .findFirst()
              .orElseThrow()
              .client();
      members.getProcess(master).kill();
      awaitMoreRows(survivor, table, writerCount);

      assertIdsAreConsecutive(survivor, table);
      assertLoadsShareVersions(survivor, table);
      return survivor;
    } finally {
      job.cancel().get();
      members.start();
    }
  }

  @Test
  void storesValuesOfColumnsThatCdcSinkAddsAndRenames() throws Exception {
    CoordinatorClient client = cluster.getClient(0);
    client.executeSql(
        "CREATE TABLE flink.cdc (id INT, v INT) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    // The only checkpoint is the final one, so one load has all rows.
    StreamExecutionEnvironment environment =
        createEnvironment(
            Map.of("execution.checkpointing.interval", "1000d", "restart-strategy.type", "none"));
    environment
        .fromData(
            formatInsert("{\"id\":1,\"v\":10}"),
            formatAlter("ADD COLUMN weight INT", "id", "v", "weight"),
            formatInsert("{\"id\":2,\"v\":20,\"weight\":7}"),
            formatAlter("RENAME COLUMN v TO volume", "id", "volume", "weight"),
            formatInsert("{\"id\":3,\"volume\":30,\"weight\":8}"))
        .map(FlinkConnectorTest::delayAlter)
        .sinkTo(
            createSink(
                "cdc",
                Map.of("format", "json", "read_json_by_line", "true"),
                JsonDebeziumSchemaSerializer.builder()
                    .setDorisOptions(createOptions("cdc"))
                    .setNewSchemaChange(true)
                    .build()));

    environment.execute("cdc");

    assertThat(client.executeSql("SELECT id, volume, weight FROM flink.cdc ORDER BY id"))
        .map(row -> row.values().toString())
        .containsExactly("[1, 10, NULL]", "[2, 20, 7]", "[3, 30, 8]");
  }

  /** The load that is open at the change goes on, so the job needs no restart. */
  @Test
  void followsAColumnThatCdcWidens() throws Exception {
    CoordinatorClient client = cluster.getClient(0);
    client.executeSql(
        "CREATE TABLE flink.widened (id INT, v INT DEFAULT '0') UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    client.executeSql("INSERT INTO flink.widened VALUES (0, -1)");
    DorisOptions options = createOptions("widened");
    StreamExecutionEnvironment environment =
        createEnvironment(
            Map.of("execution.checkpointing.interval", "1000d", "restart-strategy.type", "none"));
    environment
        .fromData("{\"id\":1,\"v\":10}", "ALTER", "{\"id\":2,\"v\":5000000000}")
        .map(FlinkConnectorTest::delayAlter)
        .filter(event -> !event.equals("ALTER") || !widenColumn(options))
        .sinkTo(
            createSink(
                "widened",
                Map.of("format", "json", "read_json_by_line", "true"),
                new SimpleStringSerializer()));

    environment.execute("widened");

    assertThat(client.executeSql("SELECT id, v FROM flink.widened ORDER BY id"))
        .map(row -> row.values().toString())
        .containsExactly("[0, -1]", "[1, 10]", "[2, 5000000000]");
  }

  /** Makes the connector's call for a type change, which has no default and no comment. */
  private static boolean widenColumn(DorisOptions options) throws Exception {
    return new SchemaChangeManager(options)
        .modifyColumnDataType(
            "flink", "widened", new FieldSchema("v", "BIGINT", /* comment= */ null));
  }

  /** The sink opens its load on another thread. */
  private static String delayAlter(String event) throws InterruptedException {
    if (event.contains("ALTER")) {
      Thread.sleep(1000);
    }
    return event;
  }

  private static String formatInsert(String row) {
    return "{%s,\"op\":\"c\",\"after\":%s}".formatted(EVENT_SOURCE, row);
  }

  private static String formatAlter(String change, String... columnNames) {
    String columns =
        Stream.of(columnNames)
            .map(name -> "{'name':'%s','typeName':'INT'}".formatted(name))
            .collect(Collectors.joining(","));
    String history =
        "{'ddl':'ALTER TABLE cdc %s','tableChanges':[{'type':'ALTER','table':{'columns':[%s]}}]}"
            .formatted(change, columns);
    return "{%s,\"historyRecord\":\"%s\"}".formatted(EVENT_SOURCE, history.replace("'", "\\\""));
  }

  private static StreamExecutionEnvironment createEnvironment(Map<String, String> settings) {
    Configuration configuration = Configuration.fromMap(settings);
    configuration.setString("rest.bind-address", "127.0.0.1");
    configuration.setString("jobmanager.bind-host", "127.0.0.1");
    return StreamExecutionEnvironment.createLocalEnvironment(1, configuration);
  }

  private static JobClient startJob(
      String table, int parallelism, RowFormatter formatter, Map<String, String> headers)
      throws Exception {
    return startJob(
        table,
        new JobShape("id BIGINT", parallelism, "500ms", /* rowsPerSecond= */ 500),
        formatter,
        headers);
  }

  private static JobClient startJob(
      String table, JobShape shape, RowFormatter formatter, Map<String, String> headers)
      throws Exception {
    cluster
        .getClient(0)
        .executeSql(
            "CREATE TABLE flink.%s (%s) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2"
                .formatted(table, shape.columns()));
    StreamExecutionEnvironment environment =
        createEnvironment(
            Map.of(
                "execution.checkpointing.interval",
                shape.checkpointInterval(),
                "taskmanager.memory.network.min",
                "128m",
                "taskmanager.memory.network.max",
                "128m",
                "restart-strategy.type",
                "fixed-delay",
                "restart-strategy.fixed-delay.attempts",
                "20",
                "restart-strategy.fixed-delay.delay",
                "200ms"));
    environment
        .fromSource(
            new DataGeneratorSource<>(
                id -> id,
                Integer.MAX_VALUE,
                RateLimiterStrategy.perSecond(shape.rowsPerSecond()),
                Types.LONG),
            WatermarkStrategy.noWatermarks(),
            "ids")
        .map(formatter)
        .sinkTo(createSink(table, headers, new SimpleStringSerializer()))
        .setParallelism(shape.parallelism());
    return environment.executeAsync(table);
  }

  private static DorisOptions createOptions(String table) {
    String addresses =
        IntStream.range(0, 3)
            .mapToObj(index -> cluster.getClient(index).httpAddress())
            .collect(Collectors.joining(","));
    return DorisOptions.builder()
        .setFenodes(addresses)
        .setTableIdentifier("flink." + table)
        .setUsername("root")
        .setPassword("")
        .build();
  }

  private static DorisSink<String> createSink(
      String table, Map<String, String> headers, DorisRecordSerializer<String> serializer) {
    Properties properties = new Properties();
    headers.forEach(properties::setProperty);
    return DorisSink.<String>builder()
        .setDorisOptions(createOptions(table))
        .setDorisReadOptions(DorisReadOptions.builder().build())
        .setDorisExecutionOptions(
            DorisExecutionOptions.builder()
                .setLabelPrefix("job")
                .enable2PC()
                // With the default of 1 MiB, 200 writers exceed the heap of the test.
                .setBufferSize(64 << 10)
                .setStreamLoadProp(properties)
                .build())
        .setSerializer(serializer)
        .build();
  }

  /** Waits for three commits of one writer, of which at most two can have been under way before. */
  private static void awaitMoreRows(CoordinatorClient client, String table, int writerCount) {
    // Flink distributes the ids round-robin.
    String sql = "SELECT count(*) FROM flink.%s WHERE id %% %d = 0".formatted(table, writerCount);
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
