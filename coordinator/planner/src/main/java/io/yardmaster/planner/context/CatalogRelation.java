package io.yardmaster.planner.context;

import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a name in a FROM clause denotes. */
public sealed interface CatalogRelation {
  /** A table on the storage nodes. */
  record StoredTable(Table table) implements CatalogRelation {}

  /** A view, which the planner expands. */
  record View(ViewDefinition definition) implements CatalogRelation {}

  /** A table that the coordinator computes. Plans that read one are not cached. */
  record VirtualTable(List<NamedColumn> columns, RowSource source) implements CatalogRelation {}

  /** Computes the rows of a virtual table. */
  interface RowSource {
    /**
     * Returns values in the engine's representation, such as Long for every integer. Rows that
     * {@code filter} excludes may be left out. A large table computes each row when it is read.
     */
    Iterable<List<@Nullable Object>> listRows(RowFilter filter);
  }
}
