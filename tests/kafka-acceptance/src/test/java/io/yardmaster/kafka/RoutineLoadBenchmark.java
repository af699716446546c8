package io.yardmaster.kafka;

import com.google.common.collect.Maps;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.testing.MetricsPage;
import io.yardmaster.testing.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Produces CSV records of about 170 bytes at a fixed rate, and measures the time from when each was
 * due until a panel shows it. Its arguments are a directory, and then the numbers of rows a second,
 * seconds, nodes, jobs, tables, partitions of each topic, and buckets of each table.
 */
final class RoutineLoadBenchmark {
  private static final int PRODUCER_COUNT = 2;

  private final int rowRate;
  private final int seconds;
  private final int jobCount;
  private final int tableCount;
  private final int partitionCount;
  private final int bucketCount;
  private long startNanos;

  private RoutineLoadBenchmark(int[] numbers) {
    rowRate = numbers[0];
    seconds = numbers[1];
    jobCount = numbers[3];
    tableCount = numbers[4];
    partitionCount = numbers[5];
    bucketCount = numbers[6];
  }

  public static void main(String[] arguments) throws Exception {
    int[] numbers = Arrays.stream(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    try (KafkaBrokers kafka = new KafkaBrokers(Files.createDirectories(Path.of(arguments[0])), 1);
        TestCluster cluster =
            TestCluster.builder()
                .setCoordinatorCount(3)
                .setNodeCount(numbers[2])
                .useProductionJvmOptions()
                .addCoordinatorJvmOption("-Xmx8g")
                .start()) {
      new RoutineLoadBenchmark(numbers).runBenchmark(kafka, cluster);
    }
  }

  private void runBenchmark(KafkaBrokers kafka, TestCluster cluster) throws Exception {
    createJobs(kafka, cluster.getClient(0));
    startNanos = System.nanoTime();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, PRODUCER_COUNT)
          .forEach(index -> threads.execute(() -> produceRecords(kafka, index)));
      Future<long[]> latencies = threads.submit(() -> measureLatencies(cluster.getClient(0)));
      Polling.sleep(Duration.ofSeconds(seconds).dividedBy(2));
      Map<Member, Duration> cpuTimes =
          Maps.toMap(cluster.getCluster().getMembers(), member -> getCpuTime(cluster, member));
      Polling.sleep(Duration.ofSeconds(seconds).dividedBy(2));
      printResources(cluster, cpuTimes);
      long[] sorted = latencies.get();
      System.out.printf(
          "visible ms in the second half: p50=%d p99=%d max=%d%n",
          sorted[sorted.length / 2], sorted[sorted.length * 99 / 100], sorted[sorted.length - 1]);
    }
    long expectedCount = (long) rowRate * seconds;
    var _ =
        Polling.waitUntil(
            Duration.ofSeconds(20), () -> countRows(cluster.getClient(0)) >= expectedCount);
    System.out.printf("rows=%d expected=%d%n", countRows(cluster.getClient(0)), expectedCount);
    for (String phase :
        List.of(
            "parse",
            "forward",
            "queue",
            "replica_backlog",
            "cluster_backlog",
            "transaction_backlog",
            "write",
            "commit",
            "publish")) {
      MetricsPage page =
          MetricsPage.fetch(cluster.getClient(0), Duration.ofSeconds(10)).orElseThrow();
      String label = "phase=\"%s\"".formatted(phase);
      System.out.printf(
          "%s=%.0f ms ",
          phase,
          1000
              * page.sumValues("yardmaster_load_phase_seconds_sum", label)
              / page.sumValues("yardmaster_load_phase_seconds_count", label));
    }
    System.out.println();
  }

  private void createJobs(KafkaBrokers kafka, CoordinatorClient client) {
    KafkaBrokers.await(
        kafka
            .getAdmin()
            .createTopics(
                IntStream.range(0, jobCount)
                    .mapToObj(job -> new NewTopic("t" + job, partitionCount, (short) 1))
                    .toList())
            .all());
    kafka.createTopic("last", 1);
    client.executeSql("CREATE DATABASE feeds");
    for (int table = 0; table < tableCount; table++) {
      client.executeSql(
          "CREATE TABLE feeds.t%d (id BIGINT, source INT, time DATETIME, hub VARCHAR(32), status VARCHAR(32), customer BIGINT, grams INT, price DECIMAL(12, 2), address VARCHAR(64), note STRING) DUPLICATE KEY(id) DISTRIBUTED BY HASH(id) BUCKETS %d"
              .formatted(table, bucketCount));
    }
    for (int job = 0; job < jobCount; job++) {
      client.executeSql(
          "CREATE ROUTINE LOAD feeds.j%d ON t%d COLUMNS TERMINATED BY ',' FROM KAFKA ('kafka_broker_list' = '%s', 'kafka_topic' = 't%1$d')"
              .formatted(job, job % tableCount, kafka.getBrokerList("PLAINTEXT")));
    }
  }

  /** Record {@code id} is due at {@code id / rowRate} seconds, and the sources take turns. */
  private void produceRecords(KafkaBrokers kafka, int producerIndex) {
    SplittableRandom random = new SplittableRandom(producerIndex);
    try (var producer =
        kafka.createProducer(
            Map.of("batch.size", jobCount > 1 ? 4_096 : 256 << 10, "linger.ms", 5))) {
      for (long id = 0; id < (long) rowRate * seconds; id++) {
        int source = (int) (id % ((long) jobCount * partitionCount));
        if (source % PRODUCER_COUNT != producerIndex) {
          continue;
        }
        while (getDueNanos(id) > System.nanoTime()) {
          LockSupport.parkNanos(1_000_000);
        }
        String value =
            id
                + ","
                + source
                + ",2027-01-10 12:"
                + random.nextInt(10, 60)
                + ":"
                + random.nextInt(10, 60)
                + ",hub-"
                + random.nextInt(300)
                + ",status-"
                + random.nextInt(8)
                + ","
                + random.nextInt(10_000_000)
                + ","
                + random.nextInt(30_000)
                + ","
                + random.nextInt(1000)
                + ".25,"
                + random.nextInt(1000)
                + " Harbour Road in district "
                + random.nextInt(5000)
                + ",scanned at the gate with device "
                + Long.toHexString(random.nextLong());
        var _ =
            producer.send(
                new ProducerRecord<>(
                    "t" + source / partitionCount, source % partitionCount, null, value));
      }
    }
  }

  /**
   * Polls the first table, and returns the sorted milliseconds of its records of the second half.
   */
  private long[] measureLatencies(CoordinatorClient client) throws SQLException {
    LongStream.Builder latencies = LongStream.builder();
    Map<Integer, Long> nextIds = new HashMap<>();
    long totalCount = (long) rowRate * seconds;
    int sourceCount = jobCount * partitionCount;
    try (Connection connection = client.openConnection();
        Statement statement = connection.createStatement()) {
      while ((nextIds.isEmpty() || Collections.min(nextIds.values()) < totalCount)
          && System.nanoTime() < getDueNanos(totalCount + 20L * rowRate)) {
        try (ResultSet rows =
            statement.executeQuery("SELECT source, max(id) FROM feeds.t0 GROUP BY source")) {
          long nowNanos = System.nanoTime();
          while (rows.next()) {
            long id = nextIds.getOrDefault(rows.getInt(1), rows.getLong(1));
            for (long lastId = rows.getLong(2); id <= lastId; id += sourceCount) {
              if (id >= totalCount / 2) {
                latencies.add((nowNanos - getDueNanos(id)) / 1_000_000);
              }
            }
            nextIds.put(rows.getInt(1), id);
          }
        }
        Polling.sleep(Duration.ofMillis(5));
      }
    }
    return latencies.build().sorted().toArray();
  }

  private void printResources(TestCluster cluster, Map<Member, Duration> earlierCpuTimes)
      throws IOException {
    ToDoubleFunction<Member> getCoreCount =
        member ->
            getCpuTime(cluster, member).minus(earlierCpuTimes.get(member)).toMillis()
                / (seconds * 500.0);
    System.out.printf(
        "node cores=%.1f%n",
        cluster.getCluster().getNodes().stream().mapToDouble(getCoreCount).sum());
    for (Member member : cluster.getCluster().getCoordinators()) {
      Path process =
          Path.of(
              "/proc/" + cluster.getCluster().getProcess(member).findHandle().orElseThrow().pid());
      try (Stream<Path> threads = Files.list(process.resolve("task"));
          Stream<Path> files = Files.list(process.resolve("fd"))) {
        System.out.printf(
            "%s cores=%.1f threads=%d descriptors=%d%n",
            member.name(), getCoreCount.applyAsDouble(member), threads.count(), files.count());
      }
    }
  }

  private static Duration getCpuTime(TestCluster cluster, Member member) {
    return cluster
        .getCluster()
        .getProcess(member)
        .findHandle()
        .orElseThrow()
        .info()
        .totalCpuDuration()
        .orElseThrow();
  }

  private long countRows(CoordinatorClient client) {
    return IntStream.range(0, tableCount)
        .mapToLong(
            table ->
                Long.parseLong(
                    client
                        .executeSql("SELECT count(*) n FROM feeds.t" + table)
                        .getFirst()
                        .get("n")))
        .sum();
  }

  private long getDueNanos(long id) {
    return startNanos + id * 1_000_000_000 / rowRate;
  }
}
