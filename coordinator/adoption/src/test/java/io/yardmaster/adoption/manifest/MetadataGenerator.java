package io.yardmaster.adoption.manifest;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.yardmaster.cluster.ExportService;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.MemoryStore;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.history.VersionedStore;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.JournalEntry;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.JournaledRows;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.RegisterNode;
import io.yardmaster.metadata.proto.ReplicasCreated;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.Staging;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.metadata.proto.Visible;
import io.yardmaster.metadata.replay.AppliedEntry;
import io.yardmaster.metadata.replay.JournalReplay;
import io.yardmaster.protocol.ColumnBatch;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.statement.definition.DefinitionEditor;
import io.yardmaster.statement.definition.TableDecoder;
import io.yardmaster.statement.support.TableName;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Replays random definitions, DDL and loads, of which replay rejects some. */
final class MetadataGenerator {
  private static final List<String> NAMES =
      List.of("a", "B", "select", "two words", "é`'\"\\", "/*! x */");
  private static final List<String> COLUMN_TYPES =
      List.of(
          "BOOLEAN %s DEFAULT '1'",
          "LARGEINT %s",
          "DOUBLE %s NOT NULL DEFAULT '1e-300'",
          "FLOAT %s DEFAULT '0.1'",
          "DECIMAL(38, 9) %s DEFAULT '-0.5'",
          "CHAR(3) %s DEFAULT ''",
          "VARCHAR(20) %s DEFAULT 'a\\\\\\n\"''b' COMMENT '\\0\\\\%%'",
          "STRING %s DEFAULT 'NULL'",
          "JSON %s DEFAULT '{\"a\": 1}'",
          "DATE %s DEFAULT '0001-01-01'",
          "DATETIME(3) %s DEFAULT CURRENT_TIMESTAMP",
          "DATETIME(6) %s DEFAULT '2027-01-01 00:00:00.000001'");
  private static final List<String> PARTITIONINGS =
      List.of(
          "",
          "PARTITION BY RANGE(k) (PARTITION p VALUES LESS THAN (0), PARTITION q VALUES [(5), (MAXVALUE)))",
          "PARTITION BY RANGE(k) (PARTITION p VALUES LESS THAN (-2147483648), PARTITION q VALUES LESS THAN (0))",
          "PARTITION BY RANGE(day, k) (PARTITION p VALUES LESS THAN ('2027-01-01'), PARTITION q VALUES LESS THAN ('2027-01-01', 7))",
          "PARTITION BY LIST(hub) (PARTITION p VALUES IN ('NULL', '', 'a\"\\\\'), PARTITION q VALUES IN (NULL))",
          "PARTITION BY LIST(hub, k) (PARTITION p VALUES IN (('a', 1), (NULL, 2)))",
          "AUTO PARTITION BY RANGE(date_trunc(day, 'month')) (PARTITION p VALUES [('2027-01-01'), ('2027-02-01')))");

  private final Random random;
  private final SqlTextParser parser = new SqlTextParser();
  private final MemoryStore store = new MemoryStore();
  private MetadataImage image = MetadataImage.EMPTY;
  private long nextTxnId;

  MetadataGenerator(long seed) {
    random = new Random(seed);
    applyRecord(JournalRecord.newBuilder().setRaiseFeatureLevel(FeatureLevel.HIGHEST));
    applyRecord(
        JournalRecord.newBuilder()
            .setBeginEpoch(
                BeginEpoch.newBuilder().setClusterId(4711).setMasterAddress("master:1")));
  }

  MetadataImage getImage() {
    return image;
  }

  TransactionStore getTransactionStore() {
    return new TransactionStore(new VersionedStore(store, image.journalIndex()), image);
  }

  List<ExportedLabel> listLabels() {
    TransactionStore transactionStore = getTransactionStore();
    return image.catalog().databases().keySet().stream()
        .flatMap(id -> ExportService.readLabelPage(transactionStore, id, "").stream())
        .toList();
  }

