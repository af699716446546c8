package io.yardmaster.testing.history;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Collects the outcomes of loads and queries from any number of threads. They are checked after the
 * traffic has ended, so that checking takes no CPU time from a measurement.
 */
public final class History {
  private final Queue<LoadRecord> loads = new ConcurrentLinkedQueue<>();
  private final Queue<QueryRecord> queries = new ConcurrentLinkedQueue<>();
  private final Map<String, TableChecker> checkers = new TreeMap<>();

  public void recordLoad(LoadRecord load) {
    loads.add(load);
  }

  public void recordQuery(QueryRecord query) {
    queries.add(query);
  }

  /**
   * Checks what was recorded since the previous call. Every load that was sent must have been
   * recorded, including those with an unknown outcome.
   */
  public synchronized CheckResult checkRecords() {
    for (LoadRecord load = loads.poll(); load != null; load = loads.poll()) {
      getChecker(load.table()).addLoad(load);
    }
    for (QueryRecord query = queries.poll(); query != null; query = queries.poll()) {
      getChecker(query.query().table()).addQuery(query);
    }
    return List.copyOf(checkers.values()).parallelStream()
        .map(TableChecker::checkRecords)
        .reduce(CheckResult.EMPTY, CheckResult::plus);
  }

  private TableChecker getChecker(String table) {
    return checkers.computeIfAbsent(table, _ -> new TableChecker());
  }
}
