package io.yardmaster.kafka;

import static io.yardmaster.kafka.KafkaBrokers.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test has a topic, a table and a job of one name. */
@Tag("long")
class RoutineLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String JSON = "PROPERTIES ('format' = 'json')";
  private static final String CSV = "COLUMNS TERMINATED BY ','";

  private static TestCluster cluster;
  private static CoordinatorClient client;
  private static KafkaBrokers kafka;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    kafka = new KafkaBrokers(directory, 1);
    cluster =
        TestCluster.builder()
            .setCoordinatorCount(3)
            .setNodeCount(3)
            .putCoordinatorSetting("routine_load_brokers", kafka.getBrokerList("PLAINTEXT"))
            .start();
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

  @Test
  void mapsAndFiltersCsvAndKeepsEachRecordApart() {
    createTopicAndTable("csv", 1);
    kafka.produce(
        "csv",
        0,
        "1,a",
        "2,\"open",
        "3,b\"",
        "4,c\n5,\"d\ne\"\r\n",
        null,
        "",
        "x,f",
        "99,g",
        "6,h");

    createJob(
        "csv",
        CSV
            + ", COLUMNS(n, text, id = n * 10), WHERE id < 500 PROPERTIES ('enclose' = '\"', 'max_error_number' = '2')");

    awaitRows("csv", "10 a", "30 b\"", "40 c", "50 d\ne", "60 h");
    assertThat(client.executeSql("SHOW ROUTINE LOAD ERRORS FOR feeds.csv"))
        .extracting(row -> row.get("KafkaOffset"))
        .containsExactly("1", "6");
    assertThat(showJob("csv"))
        .containsEntry("Progress", "{\"0\":\"8\"}")
        .hasEntrySatisfying(
            "Statistic",
            text ->
                assertThat(text).contains("\"loadedRows\":5,\"errorRows\":2,\"unselectedRows\":1"));
  }

  @Test
  void loadsEachRecordOnceAcrossRewrites() {
    createTopicAndTable("rewritten", 2);
    createJob("rewritten", JSON);
    AtomicInteger rowCount = new AtomicInteger();

    for (String change :
        List.of(
            "DISTRIBUTED BY HASH(id) BUCKETS 5",
            "MODIFY COLUMN id INT",
            "ADD COLUMN hub INT KEY DEFAULT '1' FIRST",
            "DISTRIBUTED BY HASH(hub, id) BUCKETS 3")) {
      client.executeSql("ALTER TABLE feeds.rewritten " + change);
      Polling.requireWithin(
          TIMEOUT,
          change,
          () -> {
            for (int index = 0; index < 20; index++) {
              kafka.produce("rewritten", index % 2, formatRow(rowCount.getAndIncrement()));
            }
            return client
                .executeSql("SHOW ALTER TABLE COLUMN FROM feeds WHERE State != 'FINISHED'")
                .isEmpty();
          });
    }

    awaitRows(
        "rewritten",
        IntStream.range(0, rowCount.get()).mapToObj("1 %d row"::formatted).toArray(String[]::new));
  }

  @Test
  void pausesExactlyAtBadRecordAndContinuesBehindIt() {
    createTopicAndTable("bad", 1);
    kafka.produce("bad", 0, formatRow(1), "[{\"id\":2},{\"id\":", "3}]", formatRow(4));

    createJob("bad", JSON);

    awaitPause("bad", "Partition 0, offset 1: invalid JSON");
    awaitRows("bad", "1 row");
    awaitJob("bad", "LagRecords", "3");
    alterJob("bad", "FROM KAFKA ('kafka_partitions' = '0', 'kafka_offsets' = '3')");
    awaitRows("bad", "1 row", "4 row");
    awaitJob("bad", "LagRecords", "0");
  }

  @Test
  void pausesExactlyAtRecordThatFailsWholeLoad() {
    kafka.createTopic("sums", 1);
    client.executeSql(
        "CREATE TABLE feeds.sums (id INT, total BIGINT SUM) AGGREGATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    kafka.produce("sums", 0, "1," + Long.MAX_VALUE, "2,1", "3,1", "1,100", "4,1");

    createJob("sums", CSV);

    awaitPause("sums", "Partition 0, offset 3");
    awaitRows("sums", "1 " + Long.MAX_VALUE, "2 1", "3 1");
  }

  @Test
  void pausesAtSingleRecordWhoseKeyHasAnotherName() {
    kafka.createTopic("keyless", 1);
    client.executeSql(
        "CREATE TABLE feeds.keyless (id INT, text STRING) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 1");
    kafka.produce("keyless", 0, "{\"shipment\":1,\"text\":\"row\"}");

    createJob("keyless", JSON);

    awaitPause("keyless", "key column id");
    awaitRows("keyless");
  }

  @Test
  void appliesFilterRatioToAllBatchesOfWindow() {
    createTopicAndTable("ratio", 1);
    createJob("ratio", "PROPERTIES ('format' = 'json', 'max_filter_ratio' = '0.002')");

    kafka.produce("ratio", 0, "bad", formatRow(1));
    awaitRows("ratio", "1 row");
    kafka.produce("ratio", 0, "bad", formatRow(2), "bad", formatRow(3));

    awaitPause("ratio", "max_filter_ratio=0.002. Partition 0, offset 4");
    awaitRows("ratio", "1 row", "2 row");
  }

  @Test
  void spreadsPartitionsOverCoordinatorsAndReadsNewOnes() {
    createTopicAndTable("wide", 3);
    createJob("wide", JSON);
    Polling.requireWithin(
        TIMEOUT,
        "a task on each coordinator",
        () ->
            client.executeSql("SHOW ROUTINE LOAD TASK FROM feeds WHERE JobName = 'wide'").size()
                == 3);

    await(kafka.getAdmin().createPartitions(Map.of("wide", NewPartitions.increaseTo(4))).all());
    IntStream.range(0, 4)
        .forEach(partition -> kafka.produce("wide", partition, formatRow(partition)));

    awaitRows("wide", "0 row", "1 row", "2 row", "3 row");
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.wide");
    kafka.produce("wide", 3, formatRow(4), formatRow(5));
    awaitJob("wide", "Lag", "{\"0\":0,\"1\":0,\"2\":0,\"3\":2}");
    Polling.requireWithin(
        TIMEOUT,
        "the lag in the metrics",
        () ->
            IntStream.range(0, 3)
                    .mapToObj(
                        index -> MetricsPage.fetch(cluster.getClient(index), TIMEOUT).orElseThrow())
                    .mapToDouble(
                        page ->
                            page.sumValues("yardmaster_routine_load_lag_records", "name=\"wide\""))
                    .sum()
                == 2);
    assertThat(client.fetchText("/console/overview", TIMEOUT))
        .contains("\"name\":\"feeds.wide\",\"state\":\"PAUSED\"");
  }

  @Test
  void readsOnlyCommittedTransactions() {
    createTopicAndTable("atomic", 1);
    createJob("atomic", JSON);

    try (var producer =
        kafka.createProducer(Map.of("transactional.id", "test", "compression.type", "lz4"))) {
      producer.initTransactions();
      for (int id = 1; id <= 4; id++) {
        producer.beginTransaction();
        await(producer.send(new ProducerRecord<>("atomic", formatRow(id))));
        if (id % 2 == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }

    awaitJob("atomic", "Progress", "{\"0\":\"7\"}");
    awaitRows("atomic", "1 row", "3 row");
  }

  @Test
  void readsEveryCompressionCodec() {
    createTopicAndTable("packed", 1);
    createJob("packed", CSV);

    for (String codec : List.of("gzip", "lz4", "snappy", "zstd")) {
      try (var producer = kafka.createProducer(Map.of("compression.type", codec))) {
        await(producer.send(new ProducerRecord<>("packed", "1," + codec)));
      }
    }

    awaitRows("packed", "1 gzip", "1 lz4", "1 snappy", "1 zstd");
  }

  @Test
  void pausesAtDeletedOffsets() {
    createTopicAndTable("expired", 1);
    createJob("expired", JSON);
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.expired");
    kafka.produce("expired", 0, formatRow(1), formatRow(2));
    await(
        kafka
            .getAdmin()
            .deleteRecords(
                Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(1)))
            .all());

    client.executeSql("RESUME ROUTINE LOAD FOR feeds.expired");

    awaitPause("expired", "has no offset 0");
    alterJob(
        "expired", "FROM KAFKA ('kafka_partitions' = '0', 'kafka_offsets' = 'OFFSET_BEGINNING')");
    awaitRows("expired", "2 row");
  }

  @Test
  void pausesAtRecreatedTopicThatHasTheOffsetsToo() {
    createTopicAndTable("reborn", 1);
    kafka.produce("reborn", 0, formatRow(1));
    createJob("reborn", JSON);
    awaitRows("reborn", "1 row");
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.reborn");
    await(kafka.getAdmin().deleteTopics(List.of("reborn")).all());
    kafka.createTopic("reborn", 1);
    kafka.produce("reborn", 0, formatRow(2), formatRow(3));

    client.executeSql("RESUME ROUTINE LOAD FOR feeds.reborn");

    awaitPause("reborn", "was recreated");
    awaitRows("reborn", "1 row");
    alterJob("reborn", "FROM KAFKA ('property.kafka_default_offsets' = 'OFFSET_BEGINNING')");
    awaitRows("reborn", "1 row", "2 row", "3 row");
  }

  @Test
  void pausesAtLogThatWasTruncatedAndHasGrownAgain() throws Exception {
    createTopicAndTable("shortened", 1);
    Path segment = kafka.getSegmentPath(0, "shortened");
    kafka.produce("shortened", 0, formatRow(1));
    long syncedBytes = Files.size(segment);
    kafka.produce("shortened", 0, formatRow(2));
    createJob("shortened", JSON);
    awaitRows("shortened", "1 row", "2 row");
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.shortened");
    // A power failure of the only replica.
    kafka.killBroker(0);
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(syncedBytes);
    }
    kafka.startBroker(0);
    kafka.produce("shortened", 0, formatRow(3), formatRow(4));

    client.executeSql("RESUME ROUTINE LOAD FOR feeds.shortened");

    awaitPause("shortened", "truncated to offset 1");
    alterJob("shortened", "FROM KAFKA ('kafka_partitions' = '0', 'kafka_offsets' = '1')");
    awaitRows("shortened", "1 row", "2 row", "3 row", "4 row");
  }

  @Test
  void keepsEveryPartitionOfRecreatedTopic() {
    createTopicAndTable("partial", 3);
    createJob("partial", JSON);
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.partial");
    await(kafka.getAdmin().deleteTopics(List.of("partial")).all());
    kafka.createTopic("partial", 3);
    IntStream.range(0, 3).forEach(number -> kafka.produce("partial", number, formatRow(number)));

    assertRefused(
        "ALTER ROUTINE LOAD FOR feeds.partial FROM KAFKA ('kafka_partitions' = '1', 'kafka_offsets' = '0')",
        "partitions [0, 2] need new offsets");

    alterJob("partial", "FROM KAFKA ('kafka_partitions' = '0,1,2', 'kafka_offsets' = '0,0,1')");
    awaitRows("partial", "0 row", "1 row");
  }

  @Test
  void staysWithReplacementThatItHasFilled() {
    createTopicAndTable("rebuilt", 1);
    createTable("staged");
    kafka.produce("rebuilt", 0, formatRow(1));
    createJob("rebuilt", JSON);
    client.executeSql(formatCreation("staged", JSON).replace("= 'staged'", "= 'rebuilt'"));
    awaitRows("staged", "1 row");

    client.executeSql(
        "ALTER TABLE feeds.rebuilt REPLACE WITH TABLE staged PROPERTIES ('swap' = 'false', 'discard_concurrent_loads' = 'true')");
    kafka.produce("rebuilt", 0, formatRow(2));

    awaitPause("rebuilt", "table was dropped");
    awaitRows("rebuilt", "1 row", "2 row");
  }

  @Test
  void appliesDeletionsAndPartialUpdatesInOrder() {
    kafka.createTopic("changes", 1);
    client.executeSql(
        "CREATE TABLE feeds.changes (id BIGINT, text STRING, kept STRING NOT NULL) UNIQUE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2");
    client.executeSql(
        "INSERT INTO feeds.changes VALUES (1, 'a', 'x'), (2, 'a', 'y'), (3, 'a', 'z')");
    kafka.produce("changes", 0, "u,1,b", "d,2,a", "u,3,b", "u,1,c");

    createJob(
        "changes",
        "WITH MERGE "
            + CSV
            + ", COLUMNS(op, id, text), DELETE ON op = 'd' PROPERTIES ('partial_columns' = 'true')");

    awaitRows("changes", "1 c x", "3 b z");
  }

  @Test
  void followsDdlOnItsTable() {
    createTopicAndTable("moving", 1);
    createJob("moving", JSON);
    kafka.produce("moving", 0, formatRow(1));
    awaitRows("moving", "1 row");

    client.executeSql("ALTER TABLE feeds.moving ADD COLUMN extra INT DEFAULT '0'");
    client.executeSql("ALTER TABLE feeds.moving RENAME COLUMN text body");
    kafka.produce("moving", 0, "{\"id\":2,\"text\":\"old name\",\"extra\":7}");
    awaitRows("moving", "1 row 0", "2 old name 7");

    createTable("successor");
    client.executeSql(
        "ALTER TABLE feeds.moving REPLACE WITH TABLE successor PROPERTIES ('swap' = 'false')");
    kafka.produce("moving", 0, formatRow(3));
    awaitRows("moving", "3 row");

    client.executeSql("TRUNCATE TABLE feeds.moving");
    client.executeSql("DROP TABLE feeds.moving");
    awaitPause("moving", "table was dropped");
    kafka.produce("moving", 0, formatRow(4));
    client.executeSql("RECOVER TABLE feeds.moving");
    client.executeSql("RESUME ROUTINE LOAD FOR feeds.moving");
    awaitRows("moving", "4 row");

    client.executeSql("DROP TABLE feeds.moving");
    createTable("moving");
    createJob("moving", JSON);
    awaitRows("moving", "1 row", "2 old name", "3 row", "4 row");
  }

  @Test
  void logsInWithSaslAndTlsAndShowsNoSecret() throws Exception {
    createTopicAndTable("secure", 1);
    kafka.produce("secure", 0, formatRow(1));
    String scramPassword = " scram-\"sesame\\; ";
    await(
        kafka
            .getAdmin()
            .alterUserScramCredentials(
                List.of(
                    new UserScramCredentialUpsertion(
                        "scram",
                        new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096),
                        scramPassword)))
            .all());
    String create =
        "CREATE ROUTINE LOAD feeds.%s ON secure "
            + JSON
            + " FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = 'secure', 'property.kafka_default_offsets' = 'OFFSET_BEGINNING', 'property.security.protocol' = '%s', 'property.ssl.ca.pem' = '"
            + kafka.getCertificatePem()
            + "', %s)";
    String login =
        "'property.sasl.mechanism' = '%s', 'property.sasl.username' = '%s', 'property.sasl.password' = '%s'";
    String saslBrokers = kafka.getBrokerList("SASL_SSL");

    assertThatThrownBy(
            () ->
                client.executeSql(
                    create.formatted(
                        "wrong",
                        saslBrokers,
                        "SASL_SSL",
                        login.formatted("PLAIN", KafkaBrokers.USER, "wrong-sesame"))))
        .hasStackTraceContaining("Invalid username or password");
    client.executeSql(
        create.formatted(
            "plain",
            saslBrokers,
            "sasl_ssl",
            login.formatted("PLAIN", KafkaBrokers.USER, KafkaBrokers.PASSWORD)));
    client.executeSql(
        create.formatted(
            "scram",
            saslBrokers,
            "SASL_SSL",
            login.formatted("SCRAM-SHA-512", "scram", scramPassword.replace("\\", "\\\\"))));
    client.executeSql(
        create.formatted(
            "mutual",
            kafka.getBrokerList("SSL"),
            "SSL",
            "'property.ssl.certificate.pem' = '%s', 'property.ssl.key.pem' = '%s'"
                .formatted(kafka.getCertificatePem(), kafka.getKeyPem())));

    awaitRows("secure", "1 row", "1 row", "1 row");
    client.executeSql("PAUSE ROUTINE LOAD FOR feeds.plain");
    assertRefused(
        "ALTER ROUTINE LOAD FOR feeds.plain FROM KAFKA ('kafka_broker_list' = '%s')"
            .formatted(kafka.getBrokerList("SSL")),
        "must repeat");
    assertRefused(
        "ALTER ROUTINE LOAD FOR feeds.plain FROM KAFKA ('property.sasl.password' = '%s', 'property.ssl.ca.pem' = '%s')"
            .formatted(KafkaBrokers.PASSWORD, kafka.getCertificatePem() + "\n" + kafka.getKeyPem()),
        "has a private key");
    String keyText = kafka.getKeyPem().lines().toList().get(1);
    assertThat(client.executeSql("SHOW ALL ROUTINE LOAD FROM feeds").toString())
        .contains("\"sasl.password\":\"***\"")
        .doesNotContain("sesame", keyText);
    // The logs, the journal and its snapshots.
    try (Stream<Path> files = Files.walk(cluster.getCluster().getDirectory().path())) {
      for (Path file :
          files
              .filter(path -> path.toString().contains("coordinator") && Files.isRegularFile(path))
              .toList()) {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1);
        assertThat(text.contains("sesame") || text.contains(keyText))
            .as("a secret in %s", file)
            .isFalse();
      }
    }
  }

  @Test
  void limitsUsersToListedBrokersAndPausesAfterRevoke() {
    createTopicAndTable("owned", 1);
    client.executeSql("CREATE USER feeder IDENTIFIED BY 'pw'");
    client.executeSql("GRANT SELECT_PRIV ON feeds.* TO feeder");
    CoordinatorClient user =
        new CoordinatorClient(client.mysqlAddress(), client.httpAddress(), "feeder", "pw");
    String create = formatCreation("owned", JSON);

    assertThatThrownBy(() -> user.executeSql(create)).hasStackTraceContaining("LOAD_PRIV");
    client.executeSql("GRANT LOAD_PRIV ON feeds.owned TO feeder");
    assertThatThrownBy(
            () ->
                user.executeSql(
                    create.replace(kafka.getBrokerList("PLAINTEXT"), kafka.getBrokerList("SSL"))))
        .hasStackTraceContaining("routine_load_brokers");
    user.executeSql(create);
    assertThat(user.executeSql("SHOW ALL ROUTINE LOAD FROM feeds")).hasSize(1);
    client.executeSql("REVOKE LOAD_PRIV ON feeds.owned FROM feeder");
    kafka.produce("owned", 0, formatRow(1));

    awaitPause("owned", "lacks LOAD_PRIV");
    awaitRows("owned");
    assertThatThrownBy(() -> user.executeSql("STOP ROUTINE LOAD FOR feeds.owned"))
        .hasStackTraceContaining("no routine load");
  }

  @Test
  void refusesWhatItCannotHonorByName() {
    createTopicAndTable("picky", 1);
    String create = formatCreation("picky", JSON);

    for (String name :
        List.of(
            "sasl.jaas.config",
            "config.providers",
            "ssl.truststore.location",
            "ssl.ca.location",
            "interceptor.classes",
            "auto.offset.reset",
            "isolation.level",
            "sasl.username")) {
      assertRefused(
          create.replace("'kafka_topic'", "'property.%s' = 'x', 'kafka_topic'".formatted(name)),
          name);
    }
    assertRefused(formatCreation("picky", "PRECEDING FILTER id > 1"), "PRECEDING FILTER");
    assertRefused(formatCreation("picky", "PROPERTIES ('workload_group' = 'a')"), "workload_group");
    assertRefused(formatCreation("picky", "PROPERTIES ('format' = 'avro')"), "avro");
    assertRefused(formatCreation("picky", "COLUMNS(id, text = missing)"), "missing");
    assertRefused(create.replace("= 'picky'", "= 'absent'"), "no topic 'absent'");
    assertRefused(create.replace("OFFSET_BEGINNING", "5"), "0 to 0 in partition 0");
    client.executeSql(create);
    assertRefused(create, "name='picky'");
    assertRefused("ALTER ROUTINE LOAD FOR feeds.picky " + JSON, "paused");
    client.executeSql("STOP ROUTINE LOAD FOR feeds.picky");
    assertRefused("RESUME ROUTINE LOAD FOR feeds.picky", "stopped");
    assertThat(client.executeSql("SHOW ROUTINE LOAD FOR feeds.picky")).isEmpty();
    assertThat(client.executeSql("SHOW ALL ROUTINE LOAD FROM feeds LIKE 'pick%'").getFirst())
        .containsEntry("State", "STOPPED");
  }

  @Test
  void startsAtEndOrAtTime() {
    createTopicAndTable("timed", 2);
    try (var producer = kafka.createProducer(Map.of())) {
      for (int partition = 0; partition < 2; partition++) {
        for (String day : List.of("01", "03")) {
          long millis = Instant.parse("2026-01-" + day + "T00:00:00Z").toEpochMilli();
          await(
              producer.send(
                  new ProducerRecord<>("timed", partition, millis, null, partition + "," + day)));
        }
      }
    }

    client.executeSql(
        formatCreation("timed", CSV)
            .replace(
                "'kafka_topic'",
                "'kafka_partitions' = '0, 1', 'kafka_offsets' = '2026-01-02 00:00:00, OFFSET_END', 'kafka_topic'"));
    kafka.produce("timed", 1, "1,new");

    awaitRows("timed", "0 03", "1 new");
  }

  private static void assertRefused(String sql, String cause) {
    assertThatThrownBy(() -> client.executeSql(sql)).rootCause().hasMessageContaining(cause);
  }

  private static String formatRow(int id) {
    return "{\"id\":%d,\"text\":\"row\"}".formatted(id);
  }

  private static void createTopicAndTable(String name, int partitionCount) {
    kafka.createTopic(name, partitionCount);
    createTable(name);
  }

  private static void createTable(String name) {
    client.executeSql(
        "CREATE TABLE feeds.%s (id BIGINT, text STRING) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS 2"
            .formatted(name));
  }

  private static String formatCreation(String name, String clauses) {
    return "CREATE ROUTINE LOAD feeds.%1$s ON %1$s %2$s FROM KAFKA ('kafka_broker_list' = '%3$s', 'kafka_topic' = '%1$s', 'property.kafka_default_offsets' = 'OFFSET_BEGINNING')"
        .formatted(name, clauses, kafka.getBrokerList("PLAINTEXT"));
  }

  private static void createJob(String name, String clauses) {
    client.executeSql(formatCreation(name, clauses));
  }

  private static void alterJob(String name, String clauses) {
    client.executeSql("ALTER ROUTINE LOAD FOR feeds.%s %s".formatted(name, clauses));
    client.executeSql("RESUME ROUTINE LOAD FOR feeds." + name);
  }

  private static Map<String, String> showJob(String name) {
    return client.executeSql("SHOW ROUTINE LOAD FOR feeds." + name).getFirst();
  }

  private static void awaitJob(String name, String column, String expectedValue) {
    if (!Polling.waitUntil(TIMEOUT, () -> expectedValue.equals(showJob(name).get(column)))) {
      assertThat(showJob(name)).containsEntry(column, expectedValue);
    }
  }

  private static void awaitPause(String name, String cause) {
    awaitJob(name, "State", "PAUSED");
    assertThat(showJob(name).get("ReasonOfStateChanged")).contains(cause);
  }

  private static void awaitRows(String table, String... expectedRows) {
    Supplier<List<String>> rows =
        () ->
            client.executeSql("SELECT * FROM feeds.%s ORDER BY 1, 2".formatted(table)).stream()
                .map(row -> String.join(" ", row.values()))
                .toList();
    var _ = Polling.waitUntil(TIMEOUT, () -> rows.get().equals(List.of(expectedRows)));
    assertThat(rows.get())
        .as(
            () ->
                client
                    .executeSql("SHOW ROUTINE LOAD FROM feeds WHERE TableName = '" + table + "'")
                    .toString())
        .containsExactly(expectedRows);
  }
}
