package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The event times of today's rows, by status and hub. */
final class OldestEventIndex implements RankingIndex {
  private final Int2ObjectMap<LongMultiset> cells = new Int2ObjectOpenHashMap<>();

  @Override
  public void applyChange(Row row, int sign) {
    if (row.age() < TODAY_AGE_LIMIT) {
      getSeconds(row.age(), row.status(), row.hub()).applyChange(row.second(), sign);
    }
  }

  @Override
  public List<RankedGroup> computeRanking(
      QueryRecord record, RowChanges seenChanges, List<RowChanges> optionalChanges) {
    int status = record.query().filterValues().getFirst();
    List<RankedGroup> ranking = new ArrayList<>();
    seenChanges.forEach(this::applyChange);
    for (int hub = 0; hub < Row.HUB_LIMIT; hub++) {
      for (long second : getSeconds(record.query().minAge(), status, hub).listSmallest(1)) {
        ranking.add(new RankedGroup(hub, second));
      }
    }
    seenChanges.forEach((row, sign) -> applyChange(row, -sign));
    Collections.sort(ranking);
    return ranking;
  }

  private LongMultiset getSeconds(int age, int status, int hub) {
    return cells.computeIfAbsent(
        (status * Row.HUB_LIMIT + hub) * TODAY_AGE_LIMIT + age, _ -> new LongMultiset());
  }
}