  @CanIgnoreReturnValue
  Outcome applyRecord(JournalRecord.Builder record) {
    long index = image.journalIndex() + 1;
    JournalEntry entry =
        JournalEntry.newBuilder()
            .setFormatVersion(FeatureLevel.HIGHEST)
            .setTimeMillis(index)
            .addRecords(record)
            .build();
    AppliedEntry applied = JournalReplay.applyEntry(image, store, index, 1, entry);
    image = applied.image();
    return applied.outcomes().getFirst();
  }

  void createCluster() {
    executeCommand(
        command ->
            command
                .getAddNodesBuilder()
                .addAllAddresses(List.of("a:1", "b:1", "c:1", "d:1"))
                .setRack("north")
                .setZone("east"));
    for (long nodeId : image.nodes().keySet()) {
      ByteString id = ByteString.copyFromUtf8("node" + nodeId);
      applyRecord(
          JournalRecord.newBuilder()
              .setRegisterNode(
                  RegisterNode.newBuilder().setNodeId(nodeId).setStoreId(id).setIncarnationId(id)));
    }
    executeCommand(command -> command.getDecommissionNodesBuilder().addAddresses("d:1"));
    executeCommand(
        command -> command.getDrainNodesBuilder().addAddresses("c:1").setRepairDelayMillis(60_000));
    executeCommand(
        command ->
            command
                .getChangeSettingsBuilder()
                .getAssignedBuilder()
                .putSettings("max_concurrent_moves", "0")
                .putVariables("enable_result_cache", "0"));
    nextTxnId =
        executeCommand(command -> command.getOpenIdBlockBuilder().setCoordinatorAddress("master:1"))
            .getObjectId();
    Account.Builder role = Account.newBuilder().setName(chooseName()).setRole(true);
    role.addGrantsBuilder()
        .setPrivilege("SELECT_PRIV")
        .setDatabase(chooseName())
        .setTable(chooseName());
    executeCommand(command -> command.getChangeAccountBuilder().setAccount(role));
    executeCommand(
        command ->
            command
                .getChangeAccountBuilder()
                .getAccountBuilder()
                .setName(chooseName())
                .setHost("10.%")
                .setId(7)
                .addRoleNames(role.getName())
                .putCredentials("scheme", ByteString.fromHex("00ff")));
  }

  void applyRandomChange() {
    executeCommand(command -> command.getCreateDatabaseBuilder().setName("freight"));
    List<Table> tables =
        image.catalog().tables().values().stream()
            .filter(table -> image.catalog().findTable(table.id()).isPresent())
            .toList();
    if (tables.isEmpty()) {
      createTable();
      return;
    }
    Table table = chooseItem(tables);
    switch (random.nextInt(27)) {
      case 0, 1, 2 -> createTable();
      case 3, 4, 5 -> alterTable(table);
      case 6 ->
          executeCommand(
              command ->
                  command
                      .getDropTableBuilder()
                      .setTableId(table.id())
                      .setForce(random.nextBoolean()));
      case 7 ->
          executeCommand(
              command ->
                  command.getRenameTableBuilder().setTableId(table.id()).setNewName(chooseName()));
      case 8 ->
          executeCommand(
              command ->
                  command
                      .getSwapTablesBuilder()
                      .setTableId(table.id())
                      .setOtherTableId(chooseItem(tables).id())
                      .setDropTable(random.nextBoolean()));
      case 9 ->
          executeCommand(
              command ->
                  command
                      .getDropPartitionsBuilder()
                      .setTableId(table.id())
                      .addNames("p")
                      .setForce(random.nextBoolean()));
      case 10 ->
          executeCommand(
              command ->
                  command
                      .getRecoverBuilder()
                      .setKind(RecycledObject.Kind.PARTITION)
                      .setParentId(table.id())
                      .setName("p"));
      case 11 ->
          placePartitions(
              table.partitions().size(),
              command ->
                  command
                      .getTruncateBuilder()
                      .setTableId(table.id())
                      .setForce(random.nextBoolean()));
      case 12 -> addTemporaryPartition(table);
      case 13 -> changeDatabase();
      case 14, 15, 16, 17 -> finishTransaction();
      case 18 -> changeJob(table);
      case 19, 20 -> commitLoadOfTwoTables(table, chooseItem(tables));
      default -> commitLoad(table);
    }
  }

