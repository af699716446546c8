package io.yardmaster.planner;

import com.google.common.base.Splitter;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.sql.tree.SqlExpression;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A session with a catalog in memory. Relations are named {@code database.name}. */
final class FakeSession implements PlanningContext {
  final Map<String, CatalogRelation> relations = new HashMap<>();
  final Map<String, Object> variables = new HashMap<>();
  final Set<String> deniedRelations = new HashSet<>();
  String database = "freight";
  String user = "analyst";
  Runnable beforeViewParsing = () -> {};
  ZoneId timeZone = ZoneId.of("+02:00");
  Instant startTime = Instant.parse("2024-02-29T23:30:15.123456Z");

  private final Map<Long, Table> tablesById = new HashMap<>();
  private PSortedMap<Long, Partition> partitions = TreePMap.empty();

  FakeSession() {
    createTable(
        "freight.events",
        1_000_000,
        "day DATE, id BIGINT, hub INT, customer INT, weight DECIMAL, status STRING, seen DATETIME");
    createTable("freight.customers", 10_000, "customer INT, hub INT, name STRING");
    createTable("freight.hubs", 100, "hub INT, region STRING");
  }

  /** {@code columns} is a list of names with their {@link TypeKind}. A DECIMAL is DECIMAL(10,2). */
  void createTable(String name, long rowCount, String columns) {
    TableDefinition.Builder definition = TableDefinition.newBuilder();
    Splitter.on(", ")
        .withKeyValueSeparator(' ')
        .split(columns)
        .forEach(
            (columnName, kind) -> {
              DataType type =
                  kind.equals("DECIMAL")
                      ? Types.createDecimal(10, 2)
                      : DataType.newBuilder().setKind(TypeKind.valueOf(kind)).build();
              Column column =
                  Column.newBuilder()
                      .setColumnId(definition.getColumnsCount())
                      .setType(type)
                      .build();
              definition
                  .addColumnsBuilder()
                  .setName(columnName)
                  .setColumn(column)
                  .setHidden(columnName.startsWith("__"));
            });
    long id = tablesById.size() + 1L;
    PartitionIndex index =
        PartitionIndex.EMPTY.plus(
            new PartitionIndex.Entry(id, PartitionDefinition.getDefaultInstance()));
    Table table =
        new Table(id, 1, name.substring(name.indexOf('.') + 1), definition.build(), index);
    tablesById.put(id, table);
    relations.put(name, new CatalogRelation.StoredTable(table));
    setRowCount(name, rowCount);
  }

  void setRowCount(String name, long rowCount) {
    long id = getTable(name).id();
    TabletLayout layout = new TabletLayout(0, 1, List.of());
    partitions =
        partitions.plus(
            id,
            new Partition(
                id,
                id,
                PartitionDefinition.getDefaultInstance(),
                layout,
                true,
                2,
                2,
                PartitionStatistics.ofRowCount(rowCount)));
  }

  void createView(String name, String query) {
    relations.put(
        name,
        new CatalogRelation.View(
            ViewDefinition.newBuilder().setQueryText(query).setDefaultDatabase(database).build()));
  }

  Table getTable(String name) {
    return ((CatalogRelation.StoredTable) relations.get(name)).table();
  }

  Table getTable(long id) {
    return tablesById.get(id);
  }

  @Override
  public MetadataImage getImage() {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        0,
        empty.cluster(),
        empty.nodes(),
        empty.catalog(),
        empty.accounts(),
        partitions,
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }

  @Override
  public String getCurrentDatabase() {
    return database;
  }

  @Override
  public ZoneId getTimeZone() {
    return timeZone;
  }

  @Override
  public Instant getStartTime() {
    return startTime;
  }

  @Override
  public String getUser() {
    return user;
  }

  @Override
  public long getConnectionId() {
    return 7;
  }

  @Override
  public Object getVariable(SqlExpression.Variable variable) {
    return variables.get(variable.name());
  }

  @Override
  public void reserveViewMemory(int tokenCount) {
    beforeViewParsing.run();
  }

  @Override
  public CatalogRelation resolveRelation(String databaseName, String name, boolean insideView) {
    String qualifiedName = databaseName + "." + name;
    if (!insideView && deniedRelations.contains(qualifiedName)) {
      throw new YardmasterException(ErrorCode.ACCESS_DENIED, "Access denied to " + qualifiedName);
    }
    CatalogRelation relation = relations.get(qualifiedName);
    if (relation == null) {
      throw new YardmasterException(ErrorCode.TABLE_NOT_FOUND, "No table " + qualifiedName);
    }
    return relation;
  }
}
