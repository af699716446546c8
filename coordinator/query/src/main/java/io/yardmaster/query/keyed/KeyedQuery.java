package io.yardmaster.query.keyed;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.plan.SplitAggregate;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.store.KeyedReader;
import io.yardmaster.resultcache.view.Measure;
import io.yardmaster.resultcache.view.ViewInput;
import io.yardmaster.resultcache.view.ViewPlanner;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * An aggregate or a top-N that outer views of a keyed view can answer.
 *
 * @param keys the tables and their keys, for EXPLAIN
 * @param answerTypes those of the rows that answer {@code request}
 * @param finisher puts the operators that remain above those rows
 */
record KeyedQuery(
    KeyedReader.Request request,
    String keys,
    List<DataType> answerTypes,
    UnaryOperator<LogicalPlan> finisher) {

  /** Returns whether {@link #plan} could succeed, at a small part of its cost. */
  static boolean isCandidate(LogicalPlan node) {
    return switch (node) {
      case LogicalPlan.Aggregate aggregate ->
          countsDistinctValues(aggregate) || hasKeyedOperator(aggregate.input());
      case LogicalPlan.Sort sort ->
          !sort.keys().isEmpty()
              && sort.limit().isPresent()
              && hasKeyedOperator(sort.input())
              && !isAggregateOfScan(sort.input());
      default -> false;
    };
  }

  /** Plans a candidate, or throws {@link NotKeyedException}. */
  static KeyedQuery plan(LogicalPlan node, KeyedSources sources) {
    KeyedPlanner planner = new KeyedPlanner(sources);
    if (node instanceof LogicalPlan.Sort sort) {
      return planTopRows(sort, planner.convertPlan(sort.input()), sources);
    }
    LogicalPlan.Aggregate aggregate = (LogicalPlan.Aggregate) node;
    if (countsDistinctValues(aggregate)) {
      try {
        return planDistinctKeys(aggregate, planner, sources);
      } catch (NotKeyedException e) {
        if (!hasKeyedOperator(aggregate.input())) {
          throw e;
        }
        sources.truncate(0);
      }
    }
    return planAggregate(aggregate, planner.convertPlan(aggregate.input()), sources);
  }

  /** The entries of its partitions maintain such a plan, with less memory. */
  private static boolean isAggregateOfScan(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Filter _, LogicalPlan.Project _ ->
          isAggregateOfScan(plan.getInputs().getFirst());
      case LogicalPlan.Aggregate aggregate -> !hasKeyedOperator(aggregate.input());
      default -> false;
    };
  }

  private static boolean hasKeyedOperator(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Filter _, LogicalPlan.Project _ ->
          hasKeyedOperator(plan.getInputs().getFirst());
      case LogicalPlan.Join _, LogicalPlan.Window _, LogicalPlan.Aggregate _ -> true;
      default -> false;
    };
  }

  private static boolean countsDistinctValues(LogicalPlan.Aggregate aggregate) {
    List<AggregateCall> calls = aggregate.calls();
    return calls.size() == 1
        && calls.getFirst().kind() == AggregateCall.Kind.COUNT
        && calls.getFirst().distinct()
        && calls.getFirst().arguments().size() == 1
        && !aggregate.groupColumns().contains(calls.getFirst().arguments().getFirst());
  }

  /** Counts the rows of a view that has each key once in each group. */
  private static KeyedQuery planDistinctKeys(
      LogicalPlan.Aggregate aggregate, KeyedPlanner planner, KeyedSources sources) {
    AggregateCall call = aggregate.calls().getFirst();
    int groupCount = aggregate.groupColumns().size();
    LogicalPlan distinctKeys =
        new LogicalPlan.Aggregate(
            aggregate.input(),
            ImmutableList.copyOf(Iterables.concat(aggregate.groupColumns(), call.arguments())),
            List.of(),
            aggregate.estimatedRowCount());
    return planAggregate(
        new LogicalPlan.Aggregate(
            distinctKeys,
            IntList.of(Batch.createRowRange(0, groupCount)),
            List.of(
                new AggregateCall(call.kind(), List.of(groupCount), false, List.of(), call.type())),
            aggregate.estimatedRowCount()),
        planner.convertPlan(distinctKeys, groupCount),
        sources);
  }

  private static KeyedQuery planAggregate(
      LogicalPlan.Aggregate aggregate, KeyedRelation relation, KeyedSources sources) {
    if (!SplitAggregate.isSupportedByNodes(aggregate.calls())) {
      throw new NotKeyedException("only counts, sums and extrema are maintained above it");
    }
    if (aggregate.calls().stream().anyMatch(AggregateCall::distinct)) {
      SplitAggregate split = SplitAggregate.split(aggregate);
      KeyedQuery partial = planAggregate(split.partial(), relation, sources);
      return new KeyedQuery(
          partial.request,
          partial.keys,
          partial.answerTypes,
          rows -> mergeRows(split, aggregate, rows));
    }
    ViewInput input = createInput(relation);
    List<Measure> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {

      calls.add(
          new Measure(
              PlanNodes.encodeFunction(call.kind()), input.selectOutputs(call.arguments())));
    }
    ViewPlanner planner =
        ViewPlanner.forAggregate(
            input, input.selectOutputs(aggregate.groupColumns()), calls, /* isAppendOnly= */ false);
    return create(relation, planner, sources, aggregate.types(), UnaryOperator.identity());
  }

  /** Without groups and without partial rows, the SUM of the partial counts is NULL. */
  private static LogicalPlan mergeRows(
      SplitAggregate split, LogicalPlan.Aggregate aggregate, LogicalPlan rows) {
    LogicalPlan merged = split.merge().withInputs(List.of(rows));
    List<Expr> outputs = new ArrayList<>(Expressions.referenceColumns(merged.types()));
    for (int index = 0; index < aggregate.calls().size(); index++) {
      int column = aggregate.groupColumns().size() + index;
      if (aggregate.calls().get(index).kind() == AggregateCall.Kind.COUNT) {
        outputs.set(
            column,
            Expressions.createCall(
                "ifnull", outputs.get(column), new Expr.Constant(Types.BIGINT, 0L)));
      }
    }
    return new LogicalPlan.Project(merged, outputs);
  }

  private static KeyedQuery planTopRows(
      LogicalPlan.Sort sort, KeyedRelation relation, KeyedSources sources) {
    long limit = LongMath.saturatedAdd(sort.offset(), sort.limit().orElseThrow());
    if (limit < 1 || limit > ViewPlanner.MAX_TOP_ROW_COUNT) {
      throw new NotKeyedException(
          "OFFSET + LIMIT = %d is outside 1 to %d".formatted(limit, ViewPlanner.MAX_TOP_ROW_COUNT));
    }
    ViewPlanner planner = ViewPlanner.forTopRows(createInput(relation), sort.keys(), (int) limit);
    return create(relation, planner, sources, sort.types(), rows -> sort.withInputs(List.of(rows)));
  }

  private static ViewInput createInput(KeyedRelation relation) {
    relation.outputs().forEach(KeyedRelation::checkConstant);
    relation.conjuncts().stream()
        .flatMap(conjunct -> ViewPlanner.findViewPart(conjunct).stream())
        .forEach(KeyedRelation::checkConstant);
    return ViewInput.ofScan(KeyedView.listOutputColumns(relation.plan()))
        .withProjection(relation.outputs());
  }

  private static KeyedQuery create(
      KeyedRelation relation,
      ViewPlanner planner,
      KeyedSources sources,
      List<DataType> answerTypes,
      UnaryOperator<LogicalPlan> finisher) {
    List<Expr> conjuncts =
        relation.conjuncts().stream()
            .filter(conjunct -> !conjunct.equals(Expressions.TRUE))
            .toList();
    return new KeyedQuery(
        sources.createRequest(relation.plan(), planner.listCandidates(List.of(), conjuncts)),
        sources.formatKeys(),
        answerTypes,
        finisher);
  }
}
