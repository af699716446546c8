package io.yardmaster.engine.plan;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.PlanNode.Aggregate.Function;
import io.yardmaster.protocol.ScanReplicas;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Prints the CPU time of a filtered group-by over batches in memory. Pass {@code
 * -DargLine=-XX:TieredStopAtLevel=1} to measure it as on a densely packed node.
 */
class GroupByBenchmark {
  private static final List<DataType> TYPES =
      List.of(Types.INT, Types.STRING, Types.createDecimal(12, 2), Types.INT);

  @Test
  void measureGroupBy() {
    Random random = new Random(1);
    List<Batch> batches =
        Stream.generate(() -> createBatch(random, Batch.TARGET_ROW_COUNT)).limit(500).toList();
    List<Batch> tinyInput = List.of(createBatch(random, 50));
    double rowCount = 500.0 * Batch.TARGET_ROW_COUNT;
    for (int repetition = 0; repetition < 4; repetition++) {
      System.out.printf(
          "million rows/s: INT key %.1f, STRING key %.1f; 50-row plan %.1f us%s%n",
          rowCount / measureCpuMicros(createPlan(0), batches, 20),
          rowCount / measureCpuMicros(createPlan(1), batches, 20),
          measureCpuMicros(createPlan(1), tinyInput, 50_000),
          repetition == 0 ? " (warm-up)" : "");
    }
  }

  private static Batch createBatch(Random random, int rowCount) {
    BatchBuilder batch = new BatchBuilder(TYPES, rowCount);
    for (int row = 0; row < rowCount; row++) {
      long hub = random.nextLong(200);
      batch.appendValues(
          hub, "hub-" + hub, BigDecimal.valueOf(random.nextLong(100_000), 2), random.nextLong(10));
    }
    return batch.build();
  }

  /** The filter keeps 80% of the rows. */
  private static Plan createPlan(int groupColumn) {
    Plan.Builder plan = Plan.newBuilder();
    plan.addNodesBuilder().getExchangeBuilder().addAllTypes(TYPES);
    Expr predicate =
        BuiltInFunctions.REGISTRY.createCall(
            "less", new ColumnReference(3, Types.INT), new Constant(Types.INT, 8L));
    plan.addNodesBuilder()
        .addInputs(0)
        .getFilterBuilder()
        .setPredicate(ExpressionCodec.encode(predicate));
    PlanNode.Aggregate.Builder aggregate =
        plan.addNodesBuilder().addInputs(1).getAggregateBuilder().addGroupColumns(groupColumn);
    aggregate.addCallsBuilder().setFunction(Function.COUNT);
    aggregate.addCallsBuilder().setFunction(Function.SUM).addArguments(2);
    return plan.build();
  }

  private static double measureCpuMicros(Plan plan, List<Batch> batches, int executionCount) {
    ExecutionContext context =
        new ExecutionContext(
            BuiltInFunctions.COMPILER,
            new MemorySources(batches),
            new MemoryPool("limit", Long.MAX_VALUE),
            () -> {},
            System::nanoTime);
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int count = 0; count < executionCount; count++) {
      try (PlanExecution execution = PlanExecution.open(plan, context)) {
        BatchCodec.encode(execution.readBatch());
      }
    }
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / 1e3
        / executionCount;
  }

  private record MemorySources(List<Batch> batches) implements SourceFactory {
    @Override
    public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
      return new ValuesOperator(types, batches.iterator());
    }

    @Override
    public Operator openExchange(PlanNode.Exchange exchange) {
      return new ValuesOperator(exchange.getTypesList(), batches.iterator());
    }
  }
}
