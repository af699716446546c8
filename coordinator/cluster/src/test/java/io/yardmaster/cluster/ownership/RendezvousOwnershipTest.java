package io.yardmaster.cluster.ownership;

import static java.util.Objects.requireNonNullElse;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OwnerPlan;
import io.yardmaster.common.EventLoop;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RendezvousOwnershipTest {
  private static final long TABLE_ID = 7;
  private static final long MAX_GROUP_BYTES = 1 << 20;

  /** The first two have equal hash codes. */
  private final List<String> addresses =
      new ArrayList<>(List.of("Aa:9010", "BB:9010", "c:9010", "d:9010", "e:9010", "f:9010"));

  private final Set<String> unhealthyAddresses = new HashSet<>();
  private final OwnerExchange exchange = new OwnerExchange();
  private long nowNanos;

  @Test
  void choosesSameOwnersAsFeatureLevel3OnEveryCoordinator() {
    for (String ownAddress : addresses) {
      Ownership ownership = createOwnership(ownAddress);
      for (long tableId = 1; tableId <= 500; tableId++) {
        String owner = computeLevel3Owner(tableId);
        String expectedPeer = owner.equals(ownAddress) ? null : owner;

        assertThat(ownership.routeLoad(tableId, 1_000, MAX_GROUP_BYTES)).isEqualTo(expectedPeer);
        assertThat(ownership.findDeltaOwner(tableId, tableId + 1)).isEqualTo(expectedPeer);
      }
    }
  }

  @Test
  void slowOwnerOfABusyTableKeepsOnlyItsDeltasAndThatOfAQuietOneNothing() {
    List<String> owners = createOwnership("c:9010").listQueryOwners(WorkKey.ofTable(TABLE_ID));
    exchange.updatePlan(
        ClusterStatus.newBuilder()
            .setOwnerPlan(
                OwnerPlan.newBuilder()
                    .addAssignments(
                        OwnerPlan.Assignment.newBuilder()
                            .setTableId(TABLE_ID)
                            .addAllAddresses(owners)))
            .putOwnerWeights(owners.getFirst(), 0.4)
            .build());

    for (String ownAddress : addresses) {
      Ownership ownership = createOwnership(ownAddress);
      assertThat(
              requireNonNullElse(ownership.routeLoad(TABLE_ID, 1_000, MAX_GROUP_BYTES), ownAddress))
          .isEqualTo(owners.getLast());
      assertThat(requireNonNullElse(ownership.findDeltaOwner(TABLE_ID, 0), ownAddress))
          .isEqualTo(owners.getFirst());
      assertThat(listDeltaOwners(ownAddress)).containsOnlyOnce(owners.getFirst());
    }
  }

  @Test
  void listsATableAsFormerOnceAllItsQueriesHaveOtherOwners() {
    WorkKey first = WorkKey.ofQuery(TABLE_ID, 1);
    WorkKey second = WorkKey.ofQuery(TABLE_ID, 2);
    String ownAddress = createOwnership("c:9010").listQueryOwners(first).getLast();
    List<String> others = addresses.stream().filter(not(ownAddress::equals)).limit(2).toList();
    Ownership ownership = createOwnership(ownAddress);
    ownership.recordQuery(first, 1);
    nowNanos += 100;
    ownership.recordQuery(second, 1);
    nowNanos += 20;

    assignOwners(Map.of(first, others));
    assertThat(ownership.listFormerTables()).isEmpty();
    assignOwners(Map.of(first, others, second, others));
    assertThat(ownership.listFormerTables()).isEqualTo(Map.of(TABLE_ID, Duration.ofNanos(20)));
  }

  @Test
  void movesOnlyTablesOfRemovedCoordinator() {
    List<String> earlierOwners = listDeltaOwners("c:9010");

    addresses.remove("e:9010");

    List<String> owners = listDeltaOwners("c:9010");
    assertThat(earlierOwners).contains("e:9010");
    assertThat(owners)
        .doesNotContain("e:9010")
        .zipSatisfy(
            earlierOwners, (owner, earlierOwner) -> assertThat(earlierOwner).isIn(owner, "e:9010"));
  }

  @Test
  void dividesCoordinatorsEvenlyAmongOwnersOfTableWithHighByteRate() {
    // Six such loads in the averaging period are 1.5 times the byte rate of one owner.
    long rowBytes = 3 * MAX_GROUP_BYTES;
    Multiset<String> owners = HashMultiset.create();

    for (String ownAddress : addresses) {
      String peer = createOwnership(ownAddress).routeLoad(TABLE_ID, rowBytes, MAX_GROUP_BYTES);
      owners.add(requireNonNullElse(peer, ownAddress));
    }

    assertThat(owners.elementSet())
        .hasSize(2)
        .contains(computeLevel3Owner(TABLE_ID))
        .allMatch(owner -> owners.count(owner) == 3)
        .allMatch(
            owner -> createOwnership(owner).routeLoad(TABLE_ID, rowBytes, MAX_GROUP_BYTES) == null);
  }

  @Test
  void takesLoadsOfUnhealthyOwnerButNotItsKeyIndex() {
    String owner = computeLevel3Owner(TABLE_ID);
    List<String> others = addresses.stream().filter(address -> !address.equals(owner)).toList();
    Ownership ownership = createOwnership(others.getFirst());

    unhealthyAddresses.add(owner);

    assertThat(ownership.routeLoad(TABLE_ID, 1_000, MAX_GROUP_BYTES)).isNull();
    assertThat(ownership.findDeltaOwner(TABLE_ID, 8)).isEqualTo(owner);
    assertThat(ownership.listEntryOwners()).isEqualTo(others.subList(1, others.size()));
  }

  @Test
  void givesBuildPrecedenceToLowerAddress() {
    assertThat(createOwnership("d:9010").hasBuildPrecedence("c:9010")).isTrue();
    assertThat(createOwnership("c:9010").hasBuildPrecedence("d:9010")).isFalse();
  }

  private void assignOwners(Map<WorkKey, List<String>> assignments) {
    exchange.updatePlan(
        ClusterStatus.newBuilder()
            .setOwnerPlan(new OwnerRanking(assignments, Set.of()).encodePlan())
            .build());
  }

  private List<String> listDeltaOwners(String ownAddress) {
    Ownership ownership = createOwnership(ownAddress);
    return LongStream.range(0, 500)
        .mapToObj(tableId -> requireNonNullElse(ownership.findDeltaOwner(tableId, 0), ownAddress))
        .toList();
  }

  /** The computation of release 0.3.0. */
  private String computeLevel3Owner(long tableId) {
    return addresses.stream()
        .max(
            Comparator.comparingLong(
                address ->
                    HashCommon.murmurHash3(HashCommon.murmurHash3(tableId) + address.hashCode())))
        .orElseThrow();
  }

  private Ownership createOwnership(String ownAddress) {
    return new RendezvousOwnership(
        ownAddress,
        () ->
            addresses.stream()
                .map(address -> CoordinatorStatus.newBuilder().setRpcAddress(address).build())
                .toList(),
        address -> !unhealthyAddresses.contains(address),
        Reflection.newProxy(EventLoop.class, (_, _, _) -> nowNanos),
        exchange);
  }
}
