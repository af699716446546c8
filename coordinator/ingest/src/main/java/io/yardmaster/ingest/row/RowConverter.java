package io.yardmaster.ingest.row;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns a load's input columns into the columns that it writes, with defaults for the others.
 * Thread-safe.
 */
public final class RowConverter {
  private final LoadRequest request;
  private final TableDefinition table;
  private final Instant startTime;
  private final List<ColumnDefinition> writtenColumns;
  private final Int2IntMap inputIndexesByColumnId = new Int2IntOpenHashMap();
  private final WriteSchema schema;
  private final AtomicLong rowCount = new AtomicLong();

  /** Throws if the request's columns cannot form valid rows. */
  public RowConverter(LoadRequest request, Instant startTime) {
    this.request = request;
    this.startTime = startTime;
    table = request.table().definition();
    writtenColumns = getWrittenColumns(table, request.columns(), request.partial());
    schema = WriteSchema.of(request.table(), writtenColumns, request.partial());
    for (ColumnDefinition column : request.columns()) {
      if (isInput(column)) {
        throw createError("Column %s is listed twice", column);
      }
      inputIndexesByColumnId.put(column.getColumn().getColumnId(), inputIndexesByColumnId.size());
    }
    checkRequiredColumns();
  }

  /** Returns the converter of the remaining rows, whose input has {@code columns}. */
  public RowConverter withColumns(Table changedTable, List<ColumnDefinition> columns) {
    RowConverter changed = new RowConverter(request.withColumns(changedTable, columns), startTime);
    changed.rowCount.set(rowCount.get());
    return changed;
  }

  /**
   * Gives rows that were converted before {@link #withColumns} the columns of this converter. They
   * get the default of an added column, and in a widened one the value that a scan would compute.
   */
  public Batch convertEarlierRows(WriteSchema earlierSchema, Batch rows) {
    Vector[] vectors = new Vector[writtenColumns.size()];
    for (int index = 0; index < vectors.length; index++) {
      ColumnDefinition column = writtenColumns.get(index);
      vectors[index] =
          index < rows.getColumnCount()
              ? widenValues(
                  rows.getColumn(index), earlierSchema.columns().get(index), column.getColumn())
              : repeatDefault(column, rows.getRowCount());
    }
    return Batch.of(rows.getRowCount(), vectors);
  }

  private static Vector widenValues(Vector values, Column from, Column to) {
    List<Column> generations = StoredColumns.listGenerations(to);
    Vector widened = values;
    for (Column generation :
        generations.subList(StoredColumns.listGenerations(from).size(), generations.size())) {
      VectorBuilder cast = new VectorBuilder(generation.getType(), values.size());
      for (int row = 0; row < values.size(); row++) {
        Object value = widened.getObject(row);
        cast.appendObject(
            value == null ? null : Casts.cast(value, widened.getType(), generation.getType()));
      }
      widened = cast.build();
    }
    return widened;
  }

  public Table getTable() {
    return request.table();
  }

  /** Returns the columns of a converted batch. */
  public static List<ColumnDefinition> getWrittenColumns(
      TableDefinition table, List<ColumnDefinition> inputColumns, boolean partial) {
    if (!partial) {
      return table.getColumnsList();
    }
    Set<ColumnDefinition> inputs = Set.copyOf(inputColumns);
    return table.getColumnsList().stream()
        .filter(column -> inputs.contains(column) || isDeleteMarker(table, column))
        .toList();
  }

  public Instant getStartTime() {
    return startTime;
  }

  public WriteSchema getSchema() {
    return schema;
  }

  /** Returns the number of rows converted so far. */
  public long getRowCount() {
    return rowCount.get();
  }

  /** Counts rows that were converted earlier. */
  public void countRows(int count) {
    rowCount.addAndGet(count);
  }

  /** Returns {@code count} rows. Those that are rejected hold arbitrary values. */
  public Batch convertRows(int count, List<InputColumn> input, RowSelection selection) {
    rowCount.addAndGet(count);
    Vector[] vectors = new Vector[writtenColumns.size()];
    int markerIndex = Iterables.indexOf(writtenColumns, column -> isDeleteMarker(table, column));
    IntPredicate isDeleted = _ -> false;
    if (markerIndex >= 0) {
      vectors[markerIndex] = convertColumn(markerIndex, count, input, selection, _ -> true);
      isDeleted = vectors[markerIndex]::getBoolean;
    }
    for (int index = 0; index < vectors.length; index++) {
      if (index != markerIndex) {
        // A deletion takes effect only by its key and its sequence value.
        boolean isRequired =
            index < table.getKeyColumnCount() || isSequence(writtenColumns.get(index));
        vectors[index] =
            convertColumn(index, count, input, selection, isRequired ? _ -> false : isDeleted);
      }
    }
    checkRowSizes(vectors, count, selection);
    return Batch.of(count, vectors);
  }

