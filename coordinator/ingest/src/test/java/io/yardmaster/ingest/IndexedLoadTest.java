package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.protocol.PartitionVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Loads into a table with an index, in virtual time. */
class IndexedLoadTest {
  private final FakeCluster cluster = new FakeCluster(1, 6);
  private final Table table = cluster.master.createTable(1, 1, cluster.random);
  private int loadCount;

  @Test
  void groupedLoadCommitsWithoutAnIndexWhoseNodesFailDuringItsWrite() {
    Partition segment = cluster.master.createIndex(table);
    List<FakeNode> failedNodes =
        segment.layout().getTablet(0).replicas().stream()
            .map(replica -> cluster.nodes.get((int) replica.nodeId()))
            .toList();
    failedNodes.forEach(node -> node.replyDelayMillis = 60_000);

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 1, 0);
    cluster.loop.advanceMillis(1_000);
    assertThat(result).isNotDone();
    cluster.setDeadNodes(failedNodes);
    cluster.loop.advanceMillis(1_000);

    assertThat(result).isCompleted();
    Commit commit = cluster.master.acceptedCommits.getFirst();
    assertThat(commit.getPartitionsList()).hasSize(1);
    assertThat(commit.getMaintainedCompanionIdsList()).isEmpty();
  }

  @Test
  void ungroupedLoadsOutliveADropOfTheIndexWhileTheyWaitForAVersion() {
    cluster.master.createIndex(table);
    List<CompletableFuture<LoadResult>> results = new ArrayList<>();
    for (int count = 0; count < 3_000; count++) {
      results.add(submitUngroupedLoad());
      cluster.loop.advanceMillis(20);
    }
    List<CompletableFuture<LoadResult>> delayed =
        results.stream().filter(result -> !result.isDone()).toList();

    cluster.master.dropIndex(table);
    cluster.loop.advanceMillis(60_000);

    assertThat(delayed).isNotEmpty().allMatch(result -> result.state() == Future.State.SUCCESS);
  }

  @Test
  void loadReservesMemoryForItsEntries() {
    int rowCount = 20_000;
    long bytesWithoutIndex = measureReservedBytes(rowCount);

    cluster.master.createIndex(table);

    // An entry has a hash, a partition id and the key, and is held before and after its encoding.
    assertThat(measureReservedBytes(rowCount) - bytesWithoutIndex)
        .isBetween(2L * 3 * Long.BYTES * rowCount, 3L * 3 * Long.BYTES * rowCount);
  }

  private long measureReservedBytes(int rowCount) {
    try (Load load = beginLoad(List.of())) {
      load.appendRows(createRows(rowCount));
      return cluster.getService(0).getReservations().values().stream()
          .mapToLong(Long::longValue)
          .sum();
    }
  }

  private CompletableFuture<LoadResult> submitUngroupedLoad() {
    try (Load load = beginLoad(List.of(PartitionVersion.getDefaultInstance()))) {
      load.appendRows(createRows(1));
      return load.commit();
    }
  }

  private Load beginLoad(List<PartitionVersion> readVersions) {
    return cluster
        .getService(0)
        .beginLoad(
            LoadRequest.builder(table, "loader")
                .setLabel("load" + loadCount++)
                .setReadVersions(readVersions)
                .build());
  }

  private static Batch createRows(int rowCount) {
    return Batch.of(
        rowCount,
        Vector.wrap(Types.BIGINT, new long[rowCount]),
        Vector.wrap(Types.BIGINT, LongStream.range(0, rowCount).toArray()));
  }
}
