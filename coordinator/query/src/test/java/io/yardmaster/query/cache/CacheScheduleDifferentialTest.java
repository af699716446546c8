package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.Plans.compareColumn;
import static io.yardmaster.query.testing.Plans.createCall;
import static io.yardmaster.query.testing.Plans.createColumn;
import static io.yardmaster.query.testing.Plans.createConstant;
import static io.yardmaster.query.testing.Plans.scanTable;
import static io.yardmaster.query.testing.Plans.sumWeights;
import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeStorageNodes.Behavior;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Cached answers equal a model's, in random schedules of sliding windows, pruned partitions and
 * buckets, evictions, and loads that become visible while queries and builds run.
 */
class CacheScheduleDifferentialTest {
  private static final int SEED_COUNT = Integer.getInteger("yardmaster.seedCount", 16);
  private static final int STEP_COUNT = 40;
  private static final int TIME = TestWarehouse.WEIGHT;
  private static final long PANE_SECONDS = 900;
  private static final String METRIC_PREFIX = "yardmaster.query.result_cache.";

  private double advanceCount;
  private double evictionCount;
  private int prunedQueryCount;
  private int overlappedQueryCount;

  @Test
  void cachedAnswersEqualTheModel() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Schedule(seed).runSteps();
    }

    assertThat(advanceCount).isGreaterThan(SEED_COUNT);
    assertThat(evictionCount).isGreaterThan(SEED_COUNT);
    assertThat(prunedQueryCount).isGreaterThan(SEED_COUNT);
    assertThat(overlappedQueryCount).isGreaterThan(SEED_COUNT);
  }

  private record Panel(List<Expr> conditions, Expr time, List<Integer> groupColumns) {}

  private final class Schedule {
    private final int seed;
    private final SplittableRandom random;
    private final TestWarehouse warehouse = new TestWarehouse();
    private final Table table;
    private final ExecutorFixture fixture;
    private final List<Panel> panels;
    private final List<MetadataImage> images = new ArrayList<>();
    private long nowSecond = 1_800_000_000;

    /** It grows, so a range that implies a condition at one version does not at the next. */
    private long hubCount = 1;

    Schedule(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      table =
          warehouse.createTable(
              "readings",
              List.of(DAY),
              TestWarehouse.createRanges(List.of(TestWarehouse.createKey(1L))),
              List.of(random.nextInt(4) == 0 ? ID : HUB),
              random.nextInt(2, 5));
      fixture =
          new ExecutorFixture(
              warehouse,
              Settings.DEFAULTS
                  .with(AdmissionSettings.RESULT_CACHE_BYTES, seed % 4 == 0 ? "64KiB" : "64MiB")
                  // A verification could drop a wrong entry before a query reads it.
                  .with(ResultCache.VERIFIED_ROWS_PER_SECOND, seed % 3 == 0 ? "10000000" : "0"));
      panels = Stream.generate(this::generatePanel).limit(5).toList();
    }

    void runSteps() {
      loadRows();
      warehouse.setRowCountStatistics(random.nextInt(4) == 0 ? 100_000 : 4_000_000);
      images.clear();
      for (int step = 0; step < STEP_COUNT; step++) {
        images.add(warehouse.getImage());
        switch (random.nextInt(8)) {
          case 0 -> {
            hubCount += step > STEP_COUNT / 4 ? random.nextInt(4) : 0;
            loadRows();
          }
          case 1, 2 -> {
            nowSecond += random.nextLong(PANE_SECONDS);
            fixture.advanceClock(Duration.ofSeconds(random.nextInt(30)));
          }
          case 3 -> compareAnswers(images.get(random.nextInt(images.size())), false);
          case 4 -> compareAnswers(warehouse.getImage(), true);
          default -> {
            compareAnswers(warehouse.getImage(), false);
            compareAnswers(warehouse.getImage(), false);
          }
        }
      }

      assertThat(fixture.alerts).as("seed=%d", seed).isEmpty();
      fixture.assertNothingLeaked();
      advanceCount += fixture.getCount(METRIC_PREFIX + "advances", "result", "advanced");
      evictionCount += fixture.getCount(METRIC_PREFIX + "evictions");
    }

    private Panel generatePanel() {
      Expr isPositive = compareColumn(HUB, "greater", 0);
      Expr isFirstHub = compareColumn(HUB, "equal", 1);
      List<List<Expr>> conditions =
          List.of(
              List.of(),
              List.of(isPositive),
              List.of(isFirstHub),
              List.of(isPositive, isFirstHub),
              List.of(compareColumn(HUB, "greater", 1)),
              List.of(compareColumn(ID, "less", 5)));
      // Only a window on the column itself prunes partitions by their ranges.
      Expr column = createColumn(TIME);
      return new Panel(
          conditions.get(random.nextInt(conditions.size())),
          random.nextBoolean() ? column : createCall("multiply", column, createConstant(1L)),
          random.nextInt(4) == 0 ? List.of(HUB) : List.of());
    }

    /** Rows arrive late and early, so they also change the panes that are built in advance. */
    private void loadRows() {
      for (long row = 0; row < 12; row++) {
        warehouse.loadRow(
            table,
            row % 2,
            random.nextLong(10),
            1 + random.nextLong(hubCount),
            nowSecond + random.nextLong(-2 * PANE_SECONDS, 4 * PANE_SECONDS));
      }
    }

    /** Runs all panels at {@code image}. If {@code isOverlapped}, loads arrive while they wait. */
    private void compareAnswers(MetadataImage image, boolean isOverlapped) {
      for (Panel panel : panels) {
        List<Expr> conjuncts = new ArrayList<>(panel.conditions());
        conjuncts.add(
            createCall("greater_or_equal", panel.time(), createConstant(nowSecond - PANE_SECONDS)));
        conjuncts.add(createCall("less", panel.time(), createConstant(nowSecond)));
        LogicalPlan plan =
            sumWeights(
                scanTable(table, conjuncts.toArray(Expr[]::new)),
                panel.groupColumns().toArray(Integer[]::new));

        fixture.nodes.setBehaviorOfAll(isOverlapped ? Behavior.SLOW : Behavior.HEALTHY);
        QueryResult result = fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS);
        CompletableFuture<List<String>> rows = fixture.startReader(result);
        if (isOverlapped && !rows.isDone()) {
          overlappedQueryCount++;
          loadRows();
          assertThat(fixture.runQuery(plan))
              .as("seed=%d", seed)
              .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
        }

        assertThat(fixture.awaitRows(rows))
            .as("seed=%d", seed)
            .isEqualTo(warehouse.computeExpectedRows(plan, image));
        prunedQueryCount += result.describeExecution().toString().contains("pruned") ? 1 : 0;
      }
    }
  }
}
