package io.yardmaster.cluster.ownership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Ordering;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import io.yardmaster.cluster.proto.WorkCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The master's assignments of owners by measured cost, in proportion to {@link OwnerWeights}. A
 * busy table is first assigned to the owners that it has, so a coordinator that joins or returns
 * gets it only by a move. A move replaces one of two owners, or exchanges their order, and so
 * leaves one that has the cache entries. Confined to one thread. See journal/query-owners.md.
 */
public final class OwnerBalancer {
  private static final double AVERAGING_SECONDS = 10;

  /** A key with less work is forgotten. */
  private static final double MIN_TRACKED_CORES = 1e-5;

  /** A table with less work keeps the owners of its hash. */
  private static final double MIN_ASSIGNED_CORES = 0.02;

  private static final int MAX_ASSIGNMENT_COUNT = 512;

  /** The master's own work for each coordinator beyond two, in relation to an owner's mean work. */
  private static final double MASTER_SHARE_PER_COORDINATOR = 0.2;

  /** Stands for the weight 0 in divisions. */
  private static final double MIN_SHARE = 0.001;

  // A coordinator is overloaded if it exceeds the mean by both of these, in consecutive rounds.
  private static final double MIN_EXCESS_CORES = 0.1;
  private static final double MIN_EXCESS_SHARE = 0.15;
  private static final int MIN_OVERLOADED_ROUND_COUNT = 3;

  /** A move must relieve the coordinator by this part of the mean. */
  private static final double MIN_MOVED_SHARE = 0.01;

  /** A table whose queries take more than this part of the mean moves only in query groups. */
  private static final double MAX_MOVED_QUERY_SHARE = 0.5;

  /** A new owner builds its entries in this time, after which the other one may be replaced. */
  private static final Duration MOVE_INTERVAL = Duration.ofSeconds(15);

  /**
   * A table that makes each of its owners slow in turn would otherwise keep losing its key index.
   */
  private static final Duration SLOW_TABLE_MOVE_INTERVAL = Duration.ofMinutes(1);

  private static final int MAX_MOVES_FROM_SLOW_OWNER = 3;

  private record Move(WorkKey key, List<String> owners, double[] cores, double sumOfSquares) {}

  private final Map<WorkKey, Double> coresByKey = new TreeMap<>();
  private final Map<WorkKey, List<String>> assignments = new TreeMap<>();
  private OwnerRanking ranking = new OwnerRanking(assignments, Set.of());
  private final Map<WorkKey, Long> nextMoveNanosByKey = new HashMap<>();
  private final OwnerWeights weights = new OwnerWeights();
  private OwnerPlan plan = OwnerPlan.getDefaultInstance();
  private Map<String, Double> coresByAddress = Map.of();

  /** The weights of the round's eligible coordinators, scaled to a mean of 1. */
  private double[] shares = {};

  private long lastRoundNanos;

  /** Has each address once for each consecutive round in which it has been overloaded. */
  private final Multiset<String> overloadedRounds = HashMultiset.create();

  public OwnerBalancer(long nowNanos) {
    lastRoundNanos = nowNanos;
  }

  /** Continues with the assignments of an earlier master. */
  public void adoptPlan(OwnerPlan previous) {
    assignments.putAll(OwnerRanking.decodePlan(previous).assignments());
    plan = ranking.encodePlan();
  }

  public OwnerPlan getPlan() {
    return plan;
  }

  /** Returns the work of a coordinator after the last round. */
  public double getCores(String address) {
    return coresByAddress.getOrDefault(address, 0.0);
  }

  /** Returns the {@link OwnerWeights} below 1, by RPC address. */
  public Map<String, Double> getReducedWeights() {
    return weights.getReducedWeights();
  }

  public void recordCosts(List<WorkCost> costs) {
    for (WorkCost cost : costs) {
      coresByKey.merge(
          new WorkKey(cost.getTableId(), cost.getQueryGroup()),
          cost.getCpuNanos() / 1e9 / AVERAGING_SECONDS,
          Double::sum);
    }
  }

