package io.yardmaster.cluster.ownership;

import java.util.List;
import java.util.Map;

/**
 * The measured work of one table, in cores, and how its owners divide it.
 *
 * @param coresByKey has the table's own key, and those of its query groups with work
 */
record TableWork(long tableId, Map<WorkKey, Double> coresByKey) {
  /** Receiving a table's changes and advancing entries, in relation to writing them. */
  private static final double DELTA_COST_PER_WRITE_COST = 0.3;

  double sumCores() {
    return coresByKey.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  double sumQueryCores() {
    return sumCores() - getWriteCores();
  }

  private double getWriteCores() {
    return coresByKey.getOrDefault(WorkKey.ofTable(tableId), 0.0);
  }

  /** Returns the cores that the table takes on each of {@code addresses}. */
  double[] divideCores(OwnerRanking ranking, List<String> addresses) {
    double[] cores = new double[addresses.size()];
    boolean[] hasEntries = new boolean[addresses.size()];
    coresByKey.forEach(
        (key, keyCores) -> {
          List<String> owners =
              ranking.rankOwners(
                  key, addresses, key.isTable() ? 1 : OwnerRanking.QUERY_OWNER_COUNT);
          for (String owner : owners) {
            int index = addresses.indexOf(owner);
            cores[index] += keyCores / owners.size();
            hasEntries[index] |= !key.isTable();
          }
        });
    double writeCores = getWriteCores();
    for (int index = 0; index < cores.length; index++) {
      cores[index] += hasEntries[index] ? DELTA_COST_PER_WRITE_COST * writeCores : 0;
    }
    return cores;
  }
}
