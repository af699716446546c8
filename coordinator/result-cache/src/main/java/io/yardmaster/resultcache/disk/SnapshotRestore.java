package io.yardmaster.resultcache.disk;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.admission.Budget;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.proto.SnapshotHeader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one snapshot, and applies the later deltas to it. Not thread-safe. */
final class SnapshotRestore<T> {
  /** Bounds the memory of the decoded deltas, and is large enough to add few runs to a state. */
  private static final int ROWS_PER_ADVANCE = 1 << 16;

  private final StateCodec<T> codec;
  private final List<Delta> pendingDeltas = new ArrayList<>();
  private long pendingRowCount;
  private T state;

  private SnapshotRestore(StateCodec<T> codec, T state) {
    this.codec = codec;
    this.state = state;
  }

  /**
   * Returns the state after the deltas of {@code log} up to {@code logVersion}, and then {@code
   * laterDeltas}.
   */
  static <T> T readState(
      PartitionFiles.SavedSnapshot saved,
      DeltaLog.Reader log,
      long logVersion,
      List<Delta> laterDeltas,
      StateCodec<T> codec,
      Budget memory) {
    SnapshotHeader header = saved.header;
    long workingBytes = 2 * saved.byteCount; // A chunk and its decoded form.
    memory.reserve(workingBytes);
    try (RecordFile.Reader reader = new RecordFile.Reader(saved.path, saved.byteCount)) {
      if (!SnapshotHeader.parseFrom(reader.readRecord()).equals(header)) {
        throw new IOException("path=%s has been replaced".formatted(saved.path));
      }
      SnapshotRestore<T> restore =
          new SnapshotRestore<>(
              codec,
              codec.decodeState(header.getVersion(), header.getColumnsList(), readChunks(reader)));
      log.readDeltas(
          logVersion, header.getColumnsList(), DiskContext.MAX_DELTA_BYTES, restore::addDelta);
      laterDeltas.forEach(restore::addDelta);
      restore.applyDeltas();
      return restore.state;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      memory.release(workingBytes);
    }
  }

  private void addDelta(Delta delta) {
    pendingDeltas.add(delta);
    pendingRowCount += delta.getRowCount();
    if (pendingRowCount >= ROWS_PER_ADVANCE) {
      applyDeltas();
    }
  }

  private void applyDeltas() {
    if (!pendingDeltas.isEmpty()) {
      state = codec.advanceState(state, List.copyOf(pendingDeltas));
    }
    pendingDeltas.clear();
    pendingRowCount = 0;
  }

  /** The iterator throws unless an empty record ends the chunks. */
  private static Iterator<ByteBuffer> readChunks(RecordFile.Reader reader) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable ByteBuffer computeNext() {
        try {
          byte[] chunk = reader.readRecord();
          return chunk.length == 0 ? endOfData() : ByteBuffer.wrap(chunk);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
