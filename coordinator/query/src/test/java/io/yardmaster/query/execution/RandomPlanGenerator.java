package io.yardmaster.query.execution;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.AggregateCall.Kind;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Generates plans whose columns are all BIGINT and whose results are deterministic as multisets.
 */
final class RandomPlanGenerator {
  private final List<Table> tables;
  private final RandomGenerator random;

  RandomPlanGenerator(List<Table> tables, RandomGenerator random) {
    this.tables = tables;
    this.random = random;
  }

  LogicalPlan generatePlan(int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(10)) {
      case 0 ->
          new LogicalPlan.Scan(
              pickOne(tables).id(),
              List.of(),
              TestWarehouse.getColumns(),
              random.nextInt(4) == 0 ? null : generatePredicate(3, 2),
              generateEstimate());
      case 1 -> generateFilter(generatePlan(depth - 1));
      case 2 -> generateProject(generatePlan(depth - 1));
      case 3 -> generateAggregate(generatePlan(depth - 1));
      case 4 -> generateDashboardPanel();
      case 5 ->
          generateAggregate(
              generateProject(generateJoin(generatePlan(depth - 1), generatePlan(0))));
      case 6, 7 -> generateJoin(generatePlan(depth - 1), generatePlan(depth / 2));
      case 8 -> generateTopN(generatePlan(depth - 1));
      default ->
          new LogicalPlan.UnionAll(
              List.of(generateProject(generatePlan(depth - 1)), generateProject(generatePlan(0))));
    };
  }

  private LogicalPlan generateDashboardPanel() {
    Expr[] conjuncts =
        Stream.generate(
                () ->
                    random.nextInt(3) == 0
                        ? generatePredicate(3, 0)
                        : Plans.compareColumn(random.nextInt(4), "equal", random.nextInt(9)))
            .limit(random.nextInt(1, 3))
            .toArray(Expr[]::new);
    LogicalPlan input = Plans.scanTable(pickOne(tables), conjuncts);
    while (random.nextBoolean()) {
      input = random.nextInt(3) == 0 ? generateFilter(input) : generateProject(input);
    }
    return generateAggregate(input);
  }

  private Expr generatePredicate(int columnCount, int depth) {
    Expr column = Plans.createColumn(random.nextInt(columnCount));
    String comparison =
        pickOne(
            List.of(
                "equal",
                "equal",
                "not_equal",
                "less",
                "less_or_equal",
                "greater",
                "greater_or_equal"));
    return switch (random.nextInt(depth == 0 ? 5 : 10)) {
      case 0, 1 -> Plans.createCall(comparison, column, generateConstant());
      case 2 -> Plans.createCall(comparison, generateConstant(), column);
      case 3 ->
          Plans.createCall(
              "in", column, generateConstant(), generateConstant(), generateConstant());
      case 4 -> Plans.createCall(pickOne(List.of("is_null", "is_not_null")), column);
      case 5 -> Plans.createCall("not", generatePredicate(columnCount, depth - 1));
      default ->
          Plans.createCall(
              pickOne(List.of("and", "or")),
              generatePredicate(columnCount, depth - 1),
              generatePredicate(columnCount, depth - 1));
    };
  }

  private Expr generateConstant() {
    return Plans.createConstant(random.nextInt(20) == 0 ? null : (Long) random.nextLong(9));
  }

  private LogicalPlan generateFilter(LogicalPlan input) {
    return new LogicalPlan.Filter(
        input, generatePredicate(input.types().size(), 1), generateEstimate());
  }

  private LogicalPlan generateProject(LogicalPlan input) {
    List<Expr> outputs = new ArrayList<>();
    while (outputs.size() < 3) {
      Expr column = Plans.createColumn(pickColumn(input));
      outputs.add(
          random.nextInt(4) == 0
              ? Plans.createCall("add", column, Plans.createColumn(pickColumn(input)))
              : column);
    }
    return new LogicalPlan.Project(input, outputs);
  }

  private LogicalPlan generateAggregate(LogicalPlan input) {
    List<Integer> groupColumns =
        Stream.generate(() -> pickColumn(input)).limit(random.nextInt(4)).distinct().toList();
    List<AggregateCall> calls = new ArrayList<>();
    for (int count = random.nextInt(groupColumns.isEmpty() ? 1 : 0, 4); count > 0; count--) {
      Kind kind =
          pickOne(
              List.of(
                  Kind.COUNT,
                  Kind.COUNT,
                  Kind.SUM,
                  Kind.SUM,
                  Kind.MIN,
                  Kind.MAX,
                  Kind.MIN_BY,
                  Kind.MAX_BY));
      int column = pickColumn(input);
      if (kind == Kind.COUNT && random.nextBoolean()) {
        calls.add(Plans.createAggregateCall(kind, false));
      } else if (kind == Kind.MIN_BY || kind == Kind.MAX_BY) {
        // With another column as the value, ties would make the result ambiguous.
        calls.add(Plans.createAggregateCall(kind, false, column, column));
      } else {
        calls.add(Plans.createAggregateCall(kind, random.nextInt(3) == 0, column));
      }
    }
    return new LogicalPlan.Aggregate(input, groupColumns, calls, generateEstimate());
  }

  private LogicalPlan generateJoin(LogicalPlan left, LogicalPlan right) {
    PlanNode.Join.Kind kind = PlanNode.Join.Kind.forNumber(random.nextInt(1, 8));
    boolean multipliesRows = kind.getNumber() <= PlanNode.Join.Kind.FULL_VALUE;
    List<PlanNode.Join.Key> keys = new ArrayList<>();
    for (int count = random.nextInt(multipliesRows ? 1 : 0, 3); count > 0; count--) {
      // A selective first key keeps nested joins small.
      int rightColumn =
          keys.isEmpty() && right instanceof LogicalPlan.Scan
              ? pickOne(List.of(TestWarehouse.ID, TestWarehouse.ID, TestWarehouse.DAY))
              : pickColumn(right);
      keys.add(
          PlanNode.Join.Key.newBuilder()
              .setLeftColumn(pickColumn(left))
              .setRightColumn(rightColumn)
              .setNullSafe(random.nextInt(5) == 0)
              .build());
    }
    Expr residual =
        random.nextInt(4) == 0
            ? generatePredicate(left.types().size() + right.types().size(), 1)
            : null;
    LogicalPlan join = new LogicalPlan.Join(kind, left, right, keys, residual, generateEstimate());
    if (kind != PlanNode.Join.Kind.MARK) {
      return join;
    }
    List<DataType> types = join.types();
    return new LogicalPlan.Project(
        join,
        IntStream.range(0, types.size())
            .mapToObj(
                index -> new Expr.ColumnReference(index, types.get(index)).castTo(Types.BIGINT))
            .toList());
  }

  private LogicalPlan generateTopN(LogicalPlan input) {
    List<PlanNode.Sort.Key> keys = new ArrayList<>();
    for (int column = 0; column < input.types().size(); column++) {
      keys.add(
          PlanNode.Sort.Key.newBuilder()
              .setColumn(column)
              .setDescending(random.nextBoolean())
              .setNullsFirst(random.nextBoolean())
              .build());
    }
    Collections.shuffle(keys, random);
    return new LogicalPlan.Sort(
        input, keys, random.nextInt(3), OptionalLong.of(random.nextInt(12)));
  }

  /** Estimates are unrelated to the data, so that every join strategy meets every input. */
  private double generateEstimate() {
    return pickOne(List.of(10.0, 5e3, 5e3, 5e5, 1e8));
  }

  private int pickColumn(LogicalPlan plan) {
    return random.nextInt(plan.types().size());
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
