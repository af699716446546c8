package io.yardmaster.ingest.lookup;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.ingest.transaction.DeleteMarker;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Completes or refuses the new keys of a partial update. Nodes know only constant defaults, and
 * would store NULL in any other omitted column (R6).
 *
 * <p>All rows of a write have the same columns, so an existing key gets its stored time again.
 */
public final class NewKeyRule implements MergeRule {
  private final Table table;
  private final WriteSchema schema;
  private final List<ColumnDefinition> timeColumns;
  private final List<@Nullable Object> newKeyTimes = new ArrayList<>();
  private final Optional<String> rejectionReason;
  private final DeleteMarker deleteMarker;

  /** -1 unless the load supplies a sequence column. */
  private final int sequenceIndex;

  private NewKeyRule(
      Table table,
      WriteSchema schema,
      List<ColumnDefinition> timeColumns,
      LocalDateTime time,
      Optional<String> rejectionReason) {
    this.table = table;
    this.schema = schema;
    this.timeColumns = timeColumns;
    this.rejectionReason = rejectionReason;
    for (ColumnDefinition column : timeColumns) {
      newKeyTimes.add(
          RowConverter.getDefault(column, time.toInstant(ZoneOffset.UTC), ZoneOffset.UTC));
    }
    TableDefinition definition = table.definition();
    List<Integer> columnIds = Lists.transform(schema.columns(), Column::getColumnId);
    deleteMarker = DeleteMarker.of(table, schema);
    sequenceIndex =
        definition.hasSequenceColumnId() ? columnIds.indexOf(definition.getSequenceColumnId()) : -1;
  }

  /** Returns the rule for a load that started at {@code time}, unless nodes have every default. */
  public static Optional<NewKeyRule> find(
      Table table, WriteSchema schema, LocalDateTime time, boolean twoPhase) {
    if (!schema.partial()) {
      return Optional.empty();
    }
    Set<Column> written = Set.copyOf(schema.columns());
    List<ColumnDefinition> omitted =
        table.definition().getColumnsList().stream()
            .filter(
                column ->
                    !written.contains(column.getColumn())
                        && !schema.hasEarlierGeneration(column.getColumn())
                        && Columns.lacksStoredDefault(column))
            .toList();
    if (omitted.isEmpty()) {
      return Optional.empty();
    }
    // A pre-commit cannot write stored times again: they may change before its commit.
    Optional<String> reason =
        omitted.stream()
            .filter(column -> twoPhase || !column.getDefaultCurrentTimestamp())
            .findFirst()
            .map(NewKeyRule::describeOmission);
    return Optional.of(
        new NewKeyRule(table, schema, reason.isPresent() ? List.of() : omitted, time, reason));
  }

  @Override
  public Table table() {
    return table;
  }

  @Override
  public List<Column> getReadColumns() {
    List<Column> columns =
        new ArrayList<>(Lists.transform(timeColumns, ColumnDefinition::getColumn));
    if (sequenceIndex >= 0) {
      columns.add(schema.columns().get(sequenceIndex));
    }
    return columns;
  }

  @Override
  public WriteSchema getOutputSchema() {
    return new WriteSchema(
        schema.databaseId(),
        schema.tableId(),
        Stream.concat(
                schema.columns().stream(), timeColumns.stream().map(ColumnDefinition::getColumn))
            .toList(),
        schema.partial(),
        schema.distributionColumnIds());
  }

  @Override
  public Batch mergeRows(Batch rows, StoredRows stored) {
    BatchBuilder output = new BatchBuilder(getOutputSchema().getTypes(), rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<@Nullable Object> key = stored.getKey(rows, row);
      if (rejectionReason.isPresent() && createsKey(rows, row, stored)) {
        throw new YardmasterException(
            ErrorCode.INVALID_DATA, "Key %s: %s".formatted(key, rejectionReason.get()));
      }
      List<@Nullable Object> previous = stored.findValues(key);
      if (previous == null && isDeletion(rows, row) && usesTimeAsSequence()) {
        stored.countOmittedRow();
        continue; // It has no effect, and must not store the load's time as a sequence value.
      }
      List<@Nullable Object> values = chooseTimes(previous);
      output.appendValues(Stream.concat(rows.getRow(row).stream(), values.stream()).toArray());
      if (sequenceIndex >= 0) {
        values.add(rows.getColumn(sequenceIndex).getObject(row));
      }
      boolean isOutdated =
          sequenceIndex >= 0
              && previous != null
              && Values.compare(values.getLast(), previous.getLast()) < 0;
      if (!isOutdated) {
        stored.putValues(key, isDeletion(rows, row) ? null : values);
      }
    }
    return output.build();
  }

  /** Returns the columns whose stored values determine the rows of a streamed load. */
  List<Column> getKeyAndTimeColumns() {
    return Stream.concat(
            table.getKeyColumns().stream(), timeColumns.stream().map(ColumnDefinition::getColumn))
        .toList();
  }

  /** Returns whether the table's sequence column is one of the times that this rule supplies. */
  boolean usesTimeAsSequence() {
    TableDefinition definition = table.definition();
    return definition.hasSequenceColumnId()
        && timeColumns.stream()
            .anyMatch(
                column -> column.getColumn().getColumnId() == definition.getSequenceColumnId());
  }

  List<@Nullable Object> getNewKeyTimes() {
    return newKeyTimes;
  }

  /** Returns why the load cannot create a key, if it cannot. */
  Optional<String> findRejectionReason() {
    return rejectionReason;
  }

  boolean createsKey(Batch rows, int row, StoredRows stored) {
    return !isDeletion(rows, row) && stored.findValues(stored.getKey(rows, row)) == null;
  }

  boolean isDeletion(Batch rows, int row) {
    return deleteMarker.isSet(rows, row);
  }

  private List<@Nullable Object> chooseTimes(@Nullable List<@Nullable Object> previous) {
    List<@Nullable Object> times = new ArrayList<>(newKeyTimes);
    for (int index = 0; previous != null && index < times.size(); index++) {
      // Release 0.1.0 left NULL in NOT NULL columns, which cannot be written again.
      if (previous.get(index) != null || timeColumns.get(index).getColumn().getNullable()) {
        times.set(index, previous.get(index));
      }
    }
    return times;
  }

  private static String describeOmission(ColumnDefinition column) {
    return "the key is new, and the partial update omits column %s, %s"
        .formatted(
            column.getName(),
            column.getDefaultCurrentTimestamp()
                ? "whose default is the load's time; load new keys with that column, or without two_phase_commit"
                : "which is NOT NULL and has no default");
  }
}
