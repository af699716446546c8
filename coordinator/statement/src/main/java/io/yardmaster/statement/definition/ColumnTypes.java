package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeInt;
import static io.yardmaster.sql.Syntax.decodeKeyword;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ColumnDefinitionOrBuilder;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Literal;
import io.yardmaster.sql.grammar.SqlParser.ColumnTypeContext;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Maps Doris's column types to those of the storage nodes. */
public final class ColumnTypes {
  private static final int MAX_CHAR_LENGTH = 255;
  private static final int MAX_VARCHAR_LENGTH = 65_533;

  private ColumnTypes() {}

  /** Returns a column that has nothing but its type set. */
  static ColumnDefinition.Builder decodeType(ColumnTypeContext type) {
    if (type.unsigned != null) {
      throw createUnsupportedError("UNSIGNED");
    }
    return resolveType(
        decodeKeyword(type.start),
        type.INTEGER_LITERAL().stream().map(node -> decodeInt(node.getSymbol())).toList());
  }

  /** {@code name} is in lower case. The display width of an integer type has no effect. */
  static ColumnDefinition.Builder resolveType(String name, List<Integer> arguments) {
    return switch (name) {
      case "boolean", "bool" -> describeType(Types.BOOLEAN);
      case "tinyint" -> describeType(Types.TINYINT);
      case "smallint" -> describeType(Types.SMALLINT);
      case "int", "integer" -> describeType(Types.INT);
      case "bigint" -> describeType(Types.BIGINT);
      case "largeint" ->
          describeType(Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0)).setDeclaredType(name);
      case "float", "double", "real" -> {
        int bitCount =
            Iterables.getFirst(
                arguments, name.equals("float") ? Float.PRECISION : Double.PRECISION);
        checkValid(
            arguments.size() <= (name.equals("float") ? 1 : 0) && bitCount <= Double.PRECISION,
            "Type %s takes no precision, other than FLOAT(p) with up to 53 bits; use DECIMAL",
            name);
        yield describeType(bitCount <= Float.PRECISION ? Types.FLOAT : Types.DOUBLE);
      }
      case "decimal", "decimalv2", "decimalv3", "numeric" ->
          describeType(resolveDecimal(arguments));
      case "date", "datev1", "datev2" -> describeType(Types.DATE);
      case "datetime", "datetimev1", "datetimev2", "timestamp" ->
          describeDateTime(Iterables.getFirst(arguments, 0));
      case "char" -> describeBoundedString(name, Iterables.getFirst(arguments, 1), MAX_CHAR_LENGTH);
      case "varchar" ->
          describeBoundedString(
              name, Iterables.getFirst(arguments, MAX_VARCHAR_LENGTH), MAX_VARCHAR_LENGTH);
      case "string", "text", "mediumtext", "longtext" -> describeType(Types.STRING);
      case "json", "jsonb" -> describeType(Types.STRING).setDeclaredType("json");
      default -> throw createUnsupportedError("Type " + name.toUpperCase(Locale.ROOT));
    };
  }

  /** Returns a column that can hold every value of {@code type}. */
  public static ColumnDefinition.Builder describeType(DataType type) {
    return switch (type.getKind()) {
      case DATETIME -> describeDateTime(SqlTypes.MAX_FRACTION_DIGITS);
      case STRING -> createColumn(type, "text");
      default -> createColumn(type, Types.format(type).toLowerCase(Locale.ROOT));
    };
  }

  /** Returns a nullable column for a query's result, with the declared type of its origin. */
  public static ColumnDefinition describeResult(ResultColumn result) {
    ColumnDefinition.Builder column = describeType(result.type()).setName(result.name());
    if (result.isJson()) {
      column.setDeclaredType("json");
    }
    if (result.origin() != null
        && result.origin().definition().getColumn().getType().equals(result.type())) {
      ColumnDefinition origin = result.origin().definition();
      column
          .setDeclaredType(origin.getDeclaredType())
          .setMaxLength(origin.getMaxLength())
          .setDatetimePrecision(origin.getDatetimePrecision());
    }
    return column.build();
  }

  /** Nodes sum only BIGINT, DECIMAL(38, s) and DOUBLE (R4), so narrower types are widened. */
  static ColumnDefinition.Builder widenForSum(ColumnDefinition.Builder column) {
    DataType type = column.getColumn().getType();
    DataType widened =
        switch (type.getKind()) {
          case TINYINT, SMALLINT, INT, BIGINT -> Types.BIGINT;
          case FLOAT, DOUBLE -> Types.DOUBLE;
          case DECIMAL -> Types.createDecimal(Types.MAX_DECIMAL_PRECISION, type.getScale());
          default ->
              throw createError(
                  ErrorCode.INVALID_ARGUMENT,
                  "SUM needs a numeric column, not %s",
                  column.getDeclaredType());
        };
    return widened.equals(type) ? column : describeType(widened);
  }

  /** Converts the text of a default or a partition bound; null is NULL. */
  public static Literal parseLiteral(
      @Nullable String text, ColumnDefinitionOrBuilder column, DefinitionOrigin origin) {
    DataType type = column.getColumn().getType();
    if (text == null) {
      checkValid(
          column.getColumn().getNullable(),
          "Invalid value NULL for NOT NULL column '%s'",
          column.getName());
      return Literal.getDefaultInstance();
    }
    Object value =
        origin == DefinitionOrigin.STORED
            ? TextCodec.parseExact(text, type)
            : ColumnValues.parseText(text, column);
    checkValid(
        value != null
            && (column.getMaxLength() == 0 || text.getBytes(UTF_8).length <= column.getMaxLength()),
        "Invalid value '%.100s' for column '%s' of type %s",
        text,
        column.getName(),
        column.getDeclaredType());
    return Values.toLiteral(value, type);
  }

  /** The inverse of {@link #parseLiteral}. */
  public static @Nullable String formatLiteral(Literal literal, ColumnDefinition column) {
    DataType type = column.getColumn().getType();
    Object value = Values.fromLiteral(literal, type);
    return value == null ? null : TextCodec.format(value, type);
  }

  private static DataType resolveDecimal(List<Integer> arguments) {
    int precision = Iterables.getFirst(arguments, Types.MAX_DECIMAL_PRECISION);
    int scale =
        arguments.isEmpty() ? SqlTypes.DEFAULT_DECIMAL.getScale() : Iterables.get(arguments, 1, 0);
    checkValid(
        precision >= 1 && precision <= Types.MAX_DECIMAL_PRECISION && scale <= precision,
        "Invalid DECIMAL(%d,%d): expected a precision of 1 to %d, and a scale up to the precision",
        precision,
        scale,
        Types.MAX_DECIMAL_PRECISION);
    return Types.createDecimal(precision, scale);
  }

  private static ColumnDefinition.Builder describeDateTime(int precision) {
    checkValid(
        precision <= SqlTypes.MAX_FRACTION_DIGITS,
        "Invalid DATETIME(%d): expected a precision of 0 to %d",
        precision,
        SqlTypes.MAX_FRACTION_DIGITS);
    return createColumn(Types.DATETIME, precision == 0 ? "datetime" : "datetime(" + precision + ")")
        .setDatetimePrecision(precision);
  }

  private static ColumnDefinition.Builder describeBoundedString(
      String name, int length, int maxLength) {
    checkValid(
        length >= 1 && length <= maxLength,
        "Invalid %s(%d): expected a length of 1 to %d",
        name,
        length,
        maxLength);
    return createColumn(Types.STRING, name + "(" + length + ")").setMaxLength(length);
  }

  private static ColumnDefinition.Builder createColumn(DataType type, String declaredType) {
    return ColumnDefinition.newBuilder()
        .setDeclaredType(declaredType)
        .setColumn(Column.newBuilder().setType(type).setNullable(true));
  }
}
