package io.yardmaster.resultcache.view;

import com.google.common.collect.Iterables;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.plan.ExecutionContext;
import io.yardmaster.engine.plan.PlanExecution;
import io.yardmaster.engine.plan.SourceFactory;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ScanReplicas;
import java.util.ArrayList;
import java.util.List;

/** Runs a plan on the coordinator, with changed rows as the result of its scan. */
final class DeltaEvaluator implements SourceFactory {

  private final List<Batch> changedRows;

  private DeltaEvaluator(List<Batch> changedRows) {
    this.changedRows = changedRows;
  }

  static List<Batch> evaluatePlan(
      List<PlanNode> nodes, List<Batch> changedRows, MemoryPool memory) {
    List<Batch> results = new ArrayList<>();
    if (Iterables.all(changedRows, batch -> batch.getRowCount() == 0)) {
      return results;
    }
    ExecutionContext context =
        new ExecutionContext(
            InterruptibleFunctions.COMPILER,
            new DeltaEvaluator(changedRows),
            memory,
            RequestControl::checkCurrent,
            () -> 0);
    try (Operator plan =
        PlanExecution.open(
            Plan.newBuilder()
                .addAllNodes(nodes)
                .addScanReplicas(ScanReplicas.getDefaultInstance())
                .build(),
            context)) {
      for (Batch batch = plan.readBatch(); batch != null; batch = plan.readBatch()) {
        results.add(batch);
      }
    }
    return results;
  }

  @Override
  public Operator openScan(PlanNode.Scan scan, ScanReplicas replicas, List<DataType> types) {
    return new ValuesOperator(types, changedRows.iterator());
  }

  @Override
  public Operator openExchange(PlanNode.Exchange exchange) {
    throw new IllegalArgumentException("The plan of a view cannot contain an Exchange");
  }
}
