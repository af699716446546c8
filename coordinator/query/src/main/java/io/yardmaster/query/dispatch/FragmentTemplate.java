package io.yardmaster.query.dispatch;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/** The plan nodes that all fragments of one stage share. Immutable once constructed. */
public final class FragmentTemplate implements Stage.PlanFactory {
  private final List<PhysicalPlan> physicalNodes = new ArrayList<>();
  private final List<PlanNode> encodedNodes = new ArrayList<>();
  private final List<Stage> sources = new ArrayList<>();
  private final Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows;
  private final Function<PhysicalPlan.TableScan, List<PartitionScan>> partitionSelector;
  private List<PartitionScan> partitions = List.of();
  private List<Expr> scanConjuncts = List.of();

  /**
   * Encodes {@code root} and what is below it in the same fragment.
   *
   * @param partitionSelector returns the partitions that a scan reads, and at least one
   */
  public FragmentTemplate(
      PhysicalPlan root,
      Function<PhysicalPlan.Broadcast, PlanNode.Values> broadcastRows,
      Function<PhysicalPlan.TableScan, List<PartitionScan>> partitionSelector) {
    this.broadcastRows = broadcastRows;
    this.partitionSelector = partitionSelector;
    appendNode(root);
  }

  /** Returns the operators in the order of the encoded plan, and so of its statistics. */
  public List<PhysicalPlan> getPhysicalNodes() {
    return physicalNodes;
  }

  public PhysicalPlan getRoot() {
    return physicalNodes.getLast();
  }

  public Function<PhysicalPlan.Broadcast, PlanNode.Values> getBroadcastRows() {
    return broadcastRows;
  }

  public List<DataType> getTypes() {
    return getRoot().getTypes();
  }

  public List<PartitionScan> getPartitions() {
    return partitions;
  }

  public boolean hasExchange() {
    return !sources.isEmpty();
  }

  /** Returns the plan nodes with only the predicates that {@code partition} needs. */
  public List<PlanNode> encodeForPartition(PartitionScan partition) {
    if (partition.conjuncts().equals(scanConjuncts)) {
      return encodedNodes;
    }
    return encodedNodes.stream()
        .map(
            node ->
                node.hasScan()
                    ? PlanNode.newBuilder()
                        .setScan(
                            PlanNodes.encodeScan(
                                node.getScan().getColumnsList(), partition.conjuncts()))
                        .build()
                    : node)
        .toList();
  }

  /** Returns the stage, which has no exchange, over only some of its partitions. */
  public Stage createScanStage(List<PartitionScan> selectedPartitions) {
    return new Stage(selectedPartitions, List.of(), Output.getDefaultInstance(), this);
  }

  public Stage createStage(Output output) {
    return new Stage(partitions, sources, output, this);
  }

  @Override
  public Plan createPlan(NodeScan scan, List<List<PlanNode.Exchange.Source>> streams) {
    Plan.Builder plan = Plan.newBuilder().addScanReplicas(scan.toScanReplicas());
    Iterator<List<PlanNode.Exchange.Source>> remainingStreams = streams.iterator();
    for (PlanNode node : encodedNodes) {
      plan.addNodes(
          node.hasExchange()
              ? PlanNode.newBuilder()
                  .setExchange(
                      node.getExchange().toBuilder().addAllSources(remainingStreams.next()))
                  .build()
              : node);
    }
    return plan.build();
  }

  private void appendNode(PhysicalPlan node) {
    PlanNode.Builder encoded =
        switch (node) {
          case PhysicalPlan.Operation operation -> {
            PlanNode.Builder operator = PlanNodes.encodeOperator(operation.operator());
            for (PhysicalPlan input : operation.inputs()) {
              appendNode(input);
              operator.addInputs(encodedNodes.size() - 1);
            }
            yield operator;
          }
          case PhysicalPlan.TableScan scan -> {
            partitions = partitionSelector.apply(scan);
            scanConjuncts = scan.getConjuncts();
            yield PlanNode.newBuilder()
                .setScan(PlanNodes.encodeScan(scan.scan().columns(), scanConjuncts));
          }
          case PhysicalPlan.Broadcast broadcast ->
              PlanNode.newBuilder().setValues(broadcastRows.apply(broadcast));
          case PhysicalPlan.Exchange exchange -> {
            sources.add(
                new FragmentTemplate(exchange.input(), broadcastRows, partitionSelector)
                    .createStage(exchange.output()));
            yield PlanNode.newBuilder()
                .setExchange(PlanNode.Exchange.newBuilder().addAllTypes(exchange.getTypes()));
          }
          case PhysicalPlan.Gather _ ->
              throw new IllegalArgumentException("A fragment cannot contain a Gather");
        };
    physicalNodes.add(node);
    encodedNodes.add(encoded.build());
  }
}
