package io.yardmaster.planner.binder;

import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.tree.Query;
import org.jspecify.annotations.Nullable;

/**
 * What a query inherits from its surroundings.
 *
 * @param database resolves unqualified table names
 * @param viewDepth the number of view definitions that enclose the query
 * @param outerBlock the enclosing query whose columns are visible
 * @param commonTables the innermost common table expression
 * @param allowsSlots false where the query's text may become part of a column name
 * @param positionalColumns of the innermost view
 */
record Scope(
    @Nullable String database,
    int viewDepth,
    @Nullable QueryBlock outerBlock,
    @Nullable CommonTable commonTables,
    boolean allowsSlots,
    PositionalColumns positionalColumns) {

  /** A common table expression. {@code scope} is that of its definition, with the earlier ones. */
  record CommonTable(Query.NamedQuery definition, Scope scope) {}

  static Scope createRoot(@Nullable String database) {
    return new Scope(database, 0, null, null, true, PositionalColumns.UNCHECKED);
  }

  Scope withPositionalColumns(PositionalColumns columns) {
    return new Scope(database, viewDepth, outerBlock, commonTables, allowsSlots, columns);
  }

  Scope enterView(ViewDefinition view) {
    return new Scope(
        view.getDefaultDatabase(),
        viewDepth + 1,
        null,
        null,
        false,
        PositionalColumns.createChecker(view));
  }

  Scope enterSubquery(QueryBlock block, Clause clause) {
    return new Scope(
        database,
        viewDepth,
        block,
        commonTables,
        allowsSlots && clause.allowsSlots(),
        positionalColumns);
  }

  Scope addCommonTable(Query.NamedQuery definition) {
    return new Scope(
        database,
        viewDepth,
        outerBlock,
        new CommonTable(definition, this),
        allowsSlots,
        positionalColumns);
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTables;
    while (table != null && !table.definition().name().equalsIgnoreCase(name)) {
      table = table.scope().commonTables();
    }
    return table;
  }
}
