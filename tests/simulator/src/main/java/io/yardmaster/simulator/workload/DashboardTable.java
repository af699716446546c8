package io.yardmaster.simulator.workload;

import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.simulator.runtime.Scheduler;
import java.util.EnumSet;
import java.util.List;

/**
 * The table whose results are cached. Unlike those of {@link Tables}, it takes every kind of write,
 * since its answers are compared with the replicas' contents and not with the clients' history.
 */
final class DashboardTable {
  static final String NAME = "dashboard";
  static final int KEY_COLUMN_COUNT = 3;

  /** The columns up to this index are never dropped. */
  static final int LAST_FIXED_COLUMN = 4;

  enum Kind {
    DUPLICATE(KeyModel.DUPLICATE),
    UNIQUE(KeyModel.UNIQUE),
    UNIQUE_WITH_SEQUENCE(KeyModel.UNIQUE),
    AGGREGATE(KeyModel.AGGREGATE);

    private final KeyModel keyModel;

    Kind(KeyModel keyModel) {
      this.keyModel = keyModel;
    }
  }

  private DashboardTable() {}

  static Command.CreateTable.Builder defineTable(Kind kind, Scheduler scheduler) {
    Command.CreateTable.Builder table =
        Tables.defineTable(NAME, kind.keyModel, scheduler.getRandom().nextInt(1, 4));
    TableDefinition.Builder definition =
        table.getDefinitionBuilder().setKeyColumnCount(KEY_COLUMN_COUNT);
    definition.getColumnsBuilder(1).getColumnBuilder().setNullable(true);
    definition.getColumnsBuilder(2).getColumnBuilder().setNullable(true);
    while (definition.getColumnsCount() <= LAST_FIXED_COLUMN) {
      addValueColumn(definition, scheduler);
    }

    if (kind.keyModel == KeyModel.UNIQUE) {
      definition.setDeleteMarkerColumnId(definition.getNextColumnId());
      addColumn(definition)
          .setDeclaredType("boolean")
          .setHidden(true)
          .getColumnBuilder()
          .setType(Types.BOOLEAN)
          .getDefaultValueBuilder()
          .setIntegerValue(0);
    }
    if (kind == Kind.UNIQUE_WITH_SEQUENCE) {
      definition.setSequenceColumnId(LAST_FIXED_COLUMN);
    }
    return table;
  }

  /** Returns a command that adds a value column, or drops the last added one. */
  static Command drawSchemaChange(Table table, Scheduler scheduler) {
    TableDefinition.Builder definition = table.definition().toBuilder();
    int lastIndex = definition.getColumnsCount() - 1;
    if (lastIndex > LAST_FIXED_COLUMN
        && !definition.getColumns(lastIndex).getHidden()
        && scheduler.drawBoolean(0.5)) {
      definition.removeColumns(lastIndex);
    } else {
      addValueColumn(definition, scheduler);
    }
    return Command.newBuilder()
        .setAlterTable(
            Command.AlterTable.newBuilder()
                .setTableId(table.id())
                .setExpectedDefinition(table.definition())
                .setDefinition(definition))
        .build();
  }

  static List<Column> listVisibleColumns(Table table) {
    return table.definition().getColumnsList().stream()
        .filter(column -> !column.getHidden())
        .map(ColumnDefinition::getColumn)
        .toList();
  }

  private static void addValueColumn(TableDefinition.Builder definition, Scheduler scheduler) {
    Column.Builder column =
        addColumn(definition)
            .setDeclaredType("bigint")
            .getColumnBuilder()
            .setType(Types.BIGINT)
            .setNullable(true);
    if (definition.getKeyModel() == KeyModel.AGGREGATE) {
      // No SUM: a load may wait for a scan of stored sums, which would block the simulation.
      column.setAggregation(
          scheduler.drawElement(EnumSet.range(Aggregation.MIN, Aggregation.REPLACE_IF_NOT_NULL)));
    }
    if (scheduler.drawBoolean(0.5)) {
      column
          .getDefaultValueBuilder()
          .setIntegerValue(column.getAggregation() == Aggregation.SUM ? 0 : 2);
    }
  }

  private static ColumnDefinition.Builder addColumn(TableDefinition.Builder definition) {
    int columnId = definition.getNextColumnId();
    return definition
        .setNextColumnId(columnId + 1)
        .addColumnsBuilder()
        .setName("column" + columnId)
        .setColumn(Column.newBuilder().setColumnId(columnId));
  }
}
