package io.yardmaster.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.Expressions;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.AggregateCall.Kind;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate in two steps, of which the first can run on any share of the rows.
 *
 * <p>The arguments of DISTINCT calls become group columns of the first step, which thereby removes
 * duplicates early, and the second step runs the DISTINCT call itself. So do those of percentiles,
 * whose second step takes the row count of each value.
 */
public record SplitAggregate(Aggregate partial, Aggregate merge) {
  /** Returns whether storage nodes implement every call. */
  public static boolean isSupportedByNodes(List<AggregateCall> calls) {
    return Iterables.all(calls, SplitAggregate::isNodeCall);
  }

  /**
   * Returns whether the only calls that nodes lack are percentiles of integers or decimals, or with
   * {@code includesFloats} of any number.
   */
  static boolean canCountValues(Aggregate aggregate, boolean includesFloats) {
    return Iterables.all(
        aggregate.calls(),
        call ->
            isNodeCall(call)
                || (isPercentile(call)
                    && aggregate.input() instanceof LogicalPlan.Project project
                    && hasCountableValues(call, project, includesFloats)));
  }

  /** Splits an aggregate whose calls are all supported by nodes, or are percentiles. */
  public static SplitAggregate split(Aggregate aggregate) {
    List<Integer> partialGroups = new ArrayList<>(aggregate.groupColumns());
    for (AggregateCall call : aggregate.calls()) {
      if (groupsByArguments(call)) {
        call.arguments().stream()
            .filter(column -> !partialGroups.contains(column))
            .forEach(partialGroups::add);
      }
    }
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> mergeCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      int stateColumn = partialGroups.size() + partialCalls.size();
      if (isDuplicateSensitiveDistinct(call)) {
        List<Integer> arguments = call.arguments().stream().map(partialGroups::indexOf).toList();
        mergeCalls.add(new AggregateCall(call.kind(), arguments, true, List.of(), call.type()));
      } else if (isPercentile(call)) {
        List<Integer> arguments =
            new ArrayList<>(Lists.transform(call.arguments(), partialGroups::indexOf));
        arguments.add(stateColumn);
        partialCalls.add(createCall(Kind.COUNT, List.of(), Types.BIGINT));
        mergeCalls.add(createCall(Kind.PERCENTILE, arguments, call.type()));
      } else if (hasKeyArgument(call)) {
        partialCalls.add(createCall(call.kind(), call.arguments(), call.type()));
        partialCalls.add(createKeyCall(call, aggregate));
        mergeCalls.add(createCall(call.kind(), List.of(stateColumn, stateColumn + 1), call.type()));
      } else {
        partialCalls.add(createCall(call.kind(), call.arguments(), call.type()));
        mergeCalls.add(createMergeCall(call, stateColumn));
      }
    }
    double rowCount = aggregate.estimatedRowCount();
    Aggregate partial = new Aggregate(aggregate.input(), partialGroups, partialCalls, rowCount);
    return new SplitAggregate(
        partial,
        new Aggregate(partial, listIndexes(aggregate.groupColumns().size()), mergeCalls, rowCount));
  }

  /**
   * Returns the aggregate that turns several results of {@code aggregate} into one with the same
   * columns, provided that no two of them saw the same row or DISTINCT value. Returns null if a
   * MIN_BY or MAX_BY lacks its key, which never happens in a {@link #partial}.
   */
  public static @Nullable Aggregate combineDisjointResults(Aggregate aggregate) {
    int groupCount = aggregate.groupColumns().size();
    List<AggregateCall> calls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      int stateColumn = groupCount + calls.size();
      if (hasKeyArgument(call)) {
        int keyIndex = aggregate.calls().indexOf(createKeyCall(call, aggregate));
        if (keyIndex < 0) {
          return null;
        }
        calls.add(
            createCall(call.kind(), List.of(stateColumn, groupCount + keyIndex), call.type()));
      } else {
        calls.add(createMergeCall(call, stateColumn));
      }
    }
    return new Aggregate(aggregate, listIndexes(groupCount), calls, aggregate.estimatedRowCount());
  }

  /** Returns the column indexes from 0 up to, but without, {@code count}. */
  static List<Integer> listIndexes(int count) {
    return IntList.of(Batch.createRowRange(0, count));
  }

  static boolean groupsByArguments(AggregateCall call) {
    return isDuplicateSensitiveDistinct(call) || isPercentile(call);
  }

  private static boolean isNodeCall(AggregateCall call) {
    return switch (call.kind()) {
      case COUNT, SUM, MIN, MAX, MIN_BY, MAX_BY -> true;
      default -> false;
    };
  }

  private static boolean isPercentile(AggregateCall call) {
    return !call.distinct()
        && (call.kind() == Kind.PERCENTILE || call.kind() == Kind.APPROXIMATE_PERCENTILE);
  }

  /** A digest is faster than counting values that are mostly distinct, as wide ones can be. */
  private static boolean hasCountableValues(
      AggregateCall call, LogicalPlan.Project input, boolean includesFloats) {
    Predicate<DataType> isCountable =
        call.kind() == Kind.PERCENTILE
            ? type -> includesFloats || !Types.isFloatingPoint(type)
            : type -> Types.isInteger(type) && !type.equals(Types.BIGINT);
    return !Expressions.containsNode(
        input.expressions().get(call.arguments().getFirst()),
        node -> node instanceof Expr.ColumnReference && !isCountable.test(node.type()));
  }

  private static boolean isDuplicateSensitiveDistinct(AggregateCall call) {
    return call.distinct() && (call.kind() == Kind.COUNT || call.kind() == Kind.SUM);
  }

  private static boolean hasKeyArgument(AggregateCall call) {
    return call.kind() == Kind.MIN_BY || call.kind() == Kind.MAX_BY;
  }

  /**
   * Returns the call for the key by which a MIN_BY or MAX_BY of {@code aggregate} chose its value.
   */
  private static AggregateCall createKeyCall(AggregateCall call, Aggregate aggregate) {
    int keyColumn = call.arguments().get(1);
    return createCall(
        call.kind() == Kind.MIN_BY ? Kind.MIN : Kind.MAX,
        List.of(keyColumn),
        aggregate.input().types().get(keyColumn));
  }

  private static AggregateCall createMergeCall(AggregateCall call, int stateColumn) {
    return createCall(
        call.kind() == Kind.COUNT ? Kind.SUM : call.kind(), List.of(stateColumn), call.type());
  }

  private static AggregateCall createCall(Kind kind, List<Integer> arguments, DataType type) {
    return new AggregateCall(kind, arguments, false, List.of(), type);
  }
}
