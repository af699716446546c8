package io.yardmaster.planner.plan;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * A column of a query's result.
 *
 * @param origin the stored column whose values it repeats. An outer join may still add NULLs.
 * @param fractionDigits the digits with which every value of a DATETIME is printed, if declared
 */
public record ResultColumn(
    String name, DataType type, @Nullable Origin origin, OptionalInt fractionDigits) {
  public ResultColumn(String name, DataType type, @Nullable Origin origin) {
    this(name, type, origin, OptionalInt.empty());
  }

  /** A column of a stored table. */
  public record Origin(String database, String table, ColumnDefinition definition) {}
}
