package io.yardmaster.storagenode.store;

import com.google.protobuf.ByteString;
import io.yardmaster.storagenode.rowset.Rowset;
import java.util.List;

/**
 * One change of durable state. A log record is a list of changes, and so is a checkpoint. The same
 * code applies a change when it is made and when it is replayed.
 */
public sealed interface Change {
  /** Occurs only in a checkpoint. */
  record SetStoreId(ByteString storeId) implements Change {}

  record SetIdentity(NodeIdentity identity) implements Change {}

  record AddReplica(Replica replica) implements Change {}

  record DropReplica(long tabletId) implements Change {}

  /** A change of an existing replica. */
  sealed interface ReplicaChange extends Change {
    long tabletId();
  }

  record StageRowset(long tabletId, StagedRowset rowset) implements ReplicaChange {}

  record DiscardStagedRowset(long tabletId, long txnId) implements ReplicaChange {}

  record PublishRowset(long tabletId, long txnId, long version) implements ReplicaChange {}

  /** Substitutes adjacent {@code rowsets} for the live ones in their range. */
  record ReplaceRowsets(long tabletId, List<Rowset> rowsets) implements ReplicaChange {}

  record AddStaleRowsets(long tabletId, StaleRowsets rowsets) implements ReplicaChange {}

  /** Removes the {@code count} oldest {@link StaleRowsets}. */
  record ExpireStaleRowsets(long tabletId, int count) implements ReplicaChange {}

  record MarkCorrupt(long tabletId) implements ReplicaChange {}
}
