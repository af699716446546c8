package io.yardmaster.query.plan;

import com.google.common.collect.Lists;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Output;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A physical plan with the location of its rows.
 *
 * @param keyColumns rows that agree in these columns are in one fragment; so if the list is empty,
 *     there is only one fragment. Null if no such columns are known.
 * @param maxFragmentCount an upper bound on the fragments that hold the rows
 */
record Subplan(
    PhysicalPlan plan,
    Location location,
    @Nullable List<Integer> keyColumns,
    int maxFragmentCount) {
  enum Location {
    COORDINATOR,
    /** The nodes that scan a table. */
    SCAN_NODES,
    /** The worker nodes, each with the rows that the hash of {@code keyColumns} gives it. */
    WORKERS
  }

  static Subplan onCoordinator(PhysicalPlan plan) {
    return new Subplan(plan, Location.COORDINATOR, List.of(), 1);
  }

  boolean isDistributed() {
    return location != Location.COORDINATOR;
  }

  /** Returns whether no group of {@code groupColumns} has rows in two fragments. */
  boolean hasWholeGroups(List<Integer> groupColumns) {
    return keyColumns != null && groupColumns.containsAll(keyColumns);
  }

  /** Adds an operator that leaves the columns at their indexes. */
  Subplan addOperator(LogicalPlan operator, PhysicalPlan... otherInputs) {
    return new Subplan(
        new PhysicalPlan.Operation(operator, Lists.asList(plan, otherInputs)),
        location,
        keyColumns,
        maxFragmentCount);
  }

  /**
   * Adds an operator that moves input column {@code i} to {@code columnMapping(i)}, or drops it for
   * -1.
   */
  Subplan addOperator(LogicalPlan operator, UnaryOperator<Integer> columnMapping) {
    List<Integer> movedColumns =
        keyColumns == null ? null : List.copyOf(Lists.transform(keyColumns, columnMapping::apply));
    return new Subplan(
        new PhysicalPlan.Operation(operator, List.of(plan)),
        location,
        movedColumns == null || movedColumns.contains(-1) ? null : movedColumns,
        maxFragmentCount);
  }

  /** Returns the same rows on the coordinator. */
  Subplan gatherRows(@Nullable LogicalPlan assumedSmall) {
    return isDistributed() ? onCoordinator(new PhysicalPlan.Gather(plan, assumedSmall)) : this;
  }

  /** Returns the same distributed rows on the workers, divided by the hash of {@code columns}. */
  Subplan shuffleRows(List<Integer> columns, int workerCount) {
    if (location == Location.WORKERS && columns.equals(keyColumns)) {
      return this;
    }
    Output output =
        Output.newBuilder()
            .setDistribution(Output.Distribution.HASH)
            .addAllHashColumns(columns)
            .build();
    return new Subplan(
        new PhysicalPlan.Exchange(plan, output), Location.WORKERS, columns, workerCount);
  }
}
