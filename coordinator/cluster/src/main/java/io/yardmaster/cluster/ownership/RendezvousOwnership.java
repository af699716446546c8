package io.yardmaster.cluster.ownership;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.proto.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives work to the first coordinators of the {@link OwnerRanking}, so that when one comes or goes,
 * only its own tables move. This coordinator groups the loads of an owner that has failed a probe.
 */
public final class RendezvousOwnership implements Ownership {
  // What a load costs its owner, which groups it, sends it to the replicas and computes its delta.
  private static final long NANOS_PER_LOAD = 200_000;
  private static final long NANOS_PER_LOADED_BYTE = 10;

  /** The result cache follows the loads for this long after a query. */
  private static final Duration QUERY_HISTORY_DURATION = Duration.ofMinutes(16);

  private static final int MAX_QUERY_HISTORY_SIZE = 10_000;

  private final String ownAddress;
  private final Supplier<List<CoordinatorStatus>> liveCoordinators;
  private final Predicate<String> isPeerHealthy;
  private final EventLoop clock;
  private final OwnerExchange exchange;
  private final Map<WorkKey, Long> queryNanosByKey =
      CacheBuilder.newBuilder().maximumSize(MAX_QUERY_HISTORY_SIZE).<WorkKey, Long>build().asMap();
  private final OwnerCounts ownerCounts =
      new OwnerCounts(Runtime.getRuntime().availableProcessors());

  /** Creates an ownership that gets no assignments from a master. */
  public RendezvousOwnership(
      String ownAddress,
      Supplier<List<CoordinatorStatus>> liveCoordinators,
      Predicate<String> isPeerHealthy,
      EventLoop clock) {
    this(ownAddress, liveCoordinators, isPeerHealthy, clock, new OwnerExchange());
  }

  /** {@code liveCoordinators} includes this one, and is ordered by RPC address. */
  public RendezvousOwnership(
      String ownAddress,
      Supplier<List<CoordinatorStatus>> liveCoordinators,
      Predicate<String> isPeerHealthy,
      EventLoop clock,
      OwnerExchange exchange) {
    this.exchange = exchange;
    this.ownAddress = ownAddress;
    this.liveCoordinators = liveCoordinators;
    this.isPeerHealthy = isPeerHealthy;
    this.clock = clock;
  }

  /**
   * Divides the coordinators evenly among the table's owners, each of which takes itself. Avoided
   * ones are skipped at once, since grouping has no state that a new owner would have to build.
   */
  @Override
  public @Nullable String routeLoad(long tableId, long rowBytes, long maxGroupBytes) {
    WorkKey key = WorkKey.ofTable(tableId);
    exchange.recordWork(key, NANOS_PER_LOAD + NANOS_PER_LOADED_BYTE * rowBytes);
    List<String> addresses = listEligibleOwners();
    int ownerCount =
        ownerCounts.recordLoad(
            tableId, rowBytes, maxGroupBytes, addresses.size(), clock.nanoTime());
    List<String> fastAddresses = new ArrayList<>(addresses);
    fastAddresses.removeAll(exchange.getRanking().avoidedAddresses());
    List<String> owners =
        exchange
            .getRanking()
            .rankOwners(
                key,
                fastAddresses.isEmpty() ? addresses : fastAddresses,
                ownerCount == 1 ? 1 : addresses.size());
    int ownRank = owners.indexOf(ownAddress);
    int callerIndex = ownRank >= 0 ? ownRank : Math.max(0, addresses.indexOf(ownAddress));
    return findHealthyPeer(owners.get(callerIndex % Math.min(ownerCount, owners.size())));
  }

  /** All partitions of a table have its first owner, which has the rows of the grouped loads. */
  @Override
  public @Nullable String findDeltaOwner(long tableId, long partitionId) {
    String owner =
        exchange
            .getRanking()
            .rankOwners(WorkKey.ofTable(tableId), listEligibleOwners(), /* count= */ 1)
            .getFirst();
    return owner.equals(ownAddress) ? null : owner;
  }

  /** An owner that has failed a probe is replaced only if both have, since a third one is cold. */
  @Override
  public List<String> listQueryOwners(WorkKey key) {
    List<String> owners =
        exchange.getRanking().rankOwners(key, listEligibleOwners(), OwnerRanking.QUERY_OWNER_COUNT);
    owners.removeIf(address -> !address.equals(ownAddress) && !isPeerHealthy.test(address));
    return owners.isEmpty() ? List.of(ownAddress) : owners;
  }

  @Override
  public double getWeight(String address) {
    return exchange.getWeight(address);
  }

  @Override
  public void attachDelayMeter(LongSupplier delayNanos) {
    exchange.attachDelayMeter(delayNanos);
  }

  @Override
  public void recordQuery(WorkKey key, long cpuNanos) {
    exchange.recordWork(key, cpuNanos);
    queryNanosByKey.put(key, clock.nanoTime());
  }

  @Override
  public Map<Long, Duration> listFormerTables() {
    long nowNanos = clock.nanoTime();
    long minNanos = nowNanos - QUERY_HISTORY_DURATION.toNanos();
    queryNanosByKey.values().removeIf(nanos -> nanos - minNanos < 0);
    OwnerRanking ranking = exchange.getRanking();
    List<String> addresses = listEligibleOwners();
    Map<Long, Duration> idleTimesByTableId = new HashMap<>();
    Set<Long> ownedTableIds = new HashSet<>();
    for (Map.Entry<WorkKey, Long> query : queryNanosByKey.entrySet()) {
      WorkKey key = query.getKey();
      idleTimesByTableId.merge(
          key.tableId(), Duration.ofNanos(nowNanos - query.getValue()), Comparators::min);
      if (!ownedTableIds.contains(key.tableId())
          && ranking
              .rankOwners(key, addresses, OwnerRanking.QUERY_OWNER_COUNT)
              .contains(ownAddress)) {
        ownedTableIds.add(key.tableId());
      }
    }
    idleTimesByTableId.keySet().removeAll(ownedTableIds);
    return idleTimesByTableId;
  }

  @Override
  public void attachPlanFile(OwnerPlanFile file) {
    exchange.attachFile(file);
  }

  @Override
  public List<String> listEntryOwners() {
    return liveCoordinators.get().stream()
        .map(CoordinatorStatus::getRpcAddress)
        .filter(this::isHealthyPeer)
        .toList();
  }

  @Override
  public boolean hasBuildPrecedence(String peerAddress) {
    return peerAddress.compareTo(ownAddress) < 0;
  }

  @Override
  public Map<Long, String> planJobAssignments(
      Collection<Job> jobs, Collection<String> eligibleAddresses) {
    return JobBalancer.planAssignments(jobs, eligibleAddresses);
  }

  private List<String> listEligibleOwners() {
    return OwnerRanking.listEligibleAddresses(liveCoordinators.get());
  }

  private @Nullable String findHealthyPeer(String address) {
    return isHealthyPeer(address) ? address : null;
  }

  private boolean isHealthyPeer(String address) {
    return !address.equals(ownAddress) && isPeerHealthy.test(address);
  }
}
