package io.yardmaster.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.plan.PhysicalPlan.Operation;
import io.yardmaster.query.plan.PhysicalPlan.TableScan;
import io.yardmaster.query.pruning.PartitionScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A fragment that groups by the columns which the original one compares with constants. Its result
 * serves every value of those constants, so it is cached once for all viewers of a dashboard.
 *
 * @param plan returns the pulledUp columns, followed by the original fragment's columns
 * @param predicate selects the original fragment's rows from those of {@code plan}
 */
public record FilterPullUpAggregate(PhysicalPlan plan, int pulledUpColumnCount, Expr predicate) {
  /** An operator tree, and the indexes at which it returns the pulled-up columns. */
  private record WidenedPlan(PhysicalPlan plan, LogicalPlan logical, List<Integer> columns) {}

  /**
   * Returns null unless {@code root} is an aggregate with groups over filters, projections and a
   * scan of all buckets with an equality on which nodes do not seek.
   */
  public static @Nullable FilterPullUpAggregate tryPullUpFilter(PhysicalPlan root) {
    if (!(root instanceof Operation(LogicalPlan.Aggregate aggregate, List<PhysicalPlan> inputs))
        || aggregate.groupColumns().isEmpty()) {
      return null;
    }
    TableScan scan = findScan(inputs.getFirst());
    List<Expr.Call> equalities = scan == null ? List.of() : listPullUpCandidates(scan);
    if (equalities.isEmpty()) {
      return null;
    }
    WidenedPlan input = propagateColumns(inputs.getFirst(), equalities);
    List<Integer> groupColumns =
        ImmutableList.copyOf(Iterables.concat(input.columns(), aggregate.groupColumns()));
    LogicalPlan pulledUp =
        new LogicalPlan.Aggregate(
            input.logical(), groupColumns, aggregate.calls(), aggregate.estimatedRowCount());
    List<Expr> conditions = new ArrayList<>();
    for (Expr equality : equalities) {
      conditions.add(
          equality.replaceColumns(column -> new ColumnReference(conditions.size(), column.type())));
    }
    return new FilterPullUpAggregate(
        new Operation(pulledUp, List.of(input.plan())),
        equalities.size(),
        new Expr.Call("and", Types.BOOLEAN, conditions));
  }

  private static @Nullable TableScan findScan(PhysicalPlan node) {
    if (node instanceof Operation(LogicalPlan operator, List<PhysicalPlan> inputs)
        && (operator instanceof LogicalPlan.Filter || operator instanceof LogicalPlan.Project)) {
      return findScan(inputs.getFirst());
    }
    return node instanceof TableScan scan ? scan : null;
  }

  /** An equality that prunes buckets or is part of a key prefix saves more than a pull-up would. */
  private static List<Expr.Call> listPullUpCandidates(TableScan scan) {
    if (scan.partitions().stream().anyMatch(PartitionScan::hasPrunedBuckets)) {
      return List.of();
    }
    Map<Integer, Expr.Call> equalitiesByTableColumn = new TreeMap<>();
    for (Expr conjunct : scan.getConjuncts()) {
      if (conjunct instanceof Expr.Call call
          && call.function().equals("equal")
          && call.arguments().getFirst() instanceof ColumnReference column
          && call.arguments().getLast() instanceof Expr.Constant) {
        equalitiesByTableColumn.put(
            scan.table().getColumnIndex(scan.scan().columns().get(column.index()).getColumnId()),
            call);
      }
    }
    int prefixLength = 0;
    while (prefixLength < scan.table().definition().getKeyColumnCount()
        && equalitiesByTableColumn.remove(prefixLength) != null) {
      prefixLength++;
    }
    return List.copyOf(equalitiesByTableColumn.values());
  }

  private static WidenedPlan propagateColumns(PhysicalPlan node, List<Expr.Call> equalities) {
    if (node instanceof TableScan scan) {
      List<PartitionScan> partitions = new ArrayList<>();
      for (PartitionScan partition : scan.partitions()) {
        List<Expr> conjuncts = new ArrayList<>(partition.conjuncts());
        conjuncts.removeAll(equalities);
        partitions.add(new PartitionScan(partition.partition(), partition.buckets(), conjuncts));
      }
      List<Integer> columns =
          equalities.stream()
              .map(call -> ((ColumnReference) call.arguments().getFirst()).index())
              .toList();
      return new WidenedPlan(
          new TableScan(scan.scan(), scan.table(), partitions), scan.scan(), columns);
    }
    WidenedPlan input = propagateColumns(node.getInputs().getFirst(), equalities);
    LogicalPlan operator = ((Operation) node).operator();
    if (!(operator instanceof LogicalPlan.Project project)) {
      // A filter keeps the columns of its input.
      return new WidenedPlan(
          new Operation(operator, List.of(input.plan())), input.logical(), input.columns());
    }
    List<Expr> outputs = new ArrayList<>(project.expressions());
    List<Integer> columns = new ArrayList<>();
    for (int column : input.columns()) {
      columns.add(outputs.size());
      outputs.add(new ColumnReference(column, input.logical().types().get(column)));
    }
    LogicalPlan widened = new LogicalPlan.Project(input.logical(), outputs);
    return new WidenedPlan(new Operation(widened, List.of(input.plan())), widened, columns);
  }
}
