package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.Plans.createColumn;
import static io.yardmaster.query.testing.Plans.createConstant;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.disk.DiskContext;
import io.yardmaster.resultcache.disk.DiskSettings;
import io.yardmaster.resultcache.store.KeyedViewStore;
import io.yardmaster.resultcache.store.ResultCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new executor on the files of another, which is abandoned as by a kill unless it is stopped. */
class CacheRestartTest {
  private static final String RELEASE = "1.0";
  private static final Duration SAVE_DURATION = Duration.ofSeconds(10);

  private final SplittableRandom random = new SplittableRandom(1);
  private TestWarehouse warehouse;
  private Table events;
  private Table shipments;
  private ExecutorFixture fixture;
  private Path directory;
  private Settings settings =
      Settings.DEFAULTS
          .with(AdmissionSettings.RESULT_CACHE_BYTES, "64MiB")
          .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0")
          .with(KeyedViewStore.MIN_ROW_COUNT, "0")
          .with(DiskSettings.MIN_ROW_COUNT, "0");

  @BeforeEach
  void loadTables(@TempDir Path dataDirectory) {
    directory = dataDirectory.resolve("result-cache");
    createWarehouse(15_000);
  }

  @Test
  void restoresSnapshotsAndLoggedDeltasAfterEachKill() {
    saveStates();

    for (int restart = 0; restart < 3; restart++) {
      loadAndLogRows();
      startExecutor(RELEASE);
      fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
      runPanels();

      assertThat(takeScannedTabletCount()).isZero();
      assertThat(countRestores("restored")).isPositive();
      fixture.deltas.setMode(FakeDeltaSource.Mode.EXACT);
    }
  }

  @Test
  void restoresManyViewsOfOnePlanShapeWithoutAScan() {
    startExecutor(RELEASE);
    for (int run = 0; run < 4; run++) {
      runRemainderPanels();
    }
    fixture.advanceClock(SAVE_DURATION);

    startExecutor(RELEASE);
    runRemainderPanels();

    assertThat(takeScannedTabletCount()).isZero();
  }

  @Test
  void appliesTheDeltasThatFollowTheLog() {
    saveStates();
    warehouse.loadRandomRows(events, 20, random);

    startExecutor(RELEASE);
    runPanels();

    assertThat(takeScannedTabletCount()).isZero();
  }

  @Test
  void scansOnlyThePartitionWithAGap() {
    saveStates();
    warehouse.loadRandomRows(shipments, 1, random);

    startExecutor(RELEASE);
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    runPanels();

    assertThat(countRestores("restored")).isPositive();
    assertThat(takeScannedTabletCount()).isEqualTo(3);
  }

