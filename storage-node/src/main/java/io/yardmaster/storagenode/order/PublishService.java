package io.yardmaster.storagenode.order;

import static java.util.Objects.requireNonNull;

import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.PublishVersionsReply;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.rpc.Call;
import io.yardmaster.storagenode.rpc.RequestException;
import io.yardmaster.storagenode.store.Change;
import io.yardmaster.storagenode.store.LatestState;
import io.yardmaster.storagenode.store.Mutation;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.Store;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Gives staged rowsets their versions, and lets compaction follow (section 7). */
public final class PublishService {
  private static final long FIRST_PUBLISHED_VERSION = 2;

  private final Store store;
  private final AtomicLong publishedRowsetCount = new AtomicLong();

  public PublishService(Store store) {
    this.store = store;
  }

  public long getPublishedRowsetCount() {
    return publishedRowsetCount.get();
  }

  public void publishVersions(Call call) {
    List<TransactionVersions> transactions =
        call.getRequest().getPublishVersions().getTransactionsList();
    store.executeOrder(
        call,
        (mutation, reply) -> {
          transactions.forEach(PublishService::validateTransaction);
          reply.setPublishVersions(publishTransactions(mutation, transactions));
        });
  }

  public void setCompactionLimits(Call call) {
    store.executeOrder(
        call,
        (mutation, _) -> {
          for (PartitionVersion limit :
              call.getRequest().getSetCompactionLimits().getLimitsList()) {
            mutation.getState().raiseCompactionLimit(limit.getPartitionId(), limit.getVersion());
          }
        });
  }

  private static void validateTransaction(TransactionVersions transaction) {
    RequestException.checkAtLeast("txn_id", transaction.getTxnId(), 1);
    for (PartitionVersion partition : transaction.getPartitionsList()) {
      RequestException.checkAtLeast("version", partition.getVersion(), FIRST_PUBLISHED_VERSION);
    }
  }

  private PublishVersionsReply.Builder publishTransactions(
      Mutation mutation, List<TransactionVersions> transactions) {
    LatestState state = mutation.getState();
    Map<Long, Long> replicaIds = new LinkedHashMap<>();
    Map<Long, RequestException> firstRefusals = new HashMap<>();
    for (TransactionVersions transaction : transactions) {
      for (PartitionVersion partition : transaction.getPartitionsList()) {
        for (Long tabletId : state.getTabletIds(partition.getPartitionId())) {
          Replica replica = requireNonNull(state.findReplica(tabletId));
          replicaIds.put(tabletId, replica.getIds().replicaId());
          try {
            publishRowset(mutation, replica, transaction.getTxnId(), partition.getVersion());
          } catch (RequestException refusal) {
            firstRefusals.putIfAbsent(tabletId, refusal);
          }
        }
      }
    }
    PublishVersionsReply.Builder results = PublishVersionsReply.newBuilder();
    replicaIds.forEach(
        (tabletId, replicaId) ->
            results.addResults(
                ItemResults.createResult(
                    mutation, tabletId, replicaId, firstRefusals.get(tabletId))));
    return results;
  }

  private void publishRowset(Mutation mutation, Replica replica, long txnId, long version) {
    long tabletId = replica.getTabletId();
    Replica.checkUsable(replica, tabletId, replica.getIds().replicaId());
    Rowset existing = replica.getLiveRowsets().findRowset(version);
    if (existing != null && existing.txnId() != 0 && existing.txnId() != txnId) {
      throw new RequestException(
          Status.VERSION_CONFLICT,
          "version=%d of tablet_id=%d belongs to txn_id=%d, not %d"
              .formatted(version, tabletId, existing.txnId(), txnId));
    }
    if (replica.findStagedRowset(txnId) == null) {
      return;
    }
    if (existing == null) {
      mutation.applyChange(new Change.PublishRowset(tabletId, txnId, version));
      publishedRowsetCount.incrementAndGet();
    } else {
      mutation.applyChange(new Change.DiscardStagedRowset(tabletId, txnId));
    }
  }
}
