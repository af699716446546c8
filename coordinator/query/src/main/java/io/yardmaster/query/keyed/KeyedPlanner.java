package io.yardmaster.query.keyed;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.planner.plan.LogicalPlan.Filter;
import io.yardmaster.planner.plan.LogicalPlan.Join;
import io.yardmaster.planner.plan.LogicalPlan.Project;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Join.Kind;
import io.yardmaster.query.keyed.KeyedSources.Use;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.resultcache.keyed.KeyedPlan;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts a logical plan whose joins, windows and groups all include one key into a {@link
 * KeyedRelation}, or throws {@link NotKeyedException}. The topmost of those operators tries each of
 * its columns as that key, and passes it down to the scans.
 */
final class KeyedPlanner {
  /** In place of the key's column, above the operator that chooses it. */
  private static final int NO_KEY = -1;

  private final KeyedSources sources;

  KeyedPlanner(KeyedSources sources) {
    this.sources = sources;
  }

  KeyedRelation convertPlan(LogicalPlan plan) {
    return convert(plan, NO_KEY, Use.JOINED);
  }

  /** Like {@link #convertPlan}, with the output {@code keyColumn} as the key. */
  KeyedRelation convertPlan(LogicalPlan plan, int keyColumn) {
    return tryAlternatives(List.of(() -> convert(plan, keyColumn, Use.JOINED)), true);
  }

  private KeyedRelation convert(LogicalPlan plan, int key, Use use) {
    RequestControl.checkCurrent();
    return switch (plan) {
      case LogicalPlan.Scan scan when key != NO_KEY -> sources.addScan(scan, key, use);
      case Project project -> {
        int inputKey =
            key == NO_KEY ? key : KeyedSources.findKeyColumn(project.expressions().get(key));
        if (key != NO_KEY && inputKey < 0) {
          throw new NotKeyedException(null);
        }
        yield convert(project.input(), inputKey, use).withProjection(project.expressions());
      }
      case Filter filter -> convertFilter(filter, key, use);
      case Join join when use != Use.DIMENSION -> convertJoin(join, key, use);
      case Aggregate aggregate when use != Use.DIMENSION -> convertAggregate(aggregate, key, use);
      default -> throw new NotKeyedException(null);
    };
  }

  /** Moves the filter down to a window or a left join, whose kind it may change. */
  private KeyedRelation convertFilter(Filter filter, int key, Use use) {
    Expr predicate = filter.predicate();
    return switch (filter.input()) {
      case Project(LogicalPlan input, List<Expr> outputs) ->
          convert(
              new Project(
                  new Filter(input, KeyedRelation.inlineColumns(predicate, outputs), 0), outputs),
              key,
              use);
      case Join join when join.kind() == Kind.RIGHT ->
          convert(new Filter(swapInputs(join), predicate, 0), key, use);
      case Join join when join.kind() == Kind.LEFT && rejectsMatches(predicate, join) ->
          convert(convertToAntiJoin(join), key, use).withFilter(removeNullTests(predicate, join));
      case LogicalPlan.Window window when use != Use.DIMENSION ->
          convertWindow(window, predicate, key, use);
      default -> convert(filter.input(), key, use).withFilter(predicate);
    };
  }

  private KeyedRelation convertWindow(LogicalPlan.Window window, Expr predicate, int key, Use use) {
    int numberColumn = window.input().types().size();
    List<Expr> otherConjuncts = new ArrayList<>(predicate.getConjuncts());
    if (window.calls().size() != 1
        || !(window.calls().getFirst() instanceof WindowCall.Analytic call)
        || call.kind() != WindowCall.Kind.ROW_NUMBER
        || !otherConjuncts.removeIf(conjunct -> selectsFirstRow(conjunct, numberColumn))) {
      throw new NotKeyedException(null);
    }
    KeyedRelation first =
        convertGroupedInput(window.input(), window.partitionColumns(), key, use)
            .selectFirstRows(window.partitionColumns(), window.orderKeys(), /* addsGroups= */ true);
    KeyedRelation numbered =
        new KeyedRelation(
            first.plan(),
            Expressions.concatLists(first.outputs(), List.of(new Expr.Constant(call.type(), 1L))),
            first.conjuncts());
    return otherConjuncts.isEmpty()
        ? numbered
        : numbered.withFilter(Expressions.createConjunction(otherConjuncts));
  }