  private void changeDatabase() {
    switch (random.nextInt(6)) {
      case 0 -> executeCommand(command -> command.getDropDatabaseBuilder().setName("freight"));
      case 1, 2 ->
          executeCommand(command -> command.getReleaseLabelsBuilder().setDatabase("freight"));
      default ->
          executeCommand(
              command ->
                  command
                      .getCreateViewBuilder()
                      .setDatabase("freight")
                      .getViewBuilder()
                      .setName("view " + chooseName())
                      .setQueryText("SELECT\n1")
                      .setDefaultDatabase(chooseName())
                      .addColumnNames(chooseName())
                      .setChecksColumnPairs(true)
                      .addColumnPairs("x=a")
                      .setComment(chooseName()));
    }
  }

  private void createTable() {
    KeyModel model = chooseItem(List.of(KeyModel.DUPLICATE, KeyModel.UNIQUE, KeyModel.AGGREGATE));
    String property =
        model == KeyModel.UNIQUE
            ? chooseItem(
                List.of(
                    "'function_column.sequence_type' = 'bigint'",
                    "'function_column.sequence_col' = 'n'"))
            : "'compression' = 'lz4'";
    String sql =
        "CREATE TABLE t (k INT, day DATE NOT NULL, hub VARCHAR(9), n INT %s, %s) %s KEY(k, day, hub) COMMENT 'it''s' %s DISTRIBUTED BY %s BUCKETS 2 PROPERTIES (%s)"
            .formatted(
                model == KeyModel.AGGREGATE ? "SUM" : "",
                generateColumn(model),
                model,
                chooseItem(PARTITIONINGS),
                model == KeyModel.DUPLICATE && random.nextBoolean() ? "RANDOM" : "HASH(hub, k)",
                property);
    Command.CreateTable create =
        TableDecoder.decodeTable(
            new TableName("freight", chooseName()),
            parseStatement(sql).createTableStatement().tableDefinition());
    placePartitions(
        create.getPartitionsCount(),
        command ->
            command.setCreateTable(
                create.toBuilder().setLoaderTxnId(random.nextInt(4) == 0 ? nextTxnId++ : 0)));
  }

  private static TableDefinition indexFirstColumn(TableDefinition table) {
    return table.getIndexClausesCount() == 0 || table.getIndexedColumnIdsCount() > 0
        ? table
        : table.toBuilder()
            .addIndexedColumnIds(table.getColumns(0).getColumn().getColumnId())
            .build();
  }

  private void alterTable(Table table) {
    String change =
        chooseItem(
            List.of(
                "ADD COLUMN " + generateColumn(table.definition().getKeyModel()),
                "DROP COLUMN " + chooseIdentifier(),
                "RENAME COLUMN %s %s".formatted(chooseIdentifier(), chooseIdentifier()),
                "RENAME COLUMN %s %s"
                    .formatted(chooseItem(List.of("k", "day", "hub", "n")), chooseIdentifier()),
                "ADD INDEX %s (hub) USING INVERTED".formatted(chooseIdentifier())));
    DefinitionEditor editor =
        new DefinitionEditor(
            table.definition(),
            parser,
            Instant.ofEpochMilli(1_800_000_000_123L).atZone(ZoneOffset.UTC));
    SqlParser.DefinitionChangeContext syntax =
        parseStatement("ALTER TABLE t " + change).alterTableStatement().definitionChange(0);
    try {
      editor.applyChange(syntax);
    } catch (YardmasterException _) {
      return; // The name is unknown or taken.
    }
    executeCommand(
        command ->
            command
                .getAlterTableBuilder()
                .setTableId(table.id())
                .setExpectedDefinition(table.definition())
                .setDefinition(changeStorage(indexFirstColumn(editor.getDefinition()))));
  }

  /** Widens the BIGINT or INT column n, and changes the defaults of new partitions. */
  private TableDefinition changeStorage(TableDefinition table) {
    DefinitionEditor editor =
        new DefinitionEditor(table, parser, Instant.EPOCH.atZone(ZoneOffset.UTC));
    String change =
        "MODIFY COLUMN n LARGEINT" + (table.getKeyModel() == KeyModel.AGGREGATE ? " SUM" : "");
    try {
      editor.applyChange(
          parseStatement("ALTER TABLE t " + change).alterTableStatement().definitionChange(0));
    } catch (YardmasterException _) {
      return table; // It was renamed, or has another aggregation.
    }
    if (editor.findRewrite(table).isPresent()) {
      return table;
    }
    TableDefinition.Builder changed = editor.getDefinition().toBuilder().setReplicationFactor(2);
    changed.getDistributionBuilder().setIsAutomatic(true).setBucketCount(10);
    return changed.build();
  }

