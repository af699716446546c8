package io.yardmaster.adoption.manifest;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.TextFormat;
import io.yardmaster.adoption.manifest.ManifestLine.DatabaseLine;
import io.yardmaster.adoption.manifest.ManifestLine.ExtentEntry;
import io.yardmaster.adoption.manifest.ManifestLine.HeaderLine;
import io.yardmaster.adoption.manifest.ManifestLine.NodeLine;
import io.yardmaster.adoption.manifest.ManifestLine.PartitionLine;
import io.yardmaster.adoption.manifest.ManifestLine.ReplicaEntry;
import io.yardmaster.adoption.manifest.ManifestLine.SettingsLine;
import io.yardmaster.adoption.manifest.ManifestLine.TableLine;
import io.yardmaster.adoption.manifest.ManifestLine.TabletEntry;
import io.yardmaster.adoption.manifest.ManifestLine.TransactionLine;
import io.yardmaster.adoption.manifest.ManifestLine.VersionEntry;
import io.yardmaster.adoption.manifest.ManifestLine.ViewLine;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.LoggedRows;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.statement.definition.ColumnTypes;
import io.yardmaster.statement.definition.TablePrinter;
import io.yardmaster.statement.support.Tables;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The inverse of {@link ManifestDecoder}. */
record ManifestEncoder(MetadataImage image) {
  Stream<ManifestLine> encodeImage() {
    ClusterState cluster = image.cluster();
    return Streams.concat(
        Stream.of(
            new HeaderLine(
                getFormatVersion(),
                cluster.getClusterId(),
                cluster.getNextId(),
                cluster.getNextTxnId(),
                hasLevel3Fields() ? image.epoch() : 0,
                hasLevel3Fields() ? image.journalIndex() : 0)),
        image.nodes().values().stream().map(this::encodeNode),
        encodeSettings(cluster),
        image.accounts().roles().values().stream().map(AccountCodec::encodeRole),
        image.accounts().users().values().stream().map(AccountCodec::encodeUser),
        image.catalog().databases().values().stream().flatMap(this::encodeDatabase),
        image.catalog().tables().values().stream().map(this::encodeTable),
        image.partitions().values().stream()
            .filter(partition -> !PrecommitRedoLogs.isRedoLog(partition))
            .filter(partition -> !Companions.isSegment(partition))
            .filter(partition -> !Rewrites.isTarget(partition))
            .map(this::encodePartition),
        image.unfinishedTransactions().values().stream()
            .filter(transaction -> !listUnpurgedTableIds(transaction.getStatus()).isEmpty())
            .map(this::encodeTransaction),
        image.jobs().values().stream()
            .filter(_ -> getFormatVersion() >= ManifestLine.LATEST_FORMAT_VERSION)
            .map(this::cancelRewrite)
            .map(JobCodec::encodeJob));
  }

  private NodeLine encodeNode(StorageNode node) {
    boolean hasLevel4Fields = getFormatVersion() >= ManifestLine.LATEST_FORMAT_VERSION;
    return new NodeLine(
        node.getId(),
        node.getAddress(),
        node.getRack(),
        hasLevel4Fields ? node.getZone() : "",
        node.getDecommissioning(),
        hasLevel4Fields && node.getDrained(),
        hasLevel4Fields ? node.getRepairPostponedUntilMillis() : 0);
  }

  private Stream<ManifestLine> encodeSettings(ClusterState cluster) {
    return cluster.hasSettingOverrides() && getFormatVersion() >= ManifestLine.LATEST_FORMAT_VERSION
        ? Stream.of(
            new SettingsLine(
                new TreeMap<>(cluster.getSettingOverrides().getSettingsMap()),
                new TreeMap<>(cluster.getSettingOverrides().getVariablesMap())))
        : Stream.empty();
  }

  /**
   * The logs that an unfinished rewrite needs end with the coordinators, so its targets are
   * omitted.
   */
  private Job cancelRewrite(Job job) {
    return image.catalog().rewrites().isRunBy(job)
        ? job.toBuilder()
            .setState(Job.State.CANCELLED)
            .setMessage("The cluster was restored from a manifest")
            .build()
        : job;
  }

