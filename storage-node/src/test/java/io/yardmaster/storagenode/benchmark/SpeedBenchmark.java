package io.yardmaster.storagenode.benchmark;

import static io.yardmaster.storagenode.harness.Polling.sleepFor;
import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;

import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Request;
import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Prints the latency and the CPU time of one node, under the JVM options of small nodes. */
class SpeedBenchmark {
  private static final int ROWSET_COUNT = 20;
  private static final int ROWS_PER_ROWSET = 100_000;
  private static final int REPETITION_COUNT = 3;

  @AutoClose private final TestNode node = TestNode.startProcess(NodeProcess.SMALL_NODE_OPTIONS);

  private final ProtocolClient client = node.getClient();

  @Test
  void measureOrderLatency() throws IOException {
    EventTable table = new EventTable(KeyModel.UNIQUE);
    List<ReplicaDefinition> replicas = table.createReplicas(client, 1800);
    Path probeFile =
        Files.write(node.getDataDirectory().resolveSibling("probe"), new byte[1 << 20]);
    try (FileChannel probe = FileChannel.open(probeFile, StandardOpenOption.WRITE)) {
      for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
        long version = 2L + repetition;
        // The four operations alternate, so that they meet the same conditions.
        double[][] micros = new double[4][replicas.size()];
        for (int index = 0; index < replicas.size(); index++) {
          Request.Builder write = table.createWrite(replicas.get(index), 2, Long.MAX_VALUE);
          Request.Builder publish =
              createPublishRequest(replicas.get(index), write.getWriteRows().getTxnId(), version);
          long startNanos = System.nanoTime();
          probe.write(ByteBuffer.allocate(512), index * 512L);
          probe.force(false);
          micros[0][index] = (System.nanoTime() - startNanos) / 1e3;
          micros[1][index] = measureElapsedMicros(client.createHeartbeat());
          micros[2][index] = measureElapsedMicros(write);
          micros[3][index] = measureElapsedMicros(publish);
        }
        double[] medians =
            Stream.of(micros)
                .mapToDouble(
                    samples -> Arrays.stream(samples).sorted().toArray()[samples.length / 2])
                .toArray();
        double floorMicros = medians[0] + medians[1];
        System.out.printf(
            "median us: fsync %.0f, round trip %.0f, write %.0f (%.2fx), publish %.0f (%.2fx)%s%n",
            medians[0],
            medians[1],
            medians[2],
            medians[2] / floorMicros,
            medians[3],
            medians[3] / floorMicros,
            repetition == 0 ? " (warm-up)" : "");
      }
    }
  }

  /** Requests are spaced out, as on a node among hundreds, so that each pays for its wake-ups. */
  @Test
  void measureCpuPerRequest() {
    EventTable table = new EventTable(KeyModel.UNIQUE);
    List<ReplicaDefinition> replicas = table.createReplicas(client, 1800);
    replicas.forEach(
        replica -> client.writeAndPublish(replica, 2, table.createWrite(replica, 50, 100)));
    for (int repetition = 0; repetition <= REPETITION_COUNT; repetition++) {
      long version = 3L + repetition;
      List<Request.Builder> writes =
          replicas.stream().map(replica -> table.createWrite(replica, 2, 100)).toList();
      System.out.printf(
          "CPU us: heartbeat %.0f, write %.0f, publish %.0f, look-up %.0f%s%n",
          measureSpacedCpuMicros(replicas.size(), _ -> client.execute(client.createHeartbeat())),
          measureSpacedCpuMicros(replicas.size(), index -> client.execute(writes.get(index))),
          measureSpacedCpuMicros(
              replicas.size(),
              index ->
                  client.execute(
                      createPublishRequest(
                          replicas.get(index),
                          writes.get(index).getWriteRows().getTxnId(),
                          version))),
          measureSpacedCpuMicros(
              replicas.size(),
              index ->
                  client.executePlan(table.createLookUpPlan(replicas.get(index), version, 100))),
          repetition == 0 ? " (warm-up)" : "");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DUPLICATE", "UNIQUE", "AGGREGATE"})
  void measureLargeTablet(KeyModel keyModel) {
    EventTable table = new EventTable(keyModel);
    ReplicaDefinition replica = table.createReplicas(client, 1).getFirst();
    long rowCount = (long) ROWSET_COUNT * ROWS_PER_ROWSET;
    long lastVersion = ROWSET_COUNT + 1;
    for (long version = 2; version <= lastVersion; version++) {
      client.writeAndPublish(
          replica, version, table.createWrite(replica, ROWS_PER_ROWSET, rowCount));
    }
    awaitBackgroundWork();
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      double scanMicros =
          measureCpuMicros(
              8, _ -> client.executePlan(table.createGroupByPlan(List.of(replica), lastVersion)));
      double lookUpMicros =
          measureCpuMicros(
              500, _ -> client.executePlan(table.createLookUpPlan(replica, lastVersion, rowCount)));
      System.out.printf(
          "%s: %.1f million rows per CPU second, look-up %.0f CPU us%n",
          keyModel, rowCount / scanMicros, lookUpMicros);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DUPLICATE", "UNIQUE", "AGGREGATE"})
  void measureTinyTablets(KeyModel keyModel) {
    EventTable table = new EventTable(keyModel);
    List<ReplicaDefinition> replicas = table.createReplicas(client, 1800);
    // About half of these rowsets repeat a key, and so need a fold.
    replicas.forEach(
        replica -> client.writeAndPublish(replica, 2, table.createWrite(replica, 50, 1800)));
    for (int repetition = 0; repetition < REPETITION_COUNT; repetition++) {
      double scanMicros =
          measureCpuMicros(100, _ -> client.executePlan(table.createGroupByPlan(replicas, 2)));
      System.out.printf(
          "%s: %.1f CPU us per 50-row tablet%n", keyModel, scanMicros / replicas.size());
    }
  }

  /**
   * The node sorts a large rowset as a whole after its publish, which must not count as scanning.
   */
  private void awaitBackgroundWork() {
    waitUntil(
        "the node is idle",
        () -> measureCpuMicros(1, _ -> sleepFor(Duration.ofMillis(500))) < 50_000);
  }

  private double measureElapsedMicros(Request.Builder request) {
    long startNanos = System.nanoTime();
    client.execute(request);
    return (System.nanoTime() - startNanos) / 1e3;
  }

  private double measureSpacedCpuMicros(int count, IntConsumer operation) {
    return measureCpuMicros(count, operation.andThen(_ -> sleepFor(Duration.ofMillis(1))));
  }

  /** Returns the CPU time of the node's whole process per operation. */
  private double measureCpuMicros(int count, IntConsumer operation) {
    long startNanos = client.getCounters().getCpuTimeNanos();
    IntStream.range(0, count).forEach(operation);
    return (client.getCounters().getCpuTimeNanos() - startNanos) / 1e3 / count;
  }
}
