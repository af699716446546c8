package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofNullableRows;
import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Parameter.DECIMAL;
import static io.yardmaster.engine.expression.Parameter.INTEGER;
import static io.yardmaster.engine.expression.Parameter.STRING;

import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.BinaryOperator;

/** The string functions that take no pattern. {@link Strings} has the longer algorithms. */
final class StringFunctions {
  private static final Signature UNARY = Signature.of(STRING);
  private static final Signature BINARY = Signature.of(STRING, STRING);
  private static final Signature WITH_COUNT = Signature.of(STRING, INTEGER);

  private StringFunctions() {}

  static void register(FunctionList functions) {
    functions.add(
        "length",
        UNARY,
        Types.INT,
        ofRows((arguments, row, output) -> output.appendLong(arguments[0].getStringLength(row))));
    functions.add(
        "strcmp",
        BINARY,
        Types.INT,
        ofRows(
            (arguments, row, output) ->
                output.appendLong(
                    Integer.signum(arguments[0].compareValues(row, arguments[1], row)))));
    functions.add(
        "ascii",
        UNARY,
        Types.INT,
        ofRows((arguments, row, output) -> output.appendLong(getFirstByte(arguments[0], row))));
    functions.add(
        "concat",
        UNARY.withRepeated(STRING),
        Types.STRING,
        ofRows(
            (arguments, row, output) -> output.appendString(joinArguments("", arguments, 0, row))));
    functions.add(
        "concat_ws",
        BINARY.withRepeated(STRING),
        Types.STRING,
        ofNullableRows(
            (arguments, row, output) ->
                output.appendObject(
                    arguments[0].isNull(row)
                        ? null
                        : joinArguments(arguments[0].getString(row), arguments, 1, row))));

    functions.addScalar(
        "char_length", UNARY, Types.INT, row -> (long) Strings.countCodePoints(row.getString(0)));
    functions.addScalar(
        "locate",
        BINARY.withOptional(INTEGER),
        Types.INT,
        row -> Strings.locate(row.getString(0), row.getString(1), row.getLongOrDefault(2, 1)));
    functions.addScalar(
        "find_in_set",
        BINARY,
        Types.INT,
        row -> Strings.findInSet(row.getString(0), row.getString(1)));
    functions.addScalar(
        "starts_with", BINARY, Types.BOOLEAN, row -> row.getString(0).startsWith(row.getString(1)));
    functions.addScalar(
        "ends_with", BINARY, Types.BOOLEAN, row -> row.getString(0).endsWith(row.getString(1)));
    registerSubstrings(functions);
    registerTransformations(functions);
  }

  private static void registerSubstrings(FunctionList functions) {
    functions.addScalar(
        "substring",
        WITH_COUNT.withOptional(INTEGER),
        Types.STRING,
        row ->
            Strings.getSubstring(
                row.getString(0), row.getLong(1), row.getLongOrDefault(2, Long.MAX_VALUE)));
    functions.addScalar(
        "left",
        WITH_COUNT,
        Types.STRING,
        row -> Strings.getPrefix(row.getString(0), row.getLong(1)));
    functions.addScalar(
        "right",
        WITH_COUNT,
        Types.STRING,
        row -> Strings.getSuffix(row.getString(0), row.getLong(1)));
    addTrim(functions, "ltrim", Strings::trimStart);
    addTrim(functions, "rtrim", Strings::trimEnd);
    addTrim(
        functions, "trim", (text, affix) -> Strings.trimEnd(Strings.trimStart(text, affix), affix));
    Signature split = Signature.of(STRING, STRING, INTEGER);
    functions.addScalar(
        "split_part",
        split,
        Types.STRING,
        row -> Strings.getPart(row.getString(0), row.getString(1), row.getLong(2)));
    functions.addScalar(
        "substring_index",
        split,
        Types.STRING,
        row -> Strings.getParts(row.getString(0), row.getString(1), row.getLong(2)));
  }

  private static void registerTransformations(FunctionList functions) {
    functions.addScalar(
        "lower",
        UNARY,
        Types.STRING,
        row -> Strings.mapCodePoints(row.getString(0), Character::toLowerCase));
    functions.addScalar(
        "upper",
        UNARY,
        Types.STRING,
        row -> Strings.mapCodePoints(row.getString(0), Character::toUpperCase));
    functions.addScalar(
        "reverse",
        UNARY,
        Types.STRING,
        row -> new StringBuilder(row.getString(0)).reverse().toString());
    functions.addScalar(
        "repeat",
        WITH_COUNT,
        Types.STRING,
        row -> Strings.repeat(row.getString(0), row.getLong(1)));
    functions.addScalar(
        "replace",
        Signature.of(STRING, STRING, STRING),
        Types.STRING,
        row -> Strings.replace(row.getString(0), row.getString(1), row.getString(2)));
    addPad(functions, "lpad", (text, padding) -> padding + text);
    addPad(functions, "rpad", String::concat);
    functions.addScalar(
        "format",
        Signature.of(DECIMAL, INTEGER),
        Types.STRING,
        row -> formatNumber(row.getDecimal(0), row.getLong(1)));
  }

  private static void addTrim(FunctionList functions, String name, BinaryOperator<String> trim) {
    functions.addScalar(
        name,
        UNARY.withOptional(STRING),
        Types.STRING,
        row -> trim.apply(row.getString(0), row.size() > 1 ? row.getString(1) : " "));
  }

  private static void addPad(FunctionList functions, String name, BinaryOperator<String> attach) {
    functions.addScalar(
        name,
        Signature.of(STRING, INTEGER, STRING),
        Types.STRING,
        row -> Strings.pad(row.getString(0), row.getLong(1), row.getString(2), attach));
  }

  private static int getFirstByte(Vector text, int row) {
    return text.getStringLength(row) == 0
        ? 0
        : text.getStringBytes()[text.getStringOffset(row)] & 0xFF;
  }

  private static String joinArguments(
      String separator, Vector[] arguments, int firstIndex, int row) {
    StringJoiner result = new StringJoiner(separator);
    for (int index = firstIndex; index < arguments.length; index++) {
      if (!arguments[index].isNull(row)) {
        VectorBuilder.checkStringLength(result.add(arguments[index].getString(row)).length());
      }
    }
    return result.toString();
  }

  private static String formatNumber(BigDecimal number, long digits) {
    int scale = Math.clamp(digits, 0, Types.MAX_DECIMAL_PRECISION);
    return String.format(
        Locale.ROOT, "%,." + scale + "f", number.setScale(scale, RoundingMode.HALF_UP));
  }
}
