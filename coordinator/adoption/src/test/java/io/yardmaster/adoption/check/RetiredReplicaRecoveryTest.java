package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.yardmaster.adoption.check.Finding.Severity;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Recovers one tablet beside a transaction that another partition has published. */
class RetiredReplicaRecoveryTest {
  private static final long TABLE_ID = 10;
  private static final long PARTITION_ID = 20;
  private static final long OTHER_PARTITION_ID = 30;
  private static final long TXN_ID = 500;
  private static final long LISTED_VERSION = 2;
  private static final long MERGED_VERSION = 9;

  /** The replicas are on node_id=1, 2, ..., and the manifest lists the first ones. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # OPERATOR-45
          3, old+staged old+staged old+staged merged merged,        1,  9, AMBIGUOUS_TRANSACTION
          3, old+staged old+staged old+staged merged merged merged, 0,  9, ''
          1, old+staged old+staged merged,                          0,  9, ''
          # OPERATOR-46
          1, old,                                                   1,  2, TOO_FEW_REPLICAS
          3, old old old,                                           2,  2, TOO_FEW_REPLICAS
          3, old old merged+corrupt,                                1,  2, TOO_FEW_REPLICAS
          # OPERATOR-50
          3, merged+quarantined old old,                            1,  2, TOO_FEW_REPLICAS
          3, merged+quarantined merged+quarantined old old,         0,  2, TOO_FEW_REPLICAS
          3, merged+corrupt merged+corrupt old old,                 0,  2, TOO_FEW_REPLICAS
          1, merged+quarantined old,                                0,  2, TOO_FEW_REPLICAS
          3, merged+staged+quarantined merged+staged merged merged, 0,  9, AMBIGUOUS_TRANSACTION
          3, published+quarantined old+staged old+staged old,       0,  3, ''
          3, old+quarantined old old,                               1,  2, ''
          # OPERATOR-47
          3, old merged merged+staged merged+staged,                0, 10, ''
          3, old old old merged+staged merged+staged,               1, 10, ''
          3, old merged merged+staged,                              1,  9, AMBIGUOUS_TRANSACTION
          3, merged merged merged+staged merged+staged,             0,  9, AMBIGUOUS_TRANSACTION
          1, old merged+staged,                                     0, 10, ''
          # No retired replica
          3, merged merged,                                         1,  9, ''
          3, merged+staged merged+staged,                           1, 10, ''
          3, merged+staged old+staged,                              1, 10, ''
          3, merged+staged merged+staged merged,                    1, 10, ''
          3, merged+staged old+staged merged,                       0, 10, ''
          3, old+staged merged merged,                              0,  9, ''
          3, merged+staged merged merged,                           0,  9, ''
          3, old+staged merged,                                     1,  9, AMBIGUOUS_TRANSACTION
          """)
  void recoversTheVersionOrReportsARisk(
      int replicationFactor,
      String replicaStates,
      int unreachedNodeCount,
      long expectedVersion,
      String expectedRisks) {
    List<String> states = Splitter.on(' ').splitToList(replicaStates);
    Set<Long> reachedNodeIds =
        LongStream.rangeClosed(1, states.size()).boxed().collect(Collectors.toSet());
    TargetState listed =
        new TargetState(
            Map.of(
                PARTITION_ID,
                observePartition(PARTITION_ID, replicationFactor, states, reachedNodeIds),
                OTHER_PARTITION_ID,
                observePartition(
                    OTHER_PARTITION_ID, replicationFactor, List.of("published"), reachedNodeIds)),
            List.of(),
            Map.of(),
            Set.of(),
            Set.of());
    List<Finding> findings = new ArrayList<>();

    TargetState target =
        new VersionRecovery(listed, reachedNodeIds, unreachedNodeCount, findings)
            .recoverState(List.of());
    ObservedPartition recovered = requireNonNull(target.partitions().get(PARTITION_ID));
    new VersionCheck(recovered, target, reachedNodeIds, unreachedNodeCount, findings)
        .checkPartition();

    assertThat(recovered.partition().visibleVersion()).isEqualTo(expectedVersion);
    assertThat(
            findings.stream()
                .map(Finding::kind)
                .filter(kind -> kind.getSeverity() != Severity.NOTICE)
                .map(Enum::name)
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedRisks);
  }

  /** Only the first of two tablets has a replica, on node_id=1, with a load after the export. */
  @ParameterizedTest
  @CsvSource({
    // OPERATOR-48
    "1, QUARANTINED, published, DROPPED_PARTITION",
    "1, VOTING, published+corrupt, TOO_FEW_REPLICAS",
    // OPERATOR-49
    "3, VOTING, published, DROPPED_PARTITION"
  })
  void reportsALoadedReplicaOfAPartitionThatBecomesEmpty(
      int replicationFactor, ReplicaState listedState, String state, Finding.Kind expectedKind) {
    List<Tablet> tablets =
        LongStream.rangeClosed(1, 2)
            .mapToObj(
                index ->
                    new Tablet(
                        PARTITION_ID + index,
                        listReplicas(PARTITION_ID + index - 1, replicationFactor, listedState)))
            .toList();
    Set<Long> reachedNodeIds = Set.of(1L, 2L, 3L);
    ObservedPartition observed =
        joinReplicas(
            PARTITION_ID,
            new TabletLayout(0, replicationFactor, tablets),
            Partition.INITIAL_VERSION,
            List.of(createReplica(PARTITION_ID, 1, state)),
            reachedNodeIds);
    TargetState listed =
        new TargetState(Map.of(PARTITION_ID, observed), List.of(), Map.of(), Set.of(), Set.of());
    List<Finding> findings = new ArrayList<>();

    new VersionRecovery(listed, reachedNodeIds, 0, findings).recoverState(List.of());

    assertThat(findings).extracting(Finding::kind).containsExactly(expectedKind);
  }

