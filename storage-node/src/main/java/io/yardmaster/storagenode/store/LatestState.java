package io.yardmaster.storagenode.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state after every change that has been made, synced or not. It is guarded by the store's
 * lock, except that any thread may call {@link #getIdentity}, {@link #findReplica} and {@link
 * #getCompactionLimit}.
 */
public final class LatestState {
  private static final class Partition {
    final Set<Long> tabletIds = new TreeSet<>();
    volatile long compactionLimit;
  }

  private final Map<Long, Replica> replicas = new ConcurrentHashMap<>();
  private final Map<Long, Partition> partitions = new ConcurrentHashMap<>();
  private final Map<OpenRowset.Key, OpenRowset> openRowsets = new HashMap<>();
  private Set<Long> changedTabletIds = new HashSet<>();
  private ByteString storeId = ByteString.EMPTY;
  private volatile NodeIdentity identity = NodeIdentity.UNASSIGNED;

  LatestState() {}

  public NodeIdentity getIdentity() {
    return identity;
  }

  public @Nullable Replica findReplica(long tabletId) {
    return replicas.get(tabletId);
  }

  public Collection<Replica> getReplicas() {
    return replicas.values();
  }

  /** Returns the tablets of a partition that have a replica on this node, ascending. */
  public Set<Long> getTabletIds(long partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? Set.of() : partition.tabletIds;
  }

  /** Returns the modifiable map of open rowsets. */
  public Map<OpenRowset.Key, OpenRowset> getOpenRowsets() {
    return openRowsets;
  }

  public long getCompactionLimit(long partitionId) {
    Partition partition = partitions.get(partitionId);
    return partition == null ? 0 : partition.compactionLimit;
  }

  /** Applies P4. The limit is not durable. */
  public void raiseCompactionLimit(long partitionId, long version) {
    Partition partition = partitions.get(partitionId);
    if (partition != null && version > partition.compactionLimit) {
      partition.compactionLimit = version;
      changedTabletIds.addAll(partition.tabletIds);
    }
  }

  /** Returns the tablets whose replica or compaction limit has changed since the last call. */
  public Set<Long> takeChangedTabletIds() {
    Set<Long> tabletIds = changedTabletIds;
    changedTabletIds = new HashSet<>();
    return tabletIds;
  }

  ByteString getStoreId() {
    return storeId;
  }

  /** Applies {@code change}, and returns the action that gives a durable state the same result. */
  Consumer<DurableState> applyChange(Change change) {
    return switch (change) {
      case Change.SetStoreId(ByteString newStoreId) -> {
        storeId = newStoreId;
        yield _ -> {};
      }
      case Change.SetIdentity(NodeIdentity newIdentity) -> {
        identity = newIdentity;
        yield durable -> durable.setIdentity(newIdentity);
      }
      case Change.AddReplica(Replica replica) -> {
        partitions
            .computeIfAbsent(replica.getIds().partitionId(), _ -> new Partition())
            .tabletIds
            .add(replica.getTabletId());
        yield putReplica(replica);
      }
      case Change.DropReplica(long tabletId) -> {
        removeReplica(tabletId);
        yield durable -> durable.removeReplica(tabletId);
      }
      case Change.ReplicaChange replicaChange ->
          putReplica(
              requireNonNull(replicas.get(replicaChange.tabletId())).applyChange(replicaChange));
    };
  }

  /** Returns the changes that build this state from nothing. */
  List<Change> toChanges() {
    List<Change> changes = new ArrayList<>();
    changes.add(new Change.SetStoreId(storeId));
    changes.add(new Change.SetIdentity(identity));
    replicas.values().forEach(replica -> changes.add(new Change.AddReplica(replica)));
    return changes;
  }

  private Consumer<DurableState> putReplica(Replica replica) {
    replicas.put(replica.getTabletId(), replica);
    changedTabletIds.add(replica.getTabletId());
    return durable -> durable.putReplica(replica);
  }

  private void removeReplica(long tabletId) {
    long partitionId = requireNonNull(replicas.remove(tabletId)).getIds().partitionId();
    Set<Long> tabletIds = getTabletIds(partitionId);
    tabletIds.remove(tabletId);
    if (tabletIds.isEmpty()) {
      partitions.remove(partitionId);
    }
    changedTabletIds.add(tabletId);
  }
}
