package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A FROM clause or a part of one. */
public sealed interface TableReference {
  /** A table, view or common table expression. Without {@code partitionNames} all are read. */
  record NamedTable(
      List<String> name, List<String> partitionNames, boolean temporary, @Nullable String alias)
      implements TableReference {
    public NamedTable(List<String> name, List<String> partitionNames, @Nullable String alias) {
      this(name, partitionNames, /* temporary= */ false, alias);
    }
  }

  /** {@code (query) alias (columnNames)}. */
  record DerivedTable(Query query, @Nullable String alias, List<String> columnNames)
      implements TableReference {}

  /** A join. At most one of {@code natural}, {@code usingColumns} and {@code condition} is set. */
  record Join(
      JoinType type,
      TableReference left,
      TableReference right,
      boolean natural,
      List<String> usingColumns,
      @Nullable SqlExpression condition)
      implements TableReference {}

  /** {@code input LATERAL VIEW [OUTER] generator alias AS columnName}. */
  record LateralView(
      TableReference input,
      boolean outer,
      SqlExpression.Call generator,
      String alias,
      String columnName)
      implements TableReference {}

  /** {@code name('key' = 'value', ...) alias}. In {@code properties}, keys and values alternate. */
  record TableFunction(String name, List<SqlExpression> properties, @Nullable String alias)
      implements TableReference {}

  /** A cross join is an inner join without a condition. */
  enum JoinType {
    INNER,
    LEFT,
    RIGHT,
    FULL,
    LEFT_SEMI,
    LEFT_ANTI,
    RIGHT_SEMI,
    RIGHT_ANTI
  }
}
