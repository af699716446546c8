package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.metadata.Table;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Collections;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs traffic against the compaction model, in virtual time, and judges its second half. */
class GroupRateLimitTest {
  private static final int RUN_SECONDS = 240;

  private record Figures(
      long loadsPerSecond,
      long p99Millis,
      int failureCount,
      double compactedShare,
      int highestRowsetCount) {}

  private final LongArrayList latencies = new LongArrayList();
  private FakeCluster cluster;
  private long loadCount;
  private int failureCount;
  private long replicaDelayNanos;
  private long clusterDelayNanos;

  @Test
  void delaysNothingWhileCompactionKeepsUp() {
    startCluster(30, 16, 64);
    startCustomerTraffic(10, 17);

    assertThat(runTraffic().p99Millis()).isLessThan(20);
  }

  @Test
  void holdsPublishesToRateOfSaturatedNodes() {
    startCluster(30, 16, 24);
    startCustomerTraffic(10, 60);

    assertLevelsOff(runTraffic(), 3_000);
    assertThat(clusterDelayNanos).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"16, 1000, 150", "2, 1000, 1000", "16, 20, 500"})
  void holdsHotPartitionToRateOfItsReplicas(
      double replicaRate, int maxRowsetCount, long maxP99Millis) {
    startCluster(6, replicaRate, 64);
    cluster.nodes.forEach(node -> node.maxRowsetCount = maxRowsetCount);
    Table table = cluster.master.createTable(1, 8, cluster.random);
    repeatRandomly(200, () -> submitLoad(table, 0));

    assertLevelsOff(runTraffic(), maxP99Millis);
  }

  @Test
  void slowNodeDelaysOnlyPartitionsThatItStores() {
    startCluster(30, 16, 64);
    cluster.nodes.getFirst().nodeCompactionRate = 4;
    startCustomerTraffic(10, 17);

    Figures figures = runTraffic();

    assertThat(figures.failureCount()).isZero();
    assertThat(figures.highestRowsetCount()).isLessThan(300);
    assertThat(clusterDelayNanos).isZero();
    assertThat(replicaDelayNanos).isPositive();
  }

  @Test
  void sharesMoreTransactionsWhileManyTablesWaitLongerThanBefore() {
    startManyTables(1);
    cluster.loop.advanceMillis(100);
    cluster.nodes.forEach(node -> node.replyDelayMillis = 200);

    cluster.loop.advanceMillis(30_000);

    // Without a delay, a transaction would have one or two loads.
    assertThat((double) latencies.size() / cluster.master.acceptedCommits.size()).isGreaterThan(3);
    assertThat(failureCount).isZero();
  }

  @Test
  void nodesThatAreAlwaysSlowCostOnlyTheirRoundTrips() {
    startManyTables(50);

    cluster.loop.advanceMillis(10_000);

    // A load waits for at most one earlier write.
    assertThat(latencies.longStream().max().orElseThrow()).isLessThan(115);
  }

  private void startManyTables(long replyDelayMillis) {
    startCluster(30, 1_000, 10_000);
    cluster.nodes.forEach(node -> node.replyDelayMillis = replyDelayMillis);
    for (int index = 0; index < 120; index++) {
      Table table = cluster.master.createTable(1, 1, cluster.random);
      repeatRandomly(10, () -> submitLoad(table, 0));
    }
  }

  @Tag("long")
  @ParameterizedTest
  @CsvSource({"67, 16, 64, 20", "333, 16, 64, 1000", "1000, 16, 64, 1000", "67, 2, 12, 3000"})
  void sustainsCustomerTraffic(
      double loadsPerSecond, double replicaRate, double nodeRate, long maxP99Millis) {
    startCluster(300, replicaRate, nodeRate);
    startCustomerTraffic(1, loadsPerSecond);

    assertLevelsOff(runTraffic(), maxP99Millis);
  }

  private static void assertLevelsOff(Figures figures, long maxP99Millis) {
    assertThat(figures.failureCount()).as("%s", figures).isZero();
    assertThat(figures.p99Millis()).as("%s", figures).isLessThan(maxP99Millis);
    assertThat(figures.compactedShare()).as("%s", figures).isGreaterThan(0.95);
    assertThat(figures.highestRowsetCount()).as("%s", figures).isLessThan(250);
  }

  private void startCluster(int nodeCount, double replicaRate, double nodeRate) {
    cluster = new FakeCluster(3, nodeCount);
    for (FakeNode node : cluster.nodes) {
      node.replicaCompactionRate = replicaRate;
      node.nodeCompactionRate = nodeRate;
    }
  }

  /** The benchmark's skew and arrivals, with its table counts divided by {@code scale}. */
  private void startCustomerTraffic(int scale, double loadsPerSecond) {
    int tableCount = 300 / scale;
    double totalWeight =
        IntStream.rangeClosed(1, tableCount).mapToDouble(rank -> Math.pow(rank, -1.05)).sum();
    for (int rank = 1; rank <= tableCount; rank++) {
      int bucketCount = rank * scale <= 10 ? 48 : rank * scale <= 50 ? 16 : 4;
      Table table =
          cluster.master.createTable(
              30, scale == 1 ? bucketCount : bucketCount / 2, cluster.random);
      boolean updates = rank % 5 == 2 || rank % 5 == 4;
      Runnable sender = () -> submitLoad(table, chooseDays(updates));
      double rate = loadsPerSecond * Math.pow(rank, -1.05) / totalWeight;
      repeatRandomly(rate / 2, sender);
      repeatRandomly(rate / 40, () -> Collections.nCopies(20, sender).forEach(Runnable::run));
    }
  }

  private long[] chooseDays(boolean updates) {
    if (updates) {
      return cluster.random.longs(0, 7).distinct().limit(3).toArray();
    }
    int percentile = cluster.random.nextInt(100);
    return new long[] {percentile < 95 ? 0 : percentile < 99 ? 1 : cluster.random.nextInt(30)};
  }

  private void repeatRandomly(double ratePerSecond, Runnable action) {
    cluster.loop.schedule(
        Duration.ofNanos((long) (cluster.random.nextExponential() * 1e9 / ratePerSecond)),
        () -> {
          action.run();
          repeatRandomly(ratePerSecond, action);
        });
  }

  private void submitLoad(Table table, long... days) {
    long startMillis = cluster.loop.currentTimeMillis();
    loadCount++;
    cluster
        .submitLoad(cluster.random.nextInt(3), table, "load" + loadCount, loadCount, days)
        .whenComplete(
            (result, failure) -> {
              if (failure == null) {
                replicaDelayNanos += result.times().getNanos(LoadPhase.REPLICA_BACKLOG);
                clusterDelayNanos += result.times().getNanos(LoadPhase.CLUSTER_BACKLOG);
              } else {
                failureCount++;
              }
              latencies.add(cluster.loop.currentTimeMillis() - startMillis);
            });
  }

  private Figures runTraffic() {
    cluster.loop.advanceMillis(RUN_SECONDS * 500L);
    latencies.clear();
    long publishedCount = sumOverNodes(node -> node.publishedCount);
    long compactedCount = sumOverNodes(node -> node.compactedCount);
    cluster.loop.advanceMillis(RUN_SECONDS * 500L);
    long[] sorted = latencies.longStream().sorted().toArray();
    Figures figures =
        new Figures(
            sorted.length / (RUN_SECONDS / 2),
            sorted[sorted.length * 99 / 100],
            failureCount,
            (double) (sumOverNodes(node -> node.compactedCount) - compactedCount)
                / (sumOverNodes(node -> node.publishedCount) - publishedCount),
            cluster.nodes.stream().mapToInt(FakeNode::getHighestRowsetCount).max().orElseThrow());
    System.out.println(figures);
    return figures;
  }

  private long sumOverNodes(ToLongFunction<FakeNode> counter) {
    return cluster.nodes.stream().mapToLong(counter).sum();
  }
}
