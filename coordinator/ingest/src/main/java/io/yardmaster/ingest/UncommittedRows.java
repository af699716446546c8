package io.yardmaster.ingest;

import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converted rows of one table, in order: the earlier ones in a temporary file, and the last ones in
 * memory. Used by one thread at a time.
 */
final class UncommittedRows {
  static final long MAX_BUFFER_BYTES = 1 << 20;

  /** Bounds the memory of {@link #extents}. Full ones hold 64 GiB. */
  private static final int MAX_EXTENT_COUNT = 1 << 16;

  private final List<DataType> types;
  private final Supplier<SpillFile> file;
  private final List<SpillFile.Extent> extents = new ArrayList<>();
  private BatchBuilder buffer;
  private @Nullable Batch builtBuffer;

  /** The caller closes {@code file}, which all rows that are ever appended must share. */
  UncommittedRows(List<DataType> types, Supplier<SpillFile> file) {
    this.types = types;
    this.file = file;
    buffer = new BatchBuilder(types, 1);
  }

  long getBufferBytes() {
    return builtBuffer == null ? buffer.getRetainedBytes() : builtBuffer.getRetainedBytes();
  }

  boolean isSpilled() {
    return !extents.isEmpty();
  }

  void appendRows(Batch rows) {
    buffer.appendAll(rows);
    if (buffer.getRetainedBytes() >= MAX_BUFFER_BYTES) {
      spillBuffer();
    }
  }

  /** Adds all of {@code later}, or throws and adds none. */
  void appendAll(UncommittedRows later, boolean fitsMemory) {
    if (fitsMemory
        && !later.isSpilled()
        && getBufferBytes() + later.getBufferBytes() < MAX_BUFFER_BYTES) {
      buffer.appendAll(later.buildBuffer());
      return;
    }
    later.spillBuffer();
    checkExtentCount(extents.size() + later.extents.size());
    spillBuffer();
    extents.addAll(later.extents);
  }

  /** Can be repeated, but no rows can be added afterwards. */
  void readRows(Consumer<Batch> consumer) {
    for (SpillFile.Extent extent : extents) {
      try {
        consumer.accept(
            BatchCodec.decode(ColumnBatch.parseFrom(file.get().readBytes(extent)), types));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
    consumer.accept(buildBuffer());
  }

  private Batch buildBuffer() {
    if (builtBuffer == null) {
      builtBuffer = buffer.build();
    }
    return builtBuffer;
  }

  private void spillBuffer() {
    Batch rows = buffer.build();
    buffer = new BatchBuilder(types, 1);
    if (rows.getRowCount() == 0) {
      return;
    }
    try {
      checkExtentCount(extents.size());
      extents.add(file.get().appendBytes(BatchCodec.encode(rows).toByteArray()));
    } catch (RuntimeException e) {
      buffer.appendAll(rows);
      throw e;
    }
  }

  private static void checkExtentCount(int extentCount) {
    if (extentCount >= MAX_EXTENT_COUNT) {
      throw new YardmasterException(
          ErrorCode.LIMIT_EXCEEDED,
          "The rows of one table in a transaction exceed maxBlockCount=%d, of up to 1 MiB each"
              .formatted(MAX_EXTENT_COUNT));
    }
  }
}