  private KeyedRelation convertAggregate(Aggregate aggregate, int key, Use use) {
    List<Integer> groups = aggregate.groupColumns();
    List<DataType> inputTypes = aggregate.input().types();
    if (key >= groups.size()
        || Types.select(inputTypes, groups).stream().anyMatch(Types::isFloatingPoint)) {
      throw new NotKeyedException(null);
    }
    KeyedRelation input =
        convertGroupedInput(aggregate.input(), groups, key == NO_KEY ? key : groups.get(key), use);
    List<PlanNode.Sort.Key> order = findExtremumOrder(aggregate.calls(), input.outputs());
    if (order == null) {
      return aggregateRows(input, aggregate);
    }
    List<Expr> columns = Expressions.referenceColumns(inputTypes);
    List<Expr> outputs = new ArrayList<>(Lists.transform(groups, columns::get));
    for (AggregateCall call : aggregate.calls()) {
      Expr value = columns.get(call.arguments().getFirst());
      Expr isIgnored = Expressions.createCall("is_null", columns.get(call.arguments().getLast()));
      outputs.add(
          call.arguments().size() == 1
              ? value
              : Expressions.createCall(
                  "if", isIgnored, new Expr.Constant(value.type(), null), value));
    }
    return input.selectFirstRows(groups, order, /* addsGroups= */ true).withProjection(outputs);
  }

  private static KeyedRelation aggregateRows(KeyedRelation input, Aggregate aggregate) {
    for (AggregateCall call : aggregate.calls()) {
      boolean isExact =
          switch (call.kind()) {
            case COUNT, SUM, MIN, MAX -> !Types.isFloatingPoint(call.type());
            default -> false;
          };
      if (!isExact) {
        throw new NotKeyedException(
            "%s for each key can depend on the order of the rows".formatted(call.kind()));
      }
    }
    return KeyedRelation.of(
        new KeyedPlan.Aggregate(
            input.materializePlan(),
            PlanNodes.encodeOperator(aggregate).getAggregate(),
            aggregate.types()));
  }

  /** Returns the order whose first row has the results of all {@code calls}, or null. */
  private static @Nullable List<PlanNode.Sort.Key> findExtremumOrder(
      List<AggregateCall> calls, List<Expr> inputs) {
    if (calls.isEmpty()) {
      return List.of();
    }
    int column = Iterables.getLast(calls.getFirst().arguments(), 0);
    Set<AggregateCall.Kind> maxima = EnumSet.of(AggregateCall.Kind.MAX, AggregateCall.Kind.MAX_BY);
    Set<AggregateCall.Kind> minima = EnumSet.of(AggregateCall.Kind.MIN, AggregateCall.Kind.MIN_BY);
    boolean isDescending = maxima.contains(calls.getFirst().kind());
    return calls.stream()
            .allMatch(
                call ->
                    (isDescending ? maxima : minima).contains(call.kind())
                        && inputs.get(call.arguments().getLast()).equals(inputs.get(column)))
        ? List.of(
            PlanNode.Sort.Key.newBuilder().setColumn(column).setDescending(isDescending).build())
        : null;
  }

  private KeyedRelation convertGroupedInput(
      LogicalPlan input, List<Integer> groups, int key, Use use) {
    List<Supplier<KeyedRelation>> alternatives = new ArrayList<>();
    for (int column : groups) {
      if (key == NO_KEY || key == column) {
        alternatives.add(() -> convert(input, column, use == Use.OPTIONAL ? use : Use.GROUPED));
      }
    }
    return tryAlternatives(alternatives, key == NO_KEY);
  }

  private KeyedRelation convertJoin(Join join, int key, Use use) {
    if (join.kind() == Kind.RIGHT) {
      return convert(swapInputs(join), key, use);
    }
    if (join.kind() == Kind.FULL || join.kind() == Kind.MARK) {
      throw new NotKeyedException(null);
    }
    int leftWidth = join.left().types().size();
    boolean isInner = join.kind() == Kind.INNER;
    List<Supplier<KeyedRelation>> alternatives = new ArrayList<>();
    for (PlanNode.Join.Key pair : join.keys()) {
      if (key == NO_KEY
          || key == pair.getLeftColumn()
          || (isInner && key == leftWidth + pair.getRightColumn())) {
        alternatives.add(
            () ->
                convert(join.left(), pair.getLeftColumn(), use)
                    .joinRelation(
                        convert(
                            getRightRows(join),
                            pair.getRightColumn(),
                            isInner ? use : Use.OPTIONAL),
                        join,
                        /* isDimension= */ false));
      }
    }
    if (key != NO_KEY && !alternatives.isEmpty()) {
      return alternatives.getFirst().get();
    }
    if (!join.keys().isEmpty() && key < leftWidth && isFilteredScan(getRightRows(join))) {
      alternatives.add(() -> joinDimension(join, key, use));
    } else if (!join.keys().isEmpty()
        && isInner
        && (key == NO_KEY || key >= leftWidth)
        && isFilteredScan(join.left())) {
      alternatives.add(() -> convert(swapInputs(join), key, use));
    }
    return tryAlternatives(alternatives, key == NO_KEY);
  }

