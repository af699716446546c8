package io.yardmaster.statement.listing;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import io.yardmaster.cluster.ClusterHealth;
import io.yardmaster.cluster.FeatureLevelChange;
import io.yardmaster.cluster.MetadataDigester;
import io.yardmaster.cluster.proto.ClusterStatus;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.HeatStatus;
import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.cluster.proto.PartitionHeat;
import io.yardmaster.cluster.proto.PartitionMove;
import io.yardmaster.consensus.Membership;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PlacedReplica;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.sql.grammar.SqlParser.ClusterListingContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionSelectionContext;
import io.yardmaster.sql.grammar.SqlParser.QualifiedNameContext;
import io.yardmaster.sql.grammar.SqlParser.ShowCoordinatorsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowDataContext;
import io.yardmaster.sql.grammar.SqlParser.ShowJobsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowNodesContext;
import io.yardmaster.sql.grammar.SqlParser.ShowPartitionsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowReplicaDistributionContext;
import io.yardmaster.sql.grammar.SqlParser.ShowReplicasContext;
import io.yardmaster.sql.grammar.SqlParser.ShowSettingsContext;
import io.yardmaster.sql.grammar.SqlParser.ShowStopSafetyContext;
import io.yardmaster.sql.grammar.SqlParser.ShowTabletContext;
import io.yardmaster.statement.definition.TablePrinter;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.NodeSelector;
import io.yardmaster.statement.support.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The SHOW statements about nodes, coordinators, partitions and replicas. */
public final class ClusterListings {
  private final StatementContext context;
  private final VisibleCatalog catalog;
  private final ClusterHealth health;

  public ClusterListings(StatementContext context, VisibleCatalog catalog) {
    this.context = context;
    this.catalog = catalog;
    this.health = context.getCluster().health();
  }

  public VirtualTable createListing(ClusterListingContext syntax) {
    if (syntax instanceof ShowCoordinatorsContext) {
      context.pinImageAtAnyFeatureLevel();
    }
    if (!(syntax instanceof ShowPartitionsContext || syntax instanceof ShowDataContext)) {
      context.getIdentity().checkCanSeeCluster(context.getImage());
    }
    return switch (syntax) {
      case ShowNodesContext _ -> listNodes();
      case ShowCoordinatorsContext _ -> listCoordinators();
      case ShowSettingsContext _ -> SettingListing.listSettings(context.getCluster().settings());
      case ShowStopSafetyContext show ->
          new StopSafetyListing(
                  context, new NodeSelector(context.getImage()).selectNodes(show.nodeSelection()))
              .createListing();
      case ShowJobsContext _ -> JobListing.listJobs(context);
      case ShowPartitionsContext show -> {
        Table table = getTable(show.qualifiedName());
        yield listPartitions(
            show.temporary == null ? table : table.viewTemporaryPartitions(List.of()));
      }
      case ShowTabletContext show -> showTablet(Clauses.decodeLong(show.stop));
      case ShowReplicasContext show ->
          listReplicas(getPartitions(show.qualifiedName(), show.partitionSelection()));
      case ShowReplicaDistributionContext show ->
          listReplicaDistribution(getPartitions(show.qualifiedName(), show.partitionSelection()));
      default -> listDataSizes(((ShowDataContext) syntax).qualifiedName());
    };
  }

