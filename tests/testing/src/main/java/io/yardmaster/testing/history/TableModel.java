package io.yardmaster.testing.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * The contents of a table after the transactions that are known to be visible, aggregated per query
 * shape so that evaluating a query reads no rows.
 */
final class TableModel {
  private record Cell(QueryShape shape, int filterValue, int age) {
    @Override
    public int hashCode() {
      // The generated hash multiplies by 31, which collides heavily for dense small integers.
      return HashCommon.mix(filterValue * 8191 + age) + shape.hashCode();
    }
  }

  private static final List<QueryShape> SHAPES = List.of(QueryShape.values());

  private final Map<Cell, Digest> digests = new HashMap<>();
  private final Map<Cell, Int2LongOpenHashMap> rankingWeights = new HashMap<>();

  void applyTransaction(Transaction transaction) {
    transaction.forEachChange(this::applyChange);
  }

  private void applyChange(Row row, int sign) {
    for (QueryShape shape : SHAPES) {
      if (row.age() < shape.getDayLimit()) {
        int filterValue = shape.getFilter().getValue(row);
        if (shape == QueryShape.TOP_CUSTOMERS_OF_HUB) {
          int key = shape.getGrouping().getValue(row);
          rankingWeights
              .computeIfAbsent(
                  new Cell(shape, filterValue, row.age()), _ -> new Int2LongOpenHashMap(2))
              .addTo(key, sign * row.weightGrams());
          filterValue = combineWithGroup(filterValue, key);
        }
        digests.merge(
            new Cell(shape, filterValue, row.age()),
            Digest.ofRow(shape.getGrouping(), row, sign),
            Digest::plus);
      }
    }
  }

  /** Evaluates {@code query}; a top-N query is evaluated for the groups in {@code ranking} only. */
  Digest computeDigest(Query query, List<RankedGroup> ranking) {
    Digest sum = Digest.EMPTY;
    for (Cell cell : listCells(query)) {
      if (query.shape() == QueryShape.TOP_CUSTOMERS_OF_HUB) {
        for (RankedGroup group : ranking) {
          Cell groupCell =
              new Cell(cell.shape(), combineWithGroup(cell.filterValue(), group.key()), cell.age());
          sum = sum.plus(digests.getOrDefault(groupCell, Digest.EMPTY));
        }
      } else {
        sum = sum.plus(digests.getOrDefault(cell, Digest.EMPTY));
      }
    }
    return sum;
  }

  /**
   * Returns the answer to a top-N query on this state plus {@code seenTransactions}. An upsert in
   * {@code optionalTransactions} may have lowered a group out of the ranking, so these count for
   * the groups whose weight they lower.
   */
  List<RankedGroup> computeRanking(
      Query query, List<Transaction> seenTransactions, List<Transaction> optionalTransactions) {
    Int2LongOpenHashMap weights = new Int2LongOpenHashMap();
    for (Cell cell : listCells(query)) {
      Int2LongOpenHashMap cellWeights = rankingWeights.get(cell);
      if (cellWeights != null) {
        cellWeights
            .int2LongEntrySet()
            .fastForEach(entry -> weights.addTo(entry.getIntKey(), entry.getLongValue()));
      }
    }
    for (Transaction transaction : seenTransactions) {
      computeWeightChanges(query, transaction).forEach(weights::addTo);
    }
    for (Transaction transaction : optionalTransactions) {
      Map<Integer, Long> decreases = computeWeightChanges(query, transaction);
      decreases.values().removeIf(change -> change >= 0);
      decreases.keySet().retainAll(weights.keySet());
      decreases.forEach(weights::addTo);
    }
    TreeSet<RankedGroup> ranking = new TreeSet<>();
    for (Int2LongMap.Entry entry : weights.int2LongEntrySet()) {
      ranking.add(new RankedGroup(entry.getIntKey(), entry.getLongValue()));
      if (ranking.size() > QueryShape.TOP_GROUP_COUNT) {
        ranking.removeLast();
      }
    }
    return List.copyOf(ranking);
  }

  private static Map<Integer, Long> computeWeightChanges(Query query, Transaction transaction) {
    Map<Integer, Long> changes = new HashMap<>();
    transaction.forEachChange(
        (row, sign) -> {
          if (query.selectsRow(row)) {
            changes.merge(
                query.shape().getGrouping().getValue(row), sign * row.weightGrams(), Long::sum);
          }
        });
    return changes;
  }

  private static List<Cell> listCells(Query query) {
    List<Cell> cells = new ArrayList<>();
    for (int filterValue : query.filterValues()) {
      for (int age = query.minAge(); age <= query.maxAge(); age++) {
        cells.add(new Cell(query.shape(), filterValue, age));
      }
    }
    return cells;
  }

  private static int combineWithGroup(int filterValue, int groupKey) {
    return filterValue << 12 | groupKey;
  }
}
