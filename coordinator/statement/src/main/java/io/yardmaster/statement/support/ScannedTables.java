package io.yardmaster.statement.support;

import com.google.common.collect.Sets;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The stored tables that a plan reads. */
public final class ScannedTables {
  private ScannedTables() {}

  public static Set<Long> collectIds(LogicalPlan plan) {
    Set<Long> tableIds = new HashSet<>();
    Set<LogicalPlan> visited = Sets.newIdentityHashSet();
    for (Deque<LogicalPlan> pending = new ArrayDeque<>(List.of(plan)); !pending.isEmpty(); ) {
      LogicalPlan node = pending.pop();
      if (node instanceof LogicalPlan.Scan scan) {
        tableIds.add(scan.tableId());
      }
      node.getInputs().stream().filter(visited::add).forEach(pending::push);
    }
    return tableIds;
  }
}