  private VirtualTable listNodes() {
    Map<Long, NodeStatus> statuses =
        Maps.uniqueIndex(health.getStatus().getNodesList(), NodeStatus::getNodeId);
    HeatStatus heat = health.getStatus().getHeat();
    Map<Long, Float> loads = new HashMap<>();
    Streams.forEachPair(
        heat.getNodeIdsList().stream(), heat.getNodeLoadsList().stream(), loads::put);
    record Row(StorageNode node, NodeStatus status) {}
    return new Listing<Row>()
        .addInteger("BackendId", row -> row.node().getId())
        .addText("Host", row -> getHost(row.node().getAddress()))
        .addInteger("HeartbeatPort", row -> getPort(row.node().getAddress()))
        .addText(
            "LastStartTime", row -> Formats.formatTime(row.status().getStartTimeMillis(), context))
        .addText(
            "LastHeartbeat",
            row -> Formats.formatTime(row.status().getLastHeartbeatMillis(), context))
        .addText("Alive", row -> row.status().getAlive())
        .addText("SystemDecommissioned", row -> row.node().getDecommissioning())
        .addInteger("TabletNum", row -> row.status().getReplicaCount())
        .addText("AvailCapacity", row -> Formats.formatSize(row.status().getDiskAvailableBytes()))
        .addText("TotalCapacity", row -> Formats.formatSize(row.status().getDiskTotalBytes()))
        .addText(
            "UsedPct",
            row ->
                Formats.formatPercentage(
                    row.status().getDiskTotalBytes() - row.status().getDiskAvailableBytes(),
                    row.status().getDiskTotalBytes()))
        .addInteger("MaxRowsetCount", row -> row.status().getHighestRowsetCount())
        .addText("Rack", row -> row.node().getRack())
        .addText("ErrMsg", row -> row.status().getError())
        .addText("Load", row -> formatRate(loads.getOrDefault(row.node().getId(), 0f)))
        .addText("Zone", row -> row.node().getZone())
        .addText("Drained", row -> row.node().getDrained())
        .addText(
            "RepairPostponedUntil",
            row -> Formats.formatTime(row.node().getRepairPostponedUntilMillis(), context))
        .build(
            () ->
                context.getImage().nodes().values().stream()
                    .map(
                        node ->
                            new Row(
                                node,
                                statuses.getOrDefault(
                                    node.getId(), NodeStatus.getDefaultInstance()))));
  }

  private VirtualTable listCoordinators() {
    Membership members = health.getMembership();
    ClusterState cluster = context.getImage().cluster();
    Map<String, CoordinatorStatus> statuses =
        Maps.uniqueIndex(
            health.getStatus().getCoordinatorsList(), CoordinatorStatus::getRpcAddress);
    return new Listing<CoordinatorStatus>()
        .addText("Name", CoordinatorStatus::getName)
        .addText("Host", status -> getHost(status.getRpcAddress()))
        .addInteger("EditLogPort", status -> getPort(status.getRpcAddress()))
        .addInteger("HttpPort", status -> getPort(status.getHttpAddress()))
        .addInteger("QueryPort", status -> getPort(status.getMysqlAddress()))
        .addText(
            "Role",
            status -> members.voters().contains(status.getRpcAddress()) ? "FOLLOWER" : "OBSERVER")
        .addText("IsMaster", status -> status.getRpcAddress().equals(cluster.getMasterAddress()))
        .addInteger("ClusterId", _ -> cluster.getClusterId())
        .addText("Alive", CoordinatorStatus::getAlive)
        .addInteger("ReplayedJournalId", CoordinatorStatus::getJournalIndex)
        .addInteger("Epoch", _ -> cluster.getEpoch())
        .addInteger("FeatureLevel", _ -> context.getImage().featureLevel())
        .addInteger("MaxFeatureLevel", FeatureLevelChange::getMaxLevel)
        .addText("CutOverFinal", _ -> context.getImage().isCutOverFinal())
        .addText(
            "MetadataDigest",
            status -> status.hasDigest() ? MetadataDigester.formatDigest(status.getDigest()) : null)
        .addText("Zone", CoordinatorStatus::getZone)
        .build(
            () ->
                Stream.concat(members.voters().stream(), members.observers().stream())
                    .map(
                        address ->
                            statuses.getOrDefault(
                                address,
                                CoordinatorStatus.newBuilder().setRpcAddress(address).build())));
  }

