package io.yardmaster.engine.plan;

import io.yardmaster.engine.expression.FlatTreeReader;
import io.yardmaster.engine.operator.MemoryReservation;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.OperatorStatistics;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link Plan}. It returns no empty batch. Opening and reading recurse over the
 * depth of the plan and its expressions.
 */
public final class PlanExecution implements Operator {
  private final List<PlanNodeOperator> nodes;
  private final PlanNodeOperator root;

  private PlanExecution(List<PlanNodeOperator> nodes, PlanNodeOperator root) {
    this.nodes = nodes;
    this.root = root;
  }

  /** Opens the sources of {@code plan}, or throws INVALID_ARGUMENT and leaves none of them open. */
  public static PlanExecution open(Plan plan, ExecutionContext context) {
    OperatorFactory factory = new OperatorFactory(plan.getScanReplicasList(), context);
    FlatTreeReader<PlanNodeOperator> tree = new FlatTreeReader<>("plan", plan.getNodesCount());
    List<PlanNodeOperator> nodes = new ArrayList<>(plan.getNodesCount());
    try {
      for (PlanNode node : plan.getNodesList()) {
        tree.addEntry(
            node.getInputsList(),
            inputs -> {
              MemoryReservation memory = context.memory().createReservation();
              Operator operator = factory.createOperator(node, inputs, memory);
              nodes.add(
                  new PlanNodeOperator(
                      operator, inputs, memory, context.cancellationCheck(), context.nanoClock()));
              return nodes.getLast();
            });
      }
      return new PlanExecution(nodes, tree.getRoot());
    } catch (RuntimeException | Error e) {
      nodes.forEach(Operator::close);
      throw e;
    }
  }

  @Override
  public List<DataType> getTypes() {
    return root.getTypes();
  }

  @Override
  public @Nullable Batch readBatch() {
    return root.readBatch();
  }

  /** Returns one entry for each plan node, in the plan's order. */
  public List<OperatorStatistics> getStatistics() {
    List<OperatorStatistics> statistics = new ArrayList<>(nodes.size());
    for (PlanNodeOperator node : nodes) {
      statistics.add(node.getStatistics());
    }
    return statistics;
  }

  @Override
  public void close() {
    // Inputs come first, so this does not recurse.
    nodes.forEach(Operator::close);
  }
}
