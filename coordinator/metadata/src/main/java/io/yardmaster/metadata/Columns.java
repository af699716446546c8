package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.Literal;
import io.yardmaster.protocol.TypeKind;

/** The properties of columns that make a write depend on stored rows. */
public final class Columns {
  /** The limit of the strings that writes with long values may leave in one stored row. */
  public static final int MAX_CHECKED_STRING_BYTES = 12 << 20;

  /** The limit of one written row, which must fit a protocol frame with a full chunk (N4). */
  public static final int MAX_WRITTEN_STRING_BYTES = 6 << 20;

  /** The safe fraction of a SUM's limit, which leaves room for the rounding errors of bounds. */
  public static final double MAX_SUM_BOUND = 1 - 1e-9;

  private Columns() {}

  /** Returns whether nodes would store a wrong value if a partial update omits it for a new key. */
  public static boolean lacksStoredDefault(ColumnDefinition definition) {
    Column column = definition.getColumn();
    return definition.getDefaultCurrentTimestamp()
        || (!column.getNullable()
            && column.getDefaultValue().getValueCase() == Literal.ValueCase.VALUE_NOT_SET);
  }

  /** Returns whether it is an integer or decimal SUM column, which nodes let wrap (R4). */
  public static boolean isExactSum(Column column) {
    TypeKind kind = column.getType().getKind();
    return column.getAggregation() == Aggregation.SUM
        && kind != TypeKind.FLOAT
        && kind != TypeKind.DOUBLE;
  }
}
