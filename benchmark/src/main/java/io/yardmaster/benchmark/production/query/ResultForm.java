package io.yardmaster.benchmark.production.query;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** What a query makes of the totals of its groups. */
public sealed interface ResultForm {
  Comparator<ResultRow> GROUP_ORDER = Comparator.comparingLong(ResultRow::group);

  /** Returns the expected answer, given the totals of all non-empty groups in any order. */
  List<ResultRow> computeRows(List<ResultRow> groups);

  /** Returns whether every group counts in some row of the answer. */
  default boolean coversAllGroups() {
    return false;
  }

  /** Returns the group of the answer's row in which {@code group} counts. */
  default long getResultGroup(long group) {
    return group;
  }

  /** Returns a bound above which no group affects whether {@code answer} is correct. */
  default long findLastRelevantGroup(List<ResultRow> answer) {
    return Long.MAX_VALUE;
  }

  /** One row for each group. */
  record AllGroups() implements ResultForm {
    @Override
    public List<ResultRow> computeRows(List<ResultRow> groups) {
      return groups.stream().sorted(GROUP_ORDER).toList();
    }

    @Override
    public boolean coversAllGroups() {
      return true;
    }
  }

  /** The {@code limit} groups with the highest {@code score}; ties are ordered by group. */
  record TopGroups(ToLongFunction<ResultRow> score, int limit) implements ResultForm {
    @Override
    public List<ResultRow> computeRows(List<ResultRow> groups) {
      return groups.stream()
          .collect(
              Comparators.least(
                  limit, Comparator.comparingLong(score).reversed().thenComparing(GROUP_ORDER)));
    }
  }

  /** A page of table rows, each of which is a group. Descending pages have negated groups. */
  record Page(boolean isDescending, int offset, int limit) implements ResultForm {
    @Override
    public List<ResultRow> computeRows(List<ResultRow> groups) {
      return groups.stream().sorted(GROUP_ORDER).skip(offset).limit(limit).toList();
    }

    @Override
    public long findLastRelevantGroup(List<ResultRow> answer) {
      return answer.size() == limit ? answer.getLast().group() : Long.MAX_VALUE;
    }
  }

  /**
   * The groups of the {@code limit} values of {@code series}, the last dimension, with the most
   * rows.
   */
  record TopSeries(Dimension series, int limit) implements ResultForm {
    @Override
    public List<ResultRow> computeRows(List<ResultRow> groups) {
      Map<Long, Long> counts = new HashMap<>();
      groups.forEach(row -> counts.merge(series.extractValue(row.group()), row.count(), Long::sum));
      Set<Long> selected =
          counts.entrySet().stream()
              .sorted(
                  Map.Entry.<Long, Long>comparingByValue()
                      .reversed()
                      .thenComparing(Map.Entry.comparingByKey()))
              .limit(limit)
              .map(Map.Entry::getKey)
              .collect(Collectors.toSet());
      return groups.stream()
          .filter(row -> selected.contains(series.extractValue(row.group())))
          .sorted(GROUP_ORDER)
          .toList();
    }
  }

  /**
   * Removes the last dimension, {@link #argument}, and adds a statistic of its values to each row.
   */
  sealed interface Statistic extends ResultForm {
    Dimension argument();

    /** {@code groups} differ only in {@link #argument}, and have {@code rowCount} rows in all. */
    double computeStatistic(List<ResultRow> groups, long rowCount);

    @Override
    default List<ResultRow> computeRows(List<ResultRow> groups) {
      Map<Long, List<ResultRow>> partsByGroup = new TreeMap<>();
      groups.forEach(
          row ->
              partsByGroup
                  .computeIfAbsent(getResultGroup(row.group()), _ -> new ArrayList<>())
                  .add(row));
      List<ResultRow> rows = new ArrayList<>();
      partsByGroup.forEach(
          (group, parts) -> {
            ResultRow total = parts.stream().reduce(ResultRow::plus).orElseThrow();
            long statistic = Math.round(100 * computeStatistic(parts, total.count()));
            rows.add(
                new ResultRow(
                    group, total.count(), total.weightGrams(), total.auditCode(), statistic));
          });
      return rows;
    }

    @Override
    default boolean coversAllGroups() {
      return true;
    }

    @Override
    default long getResultGroup(long group) {
      return group >> argument().bitCount;
    }
  }

  /** {@code COUNT(DISTINCT argument)}. */
  record DistinctCount(Dimension argument) implements Statistic {
    @Override
    public double computeStatistic(List<ResultRow> groups, long rowCount) {
      return groups.size();
    }
  }

  /** {@code PERCENTILE(argument, quantile)}, which interpolates between two neighboring rows. */
  record Percentile(Dimension argument, double quantile) implements Statistic {
    @Override
    public double computeStatistic(List<ResultRow> groups, long rowCount) {
      List<ResultRow> sorted = groups.stream().sorted(GROUP_ORDER).toList();
      double position = quantile * (rowCount - 1);
      long lower = findValue(sorted, (long) position);
      return lower + (position % 1) * (findValue(sorted, (long) position + 1) - lower);
    }

    private long findValue(List<ResultRow> sorted, long position) {
      long rowCount = 0;
      for (ResultRow group : sorted) {
        rowCount += group.count();
        if (rowCount > position) {
          return argument.extractValue(group.group());
        }
      }
      return argument.extractValue(sorted.getLast().group());
    }
  }
}
