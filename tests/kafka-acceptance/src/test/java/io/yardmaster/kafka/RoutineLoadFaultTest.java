package io.yardmaster.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills and pauses brokers, coordinators and nodes while two jobs load one topic. The records of
 * each Kafka partition are numbered, and every read must show a prefix of them, each record once,
 * that is no shorter than that of an earlier read. In a UNIQUE table, the last record must win.
 */
@Tag("long")
class RoutineLoadFaultTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int PARTITION_COUNT = 6;
  private static final int KEY_COUNT = 10;

  /** Longer than a failure takes to be detected, so that others take over meanwhile. */
  private static final Duration OUTAGE = Duration.ofSeconds(6);

  private final AtomicBoolean isRunning = new AtomicBoolean(true);
  private final AtomicInteger checkedReadCount = new AtomicInteger();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> countsByReadKey = new ConcurrentHashMap<>();
  private TestCluster cluster;

  @Test
  void loadsEachRecordOnceAndInOrder(@TempDir Path directory) throws Exception {
    try (KafkaBrokers kafka = new KafkaBrokers(directory, 3);
        TestCluster started = TestCluster.builder().setCoordinatorCount(3).setNodeCount(3).start();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster = started;
      createJobs(kafka);
      Future<Long> produced = threads.submit(() -> produceRecords(kafka));
      Future<?> reader = threads.submit(this::checkReads);
      try {
        injectFaults(kafka);
      } finally {
        isRunning.set(false);
      }
      long countPerPartition = produced.get();
      reader.get();

      var _ =
          Polling.waitUntil(
              TIMEOUT,
              () ->
                  readCount() >= PARTITION_COUNT * countPerPartition
                      && readLastNumbers()
                          .equals(Collections.nCopies(PARTITION_COUNT, countPerPartition)));
      checkRead(cluster.getClient(0));
      assertThat(violations).isEmpty();
      assertThat(readCount()).isEqualTo(PARTITION_COUNT * countPerPartition);
      assertThat(readLastNumbers()).containsOnly(countPerPartition);
      assertThat(checkedReadCount.get()).isGreaterThan(100);
      assertThat(cluster.getClient(0).executeSql("SHOW ROUTINE LOAD FROM feeds"))
          .hasSize(2)
          .allSatisfy(
              job -> {
                assertThat(job).containsEntry("State", "RUNNING");
                assertThat(job.get("Statistic"))
                    .contains("\"loadedRows\":%d,".formatted(PARTITION_COUNT * countPerPartition));
              });
    }
  }

  private void injectFaults(KafkaBrokers kafka) throws Exception {
    LocalCluster members = cluster.getCluster();
    awaitProgress();
    for (boolean isMaster : List.of(true, false)) {
      Member paused = findCoordinator(isMaster);
      members.getProcess(paused).pause();
      Polling.sleep(OUTAGE);
      members.getProcess(paused).resume();
      awaitProgress();

      Member killed = findCoordinator(isMaster);
      int broker = isMaster ? 0 : 1;
      members.getProcess(killed).kill();
      kafka.killBroker(broker);
      awaitProgress();
      members.startMember(killed);
      kafka.startBroker(broker);
      cluster.waitForCoordinators();
      awaitReplicas(kafka);
    }
    Member node = members.getNodes().getFirst();
    kafka.signalBroker(2, "STOP");
    members.getProcess(node).kill();
    Polling.sleep(OUTAGE);
    kafka.signalBroker(2, "CONT");
    members.startMember(node);
    awaitProgress();
    for (int round = 0; round < 10; round++) {
      cluster.getClient(round % 3).executeSql("PAUSE ROUTINE LOAD FOR feeds.events");
      cluster.getClient((round + 1) % 3).executeSql("RESUME ROUTINE LOAD FOR feeds.events");
      awaitProgress();
    }
  }

  private Member findCoordinator(boolean isMaster) {
    Member master = cluster.getCluster().waitForMaster();
    return cluster.getCluster().getCoordinators().stream()
        .filter(member -> member.equals(master) == isMaster)
        .findFirst()
        .orElseThrow();
  }

  /** Returns once both tables have later records of every partition. */
  private void awaitProgress() {
    Map<String, Long> earlier = Map.copyOf(countsByReadKey);
    Polling.requireWithin(
        TIMEOUT,
        "progress in every partition",
        () ->
            !violations.isEmpty()
                || (countsByReadKey.size() == 2 * PARTITION_COUNT
                    && countsByReadKey.entrySet().stream()
                        .allMatch(
                            entry -> entry.getValue() > earlier.getOrDefault(entry.getKey(), 0L))));
    assertThat(violations).isEmpty();
  }

  /** A second failure before that could make Kafka itself lose records. */
  private static void awaitReplicas(KafkaBrokers kafka) {
    Polling.requireWithin(
        TIMEOUT,
        "all replicas of the topic",
        () ->
            KafkaBrokers.await(kafka.getAdmin().describeTopics(List.of("events")).allTopicNames())
                .get("events")
                .partitions()
                .stream()
                .allMatch(partition -> partition.isr().size() == 3));
  }

  private void createJobs(KafkaBrokers kafka) {
    kafka.createTopic("events", PARTITION_COUNT);
    CoordinatorClient client = cluster.getClient(0);
    client.executeSql("CREATE DATABASE feeds");
    Map.of("events", "DUPLICATE", "latest", "UNIQUE")
        .forEach(
            (name, model) -> {
              client.executeSql(
                  "CREATE TABLE feeds.%s (source INT, slot INT, number BIGINT) %s KEY(source, slot) DISTRIBUTED BY HASH(slot) BUCKETS 4"
                      .formatted(name, model));
              client.executeSql(
                  "CREATE ROUTINE LOAD feeds.%1$s ON %1$s COLUMNS TERMINATED BY ',' FROM KAFKA ('kafka_broker_list' = '%2$s', 'kafka_topic' = 'events')"
                      .formatted(name, kafka.getBrokerList("PLAINTEXT")));
            });
  }

  /** Returns the last number, once the brokers have confirmed every record. */
  private long produceRecords(KafkaBrokers kafka) {
    long number = 0;
    try (var producer =
        kafka.createProducer(Map.of("request.timeout.ms", 3_000, "delivery.timeout.ms", 600_000))) {
      while (isRunning.get()) {
        number++;
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
          String value = "%d,%d,%d".formatted(partition, number % KEY_COUNT, number);
          var _ =
              producer.send(
                  new ProducerRecord<>("events", partition, null, value),
                  (_, failure) -> {
                    if (failure != null) {
                      violations.add("The producer failed: " + failure);
                    }
                  });
        }
        Polling.sleep(Duration.ofMillis(2));
      }
    }
    return number;
  }

  private void checkReads() {
    for (int round = 0; isRunning.get(); round++) {
      try {
        checkRead(cluster.getClient(round % 3));
      } catch (RuntimeException _) {
        // The coordinator is down, or has no master.
      }
      Polling.sleep(Duration.ofMillis(50));
    }
  }

  private void checkRead(CoordinatorClient client) {
    for (String table : List.of("events", "latest")) {
      for (Map<String, String> row :
          client.executeSql(
              "SELECT source, count(*) n, sum(number) total, min(number) low, max(number) high FROM feeds.%s GROUP BY source"
                  .formatted(table))) {
        long high = Long.parseLong(row.get("high"));
        long low = table.equals("events") ? 1 : Math.max(1, high - KEY_COUNT + 1);
        long count = high - low + 1;
        Long previous = countsByReadKey.put(table + row.get("source"), high);
        if (Long.parseLong(row.get("n")) != count
            || Long.parseLong(row.get("low")) != low
            || Long.parseLong(row.get("total")) != count * (low + high) / 2
            || (previous != null && previous > high)) {
          violations.add("%s has %s, after high=%d".formatted(table, row, previous));
        }
      }
    }
    checkedReadCount.incrementAndGet();
  }

  private long readCount() {
    return Long.parseLong(
        cluster.getClient(0).executeSql("SELECT count(*) n FROM feeds.events").getFirst().get("n"));
  }

  private List<Long> readLastNumbers() {
    return cluster
        .getClient(0)
        .executeSql("SELECT max(number) n FROM feeds.latest GROUP BY source")
        .stream()
        .map(row -> Long.parseLong(row.get("n")))
        .toList();
  }
}
