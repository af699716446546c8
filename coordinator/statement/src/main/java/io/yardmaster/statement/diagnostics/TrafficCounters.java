package io.yardmaster.statement.diagnostics;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/**
 * Counts this coordinator's requests since its start. The console derives the rates of the last
 * seconds from two readings. Thread-safe.
 */
public final class TrafficCounters {
  private static final int MAX_TABLE_COUNT = 10_000;

  /** The successful loads of one table, their rows, and its queries. */
  public record TableCounts(long loads, long rows, long queries) {}

  /** The counts since the process started. {@code tables} is by id. */
  public record Totals(
      long failedLoads, long failedQueries, long precommits, Map<Long, TableCounts> tables) {}

  private record TableCounters(LongAdder loads, LongAdder rows, LongAdder queries) {}

  private final LongAdder failedLoads = new LongAdder();
  private final LongAdder failedQueries = new LongAdder();
  private final LongAdder precommits = new LongAdder();
  private final LoadingCache<Long, TableCounters> tables =
      Caffeine.newBuilder()
          .maximumSize(MAX_TABLE_COUNT)
          .executor(Runnable::run)
          .build(_ -> new TableCounters(new LongAdder(), new LongAdder(), new LongAdder()));

  void countLoad(long tableId, long rowCount, boolean isPrecommit) {
    TableCounters counters = tables.get(tableId);
    counters.loads().increment();
    counters.rows().add(rowCount);
    if (isPrecommit) {
      precommits.increment();
    }
  }

  public void countFailedLoad() {
    failedLoads.increment();
  }

  /** Counts one query for each table that {@code plan} scans, and returns their ids. */
  @CanIgnoreReturnValue
  Set<Long> countQuery(LogicalPlan plan) {
    Set<Long> tableIds = new HashSet<>();
    countScans(plan, tableIds);
    return tableIds;
  }

  private void countScans(LogicalPlan plan, Set<Long> countedTableIds) {
    if (plan instanceof LogicalPlan.Scan scan && countedTableIds.add(scan.tableId())) {
      tables.get(scan.tableId()).queries().increment();
    }
    plan.getInputs().forEach(input -> countScans(input, countedTableIds));
  }

  public void countFailedQuery() {
    failedQueries.increment();
  }

  public Totals getTotals() {
    return new Totals(
        failedLoads.sum(),
        failedQueries.sum(),
        precommits.sum(),
        new HashMap<>(
            Maps.transformValues(
                tables.asMap(),
                table ->
                    new TableCounts(
                        table.loads().sum(), table.rows().sum(), table.queries().sum()))));
  }
}
