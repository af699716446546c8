package io.yardmaster.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import io.yardmaster.cluster.proto.WorkCost;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OwnerBalancerTest {
  /** At first it is none of {@link #addresses}, which are then all alike. */
  private String master = "master:9010";

  private final List<String> addresses =
      new ArrayList<>(IntStream.range(0, 6).mapToObj("c%d:9010"::formatted).toList());
  private final Map<WorkKey, Double> coresByKey = new TreeMap<>();
  private final Map<String, Long> delayMillisByAddress = new HashMap<>();
  private final Random random = new Random(1);
  private OwnerBalancer balancer = new OwnerBalancer(0);
  private long nowNanos;

  @Test
  void evensOutZipfTablesAndThenIgnoresNoise() {
    addZipfTables();
    runRounds(2);
    double hashedRatio = computeMaxToMeanRatio();

    runRounds(90);

    assertThat(hashedRatio).isGreaterThan(1.4);
    assertThat(computeMaxToMeanRatio()).isLessThan(1.2);
    assertThat(runRounds(600)).as("moves in ten minutes").isLessThan(5);
  }

  @Test
  void dividesThePanelsOfOneTableAmongAllCoordinators() {
    coresByKey.put(WorkKey.ofTable(1), 0.3);
    IntStream.range(0, 21).forEach(shape -> coresByKey.put(WorkKey.ofQuery(1, shape), 0.4));

    runRounds(60);

    assertThat(computeMaxToMeanRatio()).isLessThan(1.2);
  }

  @Test
  void givesTheMasterLessThanTheMean() {
    LongStream.range(1, 200).forEach(tableId -> coresByKey.put(WorkKey.ofTable(tableId), 0.05));
    addresses.subList(3, 6).clear();
    master = addresses.getFirst();

    runRounds(90);

    assertThat(
            coresByKey.keySet().stream().filter(key -> listOwners(key).getFirst().equals(master)))
        .hasSizeLessThan(199 / 3);
  }

  @Test
  void masterOfSixOwnsNothingAlsoWhileOneIsDown() {
    addZipfTables();
    LongStream.range(100, 200).forEach(tableId -> coresByKey.put(WorkKey.ofTable(tableId), 0.001));
    master = addresses.getFirst();

    runRounds(30);
    assertThat(balancer.getCores(master)).isZero();
    addresses.removeLast();
    runRounds(30);

    assertThat(coresByKey.keySet()).noneMatch(key -> listOwners(key).contains(master));
  }

  @Test
  void newMasterOfSixLosesItsBusyTablesOneOwnerAtATime() {
    addZipfTables();
    runRounds(90);
    OwnerPlan plan = balancer.getPlan();
    master = addresses.getFirst();
    balancer = new OwnerBalancer(nowNanos);
    balancer.adoptPlan(plan);

    for (int round = 0; round < 30; round++) {
      Map<WorkKey, List<String>> before = Maps.toMap(coresByKey.keySet(), this::listOwners);
      runRounds(1);
      before.forEach((key, owners) -> assertThat(listOwners(key)).containsAnyElementsOf(owners));
    }

    assertThat(balancer.getCores(master)).isLessThan(0.05);
  }

  @Test
  void givesBusyTablesToANewCoordinatorOneOwnerAtATime() {
    addZipfTables();
    addresses.removeLast();
    runRounds(90);
    addresses.add("c5:9010");

    for (int round = 0; round < 60; round++) {
      Map<WorkKey, List<String>> before = Maps.toMap(coresByKey.keySet(), this::listOwners);
      int moveCount = runRounds(1);
      assertThat(moveCount).isLessThan(addresses.size());
      before.forEach((key, owners) -> assertThat(listOwners(key)).containsAnyElementsOf(owners));
    }

    assertThat(computeMaxToMeanRatio()).isLessThan(1.2);
  }

  @Test
  void promotesTheSecondOwnerOfADeadCoordinatorAndKeepsThatAfterItsReturn() {
    addZipfTables();
    runRounds(90);
    WorkKey key = WorkKey.ofTable(1);
    List<String> owners = listOwners(key);

    addresses.remove(owners.getFirst());
    assertThat(listOwners(key)).first().isEqualTo(owners.getLast());
    runRounds(1);
    addresses.add(owners.getFirst());

    assertThat(listOwners(key)).doesNotContain(owners.getFirst());
  }

  @Test
  void newMasterKeepsThePlan() {
    addZipfTables();
    runRounds(90);
    var plan = balancer.getPlan();

    balancer = new OwnerBalancer(nowNanos);
    balancer.adoptPlan(plan);

    assertThat(runRounds(30)).isLessThan(3);
  }

  @Test
  void slowCoordinatorLosesItsWorkWithinSecondsAndRegainsItLater() {
    addZipfTables();
    runRounds(90);
    String slowAddress = addresses.getLast();
    double equalCores = balancer.getCores(slowAddress);

    delayMillisByAddress.put(slowAddress, 20L);
    runRounds(8);
    assertThat(balancer.getCores(slowAddress)).isLessThan(equalCores / 2);
    runRounds(60);
    assertThat(runRounds(120)).as("moves while it stays slow").isLessThan(5);

    delayMillisByAddress.clear();
    runRounds(120);
    assertThat(balancer.getReducedWeights()).containsOnlyKeys(master);
    assertThat(balancer.getCores(slowAddress)).isGreaterThan(equalCores / 2);
  }

  @Test
  void keepsTheWeightsThroughShortDelays() {
    addZipfTables();
    runRounds(90);

    for (int repetition = 0; repetition < 10; repetition++) {
      delayMillisByAddress.put(addresses.getLast(), 200L);
      runRounds(2);
      assertThat(balancer.getReducedWeights()).containsOnlyKeys(master);
      delayMillisByAddress.clear();
      runRounds(1);
    }
  }

  @Test
  void keepsTheWeightsWhileAllAreSaturated() {
    addZipfTables();
    runRounds(90);
    addresses.forEach(address -> delayMillisByAddress.put(address, 40L));
    delayMillisByAddress.put(addresses.getLast(), 200L);

    runRounds(10);

    assertThat(balancer.getReducedWeights()).containsOnlyKeys(master);
  }

  @Test
  void keepsTheWeightsOfAnIdleCluster() {
    coresByKey.put(WorkKey.ofTable(1), 0.05);
    delayMillisByAddress.put(addresses.getLast(), 200L);

    runRounds(30);

    assertThat(balancer.getReducedWeights()).containsOnlyKeys(master);
  }

  /** The hottest of 40 tables has an eighth of the work. */
  private void addZipfTables() {
    for (long tableId = 1; tableId <= 40; tableId++) {
      double cores = 3.0 / (tableId + 2);
      coresByKey.put(WorkKey.ofTable(tableId), cores);
      for (int shape = 0; shape < 8; shape++) {
        coresByKey.put(WorkKey.ofQuery(tableId, shape), cores / 16);
      }
    }
  }

  /** Each second's cost varies by half. Returns the number of moves. */
  @CanIgnoreReturnValue
  private int runRounds(int roundCount) {
    int moveCount = 0;
    for (int round = 0; round < roundCount; round++) {
      coresByKey.forEach(
          (key, cores) ->
              balancer.recordCosts(
                  List.of(
                      WorkCost.newBuilder()
                          .setTableId(key.tableId())
                          .setQueryGroup(key.queryGroup())
                          .setCpuNanos((long) (cores * 1e9 * random.nextDouble(0.5, 1.5)))
                          .build())));
      nowNanos += 1_000_000_000;
      List<CoordinatorStatus> coordinators =
          Lists.transform(
              addresses,
              address ->
                  CoordinatorStatus.newBuilder()
                      .setRpcAddress(address)
                      .setSchedulingDelayNanos(
                          1_000_000 * delayMillisByAddress.getOrDefault(address, 1L))
                      .build());
      moveCount += balancer.runRound(coordinators, master, nowNanos).size();
    }
    return moveCount;
  }

  private List<String> listOwners(WorkKey key) {
    return OwnerRanking.decodePlan(balancer.getPlan())
        .withWeights(balancer.getReducedWeights())
        .rankOwners(key, addresses, OwnerRanking.QUERY_OWNER_COUNT);
  }

  private double computeMaxToMeanRatio() {
    DoubleSummaryStatistics cores =
        addresses.stream().mapToDouble(balancer::getCores).summaryStatistics();
    return cores.getMax() / cores.getAverage();
  }
}
