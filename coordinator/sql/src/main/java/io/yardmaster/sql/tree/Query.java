package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@code WITH namedQueries body ORDER BY orderBy LIMIT limit OFFSET offset}. */
public record Query(
    List<NamedQuery> namedQueries,
    QueryBody body,
    List<SortItem> orderBy,
    @Nullable SqlExpression offset,
    @Nullable SqlExpression limit)
    implements QueryBody {

  /** A common table expression. Without {@code columnNames} it keeps the names of its query. */
  public record NamedQuery(String name, List<String> columnNames, Query query) {}

  public Query(QueryBody body) {
    this(List.of(), body, List.of(), null, null);
  }

  /** Returns whether a LIMIT applies to the whole result, also from inside parentheses. */
  public boolean hasLimit() {
    return limit != null || (body instanceof Query nested && nested.hasLimit());
  }
}
