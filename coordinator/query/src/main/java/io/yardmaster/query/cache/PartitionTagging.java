package io.yardmaster.query.cache;

import com.google.common.collect.Iterators;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.NodeScan;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.pruning.PartitionScan;
import io.yardmaster.resultcache.store.ViewScanner;
import io.yardmaster.resultcache.view.BuildPlan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The plan with which one call to a node runs a build plan over several partitions apart: a union
 * in which each row starts with its partition's id. The rows of a single partition have no such
 * tag.
 */
final class PartitionTagging implements Stage.PlanFactory {
  private final List<PlanNode> nodes;
  private final List<DataType> types;
  private final List<PartitionScan> partitions;

  PartitionTagging(BuildPlan plan, List<PartitionScan> partitions) {
    this.nodes = plan.nodes();
    this.types = plan.types();
    this.partitions = partitions;
  }

  @Override
  public Plan createPlan(NodeScan scan, List<List<PlanNode.Exchange.Source>> streams) {
    Plan.Builder plan = Plan.newBuilder();
    if (partitions.size() == 1) {
      return plan.addAllNodes(nodes).addScanReplicas(scan.toScanReplicas()).build();
    }
    PlanNode.Builder union =
        PlanNode.newBuilder().setUnionAll(PlanNode.UnionAll.getDefaultInstance());
    for (NodeScan share : scan.splitByPartition()) {
      int firstIndex = plan.getNodesCount();
      for (PlanNode node : nodes) {
        plan.addNodes(relocateNode(node, firstIndex, plan.getScanReplicasCount()));
      }
      plan.addNodes(
          createTagNode(share.tablets().getFirst().getPartitionId(), plan.getNodesCount() - 1));
      plan.addScanReplicas(share.toScanReplicas());
      union.addInputs(plan.getNodesCount() - 1);
    }
    return (union.getInputsCount() == 1 ? plan : plan.addNodes(union)).build();
  }

  /** Decodes a batch that the plan returned, and removes the tags. */
  Iterator<ViewScanner.PartitionRows> splitBatch(ColumnBatch encoded) {
    if (partitions.size() == 1) {
      return Iterators.singletonIterator(
          new ViewScanner.PartitionRows(
              partitions.getFirst().partition().id(), BatchCodec.decode(encoded, types)));
    }
    Batch batch = BatchCodec.decode(encoded, Types.concat(List.of(Types.BIGINT), types));
    Vector tags = batch.getColumn(0);
    Batch rows =
        Batch.createLazy(batch.getRowCount(), types.size(), column -> batch.getColumn(column + 1));
    List<ViewScanner.PartitionRows> parts = new ArrayList<>();
    int start = 0;
    for (int end = 1; end <= batch.getRowCount(); end++) {
      if (end == batch.getRowCount() || tags.getLong(end) != tags.getLong(start)) {
        parts.add(new ViewScanner.PartitionRows(tags.getLong(start), rows.slice(start, end)));
        start = end;
      }
    }
    return parts.iterator();
  }

  private PlanNode.Builder createTagNode(long partitionId, int inputIndex) {
    List<Expr> columns = new ArrayList<>(List.of(new Expr.Constant(Types.BIGINT, partitionId)));
    types.forEach(type -> columns.add(new Expr.ColumnReference(columns.size() - 1, type)));
    return PlanNode.newBuilder().addInputs(inputIndex).setProject(PlanNodes.encodeProject(columns));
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
