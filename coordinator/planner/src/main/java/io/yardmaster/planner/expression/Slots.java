package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;
import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.context.PlanningContext;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The placeholders of one plan for values that change between executions.
 *
 * <p>A plan is valid for other values only if planning did not look at them. The only way to look
 * is {@link #evaluateConstant}, which <em>pins</em> the slots that it reads, and the plan cache
 * then reuses the plan for the same values only.
 */
public final class Slots {
  private static final String FUNCTION = "$slot";

  private final Function<SlotSource, Constant> valueReader;
  private final Map<SlotSource, Integer> indexes = new HashMap<>();
  private final List<Slot> slots = new ArrayList<>();
  private final ConstantFolder pinningFolder =
      new ConstantFolder(this::pinSlot, this::pinTimeZone, /* failsEagerly= */ false);

  /** A placeholder, and the value that it had when the plan was made. */
  public record Slot(SlotSource source, Constant plannedValue, boolean pinned) {
    /** Returns whether the plan is also valid for {@code value}. */
    public boolean accepts(Constant value) {
      return pinned
          ? value.equals(plannedValue)
          : ValueShape.of(value).equals(ValueShape.of(plannedValue));
    }
  }

  public Slots(List<Constant> arguments, PlanningContext context) {
    this(source -> source.readValue(arguments, context));
  }

  private Slots(Function<SlotSource, Constant> valueReader) {
    this.valueReader = valueReader;
  }

  /** Returns an instance for expressions that read no argument, variable or session value. */
  static Slots createEmpty() {
    return new Slots(
        source -> {
          throw new IllegalStateException("Cannot read source=" + source);
        });
  }

  /** Returns the placeholder for {@code source}. Equal sources give equal placeholders. */
  public Expr createPlaceholder(SlotSource source) {
    Constant value = valueReader.apply(source);
    int index = indexes.computeIfAbsent(source, _ -> slots.size());
    if (index == slots.size()) {
      slots.add(new Slot(source, value, false));
    }
    if (value.value() == null) {
      return value; // The shape implies the value.
    }
    return new Expr.Call(FUNCTION, value.type(), List.of(createConstant((long) index), value));
  }

  /**
   * Returns the value of {@code expression}, and pins its slots.
   *
   * @param description names the expression in the error if it is not constant
   */
  public Constant evaluateConstant(Expr expression, String description) {
    if (!Expressions.isConstant(expression)) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT, description + " must be a constant");
    }
    return ConstantFolder.requireConstant(pinAndFold(expression));
  }

  /** Returns {@code expression} with its slots pinned and replaced, and its constants folded. */
  public Expr pinAndFold(Expr expression) {
    return pinningFolder.fold(SqlTypes.eraseTypes(expression));
  }

  private Constant pinSlot(int index) {
    Slot slot = slots.get(index);
    slots.set(index, new Slot(slot.source(), slot.plannedValue(), true));
    return slot.plannedValue();
  }

  private ZoneId pinTimeZone() {
    Expr zone = pinAndFold(createPlaceholder(SlotSource.SessionValue.SESSION_TIME_ZONE));
    return ZoneId.of((String) requireNonNull(((Constant) zone).value()));
  }

  /** Returns the slots by index. */
  public List<Slot> getSlots() {
    return List.copyOf(slots);
  }

  static boolean isPlaceholder(Expr expression) {
    return Expressions.isCallTo(expression, FUNCTION);
  }

  /** Returns whether {@code expression} is a literal, parameter or variable. */
  static boolean isLiteral(Expr expression) {
    return expression instanceof Constant
        || isPlaceholder(expression)
        || HexLiterals.isHexLiteral(expression);
  }

  static int getIndex(Expr.Call placeholder) {
    Constant index = (Constant) placeholder.arguments().getFirst();
    return ((Long) requireNonNull(index.value())).intValue();
  }

  static ValueShape getShape(Expr expression) {
    return switch (expression) {
      case Constant constant -> ValueShape.of(constant);
      case Expr.Call call when isPlaceholder(call) ->
          ValueShape.of((Constant) call.arguments().getLast());
      default -> ValueShape.of(expression.type());
    };
  }
}
