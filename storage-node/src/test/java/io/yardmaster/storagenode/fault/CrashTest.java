package io.yardmaster.storagenode.fault;

import static io.yardmaster.storagenode.harness.Polling.waitUntil;
import static io.yardmaster.storagenode.harness.TestMessages.DUPLICATE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.KEY;
import static io.yardmaster.storagenode.harness.TestMessages.UNIQUE_SCHEMA;
import static io.yardmaster.storagenode.harness.TestMessages.VALUE;
import static io.yardmaster.storagenode.harness.TestMessages.allocateId;
import static io.yardmaster.storagenode.harness.TestMessages.createItem;
import static io.yardmaster.storagenode.harness.TestMessages.createLimitRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createPublishRequest;
import static io.yardmaster.storagenode.harness.TestMessages.createRow;
import static io.yardmaster.storagenode.harness.TestMessages.createWriteRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.storagenode.harness.NodeProcess;
import io.yardmaster.storagenode.harness.ProtocolClient;
import io.yardmaster.storagenode.harness.SocketDriver;
import io.yardmaster.storagenode.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Kills a node's process while it writes, publishes, compacts, moves blocks and checkpoints. */
class CrashTest {
  private static final int WRITER_COUNT = 4;
  private static final long OVERWRITTEN_KEY_COUNT = 10;
  private static final List<Column> COLUMNS = List.of(KEY, VALUE);

  @AutoClose
  private final TestNode node =
      TestNode.startProcess(
          NodeProcess.SMALL_NODE_OPTIONS,
          "replica_compaction_rate=0",
          "node_compaction_rate=0",
          "stale_rowset_retention=1ms",
          "max_rowset_count=1000000");

  private final ProtocolClient client = node.getClient();

  @Test
  void losesNothingThatWasAcknowledged() {
    Random random = new Random(1);
    List<Loader> loaders = Stream.generate(Loader::new).limit(WRITER_COUNT).toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int round = 0; round < Integer.getInteger("crash.rounds", 3); round++) {
        List<CompletableFuture<Void>> loads =
            loaders.stream()
                .map(loader -> CompletableFuture.runAsync(loader::loadUntilFailure, threads))
                .toList();
        long killVersion = loaders.getFirst().publishedVersion + random.nextInt(1, 300);
        try {
          waitUntil(
              "the loads progress",
              () ->
                  loaders.getFirst().publishedVersion >= killVersion || loads.getFirst().isDone());
        } finally {
          node.stop();
        }
        loads.forEach(
            load -> assertThatThrownBy(load::join).hasRootCauseInstanceOf(IOException.class));

        node.restart();

        loaders.forEach(Loader::verifyRecovery);
      }
    }
  }

  @Test
  void o4StopsTheProcessWhenTheLogCannotBeWritten() throws IOException {
    Files.createDirectory(node.getDataDirectory().resolve("segment-2.log"));

    assertThatThrownBy(new Loader()::loadUntilFailure).hasRootCauseInstanceOf(IOException.class);

    waitUntil("the process exits", () -> !node.getProcess().isAlive());
    assertThat(node.getProcess().readOutput()).contains("Stopping after a failure");
  }

  @Test
  void fitsTheLargestFramesOfSeveralConnectionsInASmallHeap() {
    ReplicaDefinition replica = client.createReplica(DUPLICATE_SCHEMA);
    WriteItem item =
        createItem(replica, COLUMNS, Collections.nCopies(16_000, createRow(1L, "x".repeat(1024))))
            .build();
    Runnable sender =
        () -> {
          try (SocketDriver connection = node.openConnection()) {
            Stream.generate(
                    () ->
                        client
                            .stampRequest(
                                createWriteRequest(allocateId(), COLUMNS, item.toBuilder()))
                            .build())
                .limit(2)
                .map(connection::send)
                .toList()
                .forEach(CompletableFuture::join);
          }
        };

    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      IntStream.range(0, WRITER_COUNT).forEach(_ -> threads.execute(sender));
    }

    assertThat(client.getReplica(replica).getStagedTxnIdsCount()).isEqualTo(2 * WRITER_COUNT);
  }

  /** Each version adds one small row, and overwrites one large row to produce garbage. */
  private static List<List<Object>> createRows(long version) {
    return List.of(
        createRow(version, ""),
        createRow(-(version % OVERWRITTEN_KEY_COUNT), "%08d".formatted(version).repeat(1000)));
  }

  private final class Loader {
    final ReplicaDefinition replica = client.createReplica(UNIQUE_SCHEMA);
    volatile long stagedVersion = 1;
    volatile long publishedVersion = 1;

    void loadUntilFailure() {
      for (long version = publishedVersion + 1; ; version++) {
        if (version > stagedVersion) {
          client.execute(
              createWriteRequest(
                  version, COLUMNS, createItem(replica, COLUMNS, createRows(version))));
          stagedVersion = version;
        }
        assertThat(
                client
                    .callForResult(createPublishRequest(replica, version, version))
                    .getContiguousVersion())
            .isEqualTo(version);
        publishedVersion = version;
        client.execute(createLimitRequest(replica, version));
      }
    }

    void verifyRecovery() {
      ReplicaInfo info = client.getReplica(replica);
      long version = info.getContiguousVersion();
      assertThat(version).isBetween(publishedVersion, stagedVersion);
      if (version < stagedVersion) {
        assertThat(info.getStagedTxnIdsList()).containsExactly(stagedVersion);
      }
      Map<Object, List<Object>> expected = new TreeMap<>();
      LongStream.rangeClosed(2, version)
          .forEach(loaded -> createRows(loaded).forEach(row -> expected.put(row.getFirst(), row)));
      assertThat(
              client.scanRows(replica, version, COLUMNS).stream()
                  .sorted(Comparator.comparing(row -> (Long) row.getFirst())))
          .containsExactlyElementsOf(expected.values());
    }
  }
}
