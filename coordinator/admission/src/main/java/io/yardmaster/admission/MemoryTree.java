package io.yardmaster.admission;

import static io.yardmaster.admission.AdmissionSettings.KEY_INDEX_BYTES;
import static io.yardmaster.admission.AdmissionSettings.MAX_LOAD_MEMORY;
import static io.yardmaster.admission.AdmissionSettings.PLAN_CACHE_BYTES;
import static io.yardmaster.admission.AdmissionSettings.QUERY_MEMORY_PERCENT;
import static io.yardmaster.admission.AdmissionSettings.RESULT_CACHE_BYTES;
import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.Settings;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the heap. Each share has a guaranteed part, and borrows up to its limit from one shared
 * remainder. The guarantees and the remainder add up to {@link #REQUEST_PERCENT} of the heap.
 */
final class MemoryTree {
  /**
   * No request can take the rest: it is for the metadata, the master, the journal and the
   * collector.
   */
  static final int REQUEST_PERCENT = 75;

  private static final int RESULT_CACHE_PERCENT = 25;
  private static final int DELTAS_PERCENT = 4;
  private static final int PLAN_CACHE_PERCENT = 4;
  private static final String DERIVED_LIMIT = "limitBytes";

  private record Branch(
      MemoryShare share, String limitName, long limitBytes, int guaranteedPercent) {
    long getGuaranteedBytes(long heapBytes) {
      return Math.min(limitBytes, heapBytes * guaranteedPercent / 100);
    }
  }

  private MemoryTree() {}

  static Map<MemoryShare, Budget> createBudgets(
      Settings settings, long heapBytes, MeterRegistry registry) {
    List<Branch> branches = listBranches(settings, heapBytes);
    long guaranteedBytes =
        branches.stream().mapToLong(branch -> branch.getGuaranteedBytes(heapBytes)).sum();
    Budget shared =
        new Budget(
            "shared_memory",
            DERIVED_LIMIT,
            heapBytes * REQUEST_PERCENT / 100 - guaranteedBytes,
            registry);
    Map<MemoryShare, Budget> budgets = new EnumMap<>(MemoryShare.class);
    for (Branch branch : branches) {
      budgets.put(
          branch.share(),
          shared.createChild(
              Budget.formatName(branch.share()),
              branch.limitName(),
              branch.limitBytes(),
              branch.getGuaranteedBytes(heapBytes)));
    }

    // Memory that may be held for minutes leaves a quarter of its share to short requests.
    Budget trees = requireNonNull(budgets.get(MemoryShare.PARSE_TREES));
    budgets.put(
        MemoryShare.RETAINED_PARSE_TREES,
        trees.createChild("retained_parse_trees", DERIVED_LIMIT, trees.getLimit() / 4 * 3, 0));
    // Not a child, because a query has reserved these bytes in its own share already.
    long queryBytes = requireNonNull(budgets.get(MemoryShare.QUERIES)).getLimit();
    budgets.put(
        MemoryShare.UNREAD_RESULTS,
        new Budget("unread_results", DERIVED_LIMIT, queryBytes / 4 * 3, registry));
    long indexBytes = settings.get(KEY_INDEX_BYTES);
    budgets.put(
        MemoryShare.KEY_INDEX,
        new Budget(
            "key_index",
            KEY_INDEX_BYTES.name(),
            indexBytes > 0 ? indexBytes : heapBytes / 4,
            registry));
    return budgets;
  }

  private static List<Branch> listBranches(Settings settings, long heapBytes) {
    long loadBytes = settings.get(MAX_LOAD_MEMORY);
    long queryBytes = heapBytes / 100 * settings.get(QUERY_MEMORY_PERCENT);
    // A cache stays full, so it would never return what it borrowed.
    long cacheBytes =
        Math.min(settings.get(RESULT_CACHE_BYTES), heapBytes * RESULT_CACHE_PERCENT / 100);
    long deltaBytes = cacheBytes / 6;
    return List.of(
        new Branch(
            MemoryShare.LOADS,
            MAX_LOAD_MEMORY.name(),
            loadBytes > 0 ? loadBytes : heapBytes / 4,
            10),
        new Branch(MemoryShare.HTTP_HEADERS, DERIVED_LIMIT, heapBytes / 32, 0),
        new Branch(MemoryShare.WRITE_WINDOWS, DERIVED_LIMIT, heapBytes / 16, 0),
        new Branch(MemoryShare.LAGGING_WRITES, DERIVED_LIMIT, heapBytes / 16, 1),
        new Branch(MemoryShare.QUERIES, "totalQueryMemoryBytes", queryBytes, 5),
        new Branch(
            MemoryShare.PLAN_CACHE,
            PLAN_CACHE_BYTES.name(),
            Math.min(settings.get(PLAN_CACHE_BYTES), heapBytes * PLAN_CACHE_PERCENT / 100),
            PLAN_CACHE_PERCENT),
        new Branch(
            MemoryShare.RESULT_CACHE,
            RESULT_CACHE_BYTES.name(),
            cacheBytes - deltaBytes,
            RESULT_CACHE_PERCENT),
        new Branch(MemoryShare.CACHE_MERGES, DERIVED_LIMIT, cacheBytes / 3 * 2, 2),
        // What the deltas borrow is for the last seconds of fast loads, and shrinks with the rest.
        new Branch(MemoryShare.DELTAS, DERIVED_LIMIT, deltaBytes / 2 * 5, DELTAS_PERCENT),
        new Branch(MemoryShare.STATEMENT_TEXT, DERIVED_LIMIT, heapBytes / 8, 2),
        new Branch(MemoryShare.PARSE_TREES, DERIVED_LIMIT, heapBytes / 4, 2),
        new Branch(MemoryShare.SESSION_STATE, DERIVED_LIMIT, heapBytes / 16, 1));
  }
}
