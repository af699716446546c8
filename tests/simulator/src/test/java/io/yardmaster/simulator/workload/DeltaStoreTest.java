package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The coordinators' delta stores, without random faults. */
class DeltaStoreTest extends ScriptedFixture {
  private static final String FRAGMENTS = "node call: EXECUTE_FRAGMENT";
  private static final String PUSHES = "peer call: deltas.push";
  private static final String FETCHES = "peer call: deltas.fetch";

  private record Snapshot(Partition partition, Multiset<List<Object>> rows) {}

  private final DashboardWriter writer = new DashboardWriter(scheduler);

  @ParameterizedTest
  @MethodSource("listKindsAndIndexSizes")
  void followsEveryKindOfWriteWithoutAGap(DashboardTable.Kind kind, long indexBytes) {
    limitKeyIndexes(indexBytes);
    createTable(kind);
    subscribeEverywhere();
    List<Partition> pinnedVersions = new ArrayList<>(List.of(getFirstPartition()));
    List<Column> columns = listColumns();
    List<Multiset<List<Object>>> contents = new ArrayList<>(List.of(readContents(columns)));

    for (int round = 0; round < 100; round++) {
      awaitResult(
          CompletableFuture.allOf(
              Stream.generate(
                      () ->
                          writer
                              .startRandomWrite(drawCoordinator(), getTable())
                              .exceptionally(_ -> null))
                  .limit(scheduler.getRandom().nextInt(1, 4))
                  .toArray(CompletableFuture<?>[]::new)));
      pinnedVersions.add(getFirstPartition());
      contents.add(readContents(columns));

      int fromIndex = Math.max(0, contents.size() - scheduler.getRandom().nextInt(2, 5));
      List<Delta> deltas =
          readDeltas(drawCoordinator(), pinnedVersions.get(fromIndex), columns).orElseThrow();
      assertThat(applyDeltas(contents.get(fromIndex), deltas)).isEqualTo(contents.getLast());

      if (!columns.equals(listColumns())) {
        columns = listColumns();
        subscribeEverywhere();
        pinnedVersions = new ArrayList<>(List.of(getFirstPartition()));
        contents = new ArrayList<>(List.of(readContents(columns)));
      }
    }
  }

  @Test
  void suppliesAppendedRowsWithoutAnyCall() {
    Partition start = createTable(DashboardTable.Kind.DUPLICATE);
    subscribeEverywhere();
    loadRows(5);

    assertDeltasReachContents(start);

    assertThat(scheduler.getCounters()).contains(PUSHES).doesNotContain(FRAGMENTS, FETCHES);
  }

