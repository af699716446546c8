package io.yardmaster.testing.history;

import com.google.common.collect.Comparators;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The weight of each customer, by partition and hub. */
final class TopCustomersIndex implements RankingIndex {
  private final Int2ObjectMap<Int2LongOpenHashMap> cells = new Int2ObjectOpenHashMap<>();

  @Override
  public void applyChange(Row row, int sign) {
    getWeights(row.age(), row.hub()).addTo(row.customer(), sign * row.weightGrams());
  }

  @Override
  public List<RankedGroup> computeRanking(
      QueryRecord record, RowChanges seenChanges, List<RowChanges> optionalChanges) {
    Query query = record.query();
    long[] weights = new long[Row.CUSTOMER_LIMIT];
    for (int age = query.minAge(); age <= query.maxAge(); age++) {
      getWeights(age, query.filterValues().getFirst())
          .int2LongEntrySet()
          .fastForEach(entry -> weights[entry.getIntKey()] += entry.getLongValue());
    }
    seenChanges.forEach((row, sign) -> weights[row.customer()] += sign * row.weightGrams());
    for (RowChanges changes : optionalChanges) {
      Int2LongOpenHashMap differences = new Int2LongOpenHashMap();
      changes.forEach((row, sign) -> differences.addTo(row.customer(), sign * row.weightGrams()));
      differences.forEach((customer, difference) -> weights[customer] += Math.min(0, difference));
    }
    return IntStream.range(0, weights.length)
        .filter(customer -> weights[customer] > 0)
        .mapToObj(customer -> new RankedGroup(customer, weights[customer]))
        .collect(
            Comparators.least(QueryShape.TOP_GROUP_COUNT, Comparator.<RankedGroup>naturalOrder()));
  }

  private Int2LongOpenHashMap getWeights(int age, int hub) {
    return cells.computeIfAbsent(age * Row.HUB_LIMIT + hub, _ -> new Int2LongOpenHashMap(2));
  }
}
