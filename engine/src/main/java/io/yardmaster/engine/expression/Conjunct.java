package io.yardmaster.engine.expression;

import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * One operand of a filter's AND. The commonest kind, a comparison of a column of integer slots with
 * a literal, is tested in place as a range, without any intermediate vector.
 */
final class Conjunct {
  /** The slots from {@code minimum} to {@code maximum}, or all the others if {@code negated}. */
  private record SlotRange(int columnIndex, long minimum, long maximum, boolean negated) {}

  private final Evaluator evaluator;
  private final @Nullable SlotRange range;

  Conjunct(Expr predicate, Evaluator evaluator) {
    this.evaluator = evaluator;
    range = findRange(predicate);
  }

  /**
   * Moves those of the first {@code count} {@code rows} that pass to the front, and returns their
   * number. The loops add each outcome instead of branching on it, which would be unpredictable.
   */
  int retainRows(Batch batch, int[] rows, int count) {
    if (range != null) {
      Vector column = batch.getColumn(range.columnIndex());
      if (column.hasIntegerSlots() && !column.mayHaveNulls()) {
        return retainRowsInRange(range, column.getSlots(), rows, count);
      }
    }
    long[] results = evaluator.evaluate(batch.retainRows(rows, count)).getSlots();
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      rows[keptCount] = rows[index];
      keptCount += (int) results[index];
    }
    return keptCount;
  }

  private static int retainRowsInRange(SlotRange range, long[] slots, int[] rows, int count) {
    // Shifting the range to start at Long.MIN_VALUE leaves one comparison.
    long shift = Long.MIN_VALUE - range.minimum();
    long shiftedMaximum = range.maximum() + shift;
    int negation = range.negated() ? 1 : 0;
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      rows[keptCount] = row;
      keptCount += (slots[row] + shift <= shiftedMaximum ? 1 : 0) ^ negation;
    }
    return keptCount;
  }

  private static @Nullable SlotRange findRange(Expr predicate) {
    if (!(predicate instanceof Call call
        && call.arguments().size() == 2
        && call.arguments().getFirst() instanceof ColumnReference column
        && call.arguments().getLast() instanceof Constant constant)) {
      return null;
    }
    Vector literal = Vector.of(constant.type(), constant.value());
    if (literal.isNull(0) || !literal.hasIntegerSlots()) {
      return null;
    }
    long slot = literal.getLong(0);
    String name = call.function();
    return switch (name) {
      case "equal", "not_equal" ->
          new SlotRange(column.index(), slot, slot, name.equals("not_equal"));
      case "less_or_equal", "greater" ->
          new SlotRange(column.index(), Long.MIN_VALUE, slot, name.equals("greater"));
      case "greater_or_equal", "less" ->
          new SlotRange(column.index(), slot, Long.MAX_VALUE, name.equals("less"));
      default -> null;
    };
  }
}
