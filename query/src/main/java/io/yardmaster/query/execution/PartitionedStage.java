package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.dispatch.NodeScan;
import io.yardmaster.query.dispatch.Stage;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stage without exchanges, seen as one fragment for each partition. Such a fragment leaves out
 * the predicates that its partition's bounds imply, so it is the same in queries over other ranges.
 */
final class PartitionedStage {
  /** One partition's fragment. */
  record Branch(PartitionScan scan, List<PlanNode> nodes, ResultCache.Key key) {
    long getVersion() {
      return scan.partition().visibleVersion();
    }
  }

  private final FragmentTemplate template;
  private final List<DataType> types;
  private @Nullable Branch previous;

  PartitionedStage(FragmentTemplate template, List<DataType> types) {
    this.template = template;
    this.types = types;
  }

  /** Neighbouring partitions mostly have the same fragment, which is then encoded once. */
  Branch createBranch(PartitionScan scan) {
    long partitionId = scan.partition().id();
    if (previous != null
        && previous.scan().conjuncts().equals(scan.conjuncts())
        && previous.scan().buckets().equals(scan.buckets())) {
      return new Branch(
          scan, previous.nodes(), new ResultCache.Key(previous.key().fingerprint(), partitionId));
    }
    List<PlanNode> nodes = template.encodeForPartition(scan);
    Hasher hasher = Hashing.sha256().newHasher().putInt(scan.buckets().size());
    scan.buckets().forEach(hasher::putInt);
    hasher.putBytes(Plan.newBuilder().addAllNodes(nodes).build().toByteArray());
    previous = new Branch(scan, nodes, new ResultCache.Key(hasher.hash(), partitionId));
    return previous;
  }

  /**
   * Returns a stage that runs all {@code branches} with one call to each node. If there are
   * several, each row ends with the index of its branch.
   */
  Stage createStage(List<Branch> branches) {
    Map<Long, List<PlanNode>> nodesByPartitionId = new HashMap<>();
    for (int index = 0; index < branches.size(); index++) {
      Branch branch = branches.get(index);
      nodesByPartitionId.put(
          branch.key().partitionId(),
          branches.size() == 1 ? branch.nodes() : appendTag(branch.nodes(), index));
    }
    return new Stage(
        Lists.transform(branches, Branch::scan),
        List.of(),
        Output.getDefaultInstance(),
        (scan, _) -> createUnion(scan, nodesByPartitionId));
  }

  /** Returns the types of the rows of {@link #createStage}. */
  List<DataType> getStageTypes(int branchCount) {
    return branchCount == 1 ? types : Types.concat(types, List.of(Types.INT));
  }

  /** Adds the rows of one batch of {@link #createStage} to the lists of their branches. */
  void splitBatch(Batch batch, List<List<Batch>> batchesByBranch) {
    if (batchesByBranch.size() == 1) {
      batchesByBranch.getFirst().add(batch);
      return;
    }
    Vector tags = batch.getColumn(types.size());
    Batch rows = Batch.createLazy(batch.getRowCount(), types.size(), batch::getColumn);
    int start = 0;
    for (int end = 1; end <= batch.getRowCount(); end++) {
      if (end == batch.getRowCount() || tags.getLong(end) != tags.getLong(start)) {
        batchesByBranch.get((int) tags.getLong(start)).add(rows.slice(start, end));
        start = end;
      }
    }
  }

  private List<PlanNode> appendTag(List<PlanNode> nodes, long tag) {
    List<Expr> columns = new ArrayList<>();
    types.forEach(type -> columns.add(new Expr.ColumnReference(columns.size(), type)));
    columns.add(new Expr.Constant(Types.INT, tag));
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
