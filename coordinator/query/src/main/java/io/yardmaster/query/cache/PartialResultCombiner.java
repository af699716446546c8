package io.yardmaster.query.cache;

import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.operator.LocalOperatorFactory;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SplitAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reduces the results of several fragments of one stage to what a single fragment would return. */
final class PartialResultCombiner {
  private final PhysicalPlan stageRoot;
  private final LocalOperatorFactory operatorFactory;
  private final MemoryReservation memory;

  PartialResultCombiner(
      PhysicalPlan stageRoot, LocalOperatorFactory operatorFactory, MemoryReservation memory) {
    this.stageRoot = stageRoot;
    this.operatorFactory = operatorFactory;
    this.memory = memory;
  }

  Batch combineBatches(List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    List<DataType> types = stageRoot.getTypes();
    Batch allRows = readAllRows(new ValuesOperator(types, batches.iterator()));
    LogicalPlan step = batches.isEmpty() ? null : findCombiningStep();
    return step == null
        ? allRows
        : readAllRows(
            operatorFactory.createOperator(
                step, List.of(new ValuesOperator(types, List.of(allRows).iterator())), memory));
  }

  private @Nullable LogicalPlan findCombiningStep() {
    if (!(stageRoot instanceof PhysicalPlan.Operation operation)) {
      return null;
    }
    return switch (operation.operator()) {
      case LogicalPlan.Aggregate aggregate -> SplitAggregate.combineDisjointResults(aggregate);
      // A sort in a fragment has no offset, so it can be applied again.
      case LogicalPlan.Sort sort -> sort;
      default -> null;
    };
  }

  private static Batch readAllRows(Operator source) {
    try (source) {
      BatchBuilder rows = new BatchBuilder(source.getTypes());
      for (Batch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        rows.appendAll(batch);
      }
      return rows.build();
    }
  }
}
