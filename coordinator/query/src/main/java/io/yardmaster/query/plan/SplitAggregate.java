package io.yardmaster.query.plan;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.planner.plan.AggregateCall.Kind;
import io.yardmaster.planner.plan.LogicalPlan.Aggregate;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate in two steps, of which the first can run on any share of the rows.
 *
 * <p>The arguments of DISTINCT calls become group columns of the first step, which thereby removes
 * duplicates early, and the second step runs the DISTINCT call itself.
 */
public record SplitAggregate(Aggregate partial, Aggregate merge) {
  /** Returns whether storage nodes implement every call. */
  public static boolean isSupportedByNodes(List<AggregateCall> calls) {
    for (AggregateCall call : calls) {
      switch (call.kind()) {
        case COUNT, SUM, MIN, MAX, MIN_BY, MAX_BY -> {}
        default -> {
          return false;
        }
      }
    }
    return true;
  }

  /** Splits an aggregate whose calls are all supported by nodes. */
  public static SplitAggregate split(Aggregate aggregate) {
    List<Integer> partialGroups = new ArrayList<>(aggregate.groupColumns());
    for (AggregateCall call : aggregate.calls()) {
      if (isDuplicateSensitiveDistinct(call)) {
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
