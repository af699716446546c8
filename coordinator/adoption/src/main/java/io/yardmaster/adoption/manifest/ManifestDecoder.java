package io.yardmaster.adoption.manifest;

import static io.yardmaster.adoption.manifest.ManifestFormat.checkId;
import static io.yardmaster.adoption.manifest.ManifestFormat.getReferenced;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import io.yardmaster.adoption.manifest.ManifestLine.DatabaseLine;
import io.yardmaster.adoption.manifest.ManifestLine.EndLine;
import io.yardmaster.adoption.manifest.ManifestLine.ExtentEntry;
import io.yardmaster.adoption.manifest.ManifestLine.HeaderLine;
import io.yardmaster.adoption.manifest.ManifestLine.JobLine;
import io.yardmaster.adoption.manifest.ManifestLine.LabelLine;
import io.yardmaster.adoption.manifest.ManifestLine.NodeLine;
import io.yardmaster.adoption.manifest.ManifestLine.PartitionLine;
import io.yardmaster.adoption.manifest.ManifestLine.ReplicaEntry;
import io.yardmaster.adoption.manifest.ManifestLine.RoleLine;
import io.yardmaster.adoption.manifest.ManifestLine.SettingsLine;
import io.yardmaster.adoption.manifest.ManifestLine.TableLine;
import io.yardmaster.adoption.manifest.ManifestLine.TabletEntry;
import io.yardmaster.adoption.manifest.ManifestLine.TransactionLine;
import io.yardmaster.adoption.manifest.ManifestLine.UserLine;
import io.yardmaster.adoption.manifest.ManifestLine.ViewLine;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.PrecommitRedoLogs;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.SharedRedoLogs;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.statement.security.AccountDirectory;
import io.yardmaster.statement.support.TableName;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Builds an image from the lines of a manifest. It establishes the invariants that replay otherwise
 * maintains, such as unique names and ids, because the journal imports the image as it is.
 */
final class ManifestDecoder {
  private final DdlDecoder ddlDecoder = new DdlDecoder();
  private final int formatVersion;
  private ClusterState cluster;
  private final Map<Long, StorageNode> nodes = new HashMap<>();
  private final Map<Long, Partition> partitions = new HashMap<>();
  private final Map<Long, Job> jobs = new HashMap<>();
  private final TransactionDecoder transactions = new TransactionDecoder(partitions);
  private final Set<String> addresses = new HashSet<>();
  private final LongSet objectIds = new LongOpenHashSet();
  private final LongSet tabletIds = new LongOpenHashSet();
  private final LongSet replicaIds = new LongOpenHashSet();
  private Catalog catalog = MetadataImage.EMPTY.catalog();
  private Accounts accounts = MetadataImage.EMPTY.accounts();
  private long nextId;

  ManifestDecoder(HeaderLine header) {
    checkValid(
        header.formatVersion() >= ManifestLine.REVERSIBLE_FORMAT_VERSION
            && header.formatVersion() <= ManifestLine.LATEST_FORMAT_VERSION,
        "Cannot read format_version=%d: this release reads versions %d to %d",
        header.formatVersion(),
        ManifestLine.REVERSIBLE_FORMAT_VERSION,
        ManifestLine.LATEST_FORMAT_VERSION);
    formatVersion = header.formatVersion();
    boolean isFinal = formatVersion >= ManifestLine.FINAL_FORMAT_VERSION;
    nextId = checkId("next_id", header.nextId());
    cluster =
        ClusterState.newBuilder()
            .setClusterId(checkId("cluster_id", header.clusterId()))
            .setNextTxnId(checkId("next_txn_id", header.nextTxnId()))
            .setCutOverFinal(isFinal)
            .setFeatureLevel(isFinal ? Feature.FINAL_CUT_OVER.getLevel() : 0)
            .build();
  }

