package io.yardmaster.planner.binder;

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
 */
record Scope(
    @Nullable String database,
    int viewDepth,
    @Nullable QueryBlock outerBlock,
    @Nullable CommonTable commonTables,
    boolean allowsSlots) {

  /** A common table expression. {@code scope} is that of its definition, with the earlier ones. */
  record CommonTable(Query.NamedQuery definition, Scope scope) {}

  static Scope createRoot(@Nullable String database) {
    return new Scope(database, 0, null, null, true);
  }

  Scope enterView(String viewDatabase) {
    return new Scope(viewDatabase, viewDepth + 1, null, null, false);
  }

  Scope enterSubquery(QueryBlock block, Clause clause) {
    return new Scope(database, viewDepth, block, commonTables, allowsSlots && clause.allowsSlots());
  }

  Scope addCommonTable(Query.NamedQuery definition) {
    return new Scope(
        database, viewDepth, outerBlock, new CommonTable(definition, this), allowsSlots);
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTables;
    while (table != null && !table.definition().name().equalsIgnoreCase(name)) {
      table = table.scope().commonTables();
    }
    return table;
  }
}