  private VirtualTable listPartitions(Table table) {
    List<ColumnDefinition> columns = Tables.getPartitionColumns(table.definition());
    List<String> hashColumns = Tables.getNames(Tables.getDistributionColumns(table.definition()));
    ClusterStatus status = health.getStatus();
    Map<Long, PartitionHeat> heats =
        Maps.uniqueIndex(status.getHeat().getPartitionsList(), PartitionHeat::getPartitionId);
    Map<Long, PartitionMove> moves =
        Maps.uniqueIndex(status.getLastMovesList(), PartitionMove::getPartitionId);
    Function<Partition, Optional<PartitionHeat>> findHeat =
        partition -> Optional.ofNullable(heats.get(partition.id()));
    return new Listing<Partition>()
        .addInteger("PartitionId", Partition::id)
        .addText("PartitionName", partition -> partition.definition().getName())
        .addInteger("VisibleVersion", Partition::visibleVersion)
        .addInteger("CommittedVersion", Partition::committedVersion)
        .addText("State", partition -> partition.created() ? "NORMAL" : "CREATING")
        .addText("PartitionKey", _ -> String.join(", ", Tables.getNames(columns)))
        .addText(
            "Range",
            partition -> TablePrinter.formatPartitionValues(partition.definition(), columns))
        .addText(
            "DistributionKey",
            _ -> hashColumns.isEmpty() ? "RANDOM" : String.join(", ", hashColumns))
        .addInteger("Buckets", partition -> partition.layout().getBucketCount())
        .addInteger("ReplicationNum", Partition::getTargetReplicationFactor)
        .addInteger("LoadedRowCount", partition -> partition.statistics().loadedRowCount())
        .addInteger("BackendCount", partition -> partition.layout().listNodeIds().size())
        .addText(
            "Load",
            partition ->
                findHeat.apply(partition).map(heat -> formatRate(heat.getLoad())).orElse(null))
        .addText(
            "Traffic",
            partition -> findHeat.apply(partition).map(ClusterListings::formatTraffic).orElse(null))
        .addText(
            "LastMoveReason",
            partition ->
                Optional.ofNullable(moves.get(partition.id()))
                    .map(PartitionMove::getReason)
                    .orElse(null))
        .build(Tables.getPartitions(context.getImage(), table, List.of())::stream);
  }

  private VirtualTable showTablet(long tabletId) {
    MetadataImage image = context.getImage();
    return new Listing<Partition>()
        .addText(
            "DbName",
            partition -> image.catalog().getDatabaseOf(image.getTableOf(partition)).name())
        .addText("TableName", partition -> image.getTableOf(partition).name())
        .addText("PartitionName", partition -> partition.definition().getName())
        .addInteger("TableId", Partition::tableId)
        .addInteger("PartitionId", Partition::id)
        .addInteger("Order", partition -> partition.layout().findBucket(tabletId))
        .build(
            () ->
                image.partitions().values().stream()
                    .filter(partition -> !PrecommitRedoLogs.isRedoLog(partition))
                    .filter(partition -> partition.layout().findBucket(tabletId) >= 0));
  }

  private VirtualTable listReplicas(List<Partition> partitions) {
    return new Listing<ReplicaReport>()
        .addInteger("TabletId", report -> report.placement().tabletId())
        .addInteger("ReplicaId", report -> report.placement().replica().id())
        .addInteger("BackendId", report -> report.placement().replica().nodeId())
        .addText("PartitionName", report -> report.placement().partition().definition().getName())
        .addInteger("Version", report -> report.findNumber(ReplicaInfo::getContiguousVersion))
        .addInteger("VisibleVersion", report -> report.placement().visibleVersion())
        .addInteger("VersionCount", report -> report.findNumber(ReplicaInfo::getRowsetCount))
        .addInteger("RowCount", report -> report.findNumber(ReplicaInfo::getRowCount))
        .addInteger("LocalDataSize", report -> report.findNumber(ReplicaInfo::getSizeBytes))
        .addText("State", report -> report.placement().replica().state())
        .addText("IsBad", ReplicaReport::isBad)
        .addText("Status", ReplicaReport::getStatus)
        .build(() -> ReplicaReport.fetchReports(partitions, context));
  }