  private void addTemporaryPartition(Table table) {
    table
        .partitions()
        .findByName("p")
        .ifPresent(
            entry ->
                placePartitions(
                    1,
                    command ->
                        command
                            .getAddPartitionsBuilder()
                            .setTableId(table.id())
                            .addPartitions(
                                entry.definition().toBuilder()
                                    .setName("fix")
                                    .setStaging(
                                        Staging.newBuilder().putBaseVersions(entry.id(), 2)))));
  }

  private void commitLoad(Table table) {
    if (table.partitions().size() == 0) {
      return;
    }
    Partition partition = image.getPartition(chooseItem(table.partitions().getEntries()).id());
    Commit.Builder commit = Commit.newBuilder().setTxnId(nextTxnId++).setTableId(table.id());
    commit
        .addLabelsBuilder()
        .setLabel("label" + random.nextInt(200))
        .setDatabaseName("freight")
        .setTableName(table.name());
    PartitionWrite.Builder write =
        commit.addPartitionsBuilder().setPartitionId(partition.id()).setRowCount(5);
    if (partition.hasTabletCounters() && random.nextBoolean()) {
      write.addBuckets(1);
    }
    if (random.nextInt(4) == 0) {
      commit.setPrecommitTimeoutMillis(60_000);
      if (random.nextBoolean()) {
        commit.setRows(
            JournaledRows.newBuilder()
                .putBatchesByPartitionId(
                    partition.id(), ColumnBatch.newBuilder().setRowCount(5).build())
                .build()
                .toByteString());
      }
    }
    applyCommit(commit);
  }

  private void commitLoadOfTwoTables(Table table, Table otherTable) {
    Commit.Builder commit =
        Commit.newBuilder()
            .setTxnId(nextTxnId++)
            .setTableId(table.id())
            .addOtherTableIds(otherTable.id());
    commit.addLabelsBuilder().setLabel("label" + random.nextInt(200));
    for (Table written : List.of(table, otherTable)) {
      if (written.partitions().size() > 0) {
        commit
            .addPartitionsBuilder()
            .setPartitionId(chooseItem(written.partitions().getEntries()).id())
            .setRowCount(5);
      }
    }
    applyCommit(commit);
  }

  private static Job defineStream() {
    Job.Builder job = Job.newBuilder().setIsStream(true);
    job.getStreamStateBuilder()
        .setBatchCount(1)
        .setByteCount(2)
        .setRowCount(9)
        .setRejectedRowCount(4)
        .setUnselectedRowCount(3)
        .setWindowStartRowCount(5)
        .setWindowStartRejectedRowCount(1)
        .setHasUnconfirmedOffsets(true)
        .putSourceEpochs("0", 6)
        .addRejectedRecordsBuilder()
        .setSource("0")
        .setOffset(7)
        .setReason("invalid JSON")
        .setTimeMillis(8);
    return job.build();
  }

  private void changeJob(Table table) {
    executeCommand(
        command ->
            command
                .getCreateJobBuilder()
                .mergeFrom(table.id() % 2 == 0 ? defineStream() : Job.getDefaultInstance())
                .setKind("test")
                .setName(chooseName())
                .setDatabaseId(table.databaseId())
                .setTableId(random.nextBoolean() ? table.id() : 0)
                .setRunner("master:1")
                .setDefinition(ByteString.fromHex("00ff")));
    JobUpdate.Builder update =
        JobUpdate.newBuilder()
            .setJobId(chooseItem(image.jobs().keySet()))
            .setStateValue(random.nextInt(3))
            .setProgress(ByteString.fromHex("80"))
            .setMessage(chooseName());
    update.addOffsetsBuilder().setSource(chooseName()).setOffset(random.nextInt(2));
    executeCommand(command -> command.setUpdateJob(update));
  }

