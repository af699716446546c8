package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.Outcome;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL between the steps of a load, at each feature level. */
@ParameterizedClass
@ValueSource(ints = {3, 4})
class CatalogChangeRaceTest extends ActiveMasterTestBase {
  @Parameter int featureLevel;

  @Override
  int getInitialFeatureLevel() {
    return featureLevel;
  }

  @Test
  void abortsCommitBehindSwapInFlight() {
    Commit.Builder commit = createCommit();
    CompletableFuture<OutcomeReply> swap = sendCommand(createSwap());

    assertThat(executeCommit(commit).getState()).isEqualTo(TransactionState.ABORTED);
    assertThat(awaitOutcome(swap).getErrorCode()).isEmpty();
    assertThat(executeCommit(createCommit()).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void refusesSwapBehindPrecommitInFlight() {
    CompletableFuture<OutcomeReply> precommit = sendCommit(createPrecommit());

    assertThat(executeCommand(createSwap()).getErrorMessage()).contains("is pre-committed");

    long txnId = awaitOutcome(precommit).getTransaction().getTxnId();
    assertThat(commitPrecommitted(txnId).getState()).isEqualTo(TransactionState.COMMITTED);
    assertThat(executeCommand(createSwap()).getErrorCode()).isEmpty();
  }

  @Test
  void acceptsSwapBesidePrecommitWithoutRows() {
    executeCommit(createPrecommit().clearPartitions());

    assertThat(executeCommand(createSwap()).getErrorCode()).isEmpty();
  }

  @Test
  void loadFollowsRenameUntilAnotherTableTakesItsName() {
    Commit.Builder first = createCommit();
    Commit.Builder second = createCommit();

    executeCommand(createRename(liveId, "old"));
    assertThat(executeCommit(first).getState()).isEqualTo(TransactionState.COMMITTED);
    executeCommand(createRename(stagingId, "live"));
    assertThat(executeCommit(second).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @Test
  void precommitReservesItsNameAfterRename() {
    Commit.Builder precommit = createPrecommit();
    executeCommit(precommit);

    assertThat(executeCommand(createRename(liveId, "old")).getErrorCode()).isEmpty();

    assertThat(executeCommit(precommit).getState()).isEqualTo(TransactionState.PRECOMMITTED);
    assertThat(executeCommand(createRename(stagingId, "live")).getErrorMessage())
        .contains("is pre-committed");
    assertThat(executeCommand(defineTable("live")).getErrorMessage()).contains("is pre-committed");
  }

  @Test
  void forcedTruncateInFlightAbortsPrecommit() {
    long txnId = executeCommit(createPrecommit()).getTxnId();
    var _ =
        sendCommand(
            Command.newBuilder()
                .setTruncate(Command.Truncate.newBuilder().setTableId(liveId).setForce(true)));

    assertThat(commitPrecommitted(txnId).getAbortReason()).contains("FORCE");
  }

  @Test
  void truncatesThePartitionsThatACommandInFlightLeaves() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    executeCommit(createCommit());
    long loadedId = masterContext.getImage().catalog().getTable(liveId).getPartition("p").id();
    var _ = sendCommand(createAddPartition("q", 1));

    Outcome outcome =
        executeCommand(
            Command.newBuilder().setTruncate(Command.Truncate.newBuilder().setTableId(liveId)));

    assertThat(outcome.getErrorMessage()).isEmpty();
    assertThat(masterContext.getImage().catalog().recycleBin()).containsKey(loadedId);
  }

  @Test
  void swapUnderNewNameConflictsWithEarlierLoads() {
    Commit.Builder openLoad = createCommit();
    long txnId = executeCommit(createPrecommit()).getTxnId();
    executeCommand(createRename(liveId, "events"));

    assertThat(executeCommand(createSwap()).getErrorMessage()).contains("is pre-committed");
    assertThat(executeCommand(createRename(liveId, "old")).getErrorMessage())
        .contains("is pre-committed");
    commitPrecommitted(txnId);
    assertThat(executeCommand(createSwap()).getErrorCode()).isEmpty();
    assertThat(executeCommit(openLoad).getState()).isEqualTo(TransactionState.ABORTED);
  }

  private Command.Builder createSwap() {
    return Command.newBuilder()
        .setSwapTables(
            Command.SwapTables.newBuilder().setTableId(liveId).setOtherTableId(stagingId));
  }

  private static Command.Builder createRename(long tableId, String newName) {
    return Command.newBuilder()
        .setRenameTable(Command.RenameTable.newBuilder().setTableId(tableId).setNewName(newName));
  }

  @Test
  void recoveryDisplacesNoPartitionWithOtherKeys() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    addPartition("q", 1);
    executeCommand(
        Command.newBuilder()
            .setDropPartitions(
                Command.DropPartitions.newBuilder().setTableId(liveId).addNames("p")));
    Command.Recover.Builder recovery =
        Command.Recover.newBuilder()
            .setKind(RecycledObject.Kind.PARTITION)
            .setParentId(liveId)
            .setName("p");

    assertThat(
            executeCommand(Command.newBuilder().setRecover(recovery.clone().setNewName("q")))
                .getErrorMessage())
        .contains("already exists");
    addPartition("p", 0);
    assertThat(executeCommand(Command.newBuilder().setRecover(recovery)).getErrorCode()).isEmpty();
  }

  @Test
  void recoveryDisplacesNoPartitionInFlight() {
    recreateLiveTable(KeyModel.DUPLICATE, Column.newBuilder());
    Command.Builder drop = Command.newBuilder();
    drop.getDropPartitionsBuilder().setTableId(liveId).addNames("p");
    executeCommand(drop);
    Command.Builder recovery = Command.newBuilder();
    recovery
        .getRecoverBuilder()
        .setKind(RecycledObject.Kind.PARTITION)
        .setParentId(liveId)
        .setName("p");

    CompletableFuture<OutcomeReply> recoveryReply = sendCommand(recovery);
    // As a task, it arrives after the entry of the barrier has been appended.
    Outcome addition =
        awaitOutcome(
            CompletableFuture.completedFuture(createAddPartition("p", 1))
                .thenComposeAsync(this::sendCommand, loop));

    assertThat(List.of(awaitOutcome(recoveryReply).getErrorCode(), addition.getErrorCode()))
        .containsExactlyInAnyOrder("", "PARTITION_EXISTS");
  }

  @Test
  void dropsOnlyUnloadedTablesOfClosedIdBlock() {

    executeCommand(createRename(liveId, "old"));
    long loaderTxnId = masterContext.getImage().idBlocks().get("c:1").getFirstTxnId();
    for (String name : List.of("live", "unloaded")) {
      Command.Builder creation = defineTable(name);
      creation.getCreateTableBuilder().setLoaderTxnId(loaderTxnId);
      executeCommand(creation);
    }
    executeCommit(createCommit());
    loop.runFor(Duration.ofSeconds(6));
    assertThat(masterContext.getImage().catalog().findTable(DATABASE, "unloaded")).isPresent();

    executeCommand(
        Command.newBuilder()
            .setOpenIdBlock(Command.OpenIdBlock.newBuilder().setCoordinatorAddress("c:1")));
    loop.runFor(Duration.ofSeconds(6));

    assertThat(masterContext.getImage().catalog().getDatabase(DATABASE).tableIds())
        .containsOnlyKeys("live", "old", "staging");
  }

  @Test
  void temporaryPartitionExpiresByTimeoutInsteadOfClock() {

    Command.Builder addition = Command.newBuilder();
    addition
        .getAddPartitionsBuilder()
        .setTableId(liveId)
        .addPartitionsBuilder()
        .setName("copy")
        .getStagingBuilder()
        .setArea("overwrite")
        .setExpiryTimeMillis(-1)
        .setTimeoutMillis(60_000);
    long partitionId = executeCommand(addition).getPartitionIds(0);

    loop.runFor(Duration.ofSeconds(59));
    assertThat(masterContext.getImage().partitions()).containsKey(partitionId);
    loop.runFor(Duration.ofSeconds(15));
    assertThat(masterContext.getImage().partitions()).doesNotContainKey(partitionId);
  }

  @Test
  void loadFollowsRenamesUntilAnotherTableTakesIntermediateName() {
    Commit.Builder first = createCommit();
    Commit.Builder second = createCommit();
    Commit.Builder third = createCommit();
    executeCommand(createRename(liveId, "events"));
    executeCommand(createRename(liveId, "old"));
    assertThat(executeCommit(first).getState()).isEqualTo(TransactionState.COMMITTED);

    executeCommand(createRename(stagingId, "events"));

    assertThat(executeCommit(second).getState()).isEqualTo(TransactionState.ABORTED);
    restartMaster();
    assertThat(executeCommit(third).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @Test
  void loadFollowsRenameAcrossFailoverOnlyIfReplayChecksNames() {
    Commit.Builder load = createCommit();
    executeCommand(createRename(liveId, "old"));
    restartMaster();

    assertThat(executeCommit(load).getState())
        .isEqualTo(featureLevel == 3 ? TransactionState.ABORTED : TransactionState.COMMITTED);
  }

  @Test
  void swapUnderNewNameAbortsLoad() {
    Commit.Builder load = createCommit();
    executeCommand(createRename(liveId, "events"));
    executeCommand(createSwap());

    assertThat(executeCommit(load).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @Test
  void abortsLoadIfAnotherDatabaseTakesIntermediateName() {
    Commit.Builder load = createCommit();
    renameDatabase(DATABASE, "cargo");
    renameDatabase("cargo", "archive");
    executeCommand(
        Command.newBuilder()
            .setCreateDatabase(Command.CreateDatabase.newBuilder().setName("cargo")));
    Command.Builder creation = defineTable("live");
    creation.getCreateTableBuilder().setDatabase("cargo");
    executeCommand(creation);

    assertThat(executeCommit(load).getState()).isEqualTo(TransactionState.ABORTED);
  }

  @Test
  void loadIgnoresNamesThatItsTableLostBeforeItStarted() {
    executeCommand(createRename(liveId, "old"));
    executeCommand(createRename(stagingId, "live"));
    executeCommand(defineTable("staging"));
    Commit.Builder load = createCommit();
    executeCommand(createRename(stagingId, "events"));

    assertThat(executeCommit(load).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void dropsTableThatIsCreatedAfterItsLoaderWasAborted() {

    long loaderTxnId = createCommit().getTxnId();
    appendRecord(JournalRecord.newBuilder().setAbort(Abort.newBuilder().setTxnId(loaderTxnId)));
    Command.Builder creation = defineTable("late");
    creation.getCreateTableBuilder().setLoaderTxnId(loaderTxnId);
    assertThat(executeCommand(creation).getErrorCode()).isEmpty();

    loop.runFor(Duration.ofSeconds(6));

    assertThat(masterContext.getImage().catalog().findTable(DATABASE, "late")).isEmpty();
  }

  @Test
  void purgesOnlyTableWithoutCommitInFlight() {
    var _ = sendCommit(createCommit());

    for (long tableId : List.of(liveId, stagingId)) {
      executeCommand(
          Command.newBuilder()
              .setDropTable(
                  Command.DropTable.newBuilder().setTableId(tableId).setForceIfUnused(true)));
    }

    assertThat(masterContext.getImage().catalog().recycleBin()).containsOnlyKeys(liveId);
    assertThat(masterContext.getImage().catalog().tables()).containsOnlyKeys(liveId);
  }

  private void renameDatabase(String name, String newName) {
    executeCommand(
        Command.newBuilder()
            .setRenameDatabase(
                Command.RenameDatabase.newBuilder().setName(name).setNewName(newName)));
  }
}
