package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the select list. */
public sealed interface SelectItem {
  /** {@code *}, or {@code qualifier.*}, with the names after EXCEPT. */
  record AllColumns(List<String> qualifier, List<String> excludedNames) implements SelectItem {}

  /** An expression. Without an alias, its {@code sourceText} names the result column. */
  record SingleColumn(SqlExpression expression, @Nullable String alias, String sourceText)
      implements SelectItem {
    /** MySQL's limit for a name that is derived from an expression. */
    private static final int MAX_DERIVED_NAME_LENGTH = 255;

    /** Returns the name of the result column. */
    public String getName() {
      if (alias != null) {
        return alias;
      }
      String name =
          switch (expression) {
            case SqlExpression.ColumnName(List<String> parts) -> parts.getLast();
            case SqlExpression.Constant(String text, _) -> text;
            default -> sourceText;
          };
      return name.substring(0, Math.min(name.length(), MAX_DERIVED_NAME_LENGTH));
    }
  }
}
