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
import static io.yardmaster.query.testing.TestWarehouse.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.TestWarehouse;
import io.yardmaster.resultcache.store.ResultCache;
import io.yardmaster.resultcache.view.FilterCost;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Filters with a new literal in each run, on a table whose ids and weights are all distinct. */
class FilterCostTest {
  private static final int TABLET_COUNT = 8;
  private static final int ROW_COUNT = (int) (FilterCost.ALLOWED_VISIT_COUNT * 3 / 2);

  private static final TestWarehouse warehouse = new TestWarehouse();
  private static final Table events = warehouse.createUnpartitionedTable("events", TABLET_COUNT);
  private final ExecutorFixture fixture =
      new ExecutorFixture(
          warehouse,
          Settings.DEFAULTS
              .with(ResultCache.VERIFIED_ROWS_PER_SECOND, "0")
              .with(QuerySettings.HEDGING_ENABLED, "false"));

  @BeforeAll
  static void loadRows() {
    warehouse.loadDistinctRows(events, ROW_COUNT);
  }

  @Test
  void stopsTheBuildOfAViewWithAFilterValueForEachRowAndDoesNotRepeatIt() {
    List<Integer> tabletCounts = runPlans(literal -> new Expr[] {testRemainder(ID, literal)});

    assertThat(tabletCounts.subList(2, 4)).containsOnly(TABLET_COUNT);
    assertThat(fixture.deltas.getSubscriptionCount()).isZero();
  }

  @Test
  void maintainsThatFilterWhileItsLiteralStaysTheSame() {
    var _ = runPlans(_ -> new Expr[] {testRemainder(ID, 7)});
    warehouse.loadRandomRows(events, 5, new Random(1));

    assertThat(runPlan(testRemainder(ID, 7))).isZero();
  }

  @Test
  void pullsUpThatFilterOfAColumnWithFewValues() {
    assertThat(runPlans(literal -> new Expr[] {testRemainder(HUB, literal)}).getLast()).isZero();
  }

  @Test
  void pullsUpThatFilterBesideASelectiveEquality() {
    List<Integer> tabletCounts =
        runPlans(
            literal ->
                new Expr[] {testRemainder(ID, literal), compareColumn(HUB, "equal", literal)});

    assertThat(tabletCounts.getLast()).isZero();
  }

  @Test
  void scansForTwoWideRangesAndUsesTheSameViewForNarrowOnes() {
    List<Integer> tabletCounts =
        runPlans(
            literal ->
                new Expr[] {
                  compareColumn(ID, "greater", literal), compareColumn(WEIGHT, "greater", literal)
                });

    assertThat(tabletCounts.subList(2, 4)).containsOnly(TABLET_COUNT);
    assertThat(
            runPlan(
                compareColumn(ID, "greater", ROW_COUNT - 1_000),
                compareColumn(WEIGHT, "greater", ROW_COUNT - 1_000)))
        .isZero();
  }

  /** The view has a series for each weight, and an answer reads all that the range selects. */
  @Test
  void scansForTopRowsOfAWideRangeAndUsesTheSameViewForANarrowOne() {
    List<Integer> tabletCounts =
        LongStream.range(10, 14).mapToObj(literal -> runTopRows(WEIGHT, literal)).toList();

    assertThat(tabletCounts.subList(2, 4)).containsOnly(TABLET_COUNT);
    assertThat(runTopRows(WEIGHT, ROW_COUNT - 1_000)).isZero();
  }

  @Test
  void maintainsTopRowsOfAWideRangeWhileItsLiteralStaysTheSame() {
    for (int run = 0; run < 4; run++) {
      var _ = runTopRows(WEIGHT, 10);
    }

    assertThat(runTopRows(WEIGHT, 10)).isZero();
  }

  @Test
  void pullsUpARangeOfAColumnWithFewValuesForTopRows() {
    List<Integer> tabletCounts =
        LongStream.range(0, 4).mapToObj(literal -> runTopRows(HUB, literal)).toList();

    assertThat(tabletCounts.getLast()).isZero();
  }

  private static Expr testRemainder(int column, long divisor) {
    return createCall(
        "less",
        createCall("modulo", createColumn(column), createConstant(divisor)),
        createColumn(DAY));
  }

  private List<Integer> runPlans(LongFunction<Expr[]> conjunctsByLiteral) {
    return LongStream.range(10, 14).mapToObj(conjunctsByLiteral).map(this::runPlan).toList();
  }

  private int runPlan(Expr... conjuncts) {
    return runPlan(sumWeights(scanTable(events, conjuncts), DAY));
  }

  private int runTopRows(int filterColumn, long lowerBound) {
    return runPlan(
        new LogicalPlan.Sort(
            scanTable(events, compareColumn(filterColumn, "greater", lowerBound)),
            List.of(PlanNode.Sort.Key.newBuilder().setColumn(ID).setDescending(true).build()),
            /* offset= */ 0,
            OptionalLong.of(5)));
  }

  /** Checks the answer, and returns the tablets that the query and its builds have scanned. */
  private int runPlan(LogicalPlan plan) {
    assertThat(fixture.runQuery(plan))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    fixture.assertNothingLeaked();
    return fixture.nodes.takeScannedTabletCount();
  }
}
