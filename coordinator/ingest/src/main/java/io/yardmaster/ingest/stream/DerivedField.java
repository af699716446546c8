package io.yardmaster.ingest.stream;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.ingest.format.InvalidRowException;
import io.yardmaster.ingest.row.RowSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value that the header {@code columns} computes. In SQL a failed cast is NULL, which would let
 * {@code weight=tmp*2} load NULL for the text {@code abc}; such a row is rejected instead.
 */
final class DerivedField {
  private static final ImmutableSet<String> PARSING_FUNCTIONS =
      ImmutableSet.of("cast", "str_to_date");

  /** Within these functions the client handles bad values itself. */
  private static final ImmutableSet<String> CONDITIONAL_FUNCTIONS =
      ImmutableSet.of("case", "if", "nullif", "and", "or");

  /** {@code outcome} is the outermost COALESCE around {@code value}, which may replace its NULL. */
  private record Conversion(Evaluator text, Evaluator value, Evaluator outcome) {}

  private final String name;
  private final Evaluator evaluator;
  private final List<Conversion> conversions = new ArrayList<>();

  DerivedField(String name, Expr expression, Function<Expr, Evaluator> compiler, boolean strict) {
    this.name = name;
    evaluator = compiler.apply(expression);
    if (strict) {
      collectConversions(expression, null, compiler);
    }
  }

  Vector evaluateRows(Batch rows, RowSelection selection) {
    Vector values = evaluator.evaluate(rows);
    if (values.mayHaveNulls()) {
      conversions.forEach(conversion -> rejectFailures(conversion, rows, values, selection));
    }
    return values;
  }

  private void rejectFailures(
      Conversion conversion, Batch rows, Vector values, RowSelection selection) {
    Vector texts = conversion.text().evaluate(rows);
    Vector converted = conversion.value().evaluate(rows);
    Vector outcomes = conversion.outcome().evaluate(rows);
    for (int row = 0; row < values.size(); row++) {
      boolean isUnhandled = converted.isNull(row) && outcomes.isNull(row) && values.isNull(row);
      if (isUnhandled && texts.getStringLength(row) > 0) {
        selection.rejectRow(
            row,
            "the expression for column %s cannot convert the value '%s' to %s"
                .formatted(
                    name,
                    InvalidRowException.abbreviateText(texts.getString(row)),
                    Types.format(converted.getType())));
      }
    }
  }

  private void collectConversions(
      Expr expression, @Nullable Expr coalesce, Function<Expr, Evaluator> compiler) {
    if (expression instanceof Expr.Call call && !CONDITIONAL_FUNCTIONS.contains(call.function())) {
      if (PARSING_FUNCTIONS.contains(call.function())
          && Types.isString(call.arguments().getFirst().type())) {
        conversions.add(
            new Conversion(
                compiler.apply(call.arguments().getFirst()),
                compiler.apply(call),
                compiler.apply(coalesce == null ? call : coalesce)));
      }
      Expr outermost = coalesce == null && call.function().equals("coalesce") ? call : coalesce;
      call.arguments().forEach(argument -> collectConversions(argument, outermost, compiler));
    }
  }
}