  /**
   * Updates the plan, and returns the keys that it has moved. Call it about once a second.
   *
   * @param liveCoordinators those that serve, of which there is at least one
   */
  public List<WorkKey> runRound(
      List<CoordinatorStatus> liveCoordinators, String masterAddress, long nowNanos) {
    double decay = Math.exp((lastRoundNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
    lastRoundNanos = nowNanos;
    coresByKey.replaceAll((_, cores) -> cores * decay);
    coresByKey.values().removeIf(cores -> cores < MIN_TRACKED_CORES);
    nextMoveNanosByKey.values().removeIf(nanos -> nowNanos - nanos > 0);

    List<String> addresses = OwnerRanking.listEligibleAddresses(liveCoordinators);
    Collection<TableWork> tables = groupByTable();
    List<TableWork> busyTables =
        tables.stream().filter(table -> table.sumCores() >= MIN_ASSIGNED_CORES).toList();
    double totalCores = tables.stream().mapToDouble(TableWork::sumCores).sum();
    weights.updateWeights(
        liveCoordinators,
        masterAddress,
        /* hasWork= */ totalCores / addresses.size() >= MIN_EXCESS_CORES);
    ranking = ranking.withWeights(weights.getReducedWeights());
    assignCurrentOwners(busyTables, addresses);
    double[] cores = new double[addresses.size()];
    tables.forEach(table -> addCores(cores, table.divideCores(ranking, addresses), 1));
    if (addresses.contains(masterAddress) && !isSlow(masterAddress)) {
      cores[addresses.indexOf(masterAddress)] +=
          MASTER_SHARE_PER_COORDINATOR * Math.max(1, addresses.size() - 2) * computeMean(cores);
    }
    shares =
        addresses.stream()
            .mapToDouble(address -> Math.max(MIN_SHARE, weights.getWeight(address)))
            .toArray();
    double meanWeight = computeMean(shares);
    Arrays.setAll(shares, index -> shares[index] / meanWeight);
    List<String> overloadedAddresses =
        addresses.stream()
            .filter(address -> isOverloaded(cores, addresses.indexOf(address)))
            .toList();
    overloadedRounds.retainAll(overloadedAddresses);
    overloadedRounds.addAll(overloadedAddresses);
    List<WorkKey> movedKeys = moveKeys(busyTables, addresses, cores);
    coresByAddress = Maps.toMap(addresses, address -> cores[addresses.indexOf(address)]);
    plan = ranking.encodePlan();
    return movedKeys;
  }

  private Collection<TableWork> groupByTable() {
    Map<Long, TableWork> tables = new LinkedHashMap<>();
    coresByKey.forEach(
        (key, cores) ->
            tables
                .computeIfAbsent(
                    key.tableId(),
                    id -> new TableWork(id, new TreeMap<>(Map.of(WorkKey.ofTable(id), 0.0))))
                .coresByKey()
                .put(key, cores));
    return tables.values();
  }

  /** Also replaces the owners that are no longer eligible, and ends the least busy assignments. */
  private void assignCurrentOwners(List<TableWork> busyTables, List<String> addresses) {
    busyTables.forEach(
        table -> assignments.putIfAbsent(WorkKey.ofTable(table.tableId()), List.of()));
    for (WorkKey key : List.copyOf(assignments.keySet())) {
      assignments.put(key, ranking.rankOwners(key, addresses, OwnerRanking.QUERY_OWNER_COUNT));
    }
    if (assignments.size() > MAX_ASSIGNMENT_COUNT) {
      Ordering.<Double>natural()
          .onResultOf((WorkKey key) -> coresByKey.getOrDefault(key, 0.0))
          .leastOf(assignments.keySet(), assignments.size() - MAX_ASSIGNMENT_COUNT)
          .forEach(assignments::remove);
    }
  }

  /**
   * Makes one move from each overloaded coordinator, or a few from a slow one, and updates {@code
   * cores}.
   */
  private List<WorkKey> moveKeys(List<TableWork> tables, List<String> addresses, double[] cores) {
    List<WorkKey> movedKeys = new ArrayList<>();
    for (int source = 0; source < cores.length; source++) {
      if (overloadedRounds.count(addresses.get(source)) < MIN_OVERLOADED_ROUND_COUNT) {
        continue;
      }
      boolean isSlow = isSlow(addresses.get(source));
      int maxMoveCount = isSlow ? MAX_MOVES_FROM_SLOW_OWNER : 1;
      for (int count = 0; count < maxMoveCount && isOverloaded(cores, source); count++) {
        Move move = findBestMove(tables, addresses, cores, source);
        if (move == null) {
          break;
        }
        assignments.put(move.key(), move.owners());
        Duration interval =
            isSlow && move.key().isTable() ? SLOW_TABLE_MOVE_INTERVAL : MOVE_INTERVAL;
        nextMoveNanosByKey.put(move.key(), lastRoundNanos + interval.toNanos());
        System.arraycopy(move.cores(), 0, cores, 0, cores.length);
        movedKeys.add(move.key());
      }
    }
    return movedKeys;
  }

  private @Nullable Move findBestMove(
      List<TableWork> tables, List<String> addresses, double[] cores, int source) {
    double mean = computeMean(cores);
    double minMovedCores = MIN_MOVED_SHARE * mean;
    // An equal exchange of two coordinators' loads would be undone by the next noise.
    double maxSumOfSquares = sumSquares(cores) - minMovedCores * minMovedCores;
    double maxQueryCores =
        isSlow(addresses.get(source)) ? Double.MAX_VALUE : MAX_MOVED_QUERY_SHARE * mean;
    Move best = null;
    for (TableWork table : tables) {
      double[] otherCores = cores.clone();
      addCores(otherCores, table.divideCores(ranking, addresses), -1);
      for (WorkKey key : table.coresByKey().keySet()) {
        for (List<String> owners : listAlternatives(key, addresses, addresses.get(source))) {
          Move move = evaluateMove(table, key, owners, addresses, otherCores);
          if (move.cores()[source] <= cores[source] - minMovedCores
              && move.sumOfSquares() < (best == null ? maxSumOfSquares : best.sumOfSquares())
              && !overloadsTarget(cores, move.cores(), source)
              && !(key.isTable() && table.sumQueryCores() > maxQueryCores)) {
            best = move;
          }
        }
      }
    }
    return best;
  }

  /** Returns the owners that {@code key} could have with less work on {@code source}. */
  private List<List<String>> listAlternatives(WorkKey key, List<String> addresses, String source) {
    List<String> owners = ranking.rankOwners(key, addresses, OwnerRanking.QUERY_OWNER_COUNT);
    if (!owners.contains(source)
        || nextMoveNanosByKey.containsKey(key)
        || (!assignments.containsKey(key)
            && nextMoveNanosByKey.containsKey(WorkKey.ofTable(key.tableId())))) {
      return List.of();
    }
    String remaining = owners.get(1 - owners.indexOf(source));
    List<List<String>> alternatives = new ArrayList<>();
    for (String target : addresses) {
      // Two coordinators can only exchange their order.
      if (!target.equals(remaining) && (!isSlow(target) || addresses.size() == 2)) {
        alternatives.add(List.of(remaining, target));
        if (key.isTable()) {
          alternatives.add(List.of(target, remaining));
        }
      }
    }
    return alternatives;
  }

  private Move evaluateMove(
      TableWork table,
      WorkKey key,
      List<String> owners,
      List<String> addresses,
      double[] otherCores) {
    List<String> previous = assignments.put(key, owners);
    double[] cores = table.divideCores(ranking, addresses);
    assignments.compute(key, (_, _) -> previous);
    addCores(cores, otherCores, 1);
    return new Move(key, owners, cores, sumSquares(cores));
  }

  /** A move costs builds, so it is not worth shifting most of an excess to another coordinator. */
  private boolean overloadsTarget(double[] before, double[] after, int source) {
    double maxCores = before[source] / shares[source] - MIN_EXCESS_SHARE / 2 * computeMean(before);
    return IntStream.range(0, after.length)
        .anyMatch(
            index ->
                after[index] > before[index] + 1e-9 && after[index] / shares[index] > maxCores);
  }

  private boolean isOverloaded(double[] cores, int index) {
    double targetCores = shares[index] * computeMean(cores);
    return cores[index] - targetCores
        > Math.max(MIN_EXCESS_CORES * Math.min(1, shares[index]), MIN_EXCESS_SHARE * targetCores);
  }

  private boolean isSlow(String address) {
    return ranking.avoidedAddresses().contains(address);
  }

  private static void addCores(double[] sums, double[] cores, int sign) {
    Arrays.setAll(sums, index -> sums[index] + sign * cores[index]);
  }

  private static double computeMean(double[] cores) {
    return Arrays.stream(cores).sum() / cores.length;
  }

  /** It is least if {@code cores} are in proportion to the shares. */
  private double sumSquares(double[] cores) {
    return IntStream.range(0, cores.length)
        .mapToDouble(index -> cores[index] * cores[index] / shares[index])
        .sum();
  }
}
