package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the select list. */
public sealed interface SelectItem {
  /** {@code *}, or {@code qualifier.*}, with the names after EXCEPT. */
  record AllColumns(List<String> qualifier, List<String> excludedNames) implements SelectItem {}

  /** An expression. Without an alias, its {@code sourceText} names the result column. */
  record SingleColumn(SqlExpression expression, @Nullable String alias, String sourceText)
      implements SelectItem {}
}
