package io.yardmaster.planner.plan;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A column of a query's result.
 *
 * @param tableAlias the name that the query gives the column's table; empty for an expression
 * @param origin the stored column whose values it repeats. An outer join may still add NULLs.
 * @param fractionDigits the digits of a DATETIME, unless they vary
 * @param isJson whether the SQL type is JSON, for which {@code type} is STRING
 */
public record ResultColumn(
    String name,
    DataType type,
    String tableAlias,
    @Nullable Origin origin,
    OptionalInt fractionDigits,
    boolean isJson) {
  public ResultColumn(String name, DataType type) {
    this(name, type, "", null, OptionalInt.empty(), /* isJson= */ false);
  }

  /** A column of a stored table. */
  public record Origin(String database, String table, ColumnDefinition definition) {}
}
