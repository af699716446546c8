package io.yardmaster.statement.listing;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.RowFilter;
import io.yardmaster.protocol.DataType;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds a virtual table with one row for each {@code T}. A column's name stands beside its value.
 */
public final class Listing<T> {
  private final List<NamedColumn> columns = new ArrayList<>();
  private final List<Cell<T>> cells = new ArrayList<>();

  /** Computes one column of a row. */
  public interface Cell<T> {
    @Nullable Object getValue(T item);
  }

  /** Returns a table of string columns, whose names are separated by spaces, with constant rows. */
  @SafeVarargs
  static VirtualTable ofConstants(String columnNames, List<String>... rows) {
    Listing<List<String>> listing = new Listing<>();
    for (String name : Splitter.on(' ').split(columnNames)) {
      int index = listing.columns.size();
      listing.addText(name, row -> row.get(index));
    }
    List<List<String>> items = List.of(rows);
    return listing.build(items::stream);
  }

  /** Like {@link Stream#flatMap}, whose iterator would buffer the expansions of nested streams. */
  static <T, R> Stream<R> flatMapLazily(Stream<T> items, Function<T, Stream<R>> expansion) {
    return Streams.stream(
        Iterators.concat(
            Iterators.transform(items.iterator(), item -> expansion.apply(item).iterator())));
  }

  /** Adds a column with the {@code toString} of each value. */
  @CanIgnoreReturnValue
  public Listing<T> addText(String name, Cell<T> cell) {
    return addColumn(name, Types.STRING, item -> Objects.toString(cell.getValue(item), null));
  }

  /** Adds a BIGINT column, whose values are any {@link Number}. */
  @CanIgnoreReturnValue
  public Listing<T> addInteger(String name, Cell<T> cell) {
    return addColumn(
        name,
        Types.BIGINT,
        item -> cell.getValue(item) instanceof Number number ? number.longValue() : null);
  }

  /** Adds a DOUBLE column, whose values are rounded to three decimal places. */
  @CanIgnoreReturnValue
  Listing<T> addDouble(String name, Cell<T> cell) {
    return addColumn(
        name,
        Types.DOUBLE,
        item -> cell.getValue(item) instanceof Double value ? Math.rint(value * 1e3) / 1e3 : null);
  }

  /** Adds a DATETIME column in {@code zone}, whose values are epoch milliseconds, or 0 for NULL. */
  @CanIgnoreReturnValue
  Listing<T> addTime(String name, ZoneId zone, Cell<T> cell) {
    return addColumn(
        name,
        Types.DATETIME,
        item ->
            cell.getValue(item) instanceof Long millis && millis != 0
                ? LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), zone).withNano(0)
                : null);
  }

  /** Adds columns that clients select and that have no counterpart here. */
  @CanIgnoreReturnValue
  Listing<T> addNulls(DataType type, String columnNames) {
    Splitter.on(' ').split(columnNames).forEach(name -> addColumn(name, type, _ -> null));
    return this;
  }

  public VirtualTable build(Supplier<Stream<T>> items) {
    return buildFiltered(_ -> items.get());
  }

  /** Like {@link #build}, for a table that saves work by leaving out what the query excludes. */
  VirtualTable buildFiltered(Function<RowFilter, Stream<T>> items) {
    return new VirtualTable(
        List.copyOf(columns),
        filter -> () -> Iterators.transform(items.apply(filter).iterator(), this::createRow));
  }

  @CanIgnoreReturnValue
  private Listing<T> addColumn(String name, DataType type, Cell<T> cell) {
    columns.add(new NamedColumn(name, type));
    cells.add(cell);
    return this;
  }

  /** Returns a view, so that only the columns that a query reads are computed. */
  private List<@Nullable Object> createRow(T item) {
    return Lists.<Cell<T>, @Nullable Object>transform(cells, cell -> cell.getValue(item));
  }
}
