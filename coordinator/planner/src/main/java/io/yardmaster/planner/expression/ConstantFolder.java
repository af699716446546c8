package io.yardmaster.planner.expression;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Status;
import io.yardmaster.sql.SqlLimits;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Replaces slots with their values and evaluates what is then constant. It evaluates with the
 * engine, so a folded expression has the value that a storage node would compute. This runs for
 * every execution of a cached plan.
 */
public final class ConstantFolder {
  /** REPEAT makes a megabyte of a few tokens, and constants are outside the query memory limit. */
  private static final int MAX_TOTAL_STRING_LENGTH = 2 * SqlLimits.MAX_TEXT_LENGTH;

  private final IntFunction<Constant> slotValues;
  private final Supplier<ZoneId> timeZone;
  private final boolean failsEagerly;
  private long totalStringLength;
  private int nodeCount;

  /** With {@code failsEagerly}, a constant throws its error even if no row would evaluate it. */
  public ConstantFolder(
      IntFunction<Constant> slotValues, Supplier<ZoneId> timeZone, boolean failsEagerly) {
    this.failsEagerly = failsEagerly;
    this.slotValues = slotValues;
    this.timeZone = timeZone;
  }

  public Expr fold(Expr expression) {
    RequestControl.checkCurrentInLoop(nodeCount++);
    Expr folded = foldNode(expression);
    if (failsEagerly
        && folded instanceof Expr.Call
        && !Expressions.isCallTo(expression, "raise_error")
        && !Expressions.hasColumns(expression)) {
      folded = requireConstant(folded);
    }
    if (folded instanceof Constant(_, String text)) {
      totalStringLength += text.length();
      SqlLimits.checkLimit(
          "the total length of constant strings", totalStringLength, MAX_TOTAL_STRING_LENGTH);
    }
    return folded;
  }

  private Expr foldNode(Expr expression) {
    if (!(expression instanceof Expr.Call original)) {
      return expression;
    }
    if (Slots.isPlaceholder(original)) {
      return slotValues.apply(Slots.getIndex(original));
    }
    if (original.function().equals("coalesce")) {
      return foldCoalesce(original);
    }
    if (original.function().equals("case") || original.function().equals("if")) {
      return foldCase(original);
    }
    Expr.Call call = Expressions.mapArguments(original, this::fold);
    return switch (call.function()) {
      case Coercions.CHECKED_CAST ->
          TemporalCasts.castOrFail(call.arguments().getFirst(), call.type(), timeZone.get());
      case TemporalCasts.FUNCTION ->
          TemporalCasts.castValue(call.arguments().getFirst(), call.type(), timeZone.get());
      case TemporalCasts.UTC_FUNCTION ->
          TemporalCasts.castValue(call.arguments().getFirst(), call.type(), ZoneId.of("UTC"));
      case HexLiterals.FUNCTION -> HexLiterals.toText(call);
      // Only the dates count, so NOW() then gives the same plan for a whole day.
      case "datediff" ->
          simplifyCall(
              Expressions.mapArguments(
                  call,
                  argument ->
                      argument instanceof Constant time
                          ? castConstant(time, Types.DATE)
                          : argument));
      case "and" ->
          call.arguments().contains(Expressions.FALSE)
              ? Expressions.FALSE
              : Expressions.createConjunction(removeAll(call.arguments(), Expressions.TRUE));
      case "or" ->
          call.arguments().contains(Expressions.TRUE)
              ? Expressions.TRUE
              : Expressions.createDisjunction(removeAll(call.arguments(), Expressions.FALSE));
      default -> simplifyCall(call);
    };
  }

  private static Expr simplifyCall(Expr.Call call) {
    return hasOnlyConstantArguments(call)
        ? evaluateCall(call)
        : ComparisonSimplifier.simplifyCall(call);
  }

  /** Drops the branches that no row reaches, without folding them. */
  private Expr foldCase(Expr.Call call) {
    List<Expr> arguments = new ArrayList<>();
    Expr fallback = call.arguments().getLast();
    for (int index = 0; index + 1 < call.arguments().size(); index += 2) {
      Expr condition = fold(call.arguments().get(index));
      Expr value = call.arguments().get(index + 1);
      if (condition.equals(Expressions.TRUE)) {
        fallback = value;
        break;
      }
      if (!(condition instanceof Constant)) {
        arguments.add(condition);
        arguments.add(fold(value));
      }
    }
    Expr otherwise = fold(fallback);
    if (arguments.isEmpty()) {
      return otherwise;
    }
    // A chain of IFs becomes one CASE, because a node limits the depth of an expression.
    if (otherwise instanceof Expr.Call nested && nested.function().equals("case")) {
      return new Expr.Call(
          "case", call.type(), Expressions.concatLists(arguments, nested.arguments()));
    }
    arguments.add(otherwise);
    return new Expr.Call(call.function(), call.type(), arguments);
  }

  /** Stops at the first value, so the check that follows a conversion costs a constant nothing. */
  private Expr foldCoalesce(Expr.Call call) {
    List<Expr> arguments = new ArrayList<>();
    for (Expr argument : call.arguments()) {
      Expr folded = fold(argument);
      if (!(folded instanceof Constant constant)) {
        arguments.add(folded);
      } else if (constant.value() != null) {
        arguments.add(folded);
        break;
      }
    }
    return switch (arguments.size()) {
      case 0 -> new Constant(call.type(), null);
      case 1 -> arguments.getFirst();
      default -> new Expr.Call(call.function(), call.type(), arguments);
    };
  }

  /**
   * Returns the value of a folded expression without columns, or throws the error that kept it a
   * call.
   */
  public static Constant requireConstant(Expr folded) {
    return folded instanceof Constant constant
        ? constant
        : InterruptibleFunctions.COMPILER.evaluateConstant(folded);
  }

  private static List<Expr> removeAll(List<Expr> operands, Constant identity) {
    List<Expr> remaining = new ArrayList<>(operands);
    remaining.removeIf(identity::equals);
    return remaining;
  }

  private static boolean hasOnlyConstantArguments(Expr.Call call) {
    for (Expr argument : call.arguments()) {
      if (!(argument instanceof Constant)) {
        return false;
      }
    }
    return true;
  }

  private static Expr evaluateCall(Expr.Call call) {
    if (call.function().equals("cast")) {
      return castConstant((Constant) call.arguments().getFirst(), call.type());
    }
    try {
      return InterruptibleFunctions.COMPILER.evaluateConstant(call);
    } catch (EngineException e) {
      if (e.getStatus() != Status.EVALUATION_ERROR) {
        throw e;
      }
      return call; // It fails the query only if a row reaches it.
    }
  }

  static Constant castConstant(Constant constant, DataType type) {
    Object value = constant.value();
    return new Constant(type, value == null ? null : Casts.cast(value, constant.type(), type));
  }
}
