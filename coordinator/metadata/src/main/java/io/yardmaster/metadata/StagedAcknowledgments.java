package io.yardmaster.metadata;

import com.google.protobuf.ByteString;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.StorageNode;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Map;

/** Answers which replicas staged a transaction, from the compact form in its commit record. */
public final class StagedAcknowledgments {
  private final long replicaIdLimit;
  private final LongSet nodeIds;
  private final LongSet excludedReplicaIds;

  /** Ignores the acknowledgments of nodes whose incarnation is not the registered one (S3). */
  public StagedAcknowledgments(StagedReplicas staged, Map<Long, StorageNode> nodes) {
    replicaIdLimit = staged.getReplicaIdLimit();
    excludedReplicaIds = new LongOpenHashSet(staged.getExcludedReplicaIdsList());
    int nodeCount = Math.min(staged.getNodeIdsCount(), staged.getIncarnationHashesCount());
    nodeIds = new LongOpenHashSet(nodeCount);
    for (int index = 0; index < nodeCount; index++) {
      StorageNode node = nodes.get(staged.getNodeIds(index));
      if (node != null
          && hashIncarnation(node.getIncarnationId()) == staged.getIncarnationHashes(index)) {
        nodeIds.add(node.getId());
      }
    }
  }

  /** Returns the first 32 of the random bits of {@code incarnationId}. */
  public static int hashIncarnation(ByteString incarnationId) {
    int hash = 0;
    for (int index = 0; index < Math.min(Integer.BYTES, incarnationId.size()); index++) {
      hash = (hash << Byte.SIZE) | Byte.toUnsignedInt(incarnationId.byteAt(index));
    }
    return hash;
  }

  public boolean isStaged(TabletLayout layout, int slot) {
    long replicaId = layout.getReplicaId(slot);
    return replicaId < replicaIdLimit
        && nodeIds.contains(layout.getNodeId(slot))
        && !excludedReplicaIds.contains(replicaId);
  }
}
