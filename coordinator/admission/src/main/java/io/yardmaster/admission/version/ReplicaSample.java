package io.yardmaster.admission.version;

/**
 * A replica's state, from the reply to a write.
 *
 * @param versionLag by how much {@code contiguousVersion} is below the tablet's visible version
 * @param isAtRowsetLimit whether the write was refused with {@code TOO_MANY_VERSIONS}
 * @param writtenBytes the encoded size of the rows that the write had for this replica
 */
public record ReplicaSample(
    long nodeId,
    long replicaId,
    long contiguousVersion,
    long versionLag,
    int rowsetCount,
    boolean isAtRowsetLimit,
    long writtenBytes) {}