  int getFormatVersion() {
    if (!image.supports(Feature.FINAL_CUT_OVER) || !image.isCutOverFinal()) {
      return ManifestLine.REVERSIBLE_FORMAT_VERSION;
    }
    if (image.supports(Feature.MANIFEST_VERSION_4)) {
      return ManifestLine.LATEST_FORMAT_VERSION;
    }
    return image.supports(Feature.MANIFEST_VERSION_3)
        ? ManifestLine.LEVEL_3_FORMAT_VERSION
        : ManifestLine.FINAL_FORMAT_VERSION;
  }

  private Stream<ManifestLine> encodeDatabase(Database database) {
    boolean hasPairs = getFormatVersion() == ManifestLine.LATEST_FORMAT_VERSION;
    return Stream.concat(
        Stream.of(
            new DatabaseLine(database.id(), database.name(), getDropTimeMillis(database.id()))),
        database.views().values().stream()
            .map(
                view ->
                    new ViewLine(
                        database.id(),
                        view.getName(),
                        view.getQueryText(),
                        view.getDefaultDatabase(),
                        view.getColumnNamesList(),
                        view.getComment(),
                        hasPairs && view.getChecksColumnPairs(),
                        hasPairs ? view.getColumnPairsList() : List.of())));
  }

  private TableLine encodeTable(Table table) {
    Map<String, Integer> columnIds = new TreeMap<>();
    Map<String, String> addedTimes = new TreeMap<>();
    Map<String, List<String>> formerNames = new TreeMap<>();
    Map<String, String> lineages = new TreeMap<>();
    Map<String, List<Integer>> formerIds = new TreeMap<>();
    for (ColumnDefinition column : table.definition().getColumnsList()) {
      if (StoredColumns.isWidened(column.getColumn())) {
        lineages.put(
            column.getName(),
            TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(StoredColumns.getLineage(column.getColumn()))
                .strip());
      }
      columnIds.put(column.getName(), column.getColumn().getColumnId());
      if (column.getFormerNamesCount() > 0 && hasLevel3Fields()) {
        formerNames.put(column.getName(), column.getFormerNamesList());
      }
      if (column.getFormerIdsCount() > 0) {
        formerIds.put(column.getName(), column.getFormerIdsList());
      }
      if (Tables.hasAddedTime(column)) {
        addedTimes.put(
            column.getName(),
            ColumnTypes.formatLiteral(column.getColumn().getDefaultValue(), column));
      }
    }
    return new TableLine(
        table.id(),
        table.databaseId(),
        TablePrinter.formatTable(table.withPartitions(PartitionIndex.EMPTY)),
        columnIds,
        table.definition().getNextColumnId(),
        addedTimes,
        formerNames,
        lineages,
        formerIds,
        getFormatVersion() >= ManifestLine.LATEST_FORMAT_VERSION
            ? table.definition().getIndexedColumnIdsList()
            : List.of(),
        hasLevel3Fields() ? table.events().getLoaderTxnId() : 0,
        // As an ordinary table, it would pass for the result of its CREATE TABLE AS SELECT.
        table.awaitsFirstLoad() && !hasLevel3Fields() ? 1 : getDropTimeMillis(table.id()));
  }

  private boolean hasLevel3Fields() {
    return getFormatVersion() >= ManifestLine.LEVEL_3_FORMAT_VERSION;
  }

  private PartitionLine encodePartition(Partition partition) {
    List<ColumnDefinition> columns =
        Tables.getPartitionColumns(image.getTableOf(partition).definition());
    Staging staging = partition.definition().getStaging();
    // The partitions of an INSERT OVERWRITE end with its statement.
    boolean isTemporary =
        partition.definition().hasStaging() && staging.getArea().isEmpty() && hasLevel3Fields();
    return new PartitionLine(
        partition.id(),
        partition.tableId(),
        partition.definition().getName(),
        TablePrinter.formatPartitionValues(partition.definition(), columns),
        partition.visibleVersion(),
        // Other temporary partitions become dropped ones, which can still be recovered.
        partition.definition().hasStaging() && !isTemporary
            ? Math.max(1, partition.statistics().updateTimeMillis())
            : getDropTimeMillis(partition.id()),
        isTemporary,
        isTemporary ? new TreeMap<>(staging.getBaseVersionsMap()) : Map.of(),
        partition.definition().getReplicationFactor() == 0
            ? 0
            : partition.layout().getReplicationFactor(),
        partition.definition().getReplicationFactor(),
        partition.definition().getFormerIdsList(),
        IntStream.range(0, partition.layout().getBucketCount())
            .mapToObj(bucket -> encodeTablet(partition, bucket))
            .toList());
  }

