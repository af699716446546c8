package io.yardmaster.resultcache.view;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.PlanNode;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A fragment for any share of a partition's tablets. Its scans all have replicas_index 0.
 *
 * @param types of the rows that the nodes return
 * @param conversion turns those rows into the ones that a builder merges
 */
public record BuildPlan(
    List<PlanNode> nodes, List<DataType> types, UnaryOperator<Batch> conversion) {
  public BuildPlan(List<PlanNode> nodes, List<DataType> types) {
    this(nodes, types, UnaryOperator.identity());
  }

  public long computeEncodedBytes() {
    return nodes.stream().mapToLong(PlanNode::getSerializedSize).sum();
  }
}
