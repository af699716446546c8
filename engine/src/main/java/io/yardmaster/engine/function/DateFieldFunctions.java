package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;
import static io.yardmaster.engine.expression.Parameter.TEMPORAL;

import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.function.LongUnaryOperator;
import java.util.function.ToIntFunction;

/** The functions that take a date apart, print it or parse it. */
final class DateFieldFunctions {
  private static final Signature UNARY = Signature.of(TEMPORAL);

  private DateFieldFunctions() {}

  static void register(FunctionList functions) {
    addDateField(functions, "year", LocalDate::getYear);
    addDateField(functions, "quarter", date -> Math.ceilDiv(date.getMonthValue(), 3));
    addDateField(functions, "month", LocalDate::getMonthValue);
    addDateField(functions, "day", LocalDate::getDayOfMonth);
    addDateField(functions, "dayofmonth", LocalDate::getDayOfMonth);
    addDateField(functions, "dayofyear", LocalDate::getDayOfYear);
    addDateField(functions, "dayofweek", date -> date.getDayOfWeek().getValue() % 7 + 1);
    addDateField(functions, "weekday", date -> date.getDayOfWeek().getValue() - 1);
    addDateField(functions, "to_days", date -> (int) (date.toEpochDay() - Dates.MIN_DAY));
    addTimeField(functions, "hour", DateUnit.HOUR, DateUnit.DAY);
    addTimeField(functions, "minute", DateUnit.MINUTE, DateUnit.HOUR);
    addTimeField(functions, "second", DateUnit.SECOND, DateUnit.MINUTE);
    addTimeField(functions, "microsecond", DateUnit.MICROSECOND, DateUnit.SECOND);
    addTimeField(functions, "time_to_sec", DateUnit.SECOND, DateUnit.DAY);

    Signature withMode = UNARY.withOptional(INTEGER);
    functions.addScalar(
        "week",
        withMode,
        Types.INT,
        row -> WeekMode.of(row.getLongOrDefault(1, 0)).getWeek(row.getDateTime(0)));
    functions.addScalar(
        "yearweek",
        withMode,
        Types.INT,
        row -> WeekMode.of(row.getLongOrDefault(1, 0)).getYearWeek(row.getDateTime(0)));
    functions.addScalar(
        "dayname",
        UNARY,
        Types.STRING,
        row -> DatePrinter.getName(row.getDateTime(0).getDayOfWeek()));
    functions.addScalar(
        "monthname",
        UNARY,
        Types.STRING,
        row -> DatePrinter.getName(row.getDateTime(0).getMonth()));
    functions.addScalar(
        "last_day",
        UNARY,
        Types.DATE,
        row -> row.getDateTime(0).toLocalDate().with(TemporalAdjusters.lastDayOfMonth()));
    functions.addScalar(
        "date_format",
        Signature.of(TEMPORAL, STRING),
        Types.STRING,
        row -> DatePrinter.format(row.getDateTime(0), row.getString(1)));
    functions.addScalar(
        "str_to_date",
        Signature.of(STRING, STRING),
        Types.DATETIME,
        row -> DateReader.parse(row.getString(0), row.getString(1)));
  }

  private static void addDateField(
      FunctionList functions, String name, ToIntFunction<LocalDate> field) {
    addField(
        functions, name, micros -> field.applyAsInt(LocalDate.ofEpochDay(Dates.toDays(micros))));
  }

  /**
   * Adds the function that counts each {@code unit} since the start of the {@code enclosingUnit}.
   */
  private static void addTimeField(
      FunctionList functions, String name, DateUnit unit, DateUnit enclosingUnit) {
    addField(functions, name, micros -> unit.countBetween(enclosingUnit.truncate(micros), micros));
  }

  private static void addField(
      FunctionList functions, String name, LongUnaryOperator fieldOfMicros) {
    functions.add(
        name,
        UNARY,
        Types.INT,
        ofRows(
            (arguments, row, output) ->
                output.appendLong(fieldOfMicros.applyAsLong(arguments[0].getMicros(row)))));
  }
}