  private TabletEntry encodeTablet(Partition partition, int bucket) {
    Tablet tablet = partition.layout().getTablet(bucket);
    return new TabletEntry(
        tablet.id(),
        partition.hasTabletCounters() ? partition.getVisibleTabletVersion(bucket) : 0,
        Lists.transform(tablet.replicas(), this::encodeReplica));
  }

  /** The next adoption could not check an unchecked node: it would lack this one's versions. */
  private ReplicaEntry encodeReplica(Replica replica) {
    boolean isUnchecked = image.getNode(replica.nodeId()).getUncheckedVersionsCount() > 0;
    ReplicaState state = isUnchecked ? ReplicaState.QUARANTINED : replica.state();
    return new ReplicaEntry(
        replica.id(), replica.nodeId(), state == ReplicaState.VOTING ? "" : state.name());
  }

  private TransactionLine encodeTransaction(UnfinishedTransaction transaction) {
    TransactionStatus status = transaction.getStatus();
    List<Long> tableIds = listUnpurgedTableIds(status);
    return new TransactionLine(
        status.getTxnId(),
        tableIds.getFirst(),
        tableIds.subList(1, tableIds.size()),
        status.getFirstLabel(),
        transaction.getPrecommitTimeoutMillis(),
        status.getPartitionsList().stream()
            .filter(write -> image.partitions().containsKey(write.getPartitionId()))
            .filter(write -> !Companions.isSegmentWrite(write))
            .filter(write -> !Rewrites.isTarget(image.getPartition(write.getPartitionId())))
            .map(
                write ->
                    new VersionEntry(
                        write.getPartitionId(),
                        write.getVersion(),
                        write.getBucketsList(),
                        transaction.hasLoggedRows() ? write.getRowCount() : 0))
            .toList(),
        Base64.getEncoder().encodeToString(transaction.getRows().toByteArray()),
        PrecommitRedoLogs.findRedoLog(image, status.getTxnId()).map(Partition::id).orElse(0L),
        transaction.getLoggedRows().getStreamId(),
        transaction.getLoggedRows().getRowBytes(),
        Lists.transform(transaction.getLoggedRows().getExtentsList(), this::encodeExtent),
        listCommitLogIds(transaction),
        transaction.getPrecommitTxnIdsList(),
        hasLevel3Fields() ? transaction.getDatabaseName() : "",
        hasLevel3Fields() ? transaction.getTableName() : "");
  }

  private List<Long> listCommitLogIds(UnfinishedTransaction transaction) {
    return CommitLogs.findBasePartition(image, transaction.getStatus().getPartitionsList())
        .filter(_ -> JournaledPrecommits.isJournaled(transaction))
        .stream()
        .flatMap(base -> base.writes().commitLogIds().stream())
        .filter(id -> image.getPartition(id).created())
        .toList();
  }

  private ExtentEntry encodeExtent(LoggedRows.Extent extent) {
    return new ExtentEntry(
        extent.getRedoLogTxnId(),
        SharedRedoLogs.findPartition(image, extent).orElseThrow().id(),
        extent.getVersion(),
        extent.getByteCount());
  }

  private List<Long> listUnpurgedTableIds(TransactionStatus status) {
    return TransactionTables.listIds(status).stream()
        .filter(image.catalog().tables()::containsKey)
        .toList();
  }

  private long getDropTimeMillis(long objectId) {
    return image
        .catalog()
        .recycleBin()
        .getOrDefault(objectId, RecycledObject.getDefaultInstance())
        .getDropTimeMillis();
  }
}
