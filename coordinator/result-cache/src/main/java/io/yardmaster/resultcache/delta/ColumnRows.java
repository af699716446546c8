package io.yardmaster.resultcache.delta;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.yardmaster.cluster.LazyBatches;
import io.yardmaster.cluster.WrittenChunk;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Rows together with the definitions of their columns. Threads may share it.
 *
 * @param batchBytes the memory of {@code batch}, so that accounting reads no lazy column
 * @param omittedColumnIds the written columns whose values were discarded, and so are unknown
 */
record ColumnRows(
    List<Column> columns, Batch batch, long batchBytes, ImmutableSet<Integer> omittedColumnIds) {
  /** The objects around the arrays of one column. */
  private static final long COLUMN_OVERHEAD_BYTES = 160;

  /** The slots of one id in a set. */
  static final long OMITTED_COLUMN_BYTES = 16;

  ColumnRows(List<Column> columns, Batch batch) {
    this(columns, batch, batch.getRetainedBytes(), ImmutableSet.of());
  }

  /** Returns the rows of {@code chunks}, which have the same columns, and copies none so far. */
  static ColumnRows ofChunks(
      List<WrittenChunk.Rows> chunks, ImmutableSet<Integer> omittedColumnIds) {
    return new ColumnRows(
        chunks.getFirst().columns(),
        LazyBatches.concatenate(chunks.stream().flatMap(chunk -> chunk.pages().stream()).toList()),
        chunks.stream().mapToLong(WrittenChunk.Rows::retainedBytes).sum(),
        omittedColumnIds);
  }

  static long estimateBytes(long batchBytes, List<Column> columns) {
    return batchBytes + COLUMN_OVERHEAD_BYTES * columns.size();
  }

  static List<DataType> getTypes(List<Column> columns) {
    return columns.stream().map(Column::getType).toList();
  }

  /** Returns the index of the column with {@code columnId}, or -1. */
  static int findColumn(List<Column> columns, int columnId) {
    return Iterables.indexOf(columns, column -> column.getColumnId() == columnId);
  }

  /** Returns {@code first}, followed by the columns of {@code second} that it lacks. */
  static List<Column> mergeColumns(List<Column> first, List<Column> second) {
    Map<Integer, Column> columnsById = new LinkedHashMap<>();
    Iterables.concat(first, second)
        .forEach(column -> columnsById.putIfAbsent(column.getColumnId(), column));
    return List.copyOf(columnsById.values());
  }

  static ColumnRows concatenate(List<Column> columns, List<Batch> batches) {
    if (batches.size() == 1) {
      return new ColumnRows(columns, batches.getFirst());
    }
    BatchBuilder builder =
        new BatchBuilder(getTypes(columns), batches.stream().mapToInt(Batch::getRowCount).sum());
    batches.forEach(builder::appendAll);
    return new ColumnRows(columns, builder.build());
  }

  static ColumnRows createEmpty(List<Column> columns) {
    return concatenate(columns, List.of());
  }

  static ColumnRows decode(List<Column> columns, List<ColumnBatch> batches) {
    List<DataType> types = getTypes(columns);
    return concatenate(
        columns, batches.stream().map(batch -> BatchCodec.decode(batch, types)).toList());
  }

  boolean hasColumn(Column column) {
    return findColumn(columns, column.getColumnId()) >= 0;
  }

  /** Returns false too if these written rows have one of the columns from before its widening. */
  boolean canSelectColumns(List<Column> selectedColumns) {
    IntPredicate isWritten = id -> omittedColumnIds.contains(id) || findColumn(columns, id) >= 0;
    return selectedColumns.stream()
        .noneMatch(
            column ->
                omittedColumnIds.contains(column.getColumnId())
                    || StoredColumns.hasEarlierGeneration(column, isWritten));
  }

  /**
   * Returns rows that retain the values of only those columns whose id satisfies {@code isKept}.
   */
  ColumnRows retainColumns(IntPredicate isKept) {
    List<Column> keptColumns = new ArrayList<>();
    ImmutableSet.Builder<Integer> omittedIds =
        ImmutableSet.<Integer>builder().addAll(omittedColumnIds);
    for (Column column : columns) {
      if (isKept.test(column.getColumnId())) {
        keptColumns.add(column);
      } else {
        omittedIds.add(column.getColumnId());
      }
    }
    return keptColumns.size() == columns.size()
        ? this
        : new ColumnRows(keptColumns, selectColumns(keptColumns))
            .withOmittedColumns(omittedIds.build());
  }

  ColumnRows withOmittedColumns(ImmutableSet<Integer> columnIds) {
    return new ColumnRows(columns, batch, batchBytes, columnIds);
  }

  /** Returns the given columns. One that the rows lack has its default value (R5). */
  Batch selectColumns(List<Column> selectedColumns) {
    return Batch.of(
        batch.getRowCount(), selectedColumns.stream().map(this::getVector).toArray(Vector[]::new));
  }

  long getRetainedBytes() {
    return estimateBytes(batchBytes, columns) + OMITTED_COLUMN_BYTES * omittedColumnIds.size();
  }

  private Vector getVector(Column column) {
    int index = findColumn(columns, column.getColumnId());
    if (index >= 0) {
      return batch.getColumn(index);
    }
    checkState(
        !omittedColumnIds.contains(column.getColumnId()),
        "The values of columnId=%s were discarded",
        column.getColumnId());
    Object defaultValue = Values.fromLiteral(column.getDefaultValue(), column.getType());
    return Vector.of(column.getType(), defaultValue).repeat(0, batch.getRowCount());
  }
}
