package io.yardmaster.benchmark.production.check;

import io.yardmaster.benchmark.production.query.ResultRow;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The count and sums of rows by filter value, time slice and group: the change that a load makes to
 * one template's answers, or the total of such changes. Not thread-safe.
 */
final class Summary {
  private static final int COUNT = 0;
  private static final int WEIGHT = 1;
  private static final int AUDIT = 2;

  /**
   * What a query reads: the slices from {@code startSlice} to before {@code endSlice}, up to {@code
   * lastGroup}.
   */
  record Scope(List<Long> filterValues, int startSlice, int endSlice, long lastGroup) {}

  /** Receives the totals of a group in one slice. */
  interface GroupConsumer {
    void acceptGroup(long group, long count, long weightGrams, long auditCode);
  }

  private final Long2ObjectMap<Int2ObjectMap<Long2ObjectMap<long[]>>> slicesByFilterValue =
      new Long2ObjectOpenHashMap<>();

  void addTotals(
      long filterValue, int slice, long group, long count, long weightGrams, long auditCode) {
    addTotals(getGroups(filterValue, slice), group, count, weightGrams, auditCode);
  }

  void addSummary(Summary other) {
    other.slicesByFilterValue.forEach(
        (filterValue, slices) ->
            slices.forEach(
                (slice, otherGroups) -> {
                  Long2ObjectMap<long[]> groups = getGroups(filterValue, slice);
                  visitGroups(
                      otherGroups,
                      Long.MAX_VALUE,
                      (group, count, weight, audit) ->
                          addTotals(groups, group, count, weight, audit));
                }));
  }

  /** Frees the groups of {@code filterValue} that are above {@code lastGroup}. */
  void removeGroupsAbove(long filterValue, long lastGroup) {
    Int2ObjectMap<Long2ObjectMap<long[]>> slices = slicesByFilterValue.get(filterValue);
    if (slices != null) {
      for (Long2ObjectMap<long[]> groups : slices.values()) {
        groups.keySet().removeIf((long group) -> group > lastGroup);
      }
      slices.values().removeIf(Map::isEmpty);
    }
  }

  boolean hasGroups(Scope scope) {
    return listSlices(scope).stream()
        .anyMatch(
            groups -> groups.keySet().longStream().anyMatch(group -> group <= scope.lastGroup()));
  }

  void forEachGroup(Scope scope, GroupConsumer consumer) {
    listSlices(scope).forEach(groups -> visitGroups(groups, scope.lastGroup(), consumer));
  }

  /** Like {@link #forEachGroup}, for only the groups of {@code rows}. */
  void forEachGroupOf(List<ResultRow> rows, Scope scope, GroupConsumer consumer) {
    for (Long2ObjectMap<long[]> groups : listSlices(scope)) {
      for (ResultRow row : rows) {
        long[] totals = groups.get(row.group());
        if (totals != null) {
          consumer.acceptGroup(row.group(), totals[COUNT], totals[WEIGHT], totals[AUDIT]);
        }
      }
    }
  }

  /** Returns the non-empty groups of the sum of {@code summaries}. */
  static List<ResultRow> mergeGroups(List<Summary> summaries, Scope scope) {
    Long2ObjectMap<long[]> merged = new Long2ObjectOpenHashMap<>();
    for (Summary summary : summaries) {
      summary.forEachGroup(
          scope, (group, count, weight, audit) -> addTotals(merged, group, count, weight, audit));
    }
    List<ResultRow> rows = new ArrayList<>(merged.size());
    visitGroups(
        merged,
        Long.MAX_VALUE,
        (group, count, weight, audit) -> rows.add(new ResultRow(group, count, weight, audit, 0)));
    return rows;
  }

  private List<Long2ObjectMap<long[]>> listSlices(Scope scope) {
    List<Long2ObjectMap<long[]>> selected = new ArrayList<>();
    for (long filterValue : scope.filterValues()) {
      Int2ObjectMap<Long2ObjectMap<long[]>> slices = slicesByFilterValue.get(filterValue);
      if (slices != null) {
        for (Int2ObjectMap.Entry<Long2ObjectMap<long[]>> slice : slices.int2ObjectEntrySet()) {
          if (slice.getIntKey() >= scope.startSlice() && slice.getIntKey() < scope.endSlice()) {
            selected.add(slice.getValue());
          }
        }
      }
    }
    return selected;
  }

  private Long2ObjectMap<long[]> getGroups(long filterValue, int slice) {
    return slicesByFilterValue
        .computeIfAbsent(filterValue, (long _) -> new Int2ObjectOpenHashMap<>(1))
        .computeIfAbsent(slice, (int _) -> new Long2ObjectOpenHashMap<>(2));
  }

  private static void addTotals(
      Long2ObjectMap<long[]> groups, long group, long count, long weightGrams, long auditCode) {
    long[] totals = groups.computeIfAbsent(group, (long _) -> new long[3]);
    totals[COUNT] += count;
    totals[WEIGHT] += weightGrams;
    totals[AUDIT] += auditCode;
    if ((totals[COUNT] | totals[WEIGHT] | totals[AUDIT]) == 0) {
      groups.remove(group);
    }
  }

  private static void visitGroups(
      Long2ObjectMap<long[]> groups, long lastGroup, GroupConsumer consumer) {
    for (Long2ObjectMap.Entry<long[]> entry : Long2ObjectMaps.fastIterable(groups)) {
      if (entry.getLongKey() <= lastGroup) {
        long[] totals = entry.getValue();
        consumer.acceptGroup(entry.getLongKey(), totals[COUNT], totals[WEIGHT], totals[AUDIT]);
      }
    }
  }
}