  private Vector convertColumn(
      int index,
      int count,
      List<InputColumn> input,
      RowSelection selection,
      IntPredicate needsNoValue) {
    ColumnDefinition column = writtenColumns.get(index);
    InputColumn values =
        isInput(column)
            ? input.get(inputIndexesByColumnId.get(column.getColumn().getColumnId()))
            : new InputColumn.Computed(repeatDefault(column, count));
    return new ColumnConverter(column, request.timeZone(), request.strict())
        .convertValues(values, selection, needsNoValue);
  }

  private Vector repeatDefault(ColumnDefinition column, int count) {
    return Vector.of(
            column.getColumn().getType(), getDefault(column, startTime, request.timeZone()))
        .repeat(0, count);
  }

  /** Returns the value of a column that a load which started at {@code time} does not supply. */
  public static @Nullable Object getDefault(
      ColumnDefinition column, Instant time, ZoneId timeZone) {
    DataType type = column.getColumn().getType();
    if (!column.getDefaultCurrentTimestamp()) {
      return Values.fromLiteral(column.getColumn().getDefaultValue(), type);
    }
    // Truncated, because rounding up would store a time in the future.
    LocalDateTime localTime = LocalDateTime.ofInstant(time, timeZone);
    int excessNanos =
        localTime.get(ChronoField.NANO_OF_SECOND)
            % IntMath.pow(10, 9 - column.getDatetimePrecision());
    return Casts.cast(localTime.minusNanos(excessNanos), Types.DATETIME, type);
  }

  private static void checkRowSizes(Vector[] vectors, int rowCount, RowSelection selection) {
    long maxRowBytes = 0;
    for (Vector vector : vectors) {
      maxRowBytes += vector.getStringBytes().length;
    }
    if (maxRowBytes <= Columns.MAX_WRITTEN_STRING_BYTES) {
      return;
    }
    long[] byteCounts = new long[rowCount];
    for (Vector vector : vectors) {
      for (int row = 0; Types.isString(vector.getType()) && row < rowCount; row++) {
        byteCounts[row] += vector.getStringLength(row);
        if (byteCounts[row] > Columns.MAX_WRITTEN_STRING_BYTES) {
          selection.rejectRow(
              row, "the row's strings exceed " + Columns.MAX_WRITTEN_STRING_BYTES + " bytes");
        }
      }
    }
  }

  private void checkRequiredColumns() {
    if (request.partial()) {
      if (table.getKeyModel() != KeyModel.UNIQUE) {
        throw new YardmasterException(
            ErrorCode.INVALID_ARGUMENT,
            "A partial update (partial_columns) needs a UNIQUE KEY table");
      }
      for (ColumnDefinition key : table.getColumnsList().subList(0, table.getKeyColumnCount())) {
        if (!isInput(key)) {
          throw createError("A partial update needs the key column %s", key);
        }
      }
    } else if (table.hasSequenceColumnId()) {
      // NULL is the lowest sequence value, so such rows would silently lose to the stored ones.
      ColumnDefinition sequence = request.table().getColumn(table.getSequenceColumnId());
      if (!isInput(sequence) && !sequence.getDefaultCurrentTimestamp()) {
        throw createError(
            "The load lacks the table's sequence column %s; list it, or set function_column.sequence_col",
            sequence);
      }
    }
  }

  private boolean isInput(ColumnDefinition column) {
    return inputIndexesByColumnId.containsKey(column.getColumn().getColumnId());
  }

  private boolean isSequence(ColumnDefinition column) {
    return table.hasSequenceColumnId()
        && column.getColumn().getColumnId() == table.getSequenceColumnId();
  }

  private static boolean isDeleteMarker(TableDefinition table, ColumnDefinition column) {
    return table.hasDeleteMarkerColumnId()
        && column.getColumn().getColumnId() == table.getDeleteMarkerColumnId();
  }

  private static YardmasterException createError(String template, ColumnDefinition column) {
    return new YardmasterException(
        ErrorCode.INVALID_ARGUMENT, template.formatted(column.getName()));
  }
}
