package io.yardmaster.storagenode.store;

import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The state after the changes that have been synced. Heartbeats, reports, scans and clone sources
 * read it without a lock. Only the thread that commits writes it, in the order of the log.
 */
public final class DurableState {
  private final Map<Long, Replica> replicas = new ConcurrentHashMap<>();

  /** Makes the highest {@code rowset_count} known without a visit to every replica. */
  private final NavigableMap<Integer, Integer> replicaCountsByRowsetCount = new TreeMap<>();

  private volatile NodeIdentity identity = NodeIdentity.UNASSIGNED;
  private volatile int highestRowsetCount;
  private volatile long changeSequence;

  DurableState() {}

  public NodeIdentity getIdentity() {
    return identity;
  }

  /** Whatever is read after this call reflects every change up to the result (O6). */
  public long getChangeSequence() {
    return changeSequence;
  }

  public @Nullable Replica findReplica(long tabletId) {
    return replicas.get(tabletId);
  }

  public Collection<Replica> getReplicas() {
    return replicas.values();
  }

  public int getHighestRowsetCount() {
    return highestRowsetCount;
  }

  void setIdentity(NodeIdentity identity) {
    this.identity = identity;
  }

  void putReplica(Replica replica) {
    countReplica(replica, 1);
    countReplica(replicas.put(replica.getTabletId(), replica), -1);
  }

  void removeReplica(long tabletId) {
    countReplica(replicas.remove(tabletId), -1);
  }

  /** Ends a group of changes, the last of which has {@code sequence}. */
  void advanceTo(long sequence) {
    highestRowsetCount =
        replicaCountsByRowsetCount.isEmpty() ? 0 : replicaCountsByRowsetCount.lastKey();
    changeSequence = sequence;
  }

  private void countReplica(@Nullable Replica replica, int difference) {
    if (replica != null
        && replicaCountsByRowsetCount.merge(replica.getRowsetCount(), difference, Integer::sum)
            == 0) {
      replicaCountsByRowsetCount.remove(replica.getRowsetCount());
    }
  }
}