  void addLine(ManifestLine line) {
    switch (line) {
      case NodeLine node -> addNode(node);
      case SettingsLine settings -> addSettings(settings);
      case RoleLine role -> addAccount(AccountCodec.decodeRole(role));
      case UserLine user -> addAccount(AccountCodec.decodeUser(user));
      case DatabaseLine database -> addDatabase(database);
      case ViewLine view -> addView(view);
      case TableLine table -> addTable(table);
      case PartitionLine partition -> addPartition(partition);
      case TransactionLine transaction -> addTransaction(transaction);
      case JobLine job -> addJob(job);
      case HeaderLine _, LabelLine _, EndLine _ ->
          throw new YardmasterException(ErrorCode.INVALID_ARGUMENT, "The line is out of order");
    }
  }

  MetadataImage toImage() {
    if (!cluster.getCutOverFinal()) {
      partitions.replaceAll((_, partition) -> removeMinimumBound(partition));
    }
    PSortedMap<Long, UnfinishedTransaction> unfinished = transactions.commitTransactions();
    return new MetadataImage(
        0,
        cluster.toBuilder().setNextId(nextId).build(),
        TreePMap.from(nodes),
        catalog,
        accounts,
        TreePMap.from(partitions),
        unfinished,
        TreePMap.empty(),
        TreePMap.from(jobs));
  }

  /**
   * In version 1, a lower bound at the types' minimums may be Doris's spelling of no bound. It is a
   * real one if another partition has the keys below it.
   */
  private Partition removeMinimumBound(Partition partition) {
    Table table = getReferenced(catalog.tables(), "table_id", partition.tableId());
    PartitionDefinition listed = partition.definition();
    if (!DdlDecoder.startsAtMinimum(table.definition(), listed)) {
      return partition;
    }
    PartitionDefinition unbounded =
        listed.toBuilder().setLowerBound(PartitionKey.getDefaultInstance()).build();
    PartitionDefinition lowerKeys =
        unbounded.toBuilder().setUpperBound(listed.getLowerBound()).build();
    if (!table.partitions().listOverlapping(lowerKeys).isEmpty()) {
      return partition;
    }
    if (!catalog.recycleBin().containsKey(partition.id())) {
      PartitionIndex index =
          table
              .partitions()
              .minus(new PartitionIndex.Entry(partition.id(), listed))
              .plus(new PartitionIndex.Entry(partition.id(), unbounded));
      catalog = catalog.withTable(table.withPartitions(index));
    }
    return partition.withDefinition(unbounded);
  }

  private void addNode(NodeLine line) {
    checkFormat(!line.zone().isEmpty(), "zone", ManifestLine.LATEST_FORMAT_VERSION);
    checkFormat(line.drained(), "drained", ManifestLine.LATEST_FORMAT_VERSION);
    checkValid(
        line.drained() || line.repairPostponedUntilMillis() == 0,
        "repair_postponed_until_millis needs drained=true");
    checkValid(
        HostAndPort.fromString(line.address()).hasPort(),
        "Invalid address='%s': expected host:port",
        line.address());
    checkValid(
        addresses.add(line.address()) && !nodes.containsKey(line.id()),
        "Node id=%d or address='%s' is listed twice",
        line.id(),
        line.address());
    raiseNextId(line.id());
    nodes.put(
        line.id(),
        StorageNode.newBuilder()
            .setId(line.id())
            .setAddress(line.address())
            .setRack(line.rack())
            .setZone(line.zone())
            .setDecommissioning(line.decommissioning())
            .setDrained(line.drained())
            .setRepairPostponedUntilMillis(line.repairPostponedUntilMillis())
            .build());
  }

  private void addSettings(SettingsLine line) {
    checkFormat(/* isUsed= */ true, "A settings line", ManifestLine.LATEST_FORMAT_VERSION);
    checkValid(!cluster.hasSettingOverrides(), "The settings are listed twice");
    cluster =
        cluster.toBuilder()
            .setSettingOverrides(
                SettingOverrides.newBuilder()
                    .putAllSettings(line.settings())
                    .putAllVariables(line.variables()))
            .build();
  }