  private VirtualTable listReplicaDistribution(List<Partition> partitions) {
    Multiset<Long> nodeIds = HashMultiset.create();
    partitions.stream()
        .flatMap(partition -> PlacedReplica.listReplicas(List.of(partition)).stream())
        .forEach(placement -> nodeIds.add(placement.replica().nodeId()));
    return new Listing<Long>()
        .addInteger("BackendId", nodeId -> nodeId)
        .addInteger("ReplicaNum", nodeIds::count)
        .addText(
            "NumPercent", nodeId -> Formats.formatPercentage(nodeIds.count(nodeId), nodeIds.size()))
        .build(context.getImage().nodes().keySet()::stream);
  }

  private record DataSize(long replicaCount, long byteCount, boolean isComplete) {
    static DataSize of(ReplicaReport report) {
      return new DataSize(
          1, report.info().map(ReplicaInfo::getSizeBytes).orElse(0L), report.nodeAnswered());
    }

    DataSize plus(DataSize other) {
      return new DataSize(
          replicaCount + other.replicaCount,
          byteCount + other.byteCount,
          isComplete && other.isComplete);
    }

    /** Returns null if a node did not answer, since a partial sum would look like lost data. */
    @Nullable String format() {
      return isComplete ? Formats.formatSize(byteCount) : null;
    }
  }

  private VirtualTable listDataSizes(@Nullable QualifiedNameContext name) {
    List<Table> tables =
        name != null
            ? List.of(getTable(name))
            : catalog
                .listRelations(context.getCurrentDatabase())
                .flatMap(
                    relation ->
                        relation.content() instanceof CatalogRelation.StoredTable(Table table)
                            ? Stream.of(table)
                            : Stream.empty())
                .toList();
    List<Partition> partitions =
        tables.stream()
            .flatMap(
                table ->
                    Tables.getPartitionsAndSegments(context.getImage(), table, List.of()).stream())
            .toList();
    Map<Long, DataSize> sizes =
        ReplicaReport.fetchReports(partitions, context)
            .collect(
                Collectors.toMap(
                    report -> report.placement().partition().tableId(),
                    DataSize::of,
                    DataSize::plus));
    Function<Table, DataSize> sizeOf =
        table -> sizes.getOrDefault(table.id(), new DataSize(0, 0, true));
    return new Listing<Table>()
        .addText("TableName", Table::name)
        .addText("Size", table -> sizeOf.apply(table).format())
        .addInteger("ReplicaCount", table -> sizeOf.apply(table).replicaCount())
        .addInteger(
            "LoadedRowCount",
            table -> Tables.sumStatistics(context.getImage(), table).loadedRowCount())
        .build(tables::stream);
  }

  private Table getTable(QualifiedNameContext name) {
    return catalog.getTable(context.resolveTableName(name));
  }

  private List<Partition> getPartitions(
      QualifiedNameContext name, @Nullable PartitionSelectionContext selection) {
    return Tables.getPartitionsAndSegments(
        context.getImage(), getTable(name), Clauses.decodePartitionNames(selection));
  }

  private static String formatRate(double rate) {
    return String.format(Locale.ROOT, "%.2f", rate);
  }

  private static String formatTraffic(PartitionHeat heat) {
    return "%s versions/s, %s/s written, %d rows/s scanned"
        .formatted(
            formatRate(heat.getVersionsPerSecond()),
            Formats.formatSize((long) heat.getWrittenBytesPerSecond()),
            (long) heat.getScannedRowsPerSecond());
  }

  private static String getHost(String address) {
    return HostAndPort.fromString(address).getHost();
  }

  private static @Nullable Integer getPort(String address) {
    return address.isEmpty() ? null : HostAndPort.fromString(address).getPort();
  }
}
