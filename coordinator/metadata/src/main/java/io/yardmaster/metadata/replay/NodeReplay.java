package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.net.HostAndPort;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.NodeChecked;
import io.yardmaster.metadata.proto.RegisterNode;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Adds, registers (S3) and drops storage nodes. */
record NodeReplay(MetadataDelta delta) {
  void addNodes(Command.AddNodes command) {
    if (!command.getZone().isEmpty()) {
      delta.toImage().requireFeature(Feature.ZONES, "tag.zone");
    }
    for (String address : command.getAddressesList()) {
      checkAddress(address);
      require(
          findNode(address).isEmpty(),
          ErrorCode.OBJECT_EXISTS,
          "Backend '%s' already exists",
          address);
      delta.putNode(
          StorageNode.newBuilder()
              .setId(delta.allocateIds(1))
              .setAddress(address)
              .setRack(command.getRack())
              .setZone(command.getZone())
              .build());
    }
  }

  void modifyNodes(Command.ModifyNodes command) {
    delta.toImage().requireFeature(Feature.ZONES, "ALTER SYSTEM MODIFY BACKEND");
    for (String address : command.getAddressesList()) {
      StorageNode node = getNode(address);
      delta.putNode(
          node.toBuilder()
              .setRack(command.hasRack() ? command.getRack() : node.getRack())
              .setZone(command.hasZone() ? command.getZone() : node.getZone())
              .build());
    }
  }

  void drainNodes(Command.DrainNodes command) {
    delta.toImage().requireFeature(Feature.NODE_MAINTENANCE, "Draining a backend");
    for (String address : command.getAddressesList()) {
      StorageNode.Builder node = getNode(address).toBuilder().setDrained(!command.getCancel());
      if (command.getCancel()) {
        node.clearRepairPostponedUntilMillis();
      } else if (command.hasRepairDelayMillis()) {
        node.setRepairPostponedUntilMillis(delta.timeMillis + command.getRepairDelayMillis());
      }
      delta.putNode(node.build());
    }
  }

  /**
   * The registration is part of the change, so that no acknowledgment of the process at the former
   * address counts for a copy of its disk.
   */
  void changeAddress(Command.ChangeNodeAddress command) {
    delta.toImage().requireFeature(Feature.NODE_MAINTENANCE, "Changing a backend's address");
    checkAddress(command.getNewAddress());
    StorageNode node = delta.toImage().getNode(command.getNodeId());
    require(
        node.getStoreId().isEmpty() || node.getStoreId().equals(command.getStoreId()),
        ErrorCode.CONFLICT,
        "The process at '%s' does not have the data directory of backend '%s': their store_ids differ",
        command.getNewAddress(),
        node.getAddress());
    findNode(command.getNewAddress())
        .ifPresent(other -> delta.putNode(other.toBuilder().setAddress(node.getAddress()).build()));
    delta.putNode(node.toBuilder().setAddress(command.getNewAddress()).build());
    registerNode(
        RegisterNode.newBuilder()
            .setNodeId(node.getId())
            .setStoreId(command.getStoreId())
            .setIncarnationId(command.getIncarnationId())
            .build());
  }

  void registerNode(RegisterNode record) {
    StorageNode node = delta.toImage().getNode(record.getNodeId());
    if (node.getIncarnationId().equals(record.getIncarnationId())) {
      return;
    }
    for (StorageNode other : delta.nodes.values()) {
      require(
          other.getId() == node.getId() || !other.getStoreId().equals(record.getStoreId()),
          ErrorCode.OBJECT_EXISTS,
          "'%s' is another address of backend '%s'",
          node.getAddress(),
          other.getAddress());
    }
    if (!node.getStoreId().isEmpty() && !node.getStoreId().equals(record.getStoreId())) {
      // The disk was replaced. Repair creates the replicas again and clones their history.
      // A quarantine stays: the old disk can return, and repair would promote its diverged rows.
      changeReplicasOn(
          node.getId(),
          replica -> replica.isVoting() ? replica.withState(ReplicaState.CATCHING_UP) : replica);
    }
    delta.putNode(
        node.toBuilder()
            .setStoreId(record.getStoreId())
            .setIncarnationId(record.getIncarnationId())
            .setRegistrationIndex(delta.journalIndex)
            .build());
    delta.cluster = delta.cluster.toBuilder().setLastRegistrationIndex(delta.journalIndex).build();
  }

