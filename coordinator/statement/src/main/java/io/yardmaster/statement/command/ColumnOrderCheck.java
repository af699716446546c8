package io.yardmaster.statement.command;

import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.sql.PositionalStars;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.support.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps DDL from changing what a view means. A view stores its text, and a column list, a set
 * operation or an ordinal, in it or in a view over it, takes the columns of a {@code *} by
 * position. The planner protects a view that has {@code column_pairs}. For one without, which is
 * called unchecked here, the DDL is refused.
 */
record ColumnOrderCheck(MetadataImage image, SqlTextParser parser) {

  /** A view that selects {@code *}. */
  private record StarView(TableName name, ViewDefinition definition, SqlText query) {
    boolean mayReadDatabase(String database) {
      return definition.getDefaultDatabase().equals(database) || query.containsName(database);
    }

    boolean mayReadRelation(TableName relation) {
      return query.containsName(relation.table()) && mayReadDatabase(relation.database());
    }
  }

  /** Throws if {@code target} moves columns of {@code table} that a {@code *} may select. */
  void checkAlteration(Table table, TableDefinition target) {
    TableName name = getName(table);
    if (!listCommonNames(table.definition(), target)
        .equals(listCommonNames(target, table.definition()))) {
      for (StarView view : listStarViews()) {
        if (view.mayReadRelation(name)) {
          throw createRefusal(
              "reorder the columns of table '%s'".formatted(table.name()),
              name.database(),
              view,
              /* storesPairs= */ false);
        }
      }
    }
    List<ColumnDefinition> before = listVisibleColumns(table.definition());
    List<ColumnDefinition> after = listVisibleColumns(target);
    boolean keepsPositions =
        after.size() >= before.size()
            && IntStream.range(0, before.size())
                .allMatch(index -> isSameColumn(before.get(index), after.get(index)));
    // A last column moves those of a joined table. Refusing it needs the remedy of level 4.
    if (!keepsPositions || (after.size() > before.size() && storesPairs())) {
      checkReaders("add or drop a column of", name);
    }
  }

  /** Throws if a view would give its names to other columns once the two have been exchanged. */
  void checkSwap(Table table, Table replacement) {
    if (!listVisibleNames(table).equals(listVisibleNames(replacement))) {
      checkReaders("change the columns of", getName(table));
      checkReaders("change the columns of", getName(replacement));
    }
  }

  /** Throws if {@code view} changes the view {@code name}, and an unchecked one reads that. */
  void checkRedefinition(TableName name, ViewDefinition view) {
    ViewDefinition stored = image.catalog().getDatabase(name.database()).views().get(name.table());
    if (stored != null
        && !(stored.getQueryText().equals(view.getQueryText())
            && stored.getColumnNamesList().equals(view.getColumnNamesList()))) {
      checkNameRelease("redefine", name);
    }
  }

  /**
   * Throws if an unchecked view reads {@code name}, which a relation with other columns could take
   * next. Below level 4 nothing is refused, since no view with a {@code *} could be made checked.
   */
  void checkNameRelease(String operation, TableName name) {
    if (storesPairs()) {
      checkReaders(operation, name);
    }
  }

  /** Like {@link #checkNameRelease}, for the relations of {@code database}. */
  void checkDatabaseRelease(String operation, String database) {
    if (storesPairs()) {
      checkUncheckedViews(
          "%s database '%s'".formatted(operation, database),
          database,
          listStarViews().stream()
              .filter(view -> !view.name().database().equals(database))
              .toList(),
          view -> view.mayReadDatabase(database));
    }
  }

  private void checkReaders(String operation, TableName name) {
    checkUncheckedViews(
        "%s '%s'".formatted(operation, name.table()),
        name.database(),
        listStarViews().stream().filter(view -> !view.name().equals(name)).toList(),
        view -> view.mayReadRelation(name));
  }

  /** Visits the {@code views} that match {@code isReader}, and the views over those. */
  private void checkUncheckedViews(
      String operation, String database, List<StarView> views, Predicate<StarView> isReader) {
    Set<TableName> visitedNames = new HashSet<>();
    Deque<StarView> pending = new ArrayDeque<>();
    views.stream().filter(isReader).forEach(pending::add);
    while (!pending.isEmpty()) {
      StarView view = pending.remove();
      if (!visitedNames.add(view.name())) {
        continue;
      }
      if (!view.definition().getChecksColumnPairs()
          && PositionalStars.containsAny(
              parser, view.query(), view.definition().getColumnNamesCount() > 0)) {
        throw createRefusal(operation, database, view, storesPairs());
      }
      views.stream().filter(outer -> outer.mayReadRelation(view.name())).forEach(pending::add);
    }
  }

  private static YardmasterException createRefusal(
      String operation, String database, StarView view, boolean storesPairs) {
    return createError(
        ErrorCode.NOT_SUPPORTED,
        "Cannot %s: %s reads it and selects *, whose columns could change their positions. %s",
        operation,
        view.name().database().equals(database)
            ? "view '%s'".formatted(view.name().table())
            : "a view of another database",
        storesPairs
            ? "First repeat that view's definition with ALTER VIEW, which records the positions"
            : "First name the columns there, with ALTER VIEW");
  }

  private boolean storesPairs() {
    return image.supports(Feature.VIEW_COLUMN_PAIRS);
  }

  private List<StarView> listStarViews() {
    return image.catalog().databases().values().stream()
        .flatMap(ColumnOrderCheck::streamStarViews)
        .toList();
  }

  private static Stream<StarView> streamStarViews(Database database) {
    return database.views().values().stream()
        .filter(view -> view.getQueryText().contains("*"))
        .map(
            view ->
                new StarView(
                    new TableName(database.name(), view.getName()),
                    view,
                    SqlText.tokenizeStored(view.getQueryText())))
        .filter(view -> view.query().selectsAllColumns());
  }

  private TableName getName(Table table) {
    return new TableName(image.catalog().getDatabaseOf(table).name(), table.name());
  }

  /** A renamed column keeps its id, and one with another type its name. */
  private static boolean isSameColumn(ColumnDefinition first, ColumnDefinition second) {
    return first.getColumn().getColumnId() == second.getColumn().getColumnId()
        || first.getName().equalsIgnoreCase(second.getName());
  }

  private static List<ColumnDefinition> listVisibleColumns(TableDefinition definition) {
    return definition.getColumnsList().stream().filter(column -> !column.getHidden()).toList();
  }

  private static List<String> listVisibleNames(Table table) {
    return Lists.transform(
        listVisibleColumns(table.definition()),
        column -> column.getName().toLowerCase(Locale.ROOT));
  }

  /** Returns the names that both have, in the order of {@code definition}. */
  private static List<String> listCommonNames(TableDefinition definition, TableDefinition other) {
    List<String> names =
        new ArrayList<>(Lists.transform(definition.getColumnsList(), ColumnDefinition::getName));
    names.retainAll(Set.copyOf(Lists.transform(other.getColumnsList(), ColumnDefinition::getName)));
    return names;
  }
}
