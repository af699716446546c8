package io.yardmaster.simulator.workload;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ColumnLineage;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import java.util.List;

/**
 * A column of the {@link DashboardTable} that gains generations of the same type. Each write gives
 * it the value of the preceding <i>reference</i> column, from which the checks read.
 */
final class WidenedColumn {
  private static final String NAME = "widened";
  private static final String REFERENCE_NAME = "reference";
  private static final int MAX_GENERATION_COUNT = 4;

  private WidenedColumn() {}

  static boolean matches(ColumnDefinition column) {
    return column.getName().equals(NAME);
  }

  /** Widens the column if it is the last one, which panels read. Otherwise adds a new pair. */
  static TableDefinition changeDefinition(TableDefinition current) {
    TableDefinition.Builder definition = current.toBuilder();
    ColumnDefinition last = current.getColumnsList().getLast();
    if (matches(last)
        && StoredColumns.listGenerations(last.getColumn()).size() < MAX_GENERATION_COUNT) {
      Column previous = last.getColumn();
      ColumnLineage.Builder lineage =
          StoredColumns.getLineage(previous).toBuilder()
              .addEarlierColumns(StoredColumns.getLastGeneration(previous));
      Column next = previous.toBuilder().setColumnId(allocateId(definition)).build();
      if (!lineage.hasMarkerColumnId()) {
        lineage.setMarkerColumnId(allocateId(definition));
      }
      definition
          .getColumnsBuilder(current.getColumnsCount() - 1)
          .setColumn(StoredColumns.withLineage(next, lineage.build()));
      return definition.build();
    }
    List<String> names = List.of(REFERENCE_NAME, NAME);
    definition
        .clearColumns()
        .addAllColumns(
            Iterables.filter(
                current.getColumnsList(), column -> !names.contains(column.getName())));
    for (String name : names) {
      int columnId = allocateId(definition);
      definition
          .addColumnsBuilder()
          .setName(name)
          .setDeclaredType("bigint")
          .getColumnBuilder()
          .setColumnId(columnId)
          .setType(Types.BIGINT)
          .setNullable(true)
          .setAggregation(
              current.getKeyModel() == KeyModel.AGGREGATE
                  ? Aggregation.REPLACE
                  : Aggregation.NO_AGGREGATION);
    }
    return definition.build();
  }

  /** Returns {@code columns} with the reference column in place of the widened one. */
  static List<Column> replaceByReference(Table table, List<Column> columns) {
    return List.copyOf(
        Lists.transform(
            columns,
            column ->
                matches(table.getColumn(column.getColumnId()))
                    ? table.findColumn(REFERENCE_NAME).orElseThrow().getColumn()
                    : column));
  }

  private static int allocateId(TableDefinition.Builder definition) {
    return definition.setNextColumnId(definition.getNextColumnId() + 1).getNextColumnId() - 1;
  }
}
