package io.yardmaster.statement.write;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.QueryBody;
import io.yardmaster.sql.tree.SelectItem;
import io.yardmaster.sql.tree.SqlExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rounds each selected literal or parameter of over 38 digits to the column that stores it. As an
 * expression, it would be refused.
 *
 * @param valueFinder returns such a number, or null for any other expression
 */
record LongDecimals(
    List<DataType> columnTypes, Function<SqlExpression, @Nullable BigDecimal> valueFinder) {
  Query rewriteQuery(Query query) {
    return new Query(
        query.namedQueries(),
        rewriteBody(query.body()),
        query.orderBy(),
        query.offset(),
        query.limit());
  }

  private QueryBody rewriteBody(QueryBody body) {
    return switch (body) {
      case Query nested -> rewriteQuery(nested);
      case QueryBody.SetOperation operation ->
          new QueryBody.SetOperation(
              operation.operator(),
              operation.all(),
              operation.operands().stream().map(this::rewriteBody).toList());
      case QueryBody.Select select -> {
        List<SelectItem> items = new ArrayList<>(select.items());
        rewriteItemsBeforeStar(items, columnTypes);
        rewriteItemsBeforeStar(items.reversed(), columnTypes.reversed());
        yield new QueryBody.Select(
            select.distinct(),
            items,
            select.from(),
            select.where(),
            select.groupingSets(),
            select.having(),
            select.qualify());
      }
    };
  }

  private void rewriteItemsBeforeStar(List<SelectItem> items, List<DataType> types) {
    for (int index = 0;
        index < Math.min(items.size(), types.size())
            && items.get(index) instanceof SelectItem.SingleColumn item;
        index++) {
      DataType type = types.get(index);
      BigDecimal number = valueFinder.apply(item.expression());
      if (number != null) {
        SqlExpression text = new SqlExpression.Constant(number.toString());
        // The load converts text, and rejects a number that the cast could turn into NULL.
        SqlExpression value =
            Types.isDecimal(type)
                    && (long) number.precision() - number.scale() + type.getScale()
                        < Types.MAX_DECIMAL_PRECISION + (mayCarry(number) ? 0 : 1)
                ? new SqlExpression.Cast(
                    text, "decimal", List.of(Types.MAX_DECIMAL_PRECISION, type.getScale()))
                : text;
        items.set(index, new SelectItem.SingleColumn(value, item.alias(), item.sourceText()));
      }
    }
  }

  private static boolean mayCarry(BigDecimal number) {
    return number
        .unscaledValue()
        .abs()
        .toString()
        .startsWith("9".repeat(Types.MAX_DECIMAL_PRECISION));
  }
}
