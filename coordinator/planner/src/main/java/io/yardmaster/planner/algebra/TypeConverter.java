package io.yardmaster.planner.algebra;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableBiMap;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.SqlTypes;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.rel.type.RelDataTypeSystemImpl;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeName;

/**
 * Maps engine types to Calcite's and back. Every Calcite type is nullable, as in the engine, so
 * outer joins change no type and rules insert no casts.
 */
public final class TypeConverter {
  static final RelDataTypeFactory TYPE_FACTORY = new SqlTypeFactoryImpl(new WideDecimals());

  private static final ImmutableBiMap<TypeKind, SqlTypeName> TYPE_NAMES =
      ImmutableBiMap.<TypeKind, SqlTypeName>builder()
          .put(TypeKind.BOOLEAN, SqlTypeName.BOOLEAN)
          .put(TypeKind.TINYINT, SqlTypeName.TINYINT)
          .put(TypeKind.SMALLINT, SqlTypeName.SMALLINT)
          .put(TypeKind.INT, SqlTypeName.INTEGER)
          .put(TypeKind.BIGINT, SqlTypeName.BIGINT)
          .put(TypeKind.FLOAT, SqlTypeName.REAL)
          .put(TypeKind.DOUBLE, SqlTypeName.DOUBLE)
          .put(TypeKind.DECIMAL, SqlTypeName.DECIMAL)
          .put(TypeKind.DATE, SqlTypeName.DATE)
          .put(TypeKind.DATETIME, SqlTypeName.TIMESTAMP)
          .put(TypeKind.STRING, SqlTypeName.VARCHAR)
          .buildOrThrow();

  /** There are fewer than 1,000 types, nearly all of them decimals. */
  private static final Map<DataType, RelDataType> CALCITE_TYPES = new ConcurrentHashMap<>();

  private TypeConverter() {}

  public static RelDataType toCalcite(DataType type) {
    return CALCITE_TYPES.computeIfAbsent(
        type, key -> TYPE_FACTORY.createTypeWithNullability(createSqlType(key), true));
  }

  private static RelDataType createSqlType(DataType type) {
    if (type.equals(SqlTypes.LARGEINT)) {
      return TYPE_FACTORY.createSqlType(SqlTypeName.UBIGINT);
    }
    if (type.equals(SqlTypes.JSON)) {
      return TYPE_FACTORY.createSqlType(SqlTypeName.CHAR);
    }
    SqlTypeName name =
        SqlTypes.isTime(type) ? SqlTypeName.TIME : requireNonNull(TYPE_NAMES.get(type.getKind()));
    if (SqlTypes.hasFractionDigits(type)) {
      return TYPE_FACTORY.createSqlType(name, SqlTypes.getFractionDigits(type));
    }
    return Types.isDecimal(type)
        ? TYPE_FACTORY.createSqlType(name, type.getPrecision(), type.getScale())
        : TYPE_FACTORY.createSqlType(name);
  }

  static DataType toEngine(RelDataType type) {
    return switch (type.getSqlTypeName()) {
      case CHAR -> SqlTypes.JSON;
      case UBIGINT -> SqlTypes.LARGEINT;
      case TIME -> SqlTypes.withFractionDigits(SqlTypes.TIME, type.getPrecision());
      case TIMESTAMP -> SqlTypes.withFractionDigits(Types.DATETIME, type.getPrecision());
      case DECIMAL -> Types.createDecimal(type.getPrecision(), type.getScale());
      default ->
          DataType.newBuilder()
              .setKind(requireNonNull(TYPE_NAMES.inverse().get(type.getSqlTypeName())))
              .build();
    };
  }

  private static final class WideDecimals extends RelDataTypeSystemImpl {
    @Override
    public int getMaxPrecision(SqlTypeName name) {
      return switch (name) {
        case DECIMAL -> Types.MAX_DECIMAL_PRECISION;
        case TIME, TIMESTAMP -> SqlTypes.VARIABLE_FRACTION_DIGITS;
        default -> super.getMaxPrecision(name);
      };
    }

    @Override
    public int getMaxScale(SqlTypeName name) {
      return name == SqlTypeName.DECIMAL ? Types.MAX_DECIMAL_PRECISION : super.getMaxScale(name);
    }
  }
}