  private void applyCommit(Commit.Builder commit) {
    StagedReplicas.Builder staged = commit.getStagedBuilder().setReplicaIdLimit(image.nextId());
    image
        .nodes()
        .forEach(
            (id, node) ->
                staged
                    .addNodeIds(id)
                    .addIncarnationHashes(
                        StagedAcknowledgments.hashIncarnation(node.getIncarnationId())));
    applyRecord(JournalRecord.newBuilder().setCommit(commit));
    if (random.nextInt(4) > 0) {
      markVisible(commit.getTxnId());
    }
  }

  private void finishTransaction() {
    if (image.unfinishedTransactions().isEmpty()) {
      return;
    }
    UnfinishedTransaction transaction = chooseItem(image.unfinishedTransactions().values());
    TransactionStatus status = transaction.getStatus();
    if (status.getState() == TransactionState.COMMITTED) {
      markVisible(status.getTxnId());
    } else if (random.nextInt(4) == 0) {
      applyRecord(
          JournalRecord.newBuilder().setAbort(Abort.newBuilder().setTxnId(status.getTxnId())));
    } else if (JournaledPrecommits.isJournaled(transaction)) {
      Commit.Builder commit =
          Commit.newBuilder()
              .setTxnId(nextTxnId++)
              .setTableId(status.getTableId())
              .addAllPartitions(status.getPartitionsList());
      commit
          .addLabelsBuilder()
          .setLabel(status.getFirstLabel())
          .setPrecommitTxnId(status.getTxnId());
      applyCommit(commit);
    } else {
      applyRecord(
          JournalRecord.newBuilder()
              .setCommitPrecommitted(CommitPrecommitted.newBuilder().setTxnId(status.getTxnId())));
    }
  }

  private void markVisible(long txnId) {
    applyRecord(
        JournalRecord.newBuilder()
            .setVisible(
                Visible.newBuilder()
                    .setTxnId(txnId)
                    .setObservedJournalIndex(image.journalIndex())));
  }

  @CanIgnoreReturnValue
  private Outcome executeCommand(Consumer<Command.Builder> builder) {
    return placePartitions(0, builder);
  }

  @CanIgnoreReturnValue
  private Outcome placePartitions(int partitionCount, Consumer<Command.Builder> builder) {
    CommandRecord.Builder record = CommandRecord.newBuilder();
    builder.accept(record.getCommandBuilder());
    for (int index = 0; index < partitionCount; index++) {
      record
          .addPlacementsBuilder()
          .setReplicationFactor(3)
          .addAllNodeIds(List.of(1L, 2L, 3L, 3L, 1L, 2L))
          .setTabletCounters(random.nextBoolean());
    }
    Command.AlterTable alter = record.getCommand().getAlterTable();
    image.catalog().findTable(alter.getTableId()).stream()
        .flatMap(
            table ->
                Companions.listColumnsWithoutIndex(
                    table.withDefinition(alter.getDefinition()), image)
                    .stream())
        .forEach(
            _ ->
                record
                    .addSegmentPlacementsBuilder()
                    .setReplicationFactor(3)
                    .addAllNodeIds(List.of(1L, 2L, 3L)));
    Outcome outcome = applyRecord(JournalRecord.newBuilder().setCommand(record));
    applyRecord(
        JournalRecord.newBuilder()
            .setReplicasCreated(
                ReplicasCreated.newBuilder().addAllPartitionIds(image.partitions().keySet())));
    return outcome;
  }

  private SqlParser.WriteStatementContext parseStatement(String sql) {
    return parser
        .parse(SqlText.tokenizeStored(sql), SqlParser::standaloneStatement)
        .writeStatement();
  }

  private String generateColumn(KeyModel model) {
    return chooseIdentifier()
        + " "
        + chooseItem(COLUMN_TYPES).formatted(model == KeyModel.AGGREGATE ? "REPLACE" : "");
  }

  private String chooseIdentifier() {
    return "`" + chooseName().replace("`", "``") + "`";
  }

  private String chooseName() {
    return chooseItem(NAMES);
  }

  private <T> T chooseItem(Collection<T> items) {
    return Iterables.get(items, random.nextInt(items.size()));
  }
}
