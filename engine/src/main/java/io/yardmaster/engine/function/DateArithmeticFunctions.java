package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Implementation.specialize;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;
import static io.yardmaster.engine.expression.Parameter.TEMPORAL;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.TypeKind;
import java.time.LocalDate;
import java.util.function.LongUnaryOperator;

/** The functions that construct, shift, truncate and subtract dates. */
final class DateArithmeticFunctions {
  /** Computes one row's result in microseconds since 1970. */
  interface MicrosKernel {
    long apply(Vector[] arguments, int row);
  }

  private DateArithmeticFunctions() {}

  static void register(FunctionList functions) {
    addShift(functions, "date_add", count -> count);
    addShift(functions, "date_sub", Math::negateExact);
    functions.add(
        "date_trunc",
        Signature.of(TEMPORAL, STRING),
        ResultRule.ofArgument(0),
        specialize(
            call -> {
              DateUnit unit = DateUnit.parse(call.arguments().getLast());
              return ofMicros((arguments, row) -> unit.truncate(arguments[0].getMicros(row)));
            }));
    functions.add(
        "timestampdiff",
        Signature.of(STRING, TEMPORAL, TEMPORAL),
        Types.BIGINT,
        specialize(
            call -> {
              DateUnit unit = DateUnit.parse(call.arguments().getFirst());
              return ofRows(
                  (arguments, row, output) ->
                      output.appendLong(
                          unit.countBetween(
                              arguments[1].getMicros(row), arguments[2].getMicros(row))));
            }));
    functions.add(
        "datediff",
        Signature.of(TEMPORAL, TEMPORAL),
        Types.INT,
        ofRows(
            (arguments, row, output) ->
                output.appendLong(
                    Dates.toDays(arguments[0].getMicros(row))
                        - Dates.toDays(arguments[1].getMicros(row)))));
    functions.add(
        "from_days",
        Signature.of(INTEGER),
        Types.DATE,
        ofMicros(
            (arguments, row) -> DateUnit.DAY.add(Dates.MIN_MICROS, arguments[0].getLong(row))));
    functions.add(
        "makedate",
        Signature.of(INTEGER, INTEGER),
        Types.DATE,
        ofRows(DateArithmeticFunctions::appendDayOfYear));
  }

  /** Implements a function whose result is a DATE or DATETIME, and checks its range. */
  static Implementation ofMicros(MicrosKernel kernel) {
    return ofRows((arguments, row, output) -> appendMicros(kernel.apply(arguments, row), output));
  }

  private static void addShift(FunctionList functions, String name, LongUnaryOperator direction) {
    functions.add(
        name,
        Signature.of(TEMPORAL, INTEGER, STRING),
        new ResultRule.Exact(
            arguments ->
                DateUnit.parse(arguments.getLast()).isWholeDays()
                    ? arguments.getFirst().type()
                    : Types.DATETIME),
        specialize(
            call -> {
              DateUnit unit = DateUnit.parse(call.arguments().getLast());
              return ofMicros(
                  (arguments, row) ->
                      unit.add(
                          arguments[0].getMicros(row),
                          direction.applyAsLong(arguments[1].getLong(row))));
            }));
  }

  private static void appendDayOfYear(Vector[] arguments, int row, VectorBuilder output) {
    long dayOfYear = arguments[1].getLong(row);
    if (dayOfYear < 1) {
      output.appendNull();
    } else {
      LocalDate firstDay = LocalDate.ofYearDay(Math.toIntExact(arguments[0].getLong(row)), 1);
      appendMicros(
          DateUnit.DAY.add(Dates.toMicros(firstDay.atStartOfDay()), dayOfYear - 1), output);
    }
  }

  private static void appendMicros(long micros, VectorBuilder output) {
    if (micros < Dates.MIN_MICROS || micros > Dates.MAX_MICROS) {
      throw new ArithmeticException("the result is outside the years 0000 to 9999");
    }
    output.appendLong(output.getType().getKind() == TypeKind.DATE ? Dates.toDays(micros) : micros);
  }
}
