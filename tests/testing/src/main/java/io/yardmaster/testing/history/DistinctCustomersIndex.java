package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The customers that have rows, by partition and hub. */
final class DistinctCustomersIndex implements RankingIndex {
  private record Cell(Int2IntOpenHashMap rowCounts, BitSet customers) {}

  private final Int2ObjectMap<Cell> cells = new Int2ObjectOpenHashMap<>();

  @Override
  public void applyChange(Row row, int sign) {
    Cell cell = getCell(row.age(), row.hub());
    int rowCount = cell.rowCounts().addTo(row.customer(), sign) + sign;
    cell.customers().set(row.customer(), rowCount > 0);
  }

  @Override
  public List<RankedGroup> computeRanking(
      QueryRecord record, RowChanges seenChanges, List<RowChanges> optionalChanges) {
    seenChanges.forEach(this::applyChange);
    List<RankedGroup> ranking =
        IntStream.range(0, Row.HUB_LIMIT)
            .mapToObj(hub -> new RankedGroup(hub, countCustomers(record.query(), hub)))
            .filter(group -> group.score() > 0)
            .sorted()
            .toList();
    seenChanges.forEach((row, sign) -> applyChange(row, -sign));
    return ranking;
  }

  private int countCustomers(Query query, int hub) {
    BitSet customers = new BitSet();
    for (int age = query.minAge(); age <= query.maxAge(); age++) {
      customers.or(getCell(age, hub).customers());
    }
    return customers.cardinality();
  }

  private Cell getCell(int age, int hub) {
    return cells.computeIfAbsent(
        age * Row.HUB_LIMIT + hub, _ -> new Cell(new Int2IntOpenHashMap(2), new BitSet()));
  }
}
