package io.yardmaster.resultcache.disk;

import io.yardmaster.protocol.Column;
import java.util.List;

/**
 * A state in memory that should be on disk.
 *
 * @param columns those of the deltas that advance the state
 * @param byteCount about the size of all chunks
 * @param workingBytes the memory for encoding one chunk
 * @param chunks are encoded on access; none is empty
 */
public record Snapshot(
    Key key,
    long version,
    List<Column> columns,
    long byteCount,
    long workingBytes,
    Iterable<byte[]> chunks) {

  /** {@code name} identifies the state within its partition, and is part of a file name. */
  public record Key(long partitionId, String name) {}
}