  private void addAccount(Account account) {
    checkValid(
        !(account.getRole() ? accounts.roles() : accounts.users()).containsKey(account.getName()),
        "Account '%s' is listed twice",
        account.getName());
    for (String roleName : account.getRoleNamesList()) {
      checkValid(
          new AccountDirectory(accounts).findRole(roleName).isPresent(),
          "No earlier line defines role '%s'",
          roleName);
    }
    accounts = accounts.withAccount(account);
  }

  private void addDatabase(DatabaseLine line) {
    String name = TableName.checkNewName(line.name());
    checkValid(!TableName.isInformationSchema(name), "Database '%s' already exists", name);
    addObject(RecycledObject.Kind.DATABASE, line.id(), line.dropTimeMillis());
    Database database = new Database(line.id(), name);
    catalog =
        line.dropTimeMillis() == 0
            ? catalog.linkDatabase(database)
            : catalog.withDatabase(database);
  }

  private void addView(ViewLine line) {
    Database database = getReferenced(catalog.databases(), "database_id", line.databaseId());
    TableName.checkNewName(line.name());
    checkValid(!line.query().isBlank(), "View '%s' has no query", line.name());
    ViewDefinition view =
        ViewDefinition.newBuilder()
            .setName(line.name())
            .setQueryText(line.query())
            .setDefaultDatabase(line.defaultDatabase())
            .addAllColumnNames(line.columns())
            .setComment(line.comment())
            .setChecksColumnPairs(line.checksColumnPairs())
            .addAllColumnPairs(line.columnPairs())
            .build();
    catalog = catalog.withDatabase(database.withView(view));
  }

  private void addTable(TableLine line) {
    getReferenced(catalog.databases(), "database_id", line.databaseId());
    checkValid(
        line.addedTimes().isEmpty() || cluster.getCutOverFinal(),
        "added_times needs format_version=%d",
        ManifestLine.FINAL_FORMAT_VERSION);
    checkFormat(
        !line.formerColumnNames().isEmpty(),
        "former_column_names",
        ManifestLine.LEVEL_3_FORMAT_VERSION);
    checkFormat(line.loaderTxnId() != 0, "loader_txn_id", ManifestLine.LEVEL_3_FORMAT_VERSION);
    checkFormat(
        !line.indexedColumnIds().isEmpty(),
        "indexed_column_ids",
        ManifestLine.LATEST_FORMAT_VERSION);
    checkFormat(
        !line.columnLineages().isEmpty(), "column_lineages", ManifestLine.LATEST_FORMAT_VERSION);
    checkFormat(
        !line.formerColumnIds().isEmpty(), "former_column_ids", ManifestLine.LATEST_FORMAT_VERSION);
    Table table = ddlDecoder.decodeTable(line);
    addObject(RecycledObject.Kind.TABLE, line.id(), line.dropTimeMillis());
    catalog = line.dropTimeMillis() == 0 ? catalog.linkTable(table) : catalog.withTable(table);
  }

  private void addPartition(PartitionLine line) {
    Table table = getReferenced(catalog.tables(), "table_id", line.tableId());
    checkFormat(line.temporary(), "A temporary partition", ManifestLine.LEVEL_3_FORMAT_VERSION);
    checkFormat(
        line.targetReplicationNum() != 0,
        "target_replication_num",
        ManifestLine.LATEST_FORMAT_VERSION);
    PartitionDefinition definition = ddlDecoder.decodePartition(table.definition(), line);
    addObject(RecycledObject.Kind.PARTITION, line.id(), line.dropTimeMillis());
    checkFormat(!line.formerIds().isEmpty(), "former_ids", ManifestLine.LATEST_FORMAT_VERSION);
    line.formerIds().forEach(id -> claimId(objectIds, "database, table or partition", id));
    catalog = catalog.withRewrites(catalog.rewrites().withSuccessor(line.id(), definition));
    TabletLayout layout =
        new TabletLayout(
            0,
            line.replicationNum() == 0
                ? table.definition().getReplicationFactor()
                : line.replicationNum(),
            line.tablets().stream().map(this::decodeTablet).toList());
    long version = checkId("visible_version", line.visibleVersion());
    VersionCounters counters = decodeCounters(line);
    partitions.put(
        line.id(),
        new Partition(
                line.id(),
                table.id(),
                definition,
                layout,
                true,
                version,
                version,
                PartitionStatistics.EMPTY)
            .withCounters(counters, counters));
    if (line.dropTimeMillis() == 0) {
      PartitionIndex index = table.partitions();
      Optional<String> conflictingName =
          index.findConflicting(definition).map(PartitionIndex.Entry::name);
      checkValid(
          conflictingName.isEmpty(),
          "Partition '%s' has the name or a key of partition '%s'",
          line.name(),
          conflictingName.orElse(""));
      catalog =
          catalog.withTable(
              table.withPartitions(index.plus(new PartitionIndex.Entry(line.id(), definition))));
    }
  }

