package io.yardmaster.query.plan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Output;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operator tree that says where each operator runs. The root runs on the coordinator, what is
 * below a {@link Gather} on storage nodes, and what is below a {@link Broadcast} on the coordinator
 * again.
 */
public sealed interface PhysicalPlan {
  default List<PhysicalPlan> getInputs() {
    return switch (this) {
      case Operation operation -> operation.inputs();
      case TableScan _ -> List.of();
      case Gather gather -> List.of(gather.input());
      case Broadcast broadcast -> List.of(broadcast.input());
      case Exchange exchange -> List.of(exchange.input());
      case ViewJoin join -> List.of(join.facts(), join.dimension());
    };
  }

  default List<DataType> getTypes() {
    return switch (this) {
      case Operation operation -> operation.operator().types();
      case TableScan scan -> scan.scan().types();
      case ViewJoin join -> join.join().getTypes();
      case Gather _, Broadcast _, Exchange _ -> getInputs().getFirst().getTypes();
    };
  }

  /** Calls {@code visitor} for this node and then for everything below it. */
  default void forEachNode(Consumer<PhysicalPlan> visitor) {
    visitor.accept(this);
    for (PhysicalPlan input : getInputs()) {
      input.forEachNode(visitor);
    }
  }

  default boolean hasViewJoin() {
    return this instanceof ViewJoin || Iterables.any(getInputs(), PhysicalPlan::hasViewJoin);
  }

  /** Returns what the scans at and below this node read. */
  default List<PartitionScan> listPartitionScans() {
    List<PartitionScan> partitions = new ArrayList<>();
    forEachNode(
        node -> {
          if (node instanceof TableScan scan) {
            partitions.addAll(scan.partitions());
          }
        });
    return partitions;
  }

  /** Applies the root of {@code operator} to {@code inputs}, which stand for its logical inputs. */
  record Operation(LogicalPlan operator, List<PhysicalPlan> inputs) implements PhysicalPlan {}

  /** Reads {@code partitions}, of which there is at least one. Each fragment reads a share. */
  record TableScan(LogicalPlan.Scan scan, Table table, List<PartitionScan> partitions)
      implements PhysicalPlan {
    /** Returns the conjuncts of the predicate that some partition's bounds do not imply. */
    public List<Expr> getConjuncts() {
      Expr predicate = scan.predicate();
      if (predicate == null || partitions.size() == 1) {
        return partitions.getFirst().conjuncts();
      }
      Set<Expr> required = Sets.newIdentityHashSet();
      partitions.forEach(partition -> required.addAll(partition.conjuncts()));
      return predicate.getConjuncts().stream().filter(required::contains).toList();
    }
  }

  /**
   * Brings the rows of all fragments to the coordinator.
   *
   * @param assumedSmall the operator to plan differently if these rows turn out to be many
   */
  record Gather(PhysicalPlan input, @Nullable LogicalPlan assumedSmall) implements PhysicalPlan {}

  /**
   * Computes {@code input} on the coordinator first, and sends its rows inside each fragment. Such
   * a fragment depends on no other node, so it can be retried alone.
   *
   * @param assumedSmall the operator to plan differently if the rows exceed {@code maxBytes}
   */
  record Broadcast(PhysicalPlan input, LogicalPlan assumedSmall, long maxBytes)
      implements PhysicalPlan {
    /** Stands for the rows where a stage is only analyzed. */
    public PlanNode.Values createEmptyRows() {
      return PlanNode.Values.newBuilder().addAllTypes(getTypes()).build();
    }
  }

  /**
   * Computes an aggregate over a join from the views of two stages, which never run on the nodes.
   * Without those views, the query needs another plan.
   */
  record ViewJoin(DimensionJoin join, Gather facts, Gather dimension) implements PhysicalPlan {}

  /** Moves rows directly between storage nodes. */
  record Exchange(PhysicalPlan input, Output output) implements PhysicalPlan {}
}
