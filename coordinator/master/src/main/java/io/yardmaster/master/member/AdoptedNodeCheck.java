package io.yardmaster.master.member;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.NodeChecked;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Status;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a node that an adoption did not reach. The previous coordinator could send it commands
 * until this master's first heartbeat, so its replicas may hold other rows under version numbers
 * that this journal has used since. A comparison with the current versions would not show that; one
 * with the versions at the adoption does.
 */
record AdoptedNodeCheck(MasterContext masterContext, long nodeId) {
  private static final Logger logger = LoggerFactory.getLogger(AdoptedNodeCheck.class);

  boolean isPending() {
    return !getUncheckedVersions().isEmpty();
  }

  /** Requires that the node has accepted this term's epoch. Exactly one of the callbacks runs. */
  void checkReplicas(Runnable onChecked, Consumer<String> onFailure) {
    new NodeCommands(masterContext)
        .getReplicas(
            nodeId,
            GetReplicasRequest.newBuilder().setAll(true),
            reply -> {
              if (reply.getStatus() == Status.OK
                  && reply.getEpoch() == masterContext.getImage().epoch()) {
                proposeResult(reply.getGetReplicas().getReplicasList(), onChecked);
              } else {
                onFailure.accept("Not checked since the adoption: " + reply.getMessage());
              }
            });
  }

  private void proposeResult(List<ReplicaInfo> replicas, Runnable onChecked) {
    Map<Long, Long> versions = getUncheckedVersions();
    List<Long> divergedIds =
        replicas.stream()
            .filter(
                replica ->
                    replica.getMaxVersion()
                        > versions.getOrDefault(replica.getPartitionId(), Long.MAX_VALUE))
            .map(ReplicaInfo::getReplicaId)
            .toList();
    logger.info(
        "Checked the adopted nodeId={}: {} of {} replicas have diverged",
        nodeId,
        divergedIds.size(),
        replicas.size());
    NodeChecked.Builder record =
        NodeChecked.newBuilder().setNodeId(nodeId).addAllDivergedReplicaIds(divergedIds);
    masterContext.propose(JournalRecord.newBuilder().setNodeChecked(record), _ -> onChecked.run());
  }

  private Map<Long, Long> getUncheckedVersions() {
    return masterContext
        .getImage()
        .nodes()
        .getOrDefault(nodeId, StorageNode.getDefaultInstance())
        .getUncheckedVersionsMap();
  }
}
