package io.yardmaster.metadata;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.yardmaster.metadata.proto.ColumnLineage;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import io.yardmaster.protocol.TypeKind;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Maps a table's column to the columns that nodes store. They differ only after a widening, since a
 * stored column never changes its type (R5).
 *
 * <p>Each type that the column has had is a <i>generation</i>, with a column id of its own. A write
 * stores one generation, and that one's number in a <i>marker</i> column, by which a scan selects
 * the value. A SUM column has no marker: a scan adds its generations.
 *
 * <p>A widened {@link Column} carries its {@link ColumnLineage} in a field that the protocol does
 * not define, and that no node receives. So a plan, cache entry or pre-commit that holds the column
 * needs no catalog to interpret it. journal/widened-columns.md has the alternatives.
 */
public final class StoredColumns {
  /** Part of the stored format. */
  private static final int LINEAGE_FIELD_NUMBER = 1000;

  private StoredColumns() {}

  public static boolean isWidened(Column column) {
    return column.getUnknownFields().hasField(LINEAGE_FIELD_NUMBER);
  }

  /** Returns an empty lineage if {@code column} has not been widened. */
  public static ColumnLineage getLineage(Column column) {
    if (!isWidened(column)) {
      return ColumnLineage.getDefaultInstance();
    }
    try {
      return ColumnLineage.parseFrom(
          column
              .getUnknownFields()
              .getField(LINEAGE_FIELD_NUMBER)
              .getLengthDelimitedList()
              .getFirst());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "Cannot parse the lineage of columnId=" + column.getColumnId(), e);
    }
  }

  /** Returns {@code column} with {@code lineage} in place of its own. */
  public static Column withLineage(Column column, ColumnLineage lineage) {
    UnknownFieldSet.Builder fields = UnknownFieldSet.newBuilder();
    if (lineage.getEarlierColumnsCount() > 0) {
      fields.addField(
          LINEAGE_FIELD_NUMBER,
          UnknownFieldSet.Field.newBuilder().addLengthDelimited(lineage.toByteString()).build());
    }
    return column.toBuilder().setUnknownFields(fields.build()).build();
  }

  /** Returns the stored column that a write of {@code column} fills. */
  public static Column getLastGeneration(Column column) {
    return isWidened(column) ? withLineage(column, ColumnLineage.getDefaultInstance()) : column;
  }

  /** Returns the stored columns that hold values of {@code column}, by generation number. */
  public static List<Column> listGenerations(Column column) {
    List<Column> generations = new ArrayList<>(getLineage(column).getEarlierColumnsList());
    generations.add(getLastGeneration(column));
    return generations;
  }

  /** Returns the id that {@code column} had before any widening. */
  public static int getOriginalId(Column column) {
    return Iterables.getFirst(getLineage(column).getEarlierColumnsList(), column).getColumnId();
  }

  /** Returns whether the id of a generation before the last one satisfies {@code idTest}. */
  public static boolean hasEarlierGeneration(Column column, IntPredicate idTest) {
    return isWidened(column)
        && getLineage(column).getEarlierColumnsList().stream()
            .mapToInt(Column::getColumnId)
            .anyMatch(idTest);
  }

  /** Returns the marker, which a write that lacks it sets to the first generation. */
  public static Optional<Column> findMarker(Column column) {
    ColumnLineage lineage = getLineage(column);
    if (!lineage.hasMarkerColumnId()) {
      return Optional.empty();
    }
    return Optional.of(
        Column.newBuilder()
            .setColumnId(lineage.getMarkerColumnId())
            .setType(DataType.newBuilder().setKind(TypeKind.TINYINT))
            .setDefaultValue(Literal.newBuilder().setIntegerValue(0))
            .setAggregation(
                column.getAggregation() == Aggregation.NO_AGGREGATION
                    ? Aggregation.NO_AGGREGATION
                    : Aggregation.REPLACE)
            .build());
  }

  /** Returns the generations of {@code column}, followed by its marker if it has one. */
  public static List<Column> listStoredColumns(Column column) {
    List<Column> stored = listGenerations(column);
    findMarker(column).ifPresent(stored::add);
    return stored;
  }
}