  private KeyedRelation joinDimension(Join join, int key, Use use) {
    KeyedRelation left = convert(join.left(), key, use);
    KeyedRelation right =
        convert(getRightRows(join), join.keys().getFirst().getRightColumn(), Use.DIMENSION);
    KeyedRelation joined = left.joinRelation(right, join, /* isDimension= */ true);
    sources.addDimensionIndex((KeyedPlan.Join) joined.plan());
    return joined;
  }

  private KeyedRelation tryAlternatives(
      List<Supplier<KeyedRelation>> alternatives, boolean choosesKey) {
    int sourceCount = sources.size();
    NotKeyedException failure = new NotKeyedException(null);
    for (Supplier<KeyedRelation> alternative : alternatives) {
      try {
        KeyedRelation relation = alternative.get();
        if (choosesKey) {
          sources.checkRowsPerKey();
        }
        return relation;
      } catch (NotKeyedException e) {
        failure = failure.getMessage() == null ? e : failure;
        sources.truncate(sourceCount);
      }
    }
    throw failure;
  }

  private static boolean isFilteredScan(LogicalPlan plan) {
    return plan instanceof LogicalPlan.Scan
        || ((plan instanceof Filter || plan instanceof Project)
            && isFilteredScan(plan.getInputs().getFirst()));
  }

  /** A semi or anti join ignores duplicates, so it needs no step that removes them. */
  private static LogicalPlan getRightRows(Join join) {
    if ((join.kind() == Kind.SEMI || join.kind() == Kind.ANTI)
        && join.right() instanceof Aggregate distinct
        && distinct.calls().isEmpty()
        && !distinct.groupColumns().isEmpty()) {
      List<Expr> columns = Expressions.referenceColumns(distinct.input().types());
      return new Project(
          distinct.input(), distinct.groupColumns().stream().map(columns::get).toList());
    }
    return join.right();
  }

  /** Returns the same rows for an inner or right join. */
  private static LogicalPlan swapInputs(Join join) {
    int width = join.types().size();
    int rightWidth = join.right().types().size();
    UnaryOperator<Expr> renumbering =
        expression -> Expressions.mapColumns(expression, column -> (column + rightWidth) % width);
    return new Project(
        new Join(
            join.kind() == Kind.RIGHT ? Kind.LEFT : join.kind(),
            join.right(),
            join.left(),
            join.keys().stream()
                .map(
                    pair ->
                        pair.toBuilder()
                            .setLeftColumn(pair.getRightColumn())
                            .setRightColumn(pair.getLeftColumn())
                            .build())
                .toList(),
            join.residual() == null ? null : renumbering.apply(join.residual()),
            join.estimatedRowCount()),
        Expressions.referenceColumns(join.types()).stream().map(renumbering).toList());
  }

  /** Returns the rows of a left join that have no match. */
  private static LogicalPlan convertToAntiJoin(Join join) {
    List<Expr> outputs = new ArrayList<>(Expressions.referenceColumns(join.left().types()));
    join.right().types().forEach(type -> outputs.add(new Expr.Constant(type, null)));
    return new Project(
        new Join(Kind.ANTI, join.left(), join.right(), join.keys(), join.residual(), 0), outputs);
  }

  private static boolean rejectsMatches(Expr predicate, Join join) {
    return predicate.getConjuncts().stream()
        .anyMatch(conjunct -> isNullTestOfRightKey(conjunct, join));
  }

  private static Expr removeNullTests(Expr predicate, Join join) {
    return Expressions.createConjunction(
        predicate.getConjuncts().stream()
            .filter(conjunct -> !isNullTestOfRightKey(conjunct, join))
            .toList());
  }

  private static boolean isNullTestOfRightKey(Expr conjunct, Join join) {
    int leftWidth = join.left().types().size();
    return conjunct instanceof Expr.Call call
        && call.function().equals("is_null")
        && call.arguments().getFirst() instanceof Expr.ColumnReference column
        && join.keys().stream()
            .anyMatch(
                pair -> !pair.getNullSafe() && leftWidth + pair.getRightColumn() == column.index());
  }

  private static boolean selectsFirstRow(Expr conjunct, int numberColumn) {
    Comparison comparison = Comparison.tryParse(conjunct);
    return comparison != null
        && comparison.operand() instanceof Expr.ColumnReference column
        && column.index() == numberColumn
        && !comparison.isLowerBound()
        && comparison.getLong() == (comparison.function().equals("less") ? 2 : 1);
  }
}
