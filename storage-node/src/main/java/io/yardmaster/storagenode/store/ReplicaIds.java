package io.yardmaster.storagenode.store;

/** The four ids of a replica. */
public record ReplicaIds(long tableId, long partitionId, long tabletId, long replicaId) {}
