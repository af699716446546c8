package io.yardmaster.query.spill;

import com.google.protobuf.InvalidProtocolBufferException;
import io.yardmaster.admission.SpillFile;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.Consumer;

/** Stores rows in a spill file as <i>pages</i>: batches that are small in relation to a buffer. */
final class PageFile {
  /** A buffer has room for this many pages, which is also the fan-in of a merge. */
  private static final int PAGES_PER_BUFFER = 256;

  private static final long MIN_PAGE_BYTES = 1 << 10;

  /** The extent of a page, which the writer keeps on the heap. */
  private static final long EXTENT_BYTES = 32;

  private final Workspace workspace;
  private final Workspace.Allocation extentMemory;
  private final List<DataType> types;
  private final SpillFile file;
  private long largestPageBytes = 1;
  private long pageCount;

  PageFile(Workspace workspace, List<DataType> types) {
    this.workspace = workspace;
    this.extentMemory = workspace.createAllocation();
    this.types = types;
    this.file = workspace.createFile();
  }

  /** Only a page of one row can be larger. */
  static long getPageBytes(long bufferBytes) {
    return Math.max(MIN_PAGE_BYTES, bufferBytes / PAGES_PER_BUFFER);
  }

  /** Passes the rows of {@code batch} to {@code consumer} in order, without copying strings. */
  static void splitIntoPages(Batch batch, long bufferBytes, Consumer<Batch> consumer) {
    int rowCount = batch.getRowCount();
    int partRowCount = Math.min(Batch.TARGET_ROW_COUNT, Math.ceilDiv(rowCount, 2));
    if (rowCount == 1
        || (rowCount > 0
            && rowCount <= Batch.TARGET_ROW_COUNT
            && measureRows(batch) <= getPageBytes(bufferBytes))) {
      consumer.accept(batch);
      return;
    }
    for (int start = 0; start < rowCount; start += partRowCount) {
      splitIntoPages(
          batch.slice(start, Math.min(rowCount, start + partRowCount)), bufferBytes, consumer);
    }
  }

  SpillFile.Extent writePage(Batch page) {
    workspace.checkRunning();
    extentMemory.resize(EXTENT_BYTES * ++pageCount);
    largestPageBytes = Math.max(largestPageBytes, measureRows(page));
    return file.appendBytes(BatchCodec.encode(page).toByteArray());
  }

  Batch readPage(SpillFile.Extent extent) {
    workspace.checkRunning();
    try {
      return BatchCodec.decode(ColumnBatch.parseFrom(file.readBytes(extent)), types);
    } catch (InvalidProtocolBufferException e) {
      throw new YardmasterException(
          ErrorCode.CORRUPT_DATA, "A spill file is damaged in " + extent, e);
    }
  }

  /** Returns the memory that the largest page takes once it is read. */
  long getLargestPageBytes() {
    return largestPageBytes;
  }

  void delete() {
    extentMemory.resize(0);
    workspace.deleteFile(file);
  }

  /** Returns the size of a copy, in which rows no longer share their strings. */
  static long measureRows(Batch batch) {
    long byteCount = (long) Long.BYTES * batch.getRowCount() * batch.getColumnCount();
    for (int column = 0; column < batch.getColumnCount(); column++) {
      byteCount += batch.getColumn(column).sumStringLengths();
    }
    return byteCount;
  }
}
