package io.yardmaster.simulator.workload;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import io.yardmaster.simulator.workload.ClientHistory.Attempt;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the keys of UNIQUE tables that several loads write. Each such load also has rows that
 * nothing overwrites, so a query shows which loads it saw, and therefore which values each key may
 * have.
 */
final class UpsertHistory {
  private final Scheduler scheduler;

  /** For each attempt, the last value that it wrote to each key. */
  private final Map<Attempt, Map<Key, Long>> valuesByAttempt = new HashMap<>();

  /** For each attempt, the attempts whose values it was seen to replace. */
  private final SetMultimap<Attempt, Attempt> predecessors = HashMultimap.create();

  record Key(long partitionId, long rowKey) {}

  UpsertHistory(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordWrite(Attempt attempt, Key key, long value) {
    valuesByAttempt.computeIfAbsent(attempt, _ -> new LinkedHashMap<>()).put(key, value);
  }

  /**
   * Checks the {@code values} of shared keys in a query of {@code partitionIds} that saw {@code
   * seenAttempts}.
   */
  void checkValues(Set<Long> partitionIds, Set<Attempt> seenAttempts, List<Long> values) {
    SetMultimap<Key, Attempt> writers = LinkedHashMultimap.create();
    Map<Key, Attempt> lastWriters = new LinkedHashMap<>();
    for (Attempt attempt : seenAttempts) {
      Maps.filterKeys(
              valuesByAttempt.getOrDefault(attempt, Map.of()),
              key -> partitionIds.contains(key.partitionId()))
          .forEach(
              (key, value) -> {
                writers.put(key, attempt);
                if (values.contains(value)) {
                  lastWriters.put(key, attempt);
                }
              });
    }
    scheduler.checkRule(
        lastWriters.size() == values.size() && lastWriters.keySet().equals(writers.keySet()),
        Rule.UPSERT_ORDER,
        "A query read values=%s, expected one load's last value for each of %s",
        values,
        writers.keySet());
    lastWriters.forEach(
        (key, last) ->
            Sets.difference(writers.get(key), Set.of(last))
                .forEach(replaced -> checkOrder(replaced, last)));
  }

  private void checkOrder(Attempt earlier, Attempt later) {
    scheduler.checkRule(
        !later.wasVisibleBefore(earlier) && !predecessors.containsEntry(earlier, later),
        Rule.UPSERT_ORDER,
        "%s replaced a value of %s, which it precedes",
        later,
        earlier);
    if (predecessors.put(later, earlier)) {
      scheduler.incrementCounter("query: key overwritten");
    }
  }
}