  private VersionCounters decodeCounters(PartitionLine line) {
    List<TabletEntry> tablets = line.tablets();
    if (tablets.stream().allMatch(tablet -> tablet.visibleVersion() == 0)) {
      return VersionCounters.createShared(line.visibleVersion());
    }
    checkValid(
        cluster.getCutOverFinal() && tablets.size() > 1,
        "A tablet's visible_version needs format_version=%d, and a partition of several tablets",
        ManifestLine.FINAL_FORMAT_VERSION);
    long expectedId = line.id();
    for (TabletEntry tablet : tablets) {
      expectedId++;
      checkValid(
          tablet.id() == expectedId,
          "Invalid tablet id=%d with its own visible_version: expected id=%d",
          tablet.id(),
          expectedId);
      checkValid(
          tablet.visibleVersion() >= Partition.INITIAL_VERSION
              && tablet.visibleVersion() <= line.visibleVersion(),
          "Invalid visible_version=%d of tablet id=%d: expected 1 to %d",
          tablet.visibleVersion(),
          tablet.id(),
          line.visibleVersion());
      // The nodes use it as a partition_id.
      claimId(objectIds, "database, table or partition", tablet.id());
    }
    return VersionCounters.copyOf(Lists.transform(tablets, TabletEntry::visibleVersion));
  }

  private void checkFormat(boolean isUsed, String subject, int minVersion) {
    checkValid(
        !isUsed || formatVersion >= minVersion, "%s needs format_version=%d", subject, minVersion);
  }

  private void addJob(JobLine line) {
    checkFormat(/* isUsed= */ true, "A job", ManifestLine.LATEST_FORMAT_VERSION);
    Job job = JobCodec.decodeJob(line, catalog);
    checkValid(
        job.getId() < cluster.getNextTxnId(),
        "Job id=%d is not below next_txn_id=%d",
        job.getId(),
        cluster.getNextTxnId());
    checkValid(
        !jobs.containsKey(job.getId())
            && jobs.values().stream().noneMatch(other -> Jobs.hasNameConflict(job, other)),
        "Job id=%d or name='%s' is listed twice",
        job.getId(),
        job.getName());
    jobs.put(job.getId(), job);
  }

  private void addTransaction(TransactionLine line) {
    checkFormat(
        !(line.databaseName().isEmpty() && line.tableName().isEmpty()),
        "A transaction's table_name",
        ManifestLine.LEVEL_3_FORMAT_VERSION);
    checkValid(
        checkId("txn_id", line.txnId()) < cluster.getNextTxnId(),
        "txn_id=%d is not below next_txn_id=%d",
        line.txnId(),
        cluster.getNextTxnId());
    if (line.backupPartitionId() != 0) {
      addBackup(line);
    }
    line.extents().forEach(this::addSharedRedoLog);
    checkFormat(
        !line.commitLogIds().isEmpty(), "commit_log_ids", ManifestLine.LATEST_FORMAT_VERSION);
    checkFormat(
        !line.otherTableIds().isEmpty(), "other_table_ids", ManifestLine.LATEST_FORMAT_VERSION);
    Table table = getReferenced(catalog.tables(), "table_id", line.tableId());
    for (long otherId : line.otherTableIds()) {
      checkValid(
          getReferenced(catalog.tables(), "table_id", otherId).databaseId() == table.databaseId()
              && line.precommitTimeoutMillis() <= 0,
          "txn_id=%d may have other_table_ids only if it is committed, and only of one database",
          line.txnId());
    }
    transactions.addTransaction(line, table, catalog.rewrites());
  }

