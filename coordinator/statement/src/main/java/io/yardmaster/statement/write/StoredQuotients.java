package io.yardmaster.statement.write;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;

/** Tells the planner the column that stores a value, which decides the digits of a quotient. */
final class StoredQuotients {
  private StoredQuotients() {}

  /** The planner changes only a quotient, and a date or time for a text column. */
  static SqlExpression roundForColumn(SqlExpression value, DataType columnType) {
    if (Types.isTemporal(columnType) || columnType.equals(Types.BOOLEAN)) {
      return value;
    }
    String typeName =
        Types.isString(columnType) ? "char" : Types.isInteger(columnType) ? "bigint" : "double";
    SqlExpression nullValue = new SqlExpression.Constant(null);
    SqlExpression typedNull =
        Types.isDecimal(columnType)
            ? new SqlExpression.Cast(
                nullValue, "decimal", List.of(columnType.getPrecision(), columnType.getScale()))
            : new SqlExpression.Cast(nullValue, typeName, List.of());
    return new SqlExpression.Call("round for column", value, typedNull);
  }
}
