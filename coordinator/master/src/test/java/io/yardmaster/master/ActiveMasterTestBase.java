package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.proto.AdminReply;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.cluster.proto.CoordinatorStatus;
import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.master.warmup.StubEnvironment;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.CommandRecord;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CommitPrecommitted;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.TypeKind;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** Runs a master over stub nodes, with the tables {@code live} and {@code staging}. */
abstract class ActiveMasterTestBase {
  static final String DATABASE = "freight";

  final ManualEventLoop loop = new ManualEventLoop();
  final MasterContext masterContext = new MasterContext(createEnvironment(), 1, () -> {});
  long liveId;
  long stagingId;
  private ActiveMaster master;
  private long nextTxnId;

  @BeforeEach
  void startMaster() {
    appendRecord(JournalRecord.newBuilder().setBeginEpoch(BeginEpoch.newBuilder().setClusterId(1)));
    raiseFeatureLevel(getInitialFeatureLevel());
    master = new ActiveMaster(masterContext);
    executeCommand(
        Command.newBuilder().setAddNodes(Command.AddNodes.newBuilder().addAddresses("a:1")));
    loop.runFor(Duration.ofSeconds(2));
    executeCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName(DATABASE)));
    liveId = executeCommand(defineTable("live")).getObjectId();
    stagingId = executeCommand(defineTable("staging")).getObjectId();
    nextTxnId =
        executeCommand(
                Command.newBuilder()
                    .setOpenIdBlock(Command.OpenIdBlock.newBuilder().setCoordinatorAddress("c:1")))
            .getObjectId();
  }

  int getInitialFeatureLevel() {
    return 3;
  }

  MasterEnvironment createEnvironment() {
    return StubEnvironment.create(loop);
  }

  void sendHeartbeat(CoordinatorStatus.Builder status) {
    master.recordHeartbeat(status.build(), new CompletableFuture<>());
  }

  /** Discards the master's soft state, as a failover does. */
  void restartMaster() {
    restartMaster(Duration.ofSeconds(2));
  }

  void restartMaster(Duration uptime) {
    master = new ActiveMaster(masterContext);
    loop.runFor(uptime);
  }

  CompletableFuture<AdminReply> sendAdminRequest(AdminRequest.Builder request) {
    CompletableFuture<AdminReply> reply = new CompletableFuture<>();
    master.executeAdminRequest(request.build(), reply);
    return reply;
  }

  /** Replaces {@code live} with a table whose partition {@code p} has the list key 0. */
  void recreateLiveTable(KeyModel keyModel, Column.Builder valueColumn) {
    executeCommand(
        Command.newBuilder().setDropTable(Command.DropTable.newBuilder().setTableId(liveId)));
    Command.Builder command = defineTable("live");
    command.getCreateTableBuilder().setPartitions(0, definePartition("p", 0));
    TableDefinition.Builder table = command.getCreateTableBuilder().getDefinitionBuilder();
    DataType type = DataType.newBuilder().setKind(TypeKind.BIGINT).build();
    table.setKeyModel(keyModel).setKeyColumnCount(1);
    table.addColumnsBuilder().setName("k").getColumnBuilder().setType(type);
    table.addColumnsBuilder().setName("v").setColumn(valueColumn.setColumnId(1).setType(type));
    table.getPartitioningBuilder().setKind(Partitioning.Kind.LIST).addColumnIds(0);
    liveId = executeCommand(command).getObjectId();
  }

  @CanIgnoreReturnValue
  long addPartition(String name, long key) {
    return executeCommand(createAddPartition(name, key)).getPartitionIds(0);
  }

  Command.Builder createAddPartition(String name, long key) {
    return Command.newBuilder()
        .setAddPartitions(
            Command.AddPartitions.newBuilder()
                .setTableId(liveId)
                .addPartitions(definePartition(name, key)));
  }

  private static PartitionDefinition.Builder definePartition(String name, long key) {
    PartitionDefinition.Builder partition = PartitionDefinition.newBuilder().setName(name);
    partition.addListKeysBuilder().addValuesBuilder().setIntegerValue(key);
    return partition;
  }

  void raiseFeatureLevel(int level) {
    appendRecord(JournalRecord.newBuilder().setRaiseFeatureLevel(level));
  }

  /** Bypasses the master's checks, as a master of an earlier release would. */
  void appendRecord(JournalRecord.Builder record) {
    masterContext.propose(record, outcome -> assertThat(outcome.getErrorMessage()).isEmpty());
    loop.runFor(Duration.ZERO);
  }

  /** Leaves {@code record} in flight until the loop runs. */
  CompletableFuture<OutcomeReply> sendRecord(JournalRecord.Builder record) {
    CompletableFuture<OutcomeReply> reply = new CompletableFuture<>();
    master.propose(record.build(), reply);
    return reply;
  }

  CompletableFuture<OutcomeReply> sendCommand(Command.Builder command) {
    return sendRecord(
        JournalRecord.newBuilder().setCommand(CommandRecord.newBuilder().setCommand(command)));
  }

  CompletableFuture<OutcomeReply> sendCommit(Commit.Builder commit) {
    return sendRecord(JournalRecord.newBuilder().setCommit(commit));
  }

  Outcome awaitOutcome(CompletableFuture<OutcomeReply> reply) {
    loop.runFor(Duration.ofMillis(100));
    return reply.resultNow().getOutcome();
  }

  @CanIgnoreReturnValue
  Outcome executeCommand(Command.Builder command) {
    return awaitOutcome(sendCommand(command));
  }

  @CanIgnoreReturnValue
  TransactionStatus executeCommit(Commit.Builder commit) {
    return awaitOutcome(sendCommit(commit)).getTransaction();
  }

  TransactionStatus commitPrecommitted(long txnId) {
    return awaitOutcome(
            sendRecord(
                JournalRecord.newBuilder()
                    .setCommitPrecommitted(CommitPrecommitted.newBuilder().setTxnId(txnId))))
        .getTransaction();
  }

  /** Returns a commit into the table that now has the name {@code live}. */
  Commit.Builder createCommit() {
    MetadataImage image = masterContext.getImage();
    Table table = image.catalog().getTable(DATABASE, "live");
    Commit.Builder commit = Commit.newBuilder().setTxnId(nextTxnId++).setTableId(table.id());
    commit
        .addLabelsBuilder()
        .setLabel("load-" + commit.getTxnId())
        .setDatabaseName(DATABASE)
        .setTableName(table.name())
        .setResolutionIndex(image.journalIndex());
    commit.addPartitionsBuilder().setPartitionId(table.getPartition("p").id()).setRowCount(1);
    StagedReplicas.Builder staged = commit.getStagedBuilder().setReplicaIdLimit(image.nextId());
    for (StorageNode node : image.nodes().values()) {
      staged
          .addNodeIds(node.getId())
          .addIncarnationHashes(StagedAcknowledgments.hashIncarnation(node.getIncarnationId()));
    }
    return commit;
  }

  Commit.Builder createPrecommit() {
    return createCommit().setPrecommitTimeoutMillis(Duration.ofDays(3).toMillis());
  }

  static Command.Builder defineTable(String name) {
    Command.CreateTable.Builder table =
        Command.CreateTable.newBuilder().setDatabase(DATABASE).setName(name);
    table.getDefinitionBuilder().setReplicationFactor(1).getDistributionBuilder().setBucketCount(1);
    table.addPartitionsBuilder().setName("p");
    return Command.newBuilder().setCreateTable(table);
  }
}
