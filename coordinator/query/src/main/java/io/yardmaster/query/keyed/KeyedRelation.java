package io.yardmaster.query.keyed;

import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.expression.TimeLiterals;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.keyed.KeyedPlan;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@code SELECT outputs FROM plan WHERE conjuncts}. Filters and projections stay outside the plan
 * for as long as that is correct, so that queries with other literals have the same plan.
 */
record KeyedRelation(KeyedPlan plan, List<Expr> outputs, List<Expr> conjuncts) {
  private static final int MAX_EXPRESSION_NODE_COUNT = 2_000;

  /** Below every bound, and so the time of the latest row of a key that has none. */
  private static final LocalDateTime MIN_TIME = LocalDateTime.of(1, 1, 1, 0, 0);

  static KeyedRelation of(KeyedPlan plan) {
    return new KeyedRelation(plan, Expressions.referenceColumns(plan.types()), List.of());
  }

  /** Returns {@code expression} over {@code columns}. Nested projections grow exponentially. */
  static Expr inlineColumns(Expr expression, List<Expr> columns) {
    Expr inlined = expression.replaceColumns(column -> columns.get(column.index()));
    int[] nodeCount = {0};
    if (Expressions.containsNode(inlined, _ -> ++nodeCount[0] > MAX_EXPRESSION_NODE_COUNT)) {
      throw new NotKeyedException("its expressions are too large");
    }
    return inlined;
  }

  /** Throws if {@code expression}, which is part of a view, has a literal from a clock. */
  static void checkConstant(Expr expression) {
    Expr.Constant time = TimeLiterals.findVaryingTime(expression);
    if (time != null) {
      throw new NotKeyedException(
          "the time %s would be part of the view, which a run with another time could not use"
              .formatted(time.value()));
    }
  }

  KeyedRelation withFilter(Expr predicate) {
    return new KeyedRelation(
        plan,
        outputs,
        Expressions.concatLists(
            conjuncts,
            predicate.getConjuncts().stream().map(part -> inlineColumns(part, outputs)).toList()));
  }

  KeyedRelation withProjection(List<Expr> expressions) {
    return new KeyedRelation(
        plan,
        expressions.stream().map(output -> inlineColumns(output, outputs)).toList(),
        conjuncts);
  }

  List<Expr> selectOutputs(List<Integer> indexes) {
    return indexes.stream().map(outputs::get).toList();
  }

  /** Returns a plan that computes the whole relation. */
  KeyedPlan materializePlan() {
    outputs.forEach(KeyedRelation::checkConstant);
    return new KeyedPlan.Project(addFilter(plan, conjuncts), outputs);
  }

  /**
   * Keeps the first row of each group. Two kinds of conjunct may as well follow that step: one that
   * selects whole groups, and a bound that cuts off the end of the order. So the latest row since a
   * time is the latest of all rows, if that is not earlier.
   *
   * @param order by outputs. If empty, any row will do.
   * @param addsGroups whether {@code x = 1} may make x a further group
   */
  KeyedRelation selectFirstRows(
      List<Integer> groupOutputs, List<PlanNode.Sort.Key> order, boolean addsGroups) {
    List<Expr> groups = new ArrayList<>(selectOutputs(groupOutputs));
    List<Expr> sortValues = selectOutputs(Lists.transform(order, PlanNode.Sort.Key::getColumn));
    List<PlanNode.Sort.Key> directions = order;
    Comparison slidingBound = order.isEmpty() ? findSlidingLowerBound() : null;
    if (slidingBound != null) {
      sortValues = List.of(slidingBound.operand());
      directions = List.of(PlanNode.Sort.Key.newBuilder().setDescending(true).build());
    }
    List<Expr> innerConjuncts = new ArrayList<>();
    List<Expr> outerConjuncts = new ArrayList<>();
    for (Expr conjunct : conjuncts) {
      Comparison comparison = Comparison.tryParse(conjunct);
      if (comparison != null && addsGroups && groups.contains(comparison.operand())) {
        outerConjuncts.add(conjunct);
      } else if (comparison != null && addsGroups && comparison.isEquality()) {
        groups.add(comparison.operand());
        outerConjuncts.add(conjunct);
      } else if (comparison != null
          && !sortValues.isEmpty()
          && comparison.operand().equals(sortValues.getFirst())
          && (directions.getFirst().getDescending()
              ? comparison.isLowerBound()
              : comparison.isUpperBound())) {
        innerConjuncts.add(Expressions.createCall("is_not_null", comparison.operand()));
        outerConjuncts.add(conjunct);
      } else {
        innerConjuncts.add(conjunct);
      }
    }
    Columns columns = new Columns(addFilter(plan, innerConjuncts));
    List<Integer> groupColumns = groups.stream().map(columns::findOrAdd).toList();
    List<PlanNode.Sort.Key> sortKeys = new ArrayList<>();
    for (Expr value : sortValues) {
      sortKeys.add(
          directions.get(sortKeys.size()).toBuilder().setColumn(columns.findOrAdd(value)).build());
    }
    return new KeyedRelation(
        new KeyedPlan.FirstRow(columns.createPlan(), groupColumns, sortKeys),
        outputs,
        outerConjuncts);
  }

