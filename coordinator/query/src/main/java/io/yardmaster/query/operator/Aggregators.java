package io.yardmaster.query.operator;

import io.yardmaster.engine.operator.Accumulator;
import io.yardmaster.engine.operator.Aggregator;
import io.yardmaster.engine.operator.RowOrder;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.AggregateCall;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PlanNodes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;

/** Creates aggregators for the engine's functions and for those that only coordinators have. */
public final class Aggregators {
  private Aggregators() {}

  public static Aggregator createAggregator(
      List<DataType> inputTypes, List<Integer> groupColumns, List<AggregateCall> calls) {
    List<Aggregator.AggregateCall> boundCalls = new ArrayList<>(calls.size());
    for (AggregateCall call : calls) {
      boundCalls.add(bindCall(call, inputTypes));
    }
    return new Aggregator(inputTypes, groupColumns, boundCalls);
  }

  private static Aggregator.AggregateCall bindCall(AggregateCall call, List<DataType> inputTypes) {
    if (call.kind() == AggregateCall.Kind.GROUP_CONCAT) {
      return bindGroupConcat(call, inputTypes);
    }
    List<DataType> argumentTypes = Types.select(inputTypes, call.arguments());
    Accumulator accumulator =
        switch (call.kind()) {
          case PERCENTILE ->
              new CollectingAccumulator(argumentTypes, call.type(), Aggregators::appendPercentile);
          case SQUARED_DEVIATIONS -> new SquaredDeviationsAccumulator();
          default -> Accumulator.create(PlanNodes.encodeFunction(call.kind()), argumentTypes);
        };
    return new Aggregator.AggregateCall(accumulator, call.arguments(), call.distinct());
  }

  /** The order keys follow the arguments, and take no part in DISTINCT. */
  private static Aggregator.AggregateCall bindGroupConcat(
      AggregateCall call, List<DataType> inputTypes) {
    List<Integer> columns = new ArrayList<>(call.arguments());
    List<PlanNode.Sort.Key> orderKeys = new ArrayList<>();
    for (PlanNode.Sort.Key key : call.orderKeys()) {
      orderKeys.add(key.toBuilder().setColumn(columns.size()).build());
      columns.add(key.getColumn());
    }
    RowOrder order = new RowOrder(orderKeys);
    Accumulator accumulator =
        new CollectingAccumulator(
            Types.select(inputTypes, columns),
            call.type(),
            (arguments, rows, results) -> {
              IntArrays.mergeSort(
                  rows, (left, right) -> order.compareRows(arguments, left, arguments, right));
              results.appendString(concatenateValues(arguments, rows, call.distinct()));
            });
    return new Aggregator.AggregateCall(accumulator, columns, false);
  }

  private static String concatenateValues(Batch arguments, int[] rows, boolean distinct) {
    StringJoiner text =
        new StringJoiner(Objects.requireNonNullElse(arguments.getColumn(1).getText(rows[0]), ""));
    Set<String> seenValues = new HashSet<>();
    for (int row : rows) {
      String value = arguments.getColumn(0).getString(row);
      if (!distinct || seenValues.add(value)) {
        VectorBuilder.checkStringLength(text.add(value).length());
      }
    }
    return text.toString();
  }

  private static void appendPercentile(Batch arguments, int[] rows, VectorBuilder results) {
    double[] values =
        Arrays.stream(rows).mapToDouble(arguments.getColumn(0)::getDouble).sorted().toArray();
    double position = arguments.getColumn(1).getDouble(rows[0]) * (values.length - 1);
    double lower = values[(int) Math.floor(position)];
    double upper = values[(int) Math.ceil(position)];
    double weight = position - Math.floor(position);
    results.appendDouble(lower == upper ? lower : lower * (1 - weight) + upper * weight);
  }
}
