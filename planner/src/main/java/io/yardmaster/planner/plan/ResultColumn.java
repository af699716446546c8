package io.yardmaster.planner.plan;

import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DataType;
import org.jspecify.annotations.Nullable;

/**
 * A column of a query's result.
 *
 * @param origin the stored column whose values it repeats. An outer join may still add NULLs.
 */
public record ResultColumn(String name, DataType type, @Nullable Origin origin) {
  /** A column of a stored table. */
  public record Origin(String database, String table, ColumnDefinition definition) {}
}
