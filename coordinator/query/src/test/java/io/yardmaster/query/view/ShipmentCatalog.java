package io.yardmaster.query.view;

import com.google.common.collect.ImmutableMap;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.plan.DistributionLimits;
import io.yardmaster.query.plan.Fragmenter;
import io.yardmaster.query.plan.PhysicalPlan;
import io.yardmaster.query.plan.SizeFeedback;
import io.yardmaster.query.pruning.ScanPruner;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.SqlExpression;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * A session with the tables {@code shipments}, {@code owners} and {@code hubs}, each of one
 * partition.
 */
final class ShipmentCatalog implements PlanningContext {
  static final long SHIPMENTS_ID = 1;
  static final long HUBS_ID = 2;
  static final long OWNERS_ID = 3;
  static final ImmutableMap<String, DataType> SHIPMENT_COLUMNS =
      ImmutableMap.of(
          "id", Types.BIGINT,
          "hub", Types.INT,
          "customer", Types.INT,
          "status", Types.STRING,
          "grams", Types.BIGINT,
          "price", Types.createDecimal(30, 2),
          "celsius", Types.DOUBLE,
          "seen", Types.DATETIME);

  private static final QueryPlanner PLANNER =
      new QueryPlanner(new SqlTextParser(), /* cacheBytes= */ 64 << 20, new SimpleMeterRegistry());

  private final Catalog catalog;
  private PSortedMap<Long, Partition> partitions = TreePMap.empty();

  ShipmentCatalog(KeyModel keyModel, boolean isNullable) {
    catalog =
        MetadataImage.EMPTY
            .catalog()
            .withTable(
                createTable(SHIPMENTS_ID, "shipments", keyModel, SHIPMENT_COLUMNS, isNullable))
            .withTable(
                createTable(OWNERS_ID, "owners", KeyModel.UNIQUE, SHIPMENT_COLUMNS, isNullable))
            .withTable(
                createTable(
                    HUBS_ID,
                    "hubs",
                    keyModel,
                    ImmutableMap.of("hub_id", Types.INT, "region", Types.INT),
                    true));
  }

  LogicalPlan planQuery(String sql) {
    return PLANNER.planQuery(SqlText.tokenize(sql), List.of(), this).root();
  }

  PhysicalPlan distributePlan(LogicalPlan plan) {
    SizeFeedback feedback = new SizeFeedback();
    feedback.allowViewJoins();
    return new Fragmenter(
            getImage(),
            new ScanPruner(),
            new DistributionLimits(4, 1 << 20),
            feedback,
            /* usesViews= */ true)
        .createPhysicalPlan(plan);
  }

  @Override
  public MetadataImage getImage() {
    MetadataImage empty = MetadataImage.EMPTY;
    return new MetadataImage(
        0,
        empty.cluster(),
        empty.nodes().plus(1L, StorageNode.getDefaultInstance()),
        catalog,
        empty.accounts(),
        partitions,
        empty.unfinishedTransactions(),
        empty.idBlocks());
  }

  @Override
  public String getCurrentDatabase() {
    return "freight";
  }

  @Override
  public ZoneId getTimeZone() {
    return ZoneId.of("UTC");
  }

  @Override
  public Instant getStartTime() {
    return Instant.EPOCH;
  }

  @Override
  public String getUser() {
    return "analyst";
  }

  @Override
  public long getConnectionId() {
    return 1;
  }

  @Override
  public @Nullable Object getVariable(SqlExpression.Variable variable) {
    return null;
  }

  @Override
  public CatalogRelation resolveRelation(String database, String name, boolean insideView) {
    return new CatalogRelation.StoredTable(
        catalog.getTable(
            switch (name) {
              case "hubs" -> HUBS_ID;
              case "owners" -> OWNERS_ID;
              default -> SHIPMENTS_ID;
            }));
  }

  /** The first column is the key, by which the table is also distributed. */
  private Table createTable(
      long id, String name, KeyModel keyModel, Map<String, DataType> columns, boolean isNullable) {
    TableDefinition.Builder definition =
        TableDefinition.newBuilder().setKeyModel(keyModel).setKeyColumnCount(1);
    definition.getDistributionBuilder().addColumnIds(0);
    columns.forEach(
        (columnName, type) -> {
          Column.Builder column =
              Column.newBuilder()
                  .setColumnId(definition.getColumnsCount())
                  .setType(type)
                  .setNullable(isNullable);
          definition.addColumnsBuilder().setName(columnName).setColumn(column);
        });
    List<Tablet> tablets =
        LongStream.range(10 * id, 10 * id + 4)
            .mapToObj(
                tabletId ->
                    new Tablet(tabletId, List.of(new Replica(tabletId, 1, ReplicaState.VOTING))))
            .toList();
    PartitionDefinition bounds = PartitionDefinition.getDefaultInstance();
    PartitionStatistics statistics =
        PartitionStatistics.ofRowCount(
            id == HUBS_ID ? 100 : id == OWNERS_ID ? 500_000 : 10_000_000);
    partitions =
        partitions.plus(
            id,
            new Partition(id, id, bounds, new TabletLayout(0, 1, tablets), true, 2, 2, statistics));
    return new Table(
        id,
        1,
        name,
        definition.build(),
        PartitionIndex.EMPTY.plus(new PartitionIndex.Entry(id, bounds)));
  }
}
