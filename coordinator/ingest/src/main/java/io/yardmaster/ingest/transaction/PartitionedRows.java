package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.vector.Batch;
import java.util.SortedMap;

/**
 * Validated rows. Immutable.
 *
 * @param batches by partition id, each in load order
 * @param byteCount the memory that the batches retain
 */
public record PartitionedRows(SortedMap<Long, Batch> batches, long byteCount) {}
