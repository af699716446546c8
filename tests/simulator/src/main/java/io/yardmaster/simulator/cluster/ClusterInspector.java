package io.yardmaster.simulator.cluster;

import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.proto.RepairStatus;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.node.ReplicaModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds what is not yet repaired, by looking into the disks and not by asking the master. */
public record ClusterInspector(SimulatedCluster cluster) {

  /**
   * Describes a tablet that lacks its full set of voting replicas with the version that was visible
   * in {@code target}. Repair must reach this while loads continue.
   */
  public Optional<String> findUnrepairedTablet(MetadataImage target) {
    for (Partition partition : cluster.getCommittedImage().partitions().values()) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        Tablet tablet = partition.layout().getTablet(bucket);
        long version =
            target
                .partitions()
                .getOrDefault(partition.id(), partition)
                .getVisibleTabletVersion(bucket);
        List<Long> versions =
            listIntactVoters(tablet).stream().map(ReplicaModel::getContiguousVersion).toList();
        if (!partition.created()
            || tablet.replicas().size() != partition.getTargetReplicationFactor()
            || versions.size() != partition.getTargetReplicationFactor()
            || Collections.min(versions) < version) {
          return Optional.of(
              "%s of partitionId=%d has intact voters at versions %s, expected %d"
                  .formatted(tablet, partition.id(), versions, version));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Describes a tablet with too few intact copies of its committed version, whether or not a move
   * is under way.
   */
  public Optional<String> findUnderReplicatedTablet() {
    for (Partition partition : cluster.getCommittedImage().partitions().values()) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        Tablet tablet = partition.layout().getTablet(bucket);
        long version = partition.getCommittedTabletVersion(bucket);
        if (listIntactVoters(tablet).stream()
                .filter(replica -> replica.getContiguousVersion() >= version)
                .count()
            < Scenario.REPLICATION_FACTOR) {
          return Optional.of("%s lacks a copy of version=%d".formatted(tablet, version));
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the lowest number of voters that have staged {@code txnId}, over all its tablets. */
  public long countStagedCopies(long txnId) {
    MetadataImage image = cluster.getCommittedImage();
    UnfinishedTransaction transaction =
        image
            .unfinishedTransactions()
            .getOrDefault(txnId, UnfinishedTransaction.getDefaultInstance());
    if (JournaledPrecommits.isJournaled(transaction)) {
      return Scenario.REPLICATION_FACTOR; // No fault of a node may cost it a copy.
    }
    return WrittenTablet.listTablets(image, transaction.getStatus()).stream()
        .map(WrittenTablet::tablet)
        .mapToLong(
            tablet ->
                listIntactVoters(tablet).stream()
                    .filter(replica -> replica.getStagedTxnIds().contains(txnId))
                    .count())
        .min()
        .orElse(Scenario.REPLICATION_FACTOR);
  }

  /** Describes a pre-commit that a voter lacks. */
  public Optional<String> findUnderReplicatedPrecommit() {
    return cluster.getCommittedImage().unfinishedTransactions().keySet().stream()
        .filter(txnId -> countStagedCopies(txnId) < Scenario.REPLICATION_FACTOR)
        .findFirst()
        .map(txnId -> "txnId=%d has copyCount=%d".formatted(txnId, countStagedCopies(txnId)));
  }

  /**
   * Describes a pre-commit that lacks a copy without a pending tablet, or all copies without an
   * alert.
   */
  public Optional<String> findUnreportedPrecommit() {
    RepairStatus repair =
        cluster.getMaster().getServices().context().health().getStatus().getRepair();
    for (long txnId : cluster.getCommittedImage().unfinishedTransactions().keySet()) {
      long copyCount = countStagedCopies(txnId);
      if ((copyCount < Scenario.REPLICATION_FACTOR && repair.getPendingTabletCount() == 0)
          || (copyCount == 0 && repair.getAlertsCount() == 0)) {
        return Optional.of(
            "txnId=%d has copyCount=%d, which the repair status does not show"
                .formatted(txnId, copyCount));
      }
    }
    return Optional.empty();
  }

  /** Describes anything that an idle, fully repaired cluster would not have. */
  public Optional<String> findUnconvergedState() {
    MetadataImage image = cluster.getCommittedImage();
    if (!image.unfinishedTransactions().isEmpty()) {
      return Optional.of("unfinished transactions " + image.unfinishedTransactions().keySet());
    }
    if (image.cluster().getJournaledPrecommitBytes() != 0) {
      return Optional.of("journaledPrecommitBytes=" + image.cluster().getJournaledPrecommitBytes());
    }
    if (image.cluster().getPrecommitRedoLogsCount() != 0) {
      return Optional.of("remaining backups " + image.cluster().getPrecommitRedoLogsList());
    }
    if (image.nodes().values().stream().anyMatch(StorageNode::getDecommissioning)) {
      return Optional.of("a decommissioned node has not been dropped");
    }
    return findUnrepairedTablet(image)
        .or(this::findUnconvergedNodeState)
        .or(this::findDivergedTablet)
        .or(this::findUnsettledCoordinator);
  }

  private Optional<String> findUnconvergedNodeState() {
    MetadataImage image = cluster.getCommittedImage();
    Set<ReplicaModel> placedReplicas =
        image.partitions().values().stream()
            .flatMap(partition -> partition.layout().getTablets().stream())
            .flatMap(tablet -> listIntactVoters(tablet).stream())
            .collect(Collectors.toSet());
    for (StorageNode node : image.nodes().values()) {
      NodeHost host = cluster.getNode(node.getAddress());
      if (!cluster.getNodes().contains(host)) {
        continue;
      }
      for (ReplicaModel replica : host.getModel().getReplicas()) {
        // More than one rowset means a staged one, or a compaction limit that was never raised.
        if (!placedReplicas.contains(replica) || replica.getRowsetCount() > 1) {
          return Optional.of(
              "replicaId=%d on %s has placed=%s, rowsetCount=%d, stagedTxnIds=%s"
                  .formatted(
                      replica.getDefinition().getReplicaId(),
                      node.getAddress(),
                      placedReplicas.contains(replica),
                      replica.getRowsetCount(),
                      replica.getStagedTxnIds()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> findDivergedTablet() {
    for (Partition partition : cluster.getCommittedImage().partitions().values()) {
      for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
        Tablet tablet = partition.layout().getTablet(bucket);
        long version = partition.getVisibleTabletVersion(bucket);
        if (listIntactVoters(tablet).stream()
                .map(replica -> replica.readVersion(version))
                .distinct()
                .count()
            > 1) {
          return Optional.of("the replicas of %s have different contents".formatted(tablet));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> findUnsettledCoordinator() {
    for (CoordinatorHost coordinator : cluster.getCoordinators()) {
      ClusterContext context = coordinator.getServices().context();
      RepairStatus repair = context.health().getStatus().getRepair();
      if (!context.metadata().getImage().equals(cluster.getCommittedImage())) {
        return Optional.of("the image of %s differs from the journal's".formatted(coordinator));
      }
      Map<String, Long> reservations = coordinator.getServices().loads().getReservations();
      if (reservations.values().stream().anyMatch(amount -> amount != 0)) {
        return Optional.of("%s still has reservations=%s".formatted(coordinator, reservations));
      }
      if (repair.getPendingTabletCount() > 0 || repair.getAlertsCount() > 0) {
        return Optional.of("the repair status is " + repair);
      }
    }
    return Optional.empty();
  }

  private List<ReplicaModel> listIntactVoters(Tablet tablet) {
    List<ReplicaModel> replicas = new ArrayList<>();
    for (Replica voter : tablet.getVoters()) {
      String address = cluster.getCommittedImage().getNode(voter.nodeId()).getAddress();
      ReplicaModel replica =
          cluster.getNode(address).getModel().findReplica(tablet.id(), voter.id());
      if (replica != null && !replica.isCorrupt()) {
        replicas.add(replica);
      }
    }
    return replicas;
  }
}