  void markChecked(NodeChecked record) {
    StorageNode node = delta.toImage().getNode(record.getNodeId());
    Set<Long> divergedIds = Set.copyOf(record.getDivergedReplicaIdsList());
    if (!divergedIds.isEmpty()) {
      changeReplicasOn(
          node.getId(),
          replica ->
              divergedIds.contains(replica.id())
                  ? replica.withState(ReplicaState.QUARANTINED)
                  : replica);
    }
    delta.putNode(node.toBuilder().clearUncheckedVersions().build());
  }

  void decommissionNodes(Command.DecommissionNodes command) {
    for (String address : command.getAddressesList()) {
      delta.putNode(getNode(address).toBuilder().setDecommissioning(!command.getCancel()).build());
    }
    long remainingCount =
        delta.nodes.values().stream().filter(node -> !node.getDecommissioning()).count();
    for (Table table : delta.catalog.tables().values()) {
      require(
          command.getCancel() || table.definition().getReplicationFactor() <= remainingCount,
          ErrorCode.INVALID_ARGUMENT,
          "Cannot remove the backends: %d would remain, but table '%s' has replication_num=%d",
          remainingCount,
          table.name(),
          table.definition().getReplicationFactor());
    }
  }

  /** Only repair can tell whether a replica is the last copy, so it removes them all first. */
  void dropNodes(Command.DropNodes command) {
    for (String address : command.getAddressesList()) {
      long nodeId = getNode(address).getId();
      require(
          delta.partitions.values().stream()
              .noneMatch(partition -> partition.layout().hasReplicaOn(nodeId)),
          ErrorCode.INVALID_ARGUMENT,
          "Backend '%s' holds replicas that may be the last copy of their data. Use ALTER SYSTEM DECOMMISSION BACKEND, which also works on a dead backend",
          address);
      delta.nodes = delta.nodes.minus(nodeId);
    }
  }

  private void changeReplicasOn(long nodeId, UnaryOperator<Replica> change) {
    for (Partition partition : delta.partitions.values()) {
      if (partition.layout().hasReplicaOn(nodeId)) {
        delta.putPartition(
            partition.withLayout(
                partition
                    .layout()
                    .mapTablets(
                        delta.journalIndex, tablet -> changeReplicaOn(tablet, nodeId, change))));
      }
    }
  }

  private static Tablet changeReplicaOn(Tablet tablet, long nodeId, UnaryOperator<Replica> change) {
    return new Tablet(
        tablet.id(),
        tablet.replicas().stream()
            .map(replica -> replica.nodeId() == nodeId ? change.apply(replica) : replica)
            .toList());
  }

  private Optional<StorageNode> findNode(String address) {
    return delta.nodes.values().stream()
        .filter(node -> node.getAddress().equals(address))
        .findFirst();
  }

  private StorageNode getNode(String address) {
    return findNode(address)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.OBJECT_NOT_FOUND, "Unknown backend '%s'".formatted(address)));
  }

  private static void checkAddress(String address) {
    require(
        isValidAddress(address),
        ErrorCode.INVALID_ARGUMENT,
        "Invalid backend address '%s': expected host:port",
        address);
  }

  private static boolean isValidAddress(String address) {
    try {
      HostAndPort hostAndPort = HostAndPort.fromString(address);
      return hostAndPort.hasPort() && !hostAndPort.getHost().isBlank();
    } catch (IllegalArgumentException e) {
      return false;
    }
  }
}
