package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Concurrent loads into different partitions of an indexed table, in virtual time. */
class SharedIndexEntriesTest {
  private static final int DAY_COUNT = 20;

  private final FakeCluster cluster = new FakeCluster(1, 9);
  private final Table table = cluster.master.createTable(DAY_COUNT, 1, cluster.random);
  private final List<FakeNode> firstDayNodes = cluster.nodes.subList(0, 3);
  private final List<FakeNode> segmentNodes = cluster.nodes.subList(6, 9);
  private int loadCount;

  @BeforeEach
  void createIndexedTable() {
    for (int day = 0; day < DAY_COUNT; day++) {
      cluster.master.placePartition(
          table.getPartition("p" + day).id(), day == 0 ? List.of(0L, 1L, 2L) : List.of(3L, 4L, 5L));
    }
    cluster.master.placePartition(cluster.master.createIndex(table).id(), List.of(6L, 7L, 8L));
    cluster.nodes.forEach(node -> node.nodeCompactionRate = 1_000);
  }

  @Test
  void partitionWithoutRepliesDelaysNoOtherPartition() {
    firstDayNodes.forEach(node -> node.replyDelayMillis = 60_000);

    for (int round = 0; round < 40; round++) {
      List<CompletableFuture<LoadResult>> results = submitLoadForEachDay();
      cluster.loop.advanceMillis(100);

      assertThat(results.getFirst()).isNotDone();
      assertSuccess(results.subList(1, DAY_COUNT));
    }
  }

  /** A transaction that is stuck after its commit stalls all of its partitions (S6). */
  @Test
  void loadsOfDifferentPartitionsShareNoTransaction() {
    submitLoadsFor(/* durationMillis= */ 1_000);

    assertThat(cluster.master.acceptedCommits)
        .allMatch(commit -> listRowWrites(commit).size() <= 1);
  }

  @Test
  void rowsCommitWithOrAfterTheirEntries() {
    segmentNodes.forEach(node -> node.replyDelayMillis = 200);

    submitLoadForEachDay();
    cluster.loop.advanceMillis(1_000);

    Set<Long> indexedPartitionIds = new HashSet<>();
    for (Commit commit : cluster.master.acceptedCommits) {
      commit
          .getPartitionsList()
          .forEach(write -> indexedPartitionIds.addAll(write.getBasePartitionIdsList()));
      assertThat(commit.getMaintainedCompanionIdsList()).hasSize(1);
      assertThat(listRowWrites(commit))
          .allMatch(write -> indexedPartitionIds.contains(write.getPartitionId()));
    }
    assertThat(indexedPartitionIds).hasSize(DAY_COUNT);
    assertThat(cluster.master.acceptedCommits).anyMatch(commit -> listRowWrites(commit).isEmpty());
  }

  @Test
  void rowsDoNotCommitWhileTheirSharedEntriesAreInvisible() {
    cluster.master.publishes = false;

    submitLoadForEachDay();
    cluster.loop.advanceMillis(1_000);

    assertThat(cluster.master.acceptedCommits).anyMatch(commit -> listRowWrites(commit).isEmpty());
    assertThat(cluster.master.acceptedCommits)
        .allMatch(
            commit -> commit.getPartitionsList().stream().anyMatch(Companions::isSegmentWrite));
  }

  @Test
  void loadsCommitWithoutTheIndexIfTheirSharedEntriesFail() {
    segmentNodes.forEach(node -> node.replyDelayMillis = 60_000);
    List<CompletableFuture<LoadResult>> results = submitLoadForEachDay();
    cluster.loop.advanceMillis(1_000);

    cluster.setDeadNodes(segmentNodes);
    cluster.loop.advanceMillis(1_000);

    assertSuccess(results);
    assertThat(cluster.master.acceptedCommits)
        .hasSize(DAY_COUNT)
        .allMatch(commit -> commit.getMaintainedCompanionIdsCount() == 0);
  }

  @Test
  void partitionsShareTheVersionsOfTheSegment() {
    submitLoadsFor(/* durationMillis= */ 60_000);

    // A replica merges 16 versions a second. Without sharing, each partition would get 0.8 of them.
    long rowCommitCount =
        cluster.master.acceptedCommits.stream()
            .filter(commit -> !listRowWrites(commit).isEmpty())
            .count();
    assertThat(rowCommitCount).isGreaterThan(10L * 60 * DAY_COUNT);
    assertThat(segmentNodes).allMatch(node -> node.getHighestRowsetCount() < 200);
  }

  /** Submits 20 loads a second into each day, and requires that all succeed. */
  private void submitLoadsFor(int durationMillis) {
    List<CompletableFuture<LoadResult>> results = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
      results.addAll(submitLoadForEachDay());
      cluster.loop.advanceMillis(50);
    }
    cluster.loop.advanceMillis(1_000);
    assertSuccess(results);
  }

  private List<CompletableFuture<LoadResult>> submitLoadForEachDay() {
    return IntStream.range(0, DAY_COUNT)
        .mapToObj(day -> cluster.submitLoad(0, table, "load" + loadCount++, loadCount, day))
        .toList();
  }

  private static void assertSuccess(List<CompletableFuture<LoadResult>> results) {
    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
  }

  private static List<PartitionWrite> listRowWrites(Commit commit) {
    return commit.getPartitionsList().stream()
        .filter(write -> !Companions.isSegmentWrite(write))
        .toList();
  }
}
