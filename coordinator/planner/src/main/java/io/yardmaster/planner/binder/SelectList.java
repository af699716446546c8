package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.tree.SelectItem;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The result columns of a SELECT, to which later clauses can refer by alias or position. */
record SelectList(List<SelectList.Item> items) {
  static final SelectList EMPTY = new SelectList(List.of());

  /** {@code source} is the field that the item repeats, if it is a plain column. */
  record Item(String name, SqlExpression expression, @Nullable Field source) {}

  /** Expands {@code *} to the fields of {@code block}, which must not be grouped yet. */
  static SelectList expandItems(List<SelectItem> selectItems, QueryBlock block) {
    List<Item> items = new ArrayList<>();
    for (SelectItem selectItem : selectItems) {
      switch (selectItem) {
        case SelectItem.AllColumns(List<String> qualifier, List<String> excludedNames) ->
            items.addAll(excludeItems(expandStar(qualifier, block), excludedNames));
        case SelectItem.SingleColumn(SqlExpression.HexLiteral _, _, _) ->
            throw Syntax.createUnsupportedError(
                "Use CAST to CHAR or BIGINT: a hexadecimal literal as a result column");
        case SelectItem.SingleColumn column -> {
          Field source =
              column.expression() instanceof SqlExpression.ColumnName(List<String> name)
                  ? block.findField(name)
                  : null;
          items.add(new Item(column.getName(), column.expression(), source));
        }
      }
      PlanLimits.checkColumnCount(items.size());
    }
    return new SelectList(items);
  }

  private static List<Item> expandStar(List<String> qualifier, QueryBlock block) {
    List<Item> items = new ArrayList<>();
    BiPredicate<String, String> areEqual =
        block.getFields().stream()
                .anyMatch(field -> field.matchesQualifier(qualifier, String::equals))
            ? String::equals
            : String::equalsIgnoreCase;
    for (Field field : block.getFields()) {
      if (field.matchesQualifier(qualifier, areEqual)
          && field.visibility() != Field.Visibility.NOT_IN_STAR) {
        // The name may be ambiguous, so it is bound here and never looked up.
        SqlExpression name = new SqlExpression.ColumnName(List.of(field.name()));
        block.setBoundValue(name, field.value());
        items.add(new Item(field.name(), name, field));
        block.getScope().positionalColumns().addStarField(field);
      }
    }
    if (items.isEmpty()) {
      throw new YardmasterException(
          ErrorCode.TABLE_NOT_FOUND,
          qualifier.isEmpty()
              ? "SELECT * needs a FROM clause"
              : "Unknown table '%s'".formatted(String.join(".", qualifier)));
    }
    return items;
  }

  private static List<Item> excludeItems(List<Item> items, List<String> names) {
    for (String name : names) {
      if (!items.removeIf(item -> item.name().equalsIgnoreCase(name))) {
        throw Clause.SELECT.createUnknownColumnError(name);
      }
    }
    if (items.isEmpty()) {
      throw new YardmasterException(ErrorCode.INVALID_ARGUMENT, "SELECT * EXCEPT leaves no column");
    }
    return items;
  }

  @Nullable Item findItem(List<String> name) {
    List<Item> matches = findItems(name);
    if (matches.size() > 1) {
      throw Field.createAmbiguityError(name.getFirst());
    }
    return matches.isEmpty() ? null : matches.getFirst();
  }

  /** Returns the items called {@code name}. Repetitions of the first one's column are left out. */
  List<Item> findItems(List<String> name) {
    List<Item> matches = new ArrayList<>();
    for (Item item : name.size() == 1 ? items : List.<Item>of()) {
      boolean isRepetition =
          !matches.isEmpty()
              && item.source() != null
              && item.source().equals(matches.getFirst().source());
      if (item.name().equalsIgnoreCase(name.getFirst()) && !isRepetition) {
        matches.add(item);
      }
    }
    return matches;
  }

  /**
   * Returns the item that {@code expression} names by its position, if it is an integer literal.
   */
  @Nullable Item findItemByPosition(SqlExpression expression, Clause clause, Scope scope) {
    if (!(expression instanceof SqlExpression.Constant(Long position, _))) {
      return null;
    }
    if (position < 1 || position > items.size()) {
      throw clause.createUnknownColumnError(position.toString());
    }
    Item item = items.get(position.intValue() - 1);
    scope.positionalColumns().matchOrdinal(position.intValue(), item);
    return item;
  }
}
