package io.yardmaster.master;

import io.yardmaster.common.Epochs;
import io.yardmaster.common.IdRanges;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.DivergedReplica;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Looks on the nodes for the effects of entries that the journal lacks, after its voters have
 * started without proof that their disks are current. A node gets an epoch or a version only from a
 * committed entry (S2), so one that the journal does not know proves a loss.
 */
final class LostEntryCheck {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(30);

  private final MasterContext masterContext;
  private final MetadataImage image;
  private final Set<Long> divergedPartitionIds;
  private Optional<String> evidence = Optional.empty();

  LostEntryCheck(MasterContext masterContext) {
    this.masterContext = masterContext;
    image = masterContext.getImage();
    divergedPartitionIds =
        image.cluster().getDivergedReplicasList().stream()
            .map(DivergedReplica::getPartitionId)
            .collect(Collectors.toSet());
  }

  /** Passes {@code callback} the description of one lost effect, or empty if it found none. */
  void findEvidence(Consumer<Optional<String>> callback) {
    new NodePoll(masterContext, this::inspectNode, () -> callback.accept(evidence)).pollNodes();
  }

  private void inspectNode(long nodeId, NodeInfo node, Consumer<Boolean> callback) {
    // An import ends with its fence's epoch on the nodes, before the journal begins one above it.
    if (node.getEpoch() > Math.max(image.epoch(), image.cluster().getEpochOffset())) {
      String epochOrigin =
          Epochs.compareFences(node.getEpoch(), image.cluster().getEpochOffset()) > 0
              ? " of a later recovery or adoption"
              : "";
      evidence =
          Optional.of(
              "nodeId=%d has epoch=%d%s, and the journal ends in epoch=%d"
                  .formatted(nodeId, node.getEpoch(), epochOrigin, image.epoch()));
    }
    // The versions of a node that missed an adoption are left to AdoptedNodeCheck. Below
    // level 3, the journal does not record which versions an operator has given up before.
    if (evidence.isPresent()
        || !image.supports(Feature.DIVERGED_REPLICAS)
        || image.getNode(nodeId).getUncheckedVersionsCount() > 0) {
      callback.accept(true);
      return;
    }
    masterContext.callNode(
        masterContext
            .newRequest(nodeId)
            .setGetReplicas(GetReplicasRequest.newBuilder().setAll(true)),
        LISTING_TIMEOUT,
        reply ->
            masterContext.computeInBackground(
                () -> describeLostVersion(nodeId, reply.getGetReplicas().getReplicasList()),
                description -> {
                  evidence = evidence.or(() -> description);
                  callback.accept(reply.getStatus() == Status.OK);
                }));
  }

  private Optional<String> describeLostVersion(long nodeId, List<ReplicaInfo> replicas) {
    return replicas.stream()
        .filter(this::hasLostVersion)
        .findFirst()
        .map(
            replica ->
                "tabletId=%d on nodeId=%d has version=%d, which the journal lacks"
                    .formatted(replica.getTabletId(), nodeId, replica.getMaxVersion()));
  }

  /** Ignores the losses that the journal has recorded, which an operator has accepted before. */
  private boolean hasLostVersion(ReplicaInfo replica) {
    Partition partition = image.findPartitionByStorageId(replica.getPartitionId());
    if (partition == null) {
      long idDistance = replica.getTabletId() - image.nextId();
      return idDistance >= 0
          && idDistance < IdRanges.OBJECT.getRangeSize()
          && replica.getMaxVersion() > Partition.INITIAL_VERSION;
    }
    int bucket = partition.layout().findBucket(replica.getTabletId());
    return bucket >= 0
        && replica.getMaxVersion() > partition.getCommittedTabletVersion(bucket)
        && !divergedPartitionIds.contains(partition.id())
        && partition
            .layout()
            .getTablet(bucket)
            .findReplica(replica.getReplicaId())
            .filter(Replica::isVoting)
            .isPresent();
  }
}
