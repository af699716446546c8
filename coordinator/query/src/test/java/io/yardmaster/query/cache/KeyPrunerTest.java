package io.yardmaster.query.cache;

import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.FakeDeltaSource;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeyPrunerTest {
  private static final int PARTITION_COUNT = 8;
  private static final String VERIFICATIONS = "yardmaster.query.result_cache.verifications";

  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table table = warehouse.createDailyTable("events");
  private final ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);

  /** The ranges of the ids overlap in all partitions. */
  KeyPrunerTest() {
    for (long id = 0; id < 80; id++) {
      warehouse.loadRow(table, id % PARTITION_COUNT, id, 1L, 1L);
    }
  }

  @Test
  void buildsNoFilterForAFewLookUps() {
    for (long id = 0; id < 5; id++) {
      assertThat(countPrunedPartitions(warehouse.getImage(), id)).isZero();
    }

    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }

  @Test
  void readsOnlyThePartitionsThatHaveAKey() {
    buildFilters();

    assertThat(countPrunedPartitions(warehouse.getImage(), 43)).isEqualTo(PARTITION_COUNT - 1);
    assertThat(countPrunedPartitions(warehouse.getImage(), 43, 44, 1000))
        .isEqualTo(PARTITION_COUNT - 2);
  }

  @Test
  void readsOnlyTheTabletsThatHaveAKey() {
    buildFilters();
    fixture.nodes.takeExecuteRequests();

    var _ = countPrunedPartitions(warehouse.getImage(), LongStream.range(72, 120).toArray());

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void returnsTheRowsOfARepeatedKeyOnceFromAListInSeveralParts() {
    Table keyed =
        warehouse.createTable(
            "keyed", List.of(), TestWarehouse.createRanges(List.of()), List.of(DAY), 2);
    warehouse.loadRandomRows(keyed, 50, new Random(1));
    warehouse.setRowCountStatistics(10_000_000);
    LogicalPlan plan =
        Plans.scanTable(
            keyed, createMembership(DAY, LongStream.range(0, 6000).map(day -> day % 3000)));

    assertThat(fixture.runQuery(plan))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    assertThat(fixture.nodes.takeScannedTabletCount()).as("two parts for each bucket").isEqualTo(4);
  }

  @Test
  void doesNotRepeatALongPredicateForEachTablet() {
    assertOneScanPerFragment(createMembership(ID, LongStream.range(0, 10_000)));
  }

  @Test
  void doesNotRepeatALongStringForEachTablet() {
    assertOneScanPerFragment(compareIdAsString("not_equal", "x".repeat(50_000)));
  }

  /** A node keeps the compiled patterns of all scans until their fragment ends. */
  @Test
  void doesNotRepeatALargePatternForEachTablet() {
    assertOneScanPerFragment(compareIdAsString("regexp_like", "1|x.{900}"));
  }

  private static Expr compareIdAsString(String function, String operand) {
    Expr text = new Expr.Call("cast", Types.STRING, List.of(Plans.createColumn(ID)));
    return Plans.createCall(function, text, new Expr.Constant(Types.STRING, operand));
  }

  private void assertOneScanPerFragment(Expr otherConjunct) {
    Table keyed =
        warehouse.createTable(
            "keyed", List.of(), TestWarehouse.createRanges(List.of()), List.of(DAY), 256);
    warehouse.loadRandomRows(keyed, 50, new Random(1));
    LogicalPlan plan =
        Plans.scanTable(keyed, createMembership(DAY, LongStream.range(0, 2000)), otherConjunct);

    assertThat(fixture.runQuery(plan))
        .isNotEmpty()
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    assertThat(fixture.nodes.takeExecuteRequests())
        .isNotEmpty()
        .extracting(request -> request.getExecuteFragment().getPlan().getScanReplicasCount())
        .containsOnly(1);
  }

  @Test
  void verifiesFiltersInTheBackground() {
    buildFilters();
    warehouse.loadRow(table, 5L, 43L, 1L, 1L);
    var _ = countPrunedPartitions(warehouse.getImage(), 43);

    fixture.advanceClock(Duration.ofSeconds(10));

    assertThat(fixture.getCount(VERIFICATIONS, "result", "equal")).isPositive();
    assertThat(fixture.alerts).isEmpty();
    assertThat(countPrunedPartitions(warehouse.getImage(), 43)).isEqualTo(PARTITION_COUNT - 2);
  }

  @Test
  void dropsAllFiltersIfOneLacksAKey() {
    buildFilters();
    fixture.deltas.setMode(FakeDeltaSource.Mode.LOSE_ROWS);
    warehouse.loadRow(table, 5L, 43L, 1L, 1L);
    var _ = countPrunedPartitions(warehouse.getImage(), 44);

    fixture.advanceClock(Duration.ofSeconds(10));

    assertThat(fixture.getCount(VERIFICATIONS, "result", "different")).isEqualTo(1);
    assertThat(fixture.alerts).hasSize(1);
    assertThat(countPrunedPartitions(warehouse.getImage(), 43)).isZero();
  }

  @Test
  void followsLoadsBeyondItsCapacity() {
    buildFilters();

    for (long id = 1000; id < 2200; id++) {
      warehouse.loadRow(table, 5L, id, 1L, 1L);
    }
    warehouse.loadRow(table, 5L, 43L, 1L, 1L);

    assertThat(countPrunedPartitions(warehouse.getImage(), 43)).isEqualTo(PARTITION_COUNT - 2);
    assertThat(countPrunedPartitions(warehouse.getImage(), 44)).isEqualTo(PARTITION_COUNT - 1);
    assertThat(countPrunedPartitions(warehouse.getImage(), 2199, 1000, 0))
        .isEqualTo(PARTITION_COUNT - 2);
  }

  @ParameterizedTest
  @EnumSource(names = {"GAP", "STALLED"})
  void readsAPartitionWhoseDeltasAreMissing(FakeDeltaSource.Mode mode) {
    buildFilters();
    fixture.deltas.setMode(mode);

    warehouse.loadRow(table, 5L, 43L, 1L, 1L);

    assertThat(countPrunedPartitions(warehouse.getImage(), 43)).isEqualTo(PARTITION_COUNT - 2);
    assertThat(countPrunedPartitions(warehouse.getImage(), 44)).isEqualTo(PARTITION_COUNT - 2);
  }

  /** A key may have been deleted between the query's version and the filter's scan. */
  @Test
  void readsAPartitionAtAVersionBeforeTheFiltersScan() {
    MetadataImage oldImage = warehouse.getImage();
    warehouse.loadRow(table, 5L, 1000L, 1L, 1L);

    buildFilters();

    assertThat(countPrunedPartitions(oldImage, 43)).isEqualTo(PARTITION_COUNT - 2);
  }

  @Test
  void returnsTheReferenceRowsUnderLoadsAndGaps() {
    Random random = new Random(1);
    List<MetadataImage> images = new ArrayList<>();
    int prunedCount = 0;

    for (int step = 0; step < 600; step++) {
      long id = random.nextLong(400);
      warehouse.loadRow(table, random.nextLong(PARTITION_COUNT), id, 1L, 1L);
      images.add(warehouse.getImage());
      fixture.deltas.setMode(
          random.nextInt(50) == 0 ? FakeDeltaSource.Mode.GAP : FakeDeltaSource.Mode.EXACT);
      MetadataImage image = images.get(Math.max(0, step - random.nextInt(3)));
      prunedCount += countPrunedPartitions(image, id, random.nextLong(400));
    }

    assertThat(prunedCount).isGreaterThan(1000);
  }

  private void buildFilters() {
    for (long id = 100; id < 140; id++) {
      var _ = countPrunedPartitions(warehouse.getImage(), id);
    }
    assertThat(fixture.deltas.getSubscriptionCount()).isEqualTo(PARTITION_COUNT);
  }

  private static Expr createMembership(int column, LongStream values) {
    List<Expr> arguments = new ArrayList<>(List.of(Plans.createColumn(column)));
    values.forEach(value -> arguments.add(Plans.createConstant(value)));
    return Plans.createCall("in", arguments.toArray(Expr[]::new));
  }

  /** Also checks the rows of the look-up. */
  private int countPrunedPartitions(MetadataImage image, long... ids) {
    LogicalPlan plan = Plans.scanTable(table, createMembership(ID, LongStream.of(ids)));
    QueryResult result = fixture.executor.execute(plan, image, ExecutorFixture.OPTIONS);
    assertThat(fixture.awaitRows(fixture.startReader(result)))
        .isEqualTo(warehouse.computeExpectedRows(plan, image));
    String gather = result.describeExecution().getFirst();
    return gather.contains("prunedPartitions=")
        ? Integer.parseInt(gather.replaceFirst(".*prunedPartitions=(\\d+).*", "$1"))
        : 0;
  }
}
