package io.yardmaster.ingest.transaction;

import io.yardmaster.protocol.ReplicaResult;

/** Told, on the event loop, of each item of each write reply. */
@FunctionalInterface
public interface RowsetObserver {
  void observeReplica(long partitionId, long nodeId, ReplicaResult result);
}