  /** An adoption finds the backup's replicas on the nodes, and adds its partition. */
  private void addBackup(TransactionLine line) {
    checkFormat(/* isUsed= */ true, "backup_partition_id", ManifestLine.LEVEL_3_FORMAT_VERSION);
    int index = PrecommitRedoLogs.findIndex(cluster, line.txnId());
    checkValid(index < 0, "txn_id=%d is listed twice", line.txnId());
    cluster =
        cluster.toBuilder()
            .addPrecommitRedoLogs(
                -index - 1,
                PrecommitRedoLog.newBuilder()
                    .setTxnId(line.txnId())
                    .setPartitionId(checkId("backup_partition_id", line.backupPartitionId())))
            .build();
  }

  private void addSharedRedoLog(ExtentEntry extent) {
    checkFormat(/* isUsed= */ true, "extents", ManifestLine.LATEST_FORMAT_VERSION);
    PrecommitRedoLog redoLog =
        SharedRedoLogs.describeAdoptedLog(
            checkId("redo_log_txn_id", extent.redoLogTxnId()),
            checkId("partition_id", extent.partitionId()));
    int index = PrecommitRedoLogs.findIndex(cluster, redoLog.getTxnId());
    if (index < 0) {
      cluster = cluster.toBuilder().addPrecommitRedoLogs(-index - 1, redoLog).build();
    } else {
      checkValid(
          cluster.getPrecommitRedoLogs(index).equals(redoLog),
          "redo_log_txn_id=%d names two redo logs",
          redoLog.getTxnId());
    }
  }

  private Tablet decodeTablet(TabletEntry entry) {
    claimId(tabletIds, "tablet", entry.id());
    List<Replica> replicas = entry.replicas().stream().map(this::decodeReplica).toList();
    checkValid(
        !replicas.isEmpty()
            && replicas.stream().map(Replica::nodeId).distinct().count() == replicas.size(),
        "Tablet id=%d must have at least one replica, and at most one on each node",
        entry.id());
    return new Tablet(entry.id(), replicas);
  }

  private Replica decodeReplica(ReplicaEntry entry) {
    claimId(replicaIds, "replica", entry.id());
    getReferenced(nodes, "node_id", entry.nodeId());
    ReplicaState state =
        switch (entry.state()) {
          case "", "VOTING" -> ReplicaState.VOTING;
          case "CATCHING_UP" -> ReplicaState.CATCHING_UP;
          case "QUARANTINED" -> ReplicaState.QUARANTINED;
          default ->
              throw new YardmasterException(
                  ErrorCode.INVALID_ARGUMENT, "Unknown replica state=" + entry.state());
        };
    return new Replica(entry.id(), entry.nodeId(), state);
  }

  /** The three kinds share one id space, because they share the recycle bin. */
  private void addObject(RecycledObject.Kind kind, long id, long dropTimeMillis) {
    claimId(objectIds, "database, table or partition", id);
    if (dropTimeMillis != 0) {
      RecycledObject object =
          RecycledObject.newBuilder()
              .setKind(kind)
              .setId(id)
              .setDropTimeMillis(checkId("drop_time_millis", dropTimeMillis))
              // In the order of their times, and before every drop in the new journal.
              .setDropIndex(Long.MIN_VALUE + dropTimeMillis)
              .build();
      catalog = catalog.addToRecycleBin(object);
    }
  }

  private void claimId(LongSet usedIds, String kind, long id) {
    raiseNextId(id);
    checkValid(usedIds.add(id), "Another %s has id=%d", kind, id);
  }

  /** Lines that an operator has added to a backup have ids above its header's. */
  private void raiseNextId(long id) {
    nextId = Math.max(nextId, checkId("id", id) + 1);
  }
}
