package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Keeps a new order of columns from changing what a view means. A view stores its text, and a
 * column list, a set operation or an ordinal, in it or in a view over it, takes the columns of a
 * {@code *} by position.
 */
final class ColumnOrderCheck {
  private ColumnOrderCheck() {}

  /** Throws if {@code target} reorders columns of {@code table} that a {@code *} may select. */
  static void checkViews(Table table, TableDefinition target, Catalog catalog) {
    if (listCommonNames(table.definition(), target)
        .equals(listCommonNames(target, table.definition()))) {
      return;
    }
    String databaseName = catalog.getDatabaseOf(table).name();
    for (Database database : catalog.databases().values()) {
      for (ViewDefinition view : database.views().values()) {
        SqlText query = SqlText.tokenizeStored(view.getQueryText());
        if (query.selectsAllColumns()
            && query.containsName(table.name())
            && (view.getDefaultDatabase().equals(databaseName)
                || query.containsName(databaseName))) {
          throw createError(
              ErrorCode.NOT_SUPPORTED,
              "Cannot reorder the columns of table '%s': %s reads it and selects *, whose columns would change their positions. First name the columns there, with ALTER VIEW",
              table.name(),
              database.id() == table.databaseId()
                  ? "view '%s'".formatted(view.getName())
                  : "a view of another database");
        }
      }
    }
  }

  /** Returns the names that both have, in the order of {@code definition}. */
  private static List<String> listCommonNames(TableDefinition definition, TableDefinition other) {
    List<String> names =
        new ArrayList<>(Lists.transform(definition.getColumnsList(), ColumnDefinition::getName));
    names.retainAll(Set.copyOf(Lists.transform(other.getColumnsList(), ColumnDefinition::getName)));
    return names;
  }
}
