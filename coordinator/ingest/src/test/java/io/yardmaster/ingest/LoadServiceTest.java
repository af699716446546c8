package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PhaseTimes;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadServiceTest {
  private final FakeCluster cluster = new FakeCluster(3, 3);
  private final FakeMaster master = cluster.master;
  private final VirtualLoop loop = cluster.loop;
  private final Table table = master.createTable(2, 4, cluster.random);

  @Test
  void loneLoadTakesOnlyItsRoundTripsAndStagesEveryTabletInOneRequestPerNode() {
    List<WriteRowsRequest> writes = recordWrites(0);

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 7, 0);
    loop.advanceMillis(6);

    assertThat(result.resultNow().state()).isEqualTo(TransactionState.VISIBLE);
    assertThat(writes).hasSize(1);
    assertThat(writes.getFirst().getItemsList())
        .allMatch(WriteItem::getLast)
        .extracting(WriteItem::getTotalRowCount)
        .containsExactlyInAnyOrder(1L, 0L, 0L, 0L);
  }

  @Test
  void loadsThatAreSentAtOnceShareOneTransaction() {
    assertThat(countLabelsOfConcurrentLoads(5)).containsExactly(5);
  }

  @Test
  void continuousArrivalsDelayGroupByBoundedTime() {
    assertThat(countLabelsOfConcurrentLoads(100)).hasSizeGreaterThan(5);
  }

  /** Sends a load every 0.5 ms, and returns the label count of each commit. */
  private static List<Integer> countLabelsOfConcurrentLoads(int loadCount) {
    FakeCluster single = new FakeCluster(1, 3);
    Table target = single.master.createTable(1, 1, single.random);
    single.hasConcurrentArrivals = true;
    IntStream.range(0, loadCount)
        .forEach(
            index ->
                single.loop.schedule(
                    Duration.ofNanos(500_000L * index),
                    () -> single.submitLoad(0, target, "load" + index, index, 0)));
    single.loop.advanceMillis(100);
    return single.master.acceptedCommits.stream().map(Commit::getLabelsCount).toList();
  }

  @Test
  void attributesAllOfALoadsTimeToPhases() {
    List<Map<LoadPhase, Long>> phaseMillis = new ArrayList<>();
    for (int coordinator = 0; coordinator < 3; coordinator++) {
      CompletableFuture<LoadResult> result =
          cluster.submitLoad(coordinator, table, "load" + coordinator, 7, 0);
      loop.advanceMillis(6);
      PhaseTimes times = result.resultNow().times();
      phaseMillis.add(
          Maps.filterValues(
              Maps.toMap(List.of(LoadPhase.values()), phase -> times.getNanos(phase) / 1_000_000),
              millis -> millis > 0));
    }

    assertThat(phaseMillis)
        .containsOnly(Map.of(LoadPhase.WRITE, 1L, LoadPhase.COMMIT, 2L, LoadPhase.PUBLISH, 3L));
  }

  @Test
  void commitsOnMajorityAndFinishesSlowReplicaInBackground() {
    List<WriteRowsRequest> slowWrites = recordWrites(2);
    cluster.nodes.get(2).status = Status.NOT_REGISTERED;

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 7, 0);
    loop.advanceMillis(6);
    assertThat(result).isCompleted();
    assertThat(master.acceptedCommits.getFirst().getStaged().getNodeIdsList())
        .containsExactlyInAnyOrder(0L, 1L);
    cluster.nodes.get(2).status = Status.OK;
    loop.advanceMillis(500);

    assertThat(slowWrites).hasSize(1);
  }

  @Test
  void repeatsWritesAcrossEpochChange() {
    cluster.nodes.forEach(node -> node.status = Status.STALE_EPOCH);
    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 7, 0);
    loop.advanceMillis(2_000);
    assertThat(result).isNotDone();

    cluster.nodes.forEach(node -> node.status = Status.OK);
    loop.advanceMillis(200);

    assertThat(result).isCompleted();
  }

  @Test
  void refusesWithoutWritingWhenMajorityIsDead() {
    List<WriteRowsRequest> writes = recordWrites(0);
    cluster.setDeadNodes(cluster.nodes.subList(1, 3));

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 7, 0);
    loop.advanceMillis(0);

    assertThat(getErrorCode(result)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(writes).isEmpty();
  }

  @Test
  void abortsWhenMajorityDiesDuringWrite() {
    List<FakeNode> pausedNodes = cluster.nodes.subList(1, 3);
    pausedNodes.forEach(node -> node.replyDelayMillis = 60_000);
    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 7, 0);
    loop.advanceMillis(1_000);

    cluster.setDeadNodes(pausedNodes);
    loop.advanceMillis(300);

    assertThat(getErrorCode(result)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(master.aborts).hasSize(1);
    assertThat(master.acceptedCommits).isEmpty();
  }

  @Test
  void refusesLoadAtItsFirstRowsAfterQueueHasRefusedItsPartitions() {
    master.answersCommits = false;
    cluster.submitLoad(0, table, "sent", 1, 0);
    startOverlappingGroups();
    cluster.submitLoad(0, table, "queued", 2, 0);
    loop.advanceMillis(6_000);
    cluster.submitLoad(0, table, "refused", 3, 0);
    loop.advanceMillis(0);

    assertThatThrownBy(() -> cluster.submitLoad(0, table, "samePartition", 4, 0, 1))
        .isInstanceOfSatisfying(
            YardmasterException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.OVERLOADED))
        .hasMessageContaining("max_load_queue_delay");
    CompletableFuture<LoadResult> otherPartition =
        cluster.submitLoad(0, table, "otherPartition", 5, 1);
    loop.advanceMillis(1_100);
    CompletableFuture<LoadResult> later = cluster.submitLoad(0, table, "later", 6, 0);
    loop.advanceMillis(0);

    assertThat(otherPartition).isNotDone();
    assertThat(getErrorCode(later)).isEqualTo(ErrorCode.OVERLOADED);
    loop.advanceMillis(60_000);
  }

  @Test
  void reportsUnknownOutcomeForUnansweredCommitAndRefusesLoadsBehindLongQueue() {
    master.answersCommits = false;
    CompletableFuture<LoadResult> sent = cluster.submitLoad(0, table, "sent", 1, 0);
    startOverlappingGroups();
    CompletableFuture<LoadResult> queued = cluster.submitLoad(0, table, "queued", 2, 0);
    loop.advanceMillis(6_000);
    CompletableFuture<LoadResult> late = cluster.submitLoad(0, table, "late", 3, 0);
    loop.advanceMillis(0);
    assertThat(getErrorCode(late)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(queued).isNotDone();

    loop.advanceMillis(30_000);

    assertThat(getErrorCode(sent)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(queued).isCompletedExceptionally();
  }

  @Test
  void refusesLoadIntoStalledPartitionAndAcceptsOthers() {
    master.publishes = false;
    CompletableFuture<LoadResult> first = cluster.submitLoad(0, table, "first", 1, 0);
    loop.advanceMillis(11_000);
    master.publishes = true;

    CompletableFuture<LoadResult> stalled = cluster.submitLoad(0, table, "stalled", 2, 0, 1);
    CompletableFuture<LoadResult> other = cluster.submitLoad(0, table, "other", 3, 1);
    loop.advanceMillis(10);

    assertThat(first.resultNow().state()).isEqualTo(TransactionState.COMMITTED);
    assertThat(getErrorCode(stalled)).isEqualTo(ErrorCode.REPLICA_UNAVAILABLE);
    assertThat(other).isCompleted();
  }

  @Test
  void burstOverAllCoordinatorsSharesVersionAndKeepsLabelsAndOrder() {
    Table singleBucket = master.createTable(1, 1, cluster.random);
    List<WriteRowsRequest> writes = recordWrites(0);
    for (int index = 0; index < 6; index++) {
      cluster.submitLoad(index % 3, singleBucket, "load" + index, index, 0);
      loop.advanceMillis(0);
    }
    loop.advanceMillis(20);

    assertThat(master.acceptedCommits).extracting(Commit::getLabelsCount).containsExactly(1, 5);
    Batch rows =
        BatchCodec.decode(
            writes.getLast().getItems(0).getBatch(), List.of(Types.BIGINT, Types.BIGINT));
    assertThat(rows.getColumn(1).getSlots()).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void labelSentToAllCoordinatorsTakesEffectOnce() {
    List<CompletableFuture<LoadResult>> results =
        IntStream.range(0, 3)
            .mapToObj(index -> cluster.submitLoad(index, table, "same", 1, 0))
            .toList();
    loop.advanceMillis(20);

    assertThat(results)
        .extracting(result -> result.resultNow().duplicate())
        .containsExactlyInAnyOrder(false, true, true);
    assertThat(master.acceptedCommits).hasSize(1);
  }

  @Test
  void writesGroupAgainWithoutRowsOfTakenLabel() {
    master.hidesLabels = true;
    cluster.submitLoad(0, table, "taken", 1, 0);
    loop.advanceMillis(20);

    cluster.submitLoad(0, table, "ahead", 2, 0);
    CompletableFuture<LoadResult> duplicate = cluster.submitLoad(0, table, "taken", 1, 0);
    CompletableFuture<LoadResult> fresh = cluster.submitLoad(0, table, "fresh", 3, 0);
    loop.advanceMillis(20);

    assertThat(duplicate.resultNow().duplicate()).isTrue();
    assertThat(fresh.resultNow().duplicate()).isFalse();
    assertThat(master.acceptedCommits)
        .extracting(commit -> commit.getPartitions(0).getRowCount())
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void writesGroupAgainWithoutRowsOfLabelWhoseTableNameChanged() {
    master.labelsWithChangedName.add("renamed");

    cluster.submitLoad(0, table, "ahead", 1, 0);
    CompletableFuture<LoadResult> first = cluster.submitLoad(0, table, "first", 2, 0);
    CompletableFuture<LoadResult> renamed = cluster.submitLoad(0, table, "renamed", 3, 0);
    CompletableFuture<LoadResult> last = cluster.submitLoad(0, table, "last", 4, 0);
    loop.advanceMillis(200);

    assertThat(getErrorCode(renamed)).isEqualTo(ErrorCode.TRANSACTION_ABORTED);
    assertThat(List.of(first, last))
        .extracting(result -> result.resultNow().state())
        .containsOnly(TransactionState.VISIBLE);
    assertThat(master.refusedCommits).extracting(Commit::getLabelsCount).containsExactly(3);
    Commit retry = master.acceptedCommits.getLast();
    assertThat(retry.getTxnId()).isNotEqualTo(master.refusedCommits.getFirst().getTxnId());
    assertThat(retry.getLabelsList())
        .extracting(label -> label.getLabel())
        .containsExactly("first", "last");
    assertThat(retry.getPartitions(0).getRowCount()).isEqualTo(2);
  }

  @Test
  void waitingLoadFailsAtItsOwnTimeoutAndIsNeverWritten() {
    cluster.nodes.forEach(node -> node.replyDelayMillis = 3_000);
    cluster.submitLoad(0, table, "slow", 1, 0);
    startOverlappingGroups();
    cluster.loadTimeout = Duration.ofSeconds(1);

    CompletableFuture<LoadResult> waiting = cluster.submitLoad(0, table, "waiting", 2, 0);
    loop.advanceMillis(1_300);
    assertThat(getErrorCode(waiting)).isEqualTo(ErrorCode.TIMEOUT);
    loop.advanceMillis(10_000);

    assertThat(master.acceptedCommits)
        .extracting(Commit::getLabelsCount)
        .containsExactly(1, 1, 1, 1);
  }

  @Test
  void partitionThatRefusesWritesFailsOnlyItsOwnLoads() {
    long tabletId =
        master.getImage().getPartition(table.getPartition("p1").id()).layout().getTabletId(0);
    cluster.nodes.forEach(node -> node.refusedTabletIds = Set.of(tabletId));

    cluster.submitLoad(0, table, "ahead", 1, 0);
    CompletableFuture<LoadResult> affected = cluster.submitLoad(0, table, "affected", 2, 0, 1);
    CompletableFuture<LoadResult> unaffected = cluster.submitLoad(0, table, "unaffected", 3, 0);
    loop.advanceMillis(20);

    assertThat(affected.exceptionNow())
        .hasMessageContaining("tabletId=" + tabletId)
        .hasMessageContaining("CORRUPT_REPLICA");
    assertThat(unaffected).isCompleted();
  }

  @Test
  void partitionDroppedJustBeforeCommitFailsOnlyItsOwnLoads() {
    master.droppedPartitionId = table.getPartition("p1").id();

    cluster.submitLoad(0, table, "ahead", 1, 0);
    CompletableFuture<LoadResult> affected = cluster.submitLoad(0, table, "affected", 2, 0, 1);
    CompletableFuture<LoadResult> unaffected = cluster.submitLoad(0, table, "unaffected", 3, 0);
    loop.advanceMillis(30);

    assertThat(affected.exceptionNow()).hasMessageContaining("was aborted");
    assertThat(unaffected).isCompleted();
  }

  @Test
  void writesToNodesThatNewMasterHasNotReached() {
    cluster.nodes.forEach(node -> node.epoch = master.getImage().epoch() - 1);

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "early", 1, 0);
    loop.advanceMillis(20);

    assertThat(result).isCompleted();
  }

  @Test
  void recognizesOwnAttemptWhenReplyToForwardIsLost() {
    cluster.losesPeerReplies = true;

    List<CompletableFuture<LoadResult>> results = submitOnEachCoordinator();
    loop.advanceMillis(1_200);

    assertThat(results).extracting(result -> result.resultNow().duplicate()).containsOnly(false);
    assertThat(master.acceptedCommits.stream().mapToInt(Commit::getLabelsCount).sum()).isEqualTo(3);
  }

  @Test
  void failureAfterUnansweredForwardIsUnknownOutcome() {
    cluster.losesPeerReplies = true;
    cluster.setDeadNodes(cluster.nodes);

    List<CompletableFuture<LoadResult>> results = submitOnEachCoordinator();
    loop.advanceMillis(1_200);

    assertThat(results)
        .extracting(LoadServiceTest::getErrorCode)
        .containsExactlyInAnyOrder(
            ErrorCode.REPLICA_UNAVAILABLE, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void commitsUnderDatabaseNameOfSourceImage() {
    MetadataImage current = master.getImage();
    MetadataImage source =
        new MetadataImage(
            0,
            current.cluster(),
            current.nodes(),
            current.catalog().linkDatabase(new Database(FakeMaster.DATABASE_ID, "before_rename")),
            current.accounts(),
            current.partitions(),
            current.unfinishedTransactions(),
            current.idBlocks());
    try (Load load =
        cluster
            .getService(0)
            .beginLoad(LoadRequest.builder(table, "loader").setSourceImage(source).build())) {
      var _ = load.commit();
    }
    loop.advanceMillis(100);

    assertThat(master.acceptedCommits.getFirst().getLabels(0).getDatabaseName())
        .isEqualTo("before_rename");
  }

  /** With one earlier group, these are as many as a partition runs at once. */
  private void startOverlappingGroups() {
    for (int index = 0; index < 3; index++) {
      loop.advanceMillis(70);
      cluster.submitLoad(0, table, "overlapping" + index, index, 0);
    }
    loop.advanceMillis(0);
  }

  private List<CompletableFuture<LoadResult>> submitOnEachCoordinator() {
    return IntStream.range(0, 3)
        .mapToObj(index -> cluster.submitLoad(index, table, "load" + index, index, 0))
        .toList();
  }

  private List<WriteRowsRequest> recordWrites(int nodeIndex) {
    List<WriteRowsRequest> writes = new ArrayList<>();
    cluster.nodes.get(nodeIndex).writeListener = writes::add;
    return writes;
  }

  private static ErrorCode getErrorCode(CompletableFuture<LoadResult> result) {
    return YardmasterException.from(result.exceptionNow()).getCode();
  }
}