  private static ObservedPartition observePartition(
      long partitionId,
      int replicationFactor,
      List<String> replicaStates,
      Set<Long> reachedNodeIds) {
    List<StoredReplica> replicas = new ArrayList<>();
    for (String state : replicaStates) {
      replicas.add(createReplica(partitionId, replicas.size() + 1L, state));
    }
    Tablet tablet =
        new Tablet(
            partitionId + 1,
            listReplicas(partitionId, replicationFactor, ReplicaState.VOTING).stream()
                .map(
                    replica ->
                        replica.nodeId() <= replicaStates.size()
                                && replicaStates
                                    .get((int) replica.nodeId() - 1)
                                    .contains("quarantined")
                            ? replica.withState(ReplicaState.QUARANTINED)
                            : replica)
                .toList());
    return joinReplicas(
        partitionId,
        new TabletLayout(0, replicationFactor, List.of(tablet)),
        LISTED_VERSION,
        replicas,
        reachedNodeIds);
  }

  private static List<Replica> listReplicas(long baseId, int replicaCount, ReplicaState state) {
    return LongStream.rangeClosed(1, replicaCount)
        .mapToObj(nodeId -> new Replica(baseId * 100 + nodeId, nodeId, state))
        .toList();
  }

  private static ObservedPartition joinReplicas(
      long partitionId,
      TabletLayout layout,
      long listedVersion,
      List<StoredReplica> replicas,
      Set<Long> reachedNodeIds) {
    Partition listed =
        new Partition(
            partitionId,
            TABLE_ID,
            PartitionDefinition.getDefaultInstance(),
            layout,
            true,
            listedVersion,
            listedVersion,
            PartitionStatistics.ofRowCount(1));
    return ObservedPartition.joinReplicas(
        new Table(TABLE_ID, 1, "scans", TableDefinition.getDefaultInstance(), PartitionIndex.EMPTY),
        PlacementRecovery.recoverLayout(listed, replicas, reachedNodeIds),
        replicas);
  }

  private static StoredReplica createReplica(long partitionId, long nodeId, String state) {
    ReplicaInfo.Builder info =
        ReplicaInfo.newBuilder()
            .setPartitionId(partitionId)
            .setTabletId(partitionId + 1)
            .setReplicaId(partitionId * 100 + nodeId)
            .setCorrupt(state.contains("corrupt"));
    long version = LISTED_VERSION;
    if (state.contains("merged")) {
      version = MERGED_VERSION;
      info.addRowsetsBuilder().setStartVersion(1).setEndVersion(version);
    } else if (state.contains("published")) {
      version++;
      info.addRowsetsBuilder().setStartVersion(version).setEndVersion(version).setTxnId(TXN_ID);
    }
    if (state.contains("staged")) {
      info.addStagedTxnIds(TXN_ID);
    }
    return new StoredReplica(
        new ReachedNode("node-" + nodeId, NodeInfo.newBuilder().setNodeId(nodeId).build()),
        info.setContiguousVersion(version).setMaxVersion(version).build());
  }
}
