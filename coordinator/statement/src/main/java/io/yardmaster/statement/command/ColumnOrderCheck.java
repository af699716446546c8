package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps a new order of columns from changing what a view means. A view stores its text, and a
 * column list, a set operation or an ordinal, in it or in a view over it, takes the columns of a
 * {@code *} by position.
 */
final class ColumnOrderCheck {
  private ColumnOrderCheck() {}

  /** Throws if {@code target} moves columns of {@code table} that a {@code *} may select. */
  static void checkAlteration(Table table, TableDefinition target, Catalog catalog) {
    if (!listCommonNames(table.definition(), target)
        .equals(listCommonNames(target, table.definition()))) {
      checkViews("reorder the columns of", table, catalog, _ -> true);
    }
    // A renamed column keeps its id, and one with another type its name.
    Table altered = table.withDefinition(target);
    Set<Integer> keptIds = Set.copyOf(Lists.transform(altered.getColumns(), Column::getColumnId));
    if (table.definition().getColumnsList().stream()
        .anyMatch(
            column ->
                !keptIds.contains(column.getColumn().getColumnId())
                    && altered.findColumn(column.getName()).isEmpty())) {
      checkViews("drop a column of", table, catalog, ColumnOrderCheck::hasUncheckedColumnList);
    }
  }

  /** Throws if a view would give its names to other columns once the two have been exchanged. */
  static void checkSwap(Table table, Table replacement, Catalog catalog) {
    if (!listVisibleNames(table).equals(listVisibleNames(replacement))) {
      for (Table swapped : List.of(table, replacement)) {
        checkViews(
            "change the columns of", swapped, catalog, ColumnOrderCheck::hasUncheckedColumnList);
      }
    }
  }

  /** The planner protects a view that has {@code column_pairs}. */
  private static boolean hasUncheckedColumnList(ViewDefinition view) {
    return view.getColumnNamesCount() > 0 && !view.getChecksColumnPairs();
  }

  private static void checkViews(
      String operation, Table table, Catalog catalog, Predicate<ViewDefinition> isAffected) {
    String databaseName = catalog.getDatabaseOf(table).name();
    for (Database database : catalog.databases().values()) {
      for (ViewDefinition view : Iterables.filter(database.views().values(), isAffected::test)) {
        SqlText query = SqlText.tokenizeStored(view.getQueryText());
        if (query.selectsAllColumns()
            && query.containsName(table.name())
            && (view.getDefaultDatabase().equals(databaseName)
                || query.containsName(databaseName))) {
          throw createError(
              ErrorCode.NOT_SUPPORTED,
              "Cannot %s table '%s': %s reads it and selects *, whose columns would change their positions. First name the columns there, with ALTER VIEW",
              operation,
              table.name(),
              database.id() == table.databaseId()
                  ? "view '%s'".formatted(view.getName())
                  : "a view of another database");
        }
      }
    }
  }

  private static List<String> listVisibleNames(Table table) {
    return table.definition().getColumnsList().stream()
        .filter(column -> !column.getHidden())
        .map(column -> column.getName().toLowerCase(Locale.ROOT))
        .toList();
  }

  /** Returns the names that both have, in the order of {@code definition}. */
  private static List<String> listCommonNames(TableDefinition definition, TableDefinition other) {
    List<String> names =
        new ArrayList<>(Lists.transform(definition.getColumnsList(), ColumnDefinition::getName));
    names.retainAll(Set.copyOf(Lists.transform(other.getColumnsList(), ColumnDefinition::getName)));
    return names;
  }
}
