package io.yardmaster.storagenode.order;

import io.yardmaster.protocol.CreateReplicasReply;
import io.yardmaster.protocol.DropReplicasReply;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.Status;
import io.yardmaster.storagenode.rowset.ReplicaSchema;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.LatestState;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import org.jspecify.annotations.Nullable;

/** Creates and drops replicas (section 5). */
public final class ReplicaService {
  private final Store store;

  public ReplicaService(Store store) {
    this.store = store;
  }

  public void createReplicas(Call call) {
    store.executeOrder(
        call,
        (mutation, reply) -> {
          CreateReplicasReply.Builder results = CreateReplicasReply.newBuilder();
          for (ReplicaDefinition definition :
              call.getRequest().getCreateReplicas().getReplicasList()) {
            Replica existing = mutation.getState().findReplica(definition.getTabletId());
            long replicaId =
                existing == null ? definition.getReplicaId() : existing.getIds().replicaId();
            results.addResults(
                ItemResults.executeItem(
                    mutation,
                    definition.getTabletId(),
                    replicaId,
                    () -> createReplica(mutation, definition, existing)));
          }
          reply.setCreateReplicas(results);
        });
  }

  public void dropReplicas(Call call) {
    store.executeOrder(
        call,
        (mutation, reply) -> {
          LatestState state = mutation.getState();
          DropReplicasReply.Builder results = DropReplicasReply.newBuilder();
          for (ReplicaKey key : call.getRequest().getDropReplicas().getReplicasList()) {
            Replica replica = state.findReplica(key.getTabletId());
            if (replica != null && replica.getIds().replicaId() == key.getReplicaId()) {
              mutation.applyChange(new Change.DropReplica(key.getTabletId()));
            }
            results.addResults(
                ItemResults.createResult(mutation, key.getTabletId(), key.getReplicaId(), null));
          }
          state
              .getOpenRowsets()
              .keySet()
              .removeIf(key -> state.findReplica(key.tabletId()) == null);
          reply.setDropReplicas(results);
        });
  }

  private void createReplica(
      Mutation mutation, ReplicaDefinition definition, @Nullable Replica existing) {
    if (existing == null) {
      RequestException.checkAtLeast("table_id", definition.getTableId(), 1);
      RequestException.checkAtLeast("partition_id", definition.getPartitionId(), 1);
      RequestException.checkAtLeast("tablet_id", definition.getTabletId(), 1);
      RequestException.checkAtLeast("replica_id", definition.getReplicaId(), 1);
      ReplicaIds ids =
          new ReplicaIds(
              definition.getTableId(),
              definition.getPartitionId(),
              definition.getTabletId(),
              definition.getReplicaId());
      ReplicaSchema schema =
          store.getDefinitions().internSchema(definition.getSchema().toByteString());
      mutation.applyChange(new Change.AddReplica(Replica.createEmpty(ids, schema)));
    } else if (existing.getIds().replicaId() != definition.getReplicaId()) {
      throw new RequestException(
          Status.REPLICA_CONFLICT,
          "tablet_id=%d exists with replica_id=%d"
              .formatted(definition.getTabletId(), existing.getIds().replicaId()));
    }
  }
}
