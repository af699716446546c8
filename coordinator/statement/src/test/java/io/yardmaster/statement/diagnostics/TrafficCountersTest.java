package io.yardmaster.statement.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class TrafficCountersTest {
  @Test
  void countsQueryOnceForEachTable() {
    LogicalPlan scan = new LogicalPlan.Scan(7, List.of(), List.of(), null, 0);
    TrafficCounters counters = new TrafficCounters();

    counters.countQuery(new LogicalPlan.UnionAll(List.of(scan, scan)));

    assertThat(counters.getTotals().tables())
        .containsEntry(7L, new TrafficCounters.TableCounts(0, 0, 1));
  }
}
