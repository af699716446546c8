package io.yardmaster.ingest.transaction;

import com.google.common.collect.Maps;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.ingest.transaction.PagedBatch.Page;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects rows by partition, in order. Not thread-safe, and usable on any thread. */
public final class RowBuffer {
  /** Smaller batches are copied into a common page, or their objects would outweigh their rows. */
  private static final int MIN_PAGE_ROW_COUNT = 32;

  /** A vector and the headers of its arrays. */
  private static final int VECTOR_OVERHEAD_BYTES = 64;

  private static final class Partition {
    final List<Page> pages = new ArrayList<>(1);

    /** The rows that follow {@link #pages}. */
    @Nullable BatchBuilder openPage;

    List<Page> closePage() {
      if (openPage != null) {
        pages.add(new Page(openPage.build(), openPage.getRetainedBytes()));
        openPage = null;
      }
      return pages;
    }
  }

  private final List<DataType> types;
  private final SortedMap<Long, Partition> partitions = new TreeMap<>();
  private long byteCount;

  public RowBuffer(WriteSchema schema) {
    types = schema.getTypes();
  }

  public void appendRows(long partitionId, Batch rows) {
    if (rows.getRowCount() >= MIN_PAGE_ROW_COUNT) {
      appendPage(partitionId, createPage(rows));
      return;
    }
    Partition partition = getPartition(partitionId);
    BatchBuilder builder = partition.openPage;
    if (builder == null) {
      builder = new BatchBuilder(types, rows.getRowCount());
      partition.openPage = builder;
    } else {
      byteCount -= builder.getRetainedBytes();
    }
    builder.appendAll(rows);
    byteCount += builder.getRetainedBytes();
  }

  void appendPage(long partitionId, Page page) {
    getPartition(partitionId).closePage().add(page);
    byteCount += page.byteCount();
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the rows and empties the buffer. */
  public PartitionedRows takeRows() {
    PartitionedRows rows =
        new PartitionedRows(
            new TreeMap<>(
                Maps.transformValues(
                    partitions, partition -> new PagedBatch(partition.closePage()))),
            byteCount);
    partitions.clear();
    byteCount = 0;
    return rows;
  }

  /** Returns the memory of one value, without the bytes of a string. */
  static long getFixedBytes(DataType type) {
    return Math.max(Long.BYTES, Types.getEncodedWidth(type));
  }

  private Partition getPartition(long partitionId) {
    return partitions.computeIfAbsent(partitionId, _ -> new Partition());
  }

  /** Copies only the columns that keep much more memory reachable than they need. */
  private static Page createPage(Batch rows) {
    Vector[] columns = new Vector[rows.getColumnCount()];
    long pageBytes = 0;
    for (int index = 0; index < columns.length; index++) {
      Vector column = rows.getColumn(index);
      long neededBytes =
          getFixedBytes(column.getType()) * column.size() + column.sumStringLengths();
      if (column.getRetainedBytes() > neededBytes + neededBytes / 2) {
        VectorBuilder copy = new VectorBuilder(column.getType(), column.size());
        copy.appendAll(column);
        column = copy.build();
      }
      columns[index] = column;
      pageBytes += VECTOR_OVERHEAD_BYTES + Math.max(neededBytes, column.getRetainedBytes());
    }
    return new Page(Batch.of(rows.getRowCount(), columns), pageBytes);
  }
}
