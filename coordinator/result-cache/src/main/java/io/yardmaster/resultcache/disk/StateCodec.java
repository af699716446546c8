package io.yardmaster.resultcache.disk;

import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/** Restores one kind of state. Any exception ends the restore. */
public interface StateCodec<T> {
  /** The arguments are those of the {@link Snapshot}. */
  T decodeState(long version, List<Column> columns, Iterator<ByteBuffer> chunks);

  /** {@code deltas} are consecutive, at least one, and have the snapshot's columns. */
  T advanceState(T state, List<Delta> deltas);
}
