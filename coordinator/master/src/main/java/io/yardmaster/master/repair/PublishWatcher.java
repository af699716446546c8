package io.yardmaster.master.repair;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.yardmaster.metadata.Tablet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * Passes the replies to publishes on to the repairs of their tablets. Under continuous loads an
 * observation is outdated when it arrives, whereas these replies are what makes versions visible.
 */
final class PublishWatcher {
  /** The versions that one tablet's replicas have confirmed since the watch began (P1). */
  final class Watch {
    private final Tablet tablet;
    private final Runnable listener;
    private final Long2LongMap versionsByReplicaId = new Long2LongOpenHashMap();

    private Watch(Tablet tablet, Runnable listener) {
      this.tablet = tablet;
      this.listener = listener;
    }

    /** Returns 0 if the replica has confirmed none. */
    long getContiguousVersion(long replicaId) {
      return versionsByReplicaId.get(replicaId);
    }

    void stop() {
      tablet.replicas().forEach(replica -> watchesByReplicaId.remove(replica.id(), this));
    }
  }

  private final SetMultimap<Long, Watch> watchesByReplicaId = LinkedHashMultimap.create();

  /** Runs {@code listener} whenever a replica of {@code tablet} confirms a higher version. */
  Watch startWatch(Tablet tablet, Runnable listener) {
    Watch watch = new Watch(tablet, listener);
    tablet.replicas().forEach(replica -> watchesByReplicaId.put(replica.id(), watch));
    return watch;
  }

  /** Takes {@code contiguous_version} by replica id, from a node's registered process (S3). */
  void recordVersions(Long2LongMap contiguousVersions) {
    if (watchesByReplicaId.isEmpty()) {
      return;
    }
    for (Long2LongMap.Entry entry : contiguousVersions.long2LongEntrySet()) {
      long replicaId = entry.getLongKey();
      if (watchesByReplicaId.containsKey(replicaId)) {
        for (Watch watch : List.copyOf(watchesByReplicaId.get(replicaId))) {
          if (entry.getLongValue() > watch.getContiguousVersion(replicaId)) {
            watch.versionsByReplicaId.put(replicaId, entry.getLongValue());
            watch.listener.run();
          }
        }
      }
    }
  }
}
