package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.master.context.MasterEnvironment;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.rpc.StorageClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands with preconditions, or with several steps, beside other records. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class CommandPreconditionTest extends ActiveMasterTestBase {
  @Parameter int featureLevel;

  @Override
  int getInitialFeatureLevel() {
    return featureLevel;
  }

  /** Unless null, the nodes reply once it completes. */
  private CompletableFuture<Boolean> nodeAvailability;

  @Override
  MasterEnvironment createEnvironment() {
    MasterEnvironment stub = super.createEnvironment();
    StorageClient nodes =
        (address, trafficClass, request, timeout) ->
            (nodeAvailability == null ? CompletableFuture.completedFuture(true) : nodeAvailability)
                .thenCompose(
                    _ -> stub.storageClient().call(address, trafficClass, request, timeout));
    return new MasterEnvironment(
        stub.settings(),
        stub.loop(),
        stub.backgroundExecutor(),
        stub.random(),
        stub.stateMachine(),
        stub.journal(),
        nodes,
        stub.peerClient(),
        stub.peerServer(),
        stub.meterRegistry());
  }

  @Test
  void refusesDropBehindSwapInFlight() {
    Command.Builder swap = Command.newBuilder();
    swap.getSwapTablesBuilder().setTableId(liveId).setOtherTableId(stagingId);
    var _ = sendCommand(swap);
    Command.Builder drop = resolveStaging();
    drop.getDropTableBuilder().setTableId(stagingId);

    assertThat(executeCommand(drop).getErrorCode()).isEqualTo("CONFLICT");
    assertThat(masterContext.getImage().catalog().getTable(DATABASE, "live").id())
        .isEqualTo(stagingId);
  }

  @Test
  void renameDelaysCommitsIntoOtherTablesOnlyAtLevelThree() {
    Command.Builder rename = resolveStaging();
    rename.getRenameTableBuilder().setTableId(stagingId).setNewName("old");
    var renameReply = sendCommand(rename);

    long commitIndex = executeCommit(createCommit()).getJournalIndex();

    assertThat(commitIndex < renameReply.resultNow().getJournalIndex())
        .isEqualTo(featureLevel == 4);
  }

  @Test
  void repeatedRenameDoesNotConflictWithItself() {
    Command.Builder rename = resolveStaging();
    rename.getRenameTableBuilder().setTableId(stagingId).setNewName("old");

    assertThat(executeTwice(rename).getErrorCode()).isEmpty();
  }

  @Test
  void refusesAllStepsBehindPrecommitInFlight() {
    createPartitions();
    var _ = sendCommit(createPrecommit());

    Outcome outcome =
        executeCommand(Command.newBuilder().addSteps(createDrop("q")).addSteps(createDrop("p")));

    assertThat(outcome.getErrorMessage()).contains("pre-committed");
    assertThat(listPartitions()).hasSize(2);
  }

  @Test
  void refusesJobUpdateBesideSteps() {
    createPartitions();
    Command.Builder command =
        Command.newBuilder()
            .addSteps(createDrop("q"))
            .addJobUpdates(JobUpdate.newBuilder().setJobId(1).setExpectedStep(1));

    assertThat(executeCommand(command).getErrorMessage()).contains("job_updates");
    assertThat(listPartitions()).hasSize(2);
  }

  @Test
  void appliesStepsOfRepeatedRequestOnce() {
    createPartitions();
    Command.Builder exchange =
        Command.newBuilder()
            .addSteps(createRename("p", "r"))
            .addSteps(createRename("q", "p"))
            .addSteps(createRename("r", "q"));

    assertThat(executeTwice(exchange).getErrorCode()).isEmpty();
    assertThat(listPartitions()).extracting(PartitionIndex.Entry::name).containsExactly("q", "p");
  }

  @Test
  void journalsLargeStepsInOneEntry() {
    createPartitions();
    String longName = "n".repeat(300_000);
    long barrierIndex = masterContext.getImage().journalIndex() + 1;

    Outcome outcome =
        executeCommand(
            Command.newBuilder()
                .addSteps(createRename("p", longName))
                .addSteps(createRename(longName, "r")));

    assertThat(outcome.getErrorCode()).isEmpty();
    assertThat(masterContext.getImage().journalIndex()).isEqualTo(barrierIndex + 1);
  }

  @Test
  void refusesOverwriteOfTableBehindCommitIntoKeptPartition() {
    createPartitions();
    Command.Builder overwrite = Command.newBuilder().setReplacesAllRows(true);
    overwrite.getReplacePartitionsBuilder().setTableId(liveId);
    assertThat(executeCommand(overwrite).getErrorCode()).isEmpty();

    var _ = sendCommit(createCommit());

    assertThat(executeCommand(overwrite).getErrorMessage()).contains("'p'", "added and loaded");
  }

  @Test
  void fenceOfTableCoversPartitionThatItDoesNotList() {
    AdminRequest.Builder fence = AdminRequest.newBuilder();
    fence.getLoadFenceBuilder().setTableId(liveId).setDurationMillis(10_000);
    var _ = sendAdminRequest(fence);
    assertThat(executeCommit(createCommit()).getAbortReason()).contains("INSERT OVERWRITE");

    fence.getLoadFenceBuilder().setDurationMillis(0);
    var _ = sendAdminRequest(fence);

    assertThat(executeCommit(createCommit()).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void stepsWaitForFirstHeartbeatsAfterFailover() {
    createPartitions();
    nodeAvailability = new CompletableFuture<>();
    restartMaster(Duration.ZERO);

    var reply =
        sendCommand(
            Command.newBuilder()
                .addSteps(createAddPartition("r", 2))
                .addSteps(createAddPartition("s", 3)));
    loop.runFor(Duration.ofMillis(100));
    nodeAvailability.complete(true);
    loop.runFor(Duration.ofSeconds(2));

    assertThat(awaitOutcome(reply).getErrorMessage()).isEmpty();
  }

  @Test
  void recoveryNeedsIdIfOneEntryDroppedNameTwice() {
    createPartitions();
    long lastId = listPartitions().getLast().id();
    executeCommand(
        Command.newBuilder()
            .addSteps(createDrop("p"))
            .addSteps(createRename("q", "p"))
            .addSteps(createDrop("p")));
    Command.Builder recovery = Command.newBuilder();
    recovery
        .getRecoverBuilder()
        .setKind(RecycledObject.Kind.PARTITION)
        .setParentId(liveId)
        .setName("p");

    assertThat(executeCommand(recovery).getErrorMessage()).contains("Add the id");
    recovery.getRecoverBuilder().setId(lastId);
    executeCommand(recovery);
    assertThat(listPartitions()).extracting(PartitionIndex.Entry::id).containsExactly(lastId);
  }

  private void createPartitions() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    addPartition("q", 1);
  }

  private List<PartitionIndex.Entry> listPartitions() {
    return masterContext.getImage().catalog().getTable(liveId).partitions().getEntries();
  }

  /** Returns the outcome of a second attempt that is sent while the first is in flight. */
  private Outcome executeTwice(Command.Builder command) {
    JournalRecord.Builder record = JournalRecord.newBuilder();
    record.getCommandBuilder().setRequestId(ByteString.copyFrom(new byte[16])).setCommand(command);
    var _ = sendRecord(record);
    return awaitOutcome(sendRecord(record));
  }

  private Command.Builder resolveStaging() {
    Command.Builder command = Command.newBuilder();
    command
        .addResolvedTablesBuilder()
        .setTableId(stagingId)
        .setDatabaseName(DATABASE)
        .setTableName("staging");
    return command;
  }

  private Command.Builder createDrop(String name) {
    return Command.newBuilder()
        .setDropPartitions(Command.DropPartitions.newBuilder().setTableId(liveId).addNames(name));
  }

  private Command.Builder createRename(String name, String newName) {
    return Command.newBuilder()
        .setRenamePartition(
            Command.RenamePartition.newBuilder()
                .setTableId(liveId)
                .setName(name)
                .setNewName(newName));
  }
}
