package io.yardmaster.storagenode.order;

import io.yardmaster.engine.EngineException;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.Replica;
import org.jspecify.annotations.Nullable;

/** Builds the per-item statuses of O5. */
final class ItemResults {
  private ItemResults() {}

  /** Runs {@code item}, which refuses by throwing, and describes the replica afterwards. */
  static ReplicaResult.Builder executeItem(
      Mutation mutation, long tabletId, long replicaId, Runnable item) {
    try {
      item.run();
      return createResult(mutation, tabletId, replicaId, null);
    } catch (EngineException refusal) {
      return createResult(mutation, tabletId, replicaId, refusal);
    }
  }

  static ReplicaResult.Builder createResult(
      Mutation mutation, long tabletId, long replicaId, @Nullable EngineException refusal) {
    ReplicaResult.Builder result =
        ReplicaResult.newBuilder().setTabletId(tabletId).setReplicaId(replicaId);
    Replica replica = mutation.getState().findReplica(tabletId);
    if (replica != null && replica.getIds().replicaId() == replicaId) {
      result
          .setContiguousVersion(replica.getContiguousVersion())
          .setRowsetCount(replica.getRowsetCount());
    }
    return refusal == null
        ? result.setStatus(Status.OK)
        : result.setStatus(refusal.getStatus()).setMessage(refusal.getMessage());
  }
}