  /**
   * Returns {@code join} with this as its left input.
   *
   * @param isDimension whether the first key of {@code right} is not the shared one
   */
  KeyedRelation joinRelation(KeyedRelation right, LogicalPlan.Join join, boolean isDimension) {
    if (join.kind() == PlanNode.Join.Kind.INNER) {
      KeyedRelation joined = joinPlans(right, join.kind(), join.keys(), null, isDimension);
      return join.residual() == null ? joined : joined.withFilter(join.residual());
    }
    if (join.kind() != PlanNode.Join.Kind.LEFT
        && join.residual() == null
        && !isDimension
        && right.findSlidingLowerBound() != null) {
      return joinLatestRows(right, join);
    }
    return joinPlans(
        of(right.materializePlan()), join.kind(), join.keys(), join.residual(), isDimension);
  }

  /** A key has a row since a time exactly if its latest row is one. */
  private KeyedRelation joinLatestRows(KeyedRelation right, LogicalPlan.Join join) {
    List<Integer> rightKeys = Lists.transform(join.keys(), PlanNode.Join.Key::getRightColumn);
    KeyedRelation latest = right.selectFirstRows(rightKeys, List.of(), /* addsGroups= */ false);
    Comparison bound = Comparison.tryParse(latest.conjuncts.getFirst());
    if (bound == null || latest.conjuncts.size() > 1) {
      throw new NotKeyedException("a subquery has several lower bounds on its time");
    }
    List<Expr> rightOutputs = Expressions.concatLists(latest.outputs, List.of(bound.operand()));
    KeyedPlan latestPlan =
        new KeyedRelation(latest.plan, rightOutputs, List.of()).materializePlan();
    KeyedRelation joined =
        joinPlans(of(latestPlan), PlanNode.Join.Kind.LEFT, join.keys(), null, false);
    Expr time = joined.outputs.getLast();
    Expr condition;
    if (join.kind() == PlanNode.Join.Kind.SEMI) {
      condition = new Expr.Call(bound.function(), Types.BOOLEAN, List.of(time, bound.literal()));
    } else {
      Expr minimum =
          new Expr.Constant(
              time.type(),
              time.type().equals(Types.DATETIME)
                  ? MIN_TIME
                  : Values.fromLong(0, time.type().getKind()));
      condition =
          new Expr.Call(
              bound.function().equals("greater") ? "less_or_equal" : "less",
              Types.BOOLEAN,
              List.of(
                  new Expr.Call("ifnull", time.type(), List.of(time, minimum)), bound.literal()));
    }
    return new KeyedRelation(
        joined.plan, outputs, Expressions.concatLists(conjuncts, List.of(condition)));
  }

  private KeyedRelation joinPlans(
      KeyedRelation right,
      PlanNode.Join.Kind kind,
      List<PlanNode.Join.Key> keys,
      @Nullable Expr residual,
      boolean isDimension) {
    Columns leftColumns = new Columns(plan);
    Columns rightColumns = new Columns(right.plan);
    PlanNode.Join.Builder join = PlanNode.Join.newBuilder().setKind(kind);
    for (PlanNode.Join.Key key : keys) {
      join.addKeys(
          key.toBuilder()
              .setLeftColumn(leftColumns.findOrAdd(outputs.get(key.getLeftColumn())))
              .setRightColumn(rightColumns.findOrAdd(right.outputs.get(key.getRightColumn()))));
    }
    KeyedPlan leftPlan = leftColumns.createPlan();
    UnaryOperator<List<Expr>> shifting =
        expressions ->
            Lists.transform(
                expressions, part -> Expressions.shiftColumns(part, leftPlan.types().size()));
    List<Expr> pairOutputs = Expressions.concatLists(outputs, shifting.apply(right.outputs));
    if (residual != null) {
      Expr inlined = inlineColumns(residual, pairOutputs);
      checkConstant(inlined);
      join.setResidual(ExpressionCodec.encode(inlined));
    }
    return new KeyedRelation(
        new KeyedPlan.Join(
            leftPlan,
            rightColumns.createPlan(),
            join.build(),
            isDimension ? OptionalInt.of(join.getKeys(0).getLeftColumn()) : OptionalInt.empty()),
        kind == PlanNode.Join.Kind.SEMI || kind == PlanNode.Join.Kind.ANTI ? outputs : pairOutputs,
        Expressions.concatLists(conjuncts, shifting.apply(right.conjuncts)));
  }

  private @Nullable Comparison findSlidingLowerBound() {
    for (Expr conjunct : conjuncts) {
      Comparison comparison = Comparison.tryParse(conjunct);
      if (comparison != null && comparison.isLowerBound() && comparison.isTime()) {
        return comparison;
      }
    }
    return null;
  }

  private static KeyedPlan addFilter(KeyedPlan input, List<Expr> conjuncts) {
    conjuncts.forEach(KeyedRelation::checkConstant);
    return conjuncts.isEmpty()
        ? input
        : new KeyedPlan.Filter(
            input, Expressions.createConjunction(conjuncts.stream().distinct().toList()));
  }

  /** The columns of a plan, followed by the expressions that an operator needs as columns. */
  private static final class Columns {
    private final KeyedPlan input;
    private final List<Expr> expressions;

    Columns(KeyedPlan input) {
      this.input = input;
      expressions = new ArrayList<>(Expressions.referenceColumns(input.types()));
    }

    int findOrAdd(Expr expression) {
      if (!expressions.contains(expression)) {
        checkConstant(expression);
        expressions.add(expression);
      }
      return expressions.indexOf(expression);
    }

    KeyedPlan createPlan() {
      return expressions.size() == input.types().size()
          ? input
          : new KeyedPlan.Project(input, List.copyOf(expressions));
    }
  }
}
