package io.yardmaster.query.dispatch;

import com.google.common.base.Suppliers;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.PlanNodes;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The plan nodes that all fragments of one stage share. Thread-safe. */
public final class FragmentTemplate implements Stage.PlanFactory {
  private final List<PhysicalPlan> physicalNodes = new ArrayList<>();

  /** A stage that views answer is never encoded. */
  private final Supplier<List<PlanNode>> encodedNodes = Suppliers.memoize(this::encodeNodes);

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

  /** Returns the {@link PlanShape} of a stage without an exchange. */
  public long computeShape() {
    return PlanShape.computeHash(
        getRoot() instanceof PhysicalPlan.Operation root
            ? root.operator()
            : ((PhysicalPlan.TableScan) getRoot()).scan());
  }

  public boolean hasExchange() {
    return !sources.isEmpty();
  }

  public List<PlanNode> getEncodedNodes() {
    return encodedNodes.get();
  }

  /** Returns the plan nodes with only the predicates that {@code partition} needs. */
  public List<PlanNode> encodeForPartition(PartitionScan partition) {
    if (partition.conjuncts().equals(scanConjuncts)) {
      return encodedNodes.get();
    }
    return encodedNodes.get().stream()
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
    return createStage(selectedPartitions, Output.getDefaultInstance());
  }

  public Stage createStage(Output output) {
    return createStage(partitions, output);
  }

  private Stage createStage(List<PartitionScan> selectedPartitions, Output output) {
    var _ = encodedNodes.get(); // Fragments may start on threads that a large plan must not delay.
    return new Stage(selectedPartitions, sources, output, this);
  }

  @Override
  public Plan createPlan(NodeScan scan, List<List<PlanNode.Exchange.Source>> streams) {
    Plan.Builder plan = Plan.newBuilder().addScanReplicas(scan.toScanReplicas());
    Iterator<List<PlanNode.Exchange.Source>> remainingStreams = streams.iterator();
    for (PlanNode node : encodedNodes.get()) {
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
    switch (node) {
      case PhysicalPlan.Operation operation -> operation.inputs().forEach(this::appendNode);
      case PhysicalPlan.TableScan scan -> {
        partitions = partitionSelector.apply(scan);
        scanConjuncts = scan.getConjuncts();
      }
      case PhysicalPlan.Broadcast _ -> {}
      case PhysicalPlan.Exchange exchange ->
          sources.add(
              new FragmentTemplate(exchange.input(), broadcastRows, partitionSelector)
                  .createStage(exchange.output()));
      case PhysicalPlan.Gather _, PhysicalPlan.ViewJoin _ ->
          throw new IllegalArgumentException("A fragment cannot contain a Gather");
    }
    physicalNodes.add(node);
  }

  private List<PlanNode> encodeNodes() {
    List<PlanNode> nodes = new ArrayList<>(physicalNodes.size());
    encodeNode(getRoot(), nodes);
    return nodes;
  }

  private void encodeNode(PhysicalPlan node, List<PlanNode> output) {
    PlanNode.Builder encoded =
        switch (node) {
          case PhysicalPlan.Operation operation -> {
            PlanNode.Builder operator = PlanNodes.encodeOperator(operation.operator());
            for (PhysicalPlan input : operation.inputs()) {
              encodeNode(input, output);
              operator.addInputs(output.size() - 1);
            }
            yield operator;
          }
          case PhysicalPlan.TableScan scan ->
              PlanNode.newBuilder()
                  .setScan(PlanNodes.encodeScan(scan.scan().columns(), scanConjuncts));
          case PhysicalPlan.Broadcast broadcast ->
              PlanNode.newBuilder().setValues(broadcastRows.apply(broadcast));
          default ->
              PlanNode.newBuilder()
                  .setExchange(PlanNode.Exchange.newBuilder().addAllTypes(node.getTypes()));
        };
    output.add(encoded.build());
  }
}
