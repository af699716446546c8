package io.yardmaster.query.cache;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.NodeScan;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.plan.PlanNodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the plan with which one call to a node computes the results of several partitions apart.
 * Each row then starts with its {@code partition_id}.
 */
final class PartitionTagging {
  private PartitionTagging() {}

  /**
   * Returns a plan that also groups by partition, which costs the node less CPU than a union.
   * Returns null unless {@code nodes} are a scan, filters and projections, and an aggregate with
   * groups.
   */
  static Stage.@Nullable PlanFactory tryGroupByPartition(List<PlanNode> nodes) {
    if (nodes.getLast().getAggregate().getGroupColumnsCount() == 0) {
      return null;
    }
    Plan.Builder plan = Plan.newBuilder();
    int tagColumn = 0;
    for (PlanNode node : nodes.subList(0, nodes.size() - 1)) {
      switch (node.getOperatorCase()) {
        case SCAN -> {
          plan.addNodes(
              node.toBuilder().setScan(node.getScan().toBuilder().setIncludePartitionId(true)));
          tagColumn = node.getScan().getColumnsCount();
        }
        case FILTER -> plan.addNodes(node);
        case PROJECT -> {
          Expr tag = new Expr.ColumnReference(tagColumn, Types.BIGINT);
          plan.addNodes(
              node.toBuilder()
                  .setProject(
                      node.getProject().toBuilder().addExpressions(ExpressionCodec.encode(tag))));
          tagColumn = node.getProject().getExpressionsCount();
        }
        default -> {
          return null;
        }
      }
    }
    PlanNode.Aggregate aggregate = nodes.getLast().getAggregate();
    plan.addNodes(
        nodes.getLast().toBuilder()
            .setAggregate(
                aggregate.toBuilder()
                    .clearGroupColumns()
                    .addGroupColumns(tagColumn)
                    .addAllGroupColumns(aggregate.getGroupColumnsList())));
    Plan shared = plan.build();
    return (scan, _) -> shared.toBuilder().addScanReplicas(scan.toScanReplicas()).build();
  }

  /**
   * Returns a union with a branch for each partition. The partitions' plans return {@code types}.
   */
  static Stage.PlanFactory unitePartitions(
      Map<Long, List<PlanNode>> nodesByPartitionId, List<DataType> types) {
    Map<Long, List<PlanNode>> tagged = new HashMap<>();
    nodesByPartitionId.forEach(
        (partitionId, nodes) -> tagged.put(partitionId, prependTag(nodes, partitionId, types)));
    return (scan, _) -> createUnion(scan, tagged);
  }

  private static List<PlanNode> prependTag(
      List<PlanNode> nodes, long partitionId, List<DataType> types) {
    List<Expr> columns = new ArrayList<>(List.of(new Expr.Constant(Types.BIGINT, partitionId)));
    types.forEach(type -> columns.add(new Expr.ColumnReference(columns.size() - 1, type)));
    List<PlanNode> tagged = new ArrayList<>(nodes);
    tagged.add(
        PlanNode.newBuilder()
            .addInputs(nodes.size() - 1)
            .setProject(PlanNodes.encodeProject(columns))
            .build());
    return tagged;
  }

  private static Plan createUnion(NodeScan scan, Map<Long, List<PlanNode>> nodesByPartitionId) {
    Plan.Builder plan = Plan.newBuilder();
    PlanNode.Builder union =
        PlanNode.newBuilder().setUnionAll(PlanNode.UnionAll.getDefaultInstance());
    for (NodeScan share : scan.splitByPartition()) {
      long partitionId = share.tablets().getFirst().getPartitionId();
      int firstIndex = plan.getNodesCount();
      for (PlanNode node : requireNonNull(nodesByPartitionId.get(partitionId))) {
        plan.addNodes(
            firstIndex == 0 ? node : relocateNode(node, firstIndex, plan.getScanReplicasCount()));
      }
      plan.addScanReplicas(share.toScanReplicas());
      union.addInputs(plan.getNodesCount() - 1);
    }
    return (union.getInputsCount() == 1 ? plan : plan.addNodes(union)).build();
  }

  private static PlanNode relocateNode(PlanNode node, int inputOffset, int replicasIndex) {
    PlanNode.Builder relocated = node.toBuilder();
    for (int index = 0; index < node.getInputsCount(); index++) {
      relocated.setInputs(index, node.getInputs(index) + inputOffset);
    }
    if (node.hasScan()) {
      relocated.setScan(node.getScan().toBuilder().setReplicasIndex(replicasIndex));
    }
    return relocated.build();
  }
}
