package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.PartitionVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs loads that need versions of their own against the compaction model, in virtual time. */
class UngroupedRateLimitTest {
  private final FakeCluster cluster =
      new FakeCluster(
          3,
          3,
          Settings.DEFAULTS
              .with(IngestSettings.MAX_JOURNALED_LOAD_BYTES, "0")
              .with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "0"));
  private final Table table = cluster.master.createTable(2, 1, cluster.random);
  private final List<String> refusals = new ArrayList<>();
  private int loadCount;
  private int highestRowsetCount;

  @ParameterizedTest
  @CsvSource({"false, 16, 250", "true, 16, 250", "false, 2, 400", "true, 2, 400"})
  void admitsWhatReplicasCompactAndStaysBelowRowsetLimit(
      boolean twoPhase, int compactionRate, int maxRowsetCount) {
    cluster.nodes.forEach(node -> node.replicaCompactionRate = compactionRate);
    sendFiftyLoadsPerSecond(twoPhase, 300);
    cluster.master.acceptedCommits.clear();

    sendFiftyLoadsPerSecond(twoPhase, 100);

    System.out.printf(
        "%d commits in 100 s, highestRowsetCount=%d%n",
        cluster.master.acceptedCommits.size(), highestRowsetCount);
    assertThat(cluster.master.acceptedCommits.size()).isGreaterThan(80 * compactionRate);
    assertThat(highestRowsetCount).isLessThan(maxRowsetCount);
    assertThat(refusals).isNotEmpty().allMatch(message -> message.contains("max_load_queue_delay"));
  }

  @Test
  void admitsCheckpointOfThreeHundredWritersAtOnce() {
    List<CompletableFuture<LoadResult>> results =
        Stream.generate(() -> submitLoad(0, /* twoPhase= */ true, 0)).limit(300).toList();

    cluster.loop.advanceMillis(20);

    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
  }

  @Test
  void rowsetsOfCheckpointDelaySmallLoadsByLessThanOneSecond() {
    for (int writer = 0; writer < 300; writer++) {
      submitLoad(0, /* twoPhase= */ true, 0);
    }

    for (int second = 0; second < 20; second++) {
      CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "small" + second, 1, 0);
      cluster.loop.advanceMillis(1_000);

      assertThat(result).isCompleted();
    }
  }

  @Test
  void lastingTwoPhaseOverloadDelaysSmallLoadsByLessThanOneSecond() {
    LongSummaryStatistics latencies = new LongSummaryStatistics();
    for (int second = 0; second < 200; second++) {
      long startMillis = cluster.loop.currentTimeMillis();
      cluster
          .submitLoad(0, table, "small" + second, 1, 0)
          .thenRun(() -> latencies.accept(cluster.loop.currentTimeMillis() - startMillis));
      sendFiftyLoadsPerSecond(/* twoPhase= */ true, 1);
    }

    assertThat(latencies.getMax()).isLessThan(1_000);
    assertThat(latencies.getCount()).isEqualTo(200);
    assertThat(highestRowsetCount).isLessThan(800);
  }

  @Test
  void refusesExcessAtOnceAndDelaysNoOtherPartition() {
    List<CompletableFuture<LoadResult>> results =
        Stream.generate(() -> submitLoad(0, /* twoPhase= */ false, 0)).limit(800).toList();
    CompletableFuture<LoadResult> otherPartition = submitLoad(0, /* twoPhase= */ false, 1);

    cluster.loop.advanceMillis(6);

    assertThat(YardmasterException.from(results.getLast().exceptionNow()).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(otherPartition).isCompleted();
  }

  @Test
  void admitsLoadsAtOnceAfterCompactionHasCaughtUp() {
    cluster.nodes.forEach(node -> node.maxRowsetCount = 20);
    for (int writer = 0; writer < 21; writer++) {
      submitLoad(0, /* twoPhase= */ true, 0);
    }
    cluster.loop.advanceMillis(10_000);

    for (int index = 0; index < 2; index++) {
      CompletableFuture<LoadResult> result = submitLoad(0, /* twoPhase= */ true, 0);
      cluster.loop.advanceMillis(100);

      assertThat(result).isCompleted();
    }
  }

  private void sendFiftyLoadsPerSecond(boolean twoPhase, int seconds) {
    for (int index = 0; index < 50 * seconds; index++) {
      submitLoad(index % 3, twoPhase, 0)
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  refusals.add(failure.toString());
                }
              });
      cluster.loop.advanceMillis(20);
      highestRowsetCount =
          Math.max(highestRowsetCount, cluster.nodes.getFirst().getHighestRowsetCount());
    }
  }

  /** A read version keeps a load of one row out of groups, as a large body would. */
  private CompletableFuture<LoadResult> submitLoad(int coordinator, boolean twoPhase, long day) {
    LoadRequest request =
        LoadRequest.builder(table, "loader")
            .setLabel("load" + loadCount++)
            .setTwoPhase(twoPhase)
            .setReadVersions(List.of(PartitionVersion.getDefaultInstance()))
            .build();
    try (Load load = cluster.getService(coordinator).beginLoad(request)) {
      load.appendRows(Batch.of(1, Vector.of(Types.BIGINT, day), Vector.of(Types.BIGINT, 1L)));
      return load.commit();
    }
  }
}
