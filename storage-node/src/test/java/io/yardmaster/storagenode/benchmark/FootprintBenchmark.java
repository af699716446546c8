package io.yardmaster.storagenode.benchmark;

import static io.yardmaster.storagenode.harness.Polling.sleepFor;
import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.createDropRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Prints the memory and the disk space of nodes, under the JVM options of small nodes. Linux only.
 */
class FootprintBenchmark {
  private static final double MIB = 1 << 20;
  private static final int REPLICA_COUNT = 1800;
  private static final int ACTIVE_REPLICA_COUNT = 64;

  /** Just below {@code node_compaction_rate}, which no sustainable load exceeds. */
  private static final int ROWSETS_PER_SECOND = 62;

  /** One node's share of 1,000 loads a second of 12 rows, with one load in 1,000 of 10,000 rows. */
  private static final double ROWS_PER_SECOND = 1000 * 22 * 3 / 300.0;

  @Test
  void measureNodesUnderSustainedLoad() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, Integer.getInteger("footprint.nodes", 1))
          .mapToObj(
              seed -> CompletableFuture.runAsync(() -> measureNode(new Random(seed)), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  /** Loads one UNIQUE tablet with ten times the heap, in a few large transactions. */
  @Test
  void measureTenTimesTheHeap() {
    try (TestNode node =
        TestNode.startProcess(NodeProcess.SMALL_NODE_OPTIONS, "stale_rowset_retention=1s")) {
      ProtocolClient client = node.getClient();
      EventTable table = new EventTable(KeyModel.UNIQUE);
      ReplicaDefinition replica = table.createReplicas(client, 1).getFirst();
      int itemCount = 340;
      int rowsPerItem = 10_000;
      for (long version = 2; version <= 6; version++) {
        for (int sequence = 0; sequence < itemCount; sequence++) {
          Request.Builder write = table.createWrite(replica, rowsPerItem, Long.MAX_VALUE);
          write
              .getWriteRowsBuilder()
              .setTxnId(version)
              .getItemsBuilder(0)
              .setSequence(sequence)
              .setLast(sequence == itemCount - 1)
              .setTotalRowCount((long) itemCount * rowsPerItem);
          client.execute(write);
        }
        client.execute(createPublishRequest(replica, version, version));
      }
      Supplier<List<List<Object>>> query =
          () ->
              ProtocolClient.decodeRows(
                  client.executePlan(table.createGroupByPlan(List.of(replica), 6)),
                  List.of(Types.INT, Types.BIGINT, Types.BIGINT));
      List<List<Object>> groups = query.get();
      client.compactReplica(replica, 6);
      System.out.printf(
          "%.0f MiB of data, peak RSS %.0f MiB%n",
          client.getReplica(replica).getSizeBytes() / MIB, readMemoryMib(node, "status", "VmHWM"));
      node.restart();
      assertThat(query.get()).hasSize(100).containsExactlyInAnyOrderElementsOf(groups);

      client.execute(createDropRequest(replica));
      waitUntil("the space is free", () -> node.measureDiskUsage() < 20 * MIB);
      System.out.printf("%.1f MiB of disk after the drop%n", node.measureDiskUsage() / MIB);
    }
  }

  private static void measureNode(Random random) {
    try (TestNode node = TestNode.startProcess(NodeProcess.SMALL_NODE_OPTIONS)) {
      ProtocolClient client = node.getClient();
      double emptyMib = node.measureDiskUsage() / MIB;
      EventTable table = new EventTable(KeyModel.DUPLICATE);
      List<ReplicaDefinition> replicas = table.createReplicas(client, REPLICA_COUNT);
      replicas.forEach(
          replica ->
              client.writeAndPublish(replica, 2, table.createWrite(replica, 56, Long.MAX_VALUE)));
      double preloadedMib = node.measureDiskUsage() / MIB;
      long startCpuNanos = client.getCounters().getCpuTimeNanos();
      int seconds = Integer.getInteger("footprint.seconds", 600);

      sendLoads(client, table, replicas, random, seconds);

      GetCountersReply counters = client.getCounters();
      System.out.printf(
          "disk MiB: empty %.2f, preloaded %.1f, final %.1f; peak RSS %.0f MiB, PSS %.0f MiB; CPU %.1f%%; compacted %.1f%%, highest rowset_count %d%n",
          emptyMib,
          preloadedMib,
          node.measureDiskUsage() / MIB,
          readMemoryMib(node, "status", "VmHWM"),
          readMemoryMib(node, "smaps_rollup", "Pss"),
          (counters.getCpuTimeNanos() - startCpuNanos) / 1e7 / seconds,
          100.0 * counters.getCompactedRowsetCount() / seconds / ROWSETS_PER_SECOND,
          client.fetchNodeInfo().getHighestRowsetCount());
    }
  }

  /** The replicas' shares follow Zipf 1.0, which gives the busiest one 13 versions a second. */
  private static void sendLoads(
      ProtocolClient client,
      EventTable table,
      List<ReplicaDefinition> replicas,
      Random random,
      int seconds) {
    long[] loadCounts = new long[ACTIVE_REPLICA_COUNT];
    long startNanos = System.nanoTime();
    for (long load = 0; load < (long) seconds * ROWSETS_PER_SECOND; load++) {
      sleepFor(
          Duration.ofNanos(
              startNanos
                  + TimeUnit.SECONDS.toNanos(load) / ROWSETS_PER_SECOND
                  - System.nanoTime()));
      int index =
          random
              .ints(0, ACTIVE_REPLICA_COUNT)
              .filter(rank -> random.nextInt(rank + 1) == 0)
              .findFirst()
              .orElseThrow();
      ReplicaDefinition replica = replicas.get(index);
      long version = 3 + loadCounts[index]++;
      int rowCount = (int) Math.round(random.nextDouble(2 * ROWS_PER_SECOND / ROWSETS_PER_SECOND));
      client.writeAndPublish(
          replica, version, table.createWrite(replica, rowCount, Long.MAX_VALUE));
      client.execute(createLimitRequest(replica, version));
    }
  }

  private static double readMemoryMib(TestNode node, String fileName, String fieldName) {
    try {
      String contents =
          Files.readString(Path.of("/proc", Long.toString(node.getProcess().getPid()), fileName));
      return Long.parseLong(
              Pattern.compile(fieldName + ":\\s+([0-9]+)")
                  .matcher(contents)
                  .results()
                  .findFirst()
                  .orElseThrow()
                  .group(1))
          / 1024.0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