  @Test
  void readsBeforeImagesOnceForAllVersionsAndCoordinators() {
    limitKeyIndexes(0);
    Snapshot start = createLoadedTable(DashboardTable.Kind.AGGREGATE);
    loadRows(5);

    assertDeltasReachContents(start);

    // Each of the three nodes has every tablet.
    assertThat(scheduler.getCounters().count(FRAGMENTS)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void suppliesTheLoadsThatPrecededASubscription(DashboardTable.Kind kind) {
    Partition start = createTable(kind);
    loadRows(5);

    subscribeEverywhere();
    scheduler.runFor(SETTLE_TIME);

    assertThat(scheduler.getCounters()).doesNotContain(PUSHES);
    assertDeltasReachContents(start);
  }

  @ParameterizedTest
  @EnumSource
  void keepsOnlySubscribedColumnsOnceVersionsAreOld(DashboardTable.Kind kind) {
    Partition start = createTable(kind);
    List<Column> subscribed = listColumns().subList(0, 1);
    subscribeEverywhere(subscribed);
    loadRows(5);

    scheduler.runFor(SETTLE_TIME);

    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      assertThat(readDeltas(coordinator.getServices(), start, listColumns())).isEmpty();
      List<Delta> deltas = readDeltas(coordinator.getServices(), start, subscribed).orElseThrow();
      assertThat(applyDeltas(HashMultiset.create(), deltas)).isEqualTo(readContents(subscribed));
    }
  }

  @ParameterizedTest
  @EnumSource
  void suppliesTheLoadsThatPrecededTheSubscriptionOfAColumn(DashboardTable.Kind kind) {
    Partition start = createTable(kind);
    subscribeEverywhere(listColumns().subList(0, 1));
    loadRows(3);
    subscribeEverywhere();
    loadRows(2);

    assertDeltasReachContents(start);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DUPLICATE")
  void readsNoNodeForAPartitionThatItHasFollowedFromItsStart(DashboardTable.Kind kind) {
    Partition start = createTable(kind);
    subscribeEverywhere();

    for (int round = 0; round < 30; round++) {
      loadRows(3);
      assertDeltasReachContents(start);
    }

    assertThat(scheduler.getCounters()).doesNotContain(FRAGMENTS);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNIQUE", "AGGREGATE"})
  void readsNoNodeOnceItHasFilledTheIndex(DashboardTable.Kind kind) {
    Snapshot start = createLoadedTable(kind);
    loadRows(10);
    assertDeltasReachContents(start);
    int fillCount = scheduler.getCounters().count(FRAGMENTS);

    loadRows(20);

    assertDeltasReachContents(start);
    assertThat(scheduler.getCounters().count(FRAGMENTS)).isPositive().isEqualTo(fillCount);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "DUPLICATE")
  void usesNoOutdatedIndexWhenAnOwnerReturns(DashboardTable.Kind kind) {
    Snapshot start = createLoadedTable(kind);

    for (CoordinatorHost paused : cluster.getCoordinators()) {
      loadRows(5);
      assertDeltasReachContents(start);
      List<CoordinatorHost> others =
          cluster.getCoordinators().stream().filter(host -> !host.equals(paused)).toList();
      paused.getProcess().pause();
      scheduler.runFor(SETTLE_TIME);
      for (int index = 0; index < 10; index++) {
        awaitResult(writer.startPlainLoad(others.getFirst().getServices(), getTable()));
      }
      assertDeltasReachContents(start, others);
      paused.getProcess().resume();
      scheduler.runFor(SETTLE_TIME);
      start = takeSnapshot();
    }
    loadRows(5);

    assertDeltasReachContents(start);
  }

  @ParameterizedTest
  @EnumSource
  void waitsForAPausedCoordinatorThatAloneHasTheRows(DashboardTable.Kind kind) {
    Partition start = createTable(kind);
    CoordinatorHost owner = loadRowsOnOwnerAlone();

    owner.getProcess().pause();
    CompletableFuture<Optional<List<Delta>>> deltas = startReadBeside(owner, start);
    scheduler.runFor(STEP);
    owner.getProcess().resume();

    assertThat(applyDeltas(HashMultiset.create(), awaitResult(deltas).orElseThrow()))
        .isNotEmpty()
        .isEqualTo(readContents(listColumns()));
  }

  @Test
  void reportsAGapIfTheOnlyCoordinatorWithTheRowsStaysPaused() {
    Partition start = createTable(DashboardTable.Kind.DUPLICATE);
    CoordinatorHost owner = loadRowsOnOwnerAlone();

    owner.getProcess().pause();
    CompletableFuture<Optional<List<Delta>>> deltas = startReadBeside(owner, start);
    scheduler.runFor(SETTLE_TIME);

    assertThat(deltas).isCompletedWithValue(Optional.empty());
    assertThat(scheduler.getCounters()).contains("deltas: gap, missing_rows");
  }

  @Test
  void fetchesTheVersionsFromBeforeARestart() {
    Partition start = createTable(DashboardTable.Kind.UNIQUE);
    subscribeEverywhere();
    loadRows(5);

    for (CoordinatorHost coordinator : cluster.getCoordinators().subList(0, 2)) {
      coordinator.getProcess().kill();
      coordinator.startIfDead();
      scheduler.runFor(SETTLE_TIME);
    }

    assertDeltasReachContents(start);
  }

  @Test
  void reportsAGapWithoutASubscription() {
    Partition start = createTable(DashboardTable.Kind.DUPLICATE);
    loadRows(5);

    scheduler.runFor(SETTLE_TIME);

    assertThat(readDeltas(getServices(), start, listColumns())).isEmpty();
    assertThat(scheduler.getCounters()).contains("deltas: gap, evicted");
    assertThat(listReservedBytes()).containsOnly(0L);
  }

  @Test
  void reportsAGapIfTheBeforeImagesAreUnreadable() {
    Partition start = createLoadedTable(DashboardTable.Kind.UNIQUE).partition();
    loadRows(5);

    voters.forEach(node -> node.getProcess().kill());

    assertThat(readDeltas(getServices(), start, listColumns())).isEmpty();
    assertThat(scheduler.getCounters()).contains("deltas: gap, failed_read");
  }

  @Test
  void evictsTheOldestVersionsWhenMemoryIsShort() {
    Partition start = createTable(DashboardTable.Kind.DUPLICATE);
    subscribeEverywhere();
    listBudgets().forEach(budget -> budget.reserve(budget.getFreeAmount() - 30_000));
    loadRows(40);
    Partition recent = getFirstPartition();

    loadRows(3);

    assertThat(readDeltas(getServices(), recent, listColumns()).orElseThrow()).isNotEmpty();
    assertThat(readDeltas(getServices(), start, listColumns())).isEmpty();
  }

  @Test
  void discardsUnsubscribedColumnsOfAPendingWriteBeforeRecentVersions() {
    Partition start = createTable(DashboardTable.Kind.DUPLICATE);
    List<Column> subscribed = listColumns().subList(0, 1);
    subscribeEverywhere(subscribed);
    loadRows(5);

    fillLogsWithPendingWrite(/* percent= */ 150);

    List<Delta> deltas = readDeltas(getServices(), start, subscribed).orElseThrow();
    assertThat(applyDeltas(HashMultiset.create(), deltas))
        .isNotEmpty()
        .isEqualTo(readContents(subscribed));
  }

  @Test
  void evictsOldVersionsOfOtherPartitionsBeforeRecentOnesOfTheLargestLog() {
    createTable(DashboardTable.Kind.DUPLICATE);
    for (var partition : getTable().partitions().getEntries()) {
      cluster
          .getCoordinators()
          .forEach(host -> host.getServices().deltas().subscribe(partition.id(), listColumns()));
    }
    scheduler.runFor(STEP);
    loadRows(80);
    scheduler.runFor(Duration.ofSeconds(10));
    Snapshot recent = takeSnapshot();
    loadRows(5);

    fillLogsWithPendingWrite(/* percent= */ 70);

    assertDeltasReachContents(recent);
  }

  @Test
  void releasesAllMemoryAfterTheLastSubscription() {
    Partition start = createTable(DashboardTable.Kind.UNIQUE);
    List<DeltaSource.Subscription> subscriptions = subscribeEverywhere();
    loadRows(5);
    assertDeltasReachContents(start);
    assertThat(listReservedBytes()).doesNotContain(0L);

    subscriptions.forEach(DeltaSource.Subscription::close);
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(listReservedBytes()).containsOnly(0L);
    assertThat(cluster.getCoordinators())
        .map(
            host -> host.getServices().admission().getMemory(MemoryShare.KEY_INDEX).getUsedAmount())
        .containsOnly(0L);
  }

  private static Stream<Arguments> listKindsAndIndexSizes() {
    return Stream.of(DashboardTable.Kind.values())
        .flatMap(kind -> Stream.of(0, 1_000, 1 << 20).map(bytes -> Arguments.of(kind, bytes)));
  }

  private void limitKeyIndexes(long byteCount) {
    for (CoordinatorHost host : cluster.getCoordinators()) {
      Budget budget = host.getServices().admission().getMemory(MemoryShare.KEY_INDEX);
      budget.reserve(budget.getFreeAmount() - byteCount);
    }
  }

  /** Subscribes after the first rows, so that only the nodes have them. */
  private Snapshot createLoadedTable(DashboardTable.Kind kind) {
    createTable(kind);
    loadRows(10);
    subscribeEverywhere();
    return takeSnapshot();
  }

  /** Subscribes after the loads, so that no row is pushed. */
  private CoordinatorHost loadRowsOnOwnerAlone() {
    CoordinatorHost owner =
        Iterables.find(
            cluster.getCoordinators(),
            host ->
                host.getServices()
                        .context()
                        .ownership()
                        .findDeltaOwner(getTable().id(), getFirstPartition().id())
                    == null);
    for (int index = 0; index < 5; index++) {
      awaitResult(writer.startPlainLoad(owner.getServices(), getTable()));
    }
    subscribeEverywhere();
    return owner;
  }

  /** Reads on another coordinator, and without a barrier, since the master may be paused. */
  private CompletableFuture<Optional<List<Delta>>> startReadBeside(
      CoordinatorHost paused, Partition from) {
    return Iterables.find(cluster.getCoordinators(), host -> !host.equals(paused))
        .getServices()
        .deltas()
        .readDeltas(
            from.id(), from.visibleVersion(), getFirstPartition().visibleVersion(), listColumns());
  }

  /** Limits the logs to their size, and adds {@code percent} of that to the first partition's. */
  private void fillLogsWithPendingWrite(int percent) {
    scheduler.runFor(Duration.ofMillis(100));
    List<Column> columns = listColumns();
    Batch rows = new BatchBuilder(Lists.transform(columns, Column::getType), 0).build();
    for (CoordinatorHost host : cluster.getCoordinators()) {
      Budget budget = host.getServices().admission().getMemory(MemoryShare.DELTAS);
      long logBytes = budget.getUsedAmount();
      budget.reserve(budget.getFreeAmount() - logBytes * 2 / 5);
      WrittenChunk chunk =
          new WrittenChunk.Rows(
              Long.MAX_VALUE,
              getFirstPartition().id(),
              /* chunkIndex= */ 0,
              columns,
              /* partial= */ false,
              List.of(rows),
              logBytes * percent / 100);
      host.getServices().context().changes().onWrite(List.of(chunk));
    }
    scheduler.runFor(Duration.ofMillis(100));
  }

  private Snapshot takeSnapshot() {
    return new Snapshot(getFirstPartition(), readContents(listColumns()));
  }

  @CanIgnoreReturnValue
  private Partition createTable(DashboardTable.Kind kind) {
    executeCommand(
        Command.newBuilder().setCreateTable(DashboardTable.defineTable(kind, scheduler)));
    return getFirstPartition();
  }

  @CanIgnoreReturnValue
  private List<DeltaSource.Subscription> subscribeEverywhere() {
    return subscribeEverywhere(listColumns());
  }

  @CanIgnoreReturnValue
  private List<DeltaSource.Subscription> subscribeEverywhere(List<Column> columns) {
    List<DeltaSource.Subscription> subscriptions =
        cluster.getCoordinators().stream()
            .map(host -> host.getServices().deltas().subscribe(getFirstPartition().id(), columns))
            .toList();
    scheduler.runFor(STEP);
    return subscriptions;
  }

  private void loadRows(int loadCount) {
    for (int index = 0; index < loadCount; index++) {
      awaitResult(writer.startPlainLoad(drawCoordinator(), getTable()));
    }
  }

  private void assertDeltasReachContents(Partition emptyPartition) {
    assertDeltasReachContents(new Snapshot(emptyPartition, HashMultiset.create()));
  }

  private void assertDeltasReachContents(Snapshot start) {
    assertDeltasReachContents(start, cluster.getCoordinators());
  }

  private void assertDeltasReachContents(Snapshot start, List<CoordinatorHost> coordinators) {
    Multiset<List<Object>> expectedRows = readContents(listColumns());
    for (CoordinatorHost coordinator : coordinators) {
      List<Delta> deltas =
          readDeltas(coordinator.getServices(), start.partition(), listColumns()).orElseThrow();
      assertThat(applyDeltas(start.rows(), deltas)).isNotEmpty().isEqualTo(expectedRows);
    }
  }

  private Optional<List<Delta>> readDeltas(
      CoordinatorHost.Services services, Partition from, List<Column> columns) {
    MetadataImage image = awaitResult(services.context().metadata().awaitReadBarrier());
    return awaitResult(
        services
            .deltas()
            .readDeltas(
                from.id(),
                from.visibleVersion(),
                image.getPartition(from.id()).visibleVersion(),
                columns));
  }

  private static Multiset<List<Object>> applyDeltas(
      Multiset<List<Object>> startRows, List<Delta> deltas) {
    Multiset<List<Object>> rows = HashMultiset.create(startRows);
    for (Delta delta : deltas) {
      for (int row = 0; row < delta.removed().getRowCount(); row++) {
        assertThat(rows.remove(delta.removed().getRow(row)))
            .as("version=%d", delta.version())
            .isTrue();
      }
      IntStream.range(0, delta.added().getRowCount())
          .mapToObj(delta.added()::getRow)
          .forEach(rows::add);
    }
    return rows;
  }

  @CanIgnoreReturnValue
  private <T> T awaitResult(CompletableFuture<T> future) {
    for (int elapsedMillis = 0; !future.isDone() && elapsedMillis < 60_000; elapsedMillis++) {
      scheduler.runFor(Duration.ofMillis(1));
    }
    assertThat(future).isDone();
    return future.join();
  }

  private Multiset<List<Object>> readContents(List<Column> columns) {
    return cluster.findContents(getFirstPartition(), columns).orElseThrow();
  }

  private List<Budget> listBudgets() {
    return Lists.transform(
        cluster.getCoordinators(),
        host -> host.getServices().admission().getMemory(MemoryShare.DELTAS));
  }

  private List<Long> listReservedBytes() {
    return Lists.transform(listBudgets(), Budget::getUsedAmount);
  }

  private CoordinatorHost.Services drawCoordinator() {
    return scheduler.drawElement(cluster.getCoordinators()).getServices();
  }

  private List<Column> listColumns() {
    return DashboardTable.listVisibleColumns(getTable());
  }

  private Table getTable() {
    return cluster.getCommittedImage().catalog().getTable(Tables.DATABASE, DashboardTable.NAME);
  }

  private Partition getFirstPartition() {
    return cluster
        .getCommittedImage()
        .getPartition(getTable().partitions().getEntries().getFirst().id());
  }
}
