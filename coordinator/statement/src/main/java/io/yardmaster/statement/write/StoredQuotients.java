package io.yardmaster.statement.write;

import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;

/** Gives a decimal quotient the fraction digits of the column that stores it. */
final class StoredQuotients {
  private StoredQuotients() {}

  /** The planner leaves a {@code value} that is no such quotient as it is. */
  static SqlExpression roundForColumn(SqlExpression value, DataType columnType) {
    if (!Types.isDecimal(columnType) && !Types.isFloatingPoint(columnType)) {
      return value;
    }
    SqlExpression nullValue = new SqlExpression.Constant(null);
    SqlExpression typedNull =
        Types.isDecimal(columnType)
            ? new SqlExpression.Cast(
                nullValue, "decimal", List.of(columnType.getPrecision(), columnType.getScale()))
            : new SqlExpression.Cast(nullValue, "double", List.of());
    return new SqlExpression.Call("round for column", value, typedNull);
  }
}