  @Test
  void savesEverythingAtAStopWhateverTheWriteRate() {
    settings = settings.with(DiskSettings.WRITE_RATE, "1");
    saveStates();
    warehouse.loadRandomRows(events, 20, random);

    CompletableFuture<?> end = fixture.getCache().saveEntries();
    fixture.advanceClock(Duration.ofSeconds(2));
    assertThat(end).isCompleted();
    startExecutor(RELEASE);
    fixture.deltas.setMode(FakeDeltaSource.Mode.GAP);
    runPanels();

    assertThat(takeScannedTabletCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersCorrectlyWithDamagedFiles(boolean truncates) throws IOException {
    for (int round = 0; round < 15; round++) {
      saveStates();
      loadAndLogRows();
      List<Path> files = listFiles();
      for (int count = 0; count < 3; count++) {
        Path file = files.get(random.nextInt(files.size()));
        byte[] bytes = Files.readAllBytes(file);
        int position = random.nextInt(bytes.length);
        bytes[position] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        Files.write(file, truncates ? Arrays.copyOf(bytes, position + 1) : bytes);
      }

      startExecutor(RELEASE);
      runPanels();
    }
  }

  @Test
  void ignoresTheFilesOfAnotherRelease() {
    saveStates();

    startExecutor("1.1");
    runPanels();

    assertThat(countRestores("restored")).isZero();
  }

  /** The ids and versions are the same, and the rows differ. */
  @Test
  void ignoresTheFilesOfAnotherHistory() {
    saveStates();
    createWarehouse(16_000);

    startExecutor(RELEASE);
    runPanels();

    assertThat(countRestores("restored")).isZero();
  }

  @Test
  void keepsFilesPrivateAndDeletesThoseOfMissingTables() throws IOException {
    saveStates();
    assertThat(listFiles()).isNotEmpty();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo("rwx------");
    for (Path file : listFiles()) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
    }

    warehouse = new TestWarehouse();
    startExecutor(RELEASE);
    fixture.advanceClock(SAVE_DURATION);

    assertThat(listFiles()).isEmpty();
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }

  @Test
  void deletesTheFilesOfUnusedStates() throws IOException {
    saveStates();

    fixture.advanceClock(Duration.ofMinutes(40));

    assertThat(listFiles()).isEmpty();
  }

  @Test
  void staysWithinTheSpaceAndTheWriteRate() throws IOException {
    settings = settings.with(DiskSettings.MAX_BYTES, "6000").with(DiskSettings.WRITE_RATE, "2000");
    saveStates();

    for (int step = 0; step < 30; step++) {
      loadAndLogRows();
      runPanels();
      assertThat(listFiles().stream().mapToLong(file -> file.toFile().length()).sum())
          .isLessThan(8_000);
    }

    assertThat(fixture.getCount("yardmaster.query.result_cache.disk_written_bytes"))
        .isBetween(2_000.0, 2_000.0 * Duration.ofNanos(fixture.eventLoop.nanoTime()).toSeconds());
  }

  private void createWarehouse(long rowCountPerPartition) {
    warehouse = new TestWarehouse();
    events = warehouse.createDailyTable("events");
    shipments = warehouse.createUnpartitionedTable("shipments", 3);
    warehouse.loadRandomRows(events, 200, random);
    warehouse.loadRandomRows(shipments, 30, random);
    warehouse.setRowCountStatistics(rowCountPerPartition);
  }

  private void saveStates() {
    startExecutor(RELEASE);
    for (int run = 0; run < 4; run++) {
      runPanels();
    }
    fixture.advanceClock(SAVE_DURATION);
  }

  private void loadAndLogRows() {
    for (int load = 0; load < 3; load++) {
      warehouse.loadRandomRows(events, 5, random);
      warehouse.loadRandomRows(shipments, 2, random);
      fixture.advanceClock(Duration.ofSeconds(1));
    }
  }

  private void startExecutor(String release) {
    fixture =
        new ExecutorFixture(
            warehouse,
            settings,
            new DiskContext(
                directory, release, Runnable::run, () -> completedFuture(warehouse.getImage())));
  }

  private void runPanels() {
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(ID).setRightColumn(ID).build();
    LogicalPlan join =
        new LogicalPlan.Join(
            PlanNode.Join.Kind.LEFT,
            scanTable(events),
            scanTable(shipments, compareColumn(HUB, "greater", 3)),
            List.of(key),
            null,
            100);
    for (LogicalPlan plan : List.of(sumWeights(scanTable(events), HUB), sumWeights(join, HUB))) {
      assertThat(fixture.runQuery(plan))
          .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    }
  }

  /** The divisor is part of each view, and of no plan shape. */
  private void runRemainderPanels() {
    for (long divisor = 10; divisor < 15; divisor++) {
      Expr remainder = createCall("modulo", createColumn(ID), createConstant(divisor));
      LogicalPlan plan =
          sumWeights(scanTable(events, createCall("less", remainder, createConstant(5L))), HUB);
      assertThat(fixture.runQuery(plan))
          .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    }
  }

  private int takeScannedTabletCount() {
    return fixture.nodes.takeScannedTabletCount();
  }

  private double countRestores(String result) {
    return fixture.getCount("yardmaster.query.result_cache.disk_restores", "result", result);
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
