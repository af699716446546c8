package io.yardmaster.query.lookup;

import static io.yardmaster.query.testing.TestWarehouse.DAY;
import static io.yardmaster.query.testing.TestWarehouse.HUB;
import static io.yardmaster.query.testing.TestWarehouse.ID;
import static io.yardmaster.query.testing.TestWarehouse.WEIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LookUpJoinTest {
  private static final QueryOptions UNCACHED =
      new QueryOptions("analyst", Duration.ofMinutes(5), false, 0);
  private static final int BUCKET_COUNT = 16;

  private final RandomGenerator random = new SplittableRandom(1);
  private final TestWarehouse warehouse = new TestWarehouse();
  private final Table small = warehouse.createUnpartitionedTable("small", 1);
  private final Table large =
      warehouse.createTable(
          "large", List.of(), TestWarehouse.createRanges(List.of()), List.of(DAY), BUCKET_COUNT);

  LookUpJoinTest() {
    warehouse.loadRandomRows(small, 60, random);
    warehouse.loadRandomRows(large, 200, random);
    warehouse.loadRow(small, 3L, 1L, 100L, 1L);
    warehouse.setRowCountStatistics(1_000_000);
  }

  @ParameterizedTest
  @CsvSource({
    "INNER, true",
    "INNER, false",
    "SEMI, true",
    "SEMI, false",
    "LEFT, true",
    "ANTI, true",
    "RIGHT, false"
  })
  void readsOnlyTheBucketOfTheSmallInputsKey(Kind kind, boolean isLeftSmall) {
    ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
    LogicalPlan few = scanTable(small, 150_000, Plans.compareColumn(HUB, "equal", 100));
    LogicalPlan many = scanTable(large, 1e6);
    LogicalPlan join = isLeftSmall ? joinOnDay(kind, few, many) : joinOnDay(kind, many, few);

    List<String> description = checkRows(fixture, join);

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(2);
    assertThat(description).contains("LookUp input");
    assertThat(fixture.executor.explain(join, warehouse.getImage()))
        .contains("LookUp in [large] with the keys of [small], if those are few");
  }

  @Test
  void doesNotReadTheLargeInputWithoutKeys() {
    ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
    LogicalPlan none = scanTable(small, 10, Plans.compareColumn(HUB, "equal", 101));

    checkRows(fixture, joinOnDay(Kind.SEMI, scanTable(large, 1e6), none));

    assertThat(fixture.nodes.takeScannedTabletCount()).isEqualTo(1);
  }

  @Test
  void readsAllRowsOfAnInputThatUsuallyHasFew() {
    for (long id = 0; id < 1100; id++) {
      warehouse.loadRow(small, id % 9, id, 102L, 1L);
    }
    ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);

    for (long hub : List.of(100L, 100L, 102L)) {
      LogicalPlan input = scanTable(small, 150_000, Plans.compareColumn(HUB, "equal", hub));
      List<String> description =
          checkRows(fixture, joinOnDay(Kind.SEMI, input, scanTable(large, 1e6)));
      if (hub == 102) {
        assertThat(description).anyMatch(line -> line.contains("limit=1000"));
      }
    }
  }

  @Test
  void triesAnInputLessOftenThatIsAlwaysTooLarge() {
    ExecutorFixture fixture =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(QuerySettings.MAX_BROADCAST_BYTES, "100"));
    LogicalPlan filtered = scanTable(small, 150_000, Plans.compareColumn(HUB, "less", 50));
    LogicalPlan join = joinOnDay(Kind.INNER, scanTable(large, 1e6), filtered);

    List<Integer> attemptedRuns = new ArrayList<>();
    for (int run = 0; run < 25; run++) {
      if (checkRows(fixture, join).contains("LookUp input, too large")) {
        attemptedRuns.add(run);
      }
    }

    assertThat(attemptedRuns).containsExactly(0, 1, 6, 23);
  }

  @Test
  void shufflesIfTheKeysMatchTooManyRowsForTheCoordinator() {
    ExecutorFixture fixture =
        new ExecutorFixture(
            warehouse, Settings.DEFAULTS.with(QuerySettings.MAX_GATHER_BYTES, "100"));
    LogicalPlan few = scanTable(small, 150_000, Plans.compareColumn(HUB, "equal", 100));

    List<String> description = checkRows(fixture, joinOnDay(Kind.LEFT, few, scanTable(large, 1e6)));

    assertThat(description).contains("LookUp input").anyMatch(line -> line.contains("Exchange"));
  }

  @Test
  void returnsTheReferenceRowsOfGeneratedJoins() {
    ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
    int lookUpCount = 0;

    for (int index = 0; index < 800; index++) {
      LogicalPlan plan = generateJoin(generateInput(2), generateInput(2));
      lookUpCount += checkRows(fixture, plan).contains("LookUp input") ? 1 : 0;
    }

    assertThat(lookUpCount).isGreaterThan(200);
  }

  /** The output has only the sort keys, since ties leave the other columns open. */
  @Test
  void returnsTheReferenceTopRowsOfGeneratedJoins() {
    int topRowsCount = 0;

    for (int index = 0; index < 300; index++) {
      ExecutorFixture fixture = new ExecutorFixture(warehouse, Settings.DEFAULTS);
      LogicalPlan join = generateJoin(scanTable(large, 5e5), scanTable(small, 5e5));
      List<PlanNode.Sort.Key> keys = new ArrayList<>();
      List<Expr> outputs = new ArrayList<>();
      for (int count = 0; count < 2; count++) {
        int column = random.nextInt(Math.min(8, join.types().size()));
        keys.add(
            PlanNode.Sort.Key.newBuilder()
                .setColumn(column)
                .setDescending(random.nextBoolean())
                .setNullsFirst(random.nextBoolean())
                .build());
        outputs.add(new Expr.ColumnReference(column, join.types().get(column)));
      }
      LogicalPlan sort =
          new LogicalPlan.Sort(join, keys, random.nextInt(9), OptionalLong.of(random.nextInt(60)));
      List<String> description = checkRows(fixture, new LogicalPlan.Project(sort, outputs));
      topRowsCount += description.get(2).contains("Values") ? 1 : 0;
    }

    assertThat(topRowsCount).isGreaterThan(20);
  }

  /** Every input has four BIGINT columns. */
  private LogicalPlan generateInput(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(8)) {
      case 0, 1, 2 ->
          scanTable(
              random.nextBoolean() ? small : large,
              List.of(10.0, 5e3, 5e5).get(random.nextInt(3)),
              Plans.compareColumn(random.nextInt(4), "equal", random.nextInt(10)));
      case 3 -> generateProject(generateInput(depth - 1));
      case 4 -> Plans.sumWeights(generateInput(depth - 1), DAY, HUB);
      case 5 -> new LogicalPlan.UnionAll(List.of(generateInput(depth - 1), generateInput(0)));
      case 6 -> {
        List<PlanNode.Sort.Key> keys =
            List.of(DAY, ID, HUB, WEIGHT).stream()
                .map(column -> PlanNode.Sort.Key.newBuilder().setColumn(column).build())
                .toList();
        yield new LogicalPlan.Sort(generateInput(depth - 1), keys, 0, OptionalLong.of(5));
      }
      default -> generateProject(generateJoin(generateInput(depth - 1), generateInput(0)));
    };
  }

  private LogicalPlan generateProject(LogicalPlan input) {
    List<Expr> outputs = new ArrayList<>();
    while (outputs.size() < 4) {
      int index = random.nextInt(input.types().size());
      Expr column = new Expr.ColumnReference(index, input.types().get(index)).castTo(Types.BIGINT);
      outputs.add(
          switch (random.nextInt(6)) {
            case 0 -> Plans.createCall("ifnull", column, Plans.createConstant(2L));
            case 1 -> column.castTo(Types.BOOLEAN).castTo(Types.BIGINT);
            default -> column;
          });
    }
    return new LogicalPlan.Project(input, outputs);
  }

  private LogicalPlan generateJoin(LogicalPlan left, LogicalPlan right) {
    List<PlanNode.Join.Key> keys = new ArrayList<>();
    for (int count = random.nextInt(4) == 0 ? 2 : 1; count > 0; count--) {
      keys.add(
          PlanNode.Join.Key.newBuilder()
              .setLeftColumn(random.nextBoolean() ? DAY : random.nextInt(4))
              .setRightColumn(random.nextBoolean() ? DAY : random.nextInt(4))
              .setNullSafe(random.nextInt(4) == 0)
              .build());
    }
    Expr residual =
        random.nextInt(3) == 0
            ? Plans.createCall("less", Plans.createColumn(HUB), Plans.createColumn(4 + WEIGHT))
            : null;
    return new LogicalPlan.Join(
        Kind.forNumber(random.nextInt(1, 8)), left, right, keys, residual, 5e5);
  }

  /** Returns the lines of EXPLAIN ANALYZE. */
  private List<String> checkRows(ExecutorFixture fixture, LogicalPlan plan) {
    QueryResult result = fixture.executor.execute(plan, warehouse.getImage(), UNCACHED);
    List<String> rows = fixture.awaitRows(fixture.startReader(result));
    assertThat(rows)
        .as(() -> String.join("\n", result.describeExecution()))
        .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    fixture.assertNothingLeaked();
    return result.describeExecution();
  }

  private static LogicalPlan scanTable(Table table, double estimatedRowCount, Expr... conjuncts) {
    Expr predicate = conjuncts.length == 0 ? null : Plans.createCall("and", conjuncts);
    return new LogicalPlan.Scan(
        table.id(), List.of(), TestWarehouse.getColumns(), predicate, estimatedRowCount);
  }

  private static LogicalPlan joinOnDay(Kind kind, LogicalPlan left, LogicalPlan right) {
    PlanNode.Join.Key key =
        PlanNode.Join.Key.newBuilder().setLeftColumn(DAY).setRightColumn(DAY).build();
    return new LogicalPlan.Join(kind, left, right, List.of(key), null, 1e6);
  }
}
