package io.yardmaster.storagenode.query;

import static io.yardmaster.storagenode.harness.TestMessages.createColumn;
import static io.yardmaster.storagenode.harness.TestMessages.createScanPlan;
import static io.yardmaster.storagenode.harness.TestMessages.createSchema;

import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.Schema;
import io.yardmaster.storagenode.harness.TestMessages;
import io.yardmaster.storagenode.harness.TestNode;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Loads columns of TPC-H tables into DuckDB and into nodes. Rows go to the nodes in turn, so that
 * no join or group is correct without an exchange.
 */
final class TpchTables {
  static final DataType MONEY = Types.createDecimal(15, 2);

  private static final int ROWS_PER_WRITE = 50_000;

  private final List<TestNode> nodes;
  private final DuckDb duckDb;
  private final double scaleFactor;

  TpchTables(List<TestNode> nodes, DuckDb duckDb, double scaleFactor) {
    this.nodes = nodes;
    this.duckDb = duckDb;
    this.scaleFactor = scaleFactor;
  }

  /** Returns the scan of the table for each node index. */
  <E extends TpchEntity> IntFunction<PlanTree> loadTable(TpchTable<E> table, String... columnNames)
      throws SQLException {
    List<String> names = List.of(columnNames);
    List<TpchColumn<E>> sourceColumns = names.stream().map(table::getColumn).toList();
    List<Column> columns = new ArrayList<>();
    sourceColumns.forEach(
        column -> columns.add(createColumn(10 + columns.size(), getType(column))));
    duckDb.createTable(table.getTableName(), names, TestMessages.getTypes(columns));
    Schema schema = createSchema(KeyModel.DUPLICATE, 1, columns);
    List<ReplicaDefinition> replicas =
        nodes.stream().map(node -> node.getClient().createReplica(schema)).toList();

    long version = 1;
    for (Iterator<E> entities = table.createGenerator(scaleFactor, 1, 1).iterator();
        entities.hasNext(); ) {
      List<List<List<Object>>> rowsByNode =
          Stream.<List<List<Object>>>generate(ArrayList::new).limit(nodes.size()).toList();
      for (int count = 0; count < ROWS_PER_WRITE * nodes.size() && entities.hasNext(); count++) {
        E entity = entities.next();
        rowsByNode
            .get(count % nodes.size())
            .add(sourceColumns.stream().map(column -> getValue(column, entity)).toList());
      }
      version++;
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).getClient().loadRows(replicas.get(index), version, rowsByNode.get(index));
        duckDb.insertRows(table.getTableName(), rowsByNode.get(index));
      }
    }
    long lastVersion = version;
    return index ->
        PlanTree.ofScan(
            createScanPlan(
                PlanNode.Scan.newBuilder().addAllColumns(columns),
                List.of(replicas.get(index)),
                lastVersion),
            names);
  }

  private static DataType getType(TpchColumn<?> column) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER, INTEGER -> Types.BIGINT;
      case DOUBLE -> MONEY;
      case DATE -> Types.DATE;
      case VARCHAR -> Types.STRING;
    };
  }

  private static <E extends TpchEntity> Object getValue(TpchColumn<E> column, E entity) {
    return switch (column.getType().getBase()) {
      case IDENTIFIER -> column.getIdentifier(entity);
      case INTEGER -> (long) column.getInteger(entity);
      case DOUBLE -> BigDecimal.valueOf(Math.round(column.getDouble(entity) * 100), 2);
      case DATE -> LocalDate.ofEpochDay(column.getDate(entity));
      case VARCHAR -> column.getString(entity);
    };
  }
}
