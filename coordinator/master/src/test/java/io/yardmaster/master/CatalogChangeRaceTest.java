package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.OutcomeReply;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL between the steps of a load, at each feature level. */
class CatalogChangeRaceTest extends ActiveMasterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void abortsCommitBehindSwapInFlight(int level) {
    raiseFeatureLevel(level);
    Commit.Builder commit = createCommit();
    CompletableFuture<OutcomeReply> swap = sendCommand(createSwap());

    assertThat(executeCommit(commit).getState()).isEqualTo(TransactionState.ABORTED);
    assertThat(awaitOutcome(swap).getErrorCode()).isEmpty();
    assertThat(executeCommit(createCommit()).getState()).isEqualTo(TransactionState.COMMITTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesSwapBehindPrecommitInFlight(int level) {
    raiseFeatureLevel(level);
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
    raiseFeatureLevel(3);
    Commit.Builder precommit = createPrecommit();
    executeCommit(precommit);

    assertThat(executeCommand(createRename(liveId, "old")).getErrorCode()).isEmpty();

    assertThat(executeCommit(precommit).getState()).isEqualTo(TransactionState.PRECOMMITTED);
    assertThat(executeCommand(createRename(stagingId, "live")).getErrorMessage())
        .contains("is pre-committed");
    assertThat(executeCommand(defineTable("live")).getErrorMessage()).contains("is pre-committed");
  }

  @Test
  void refusesRenameAndDropBesidePrecommitAtLevelOne() {
    executeCommit(createPrecommit());

    assertThat(executeCommand(createRename(liveId, "old")).getErrorMessage())
        .contains("is pre-committed");
    assertThat(
            executeCommand(
                    Command.newBuilder()
                        .setDropTable(Command.DropTable.newBuilder().setTableId(liveId)))
                .getErrorMessage())
        .contains("is pre-committed");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void forcedTruncateInFlightAbortsPrecommit(int level) {
    raiseFeatureLevel(level);
    long txnId = executeCommit(createPrecommit()).getTxnId();
    var _ =
        sendCommand(
            Command.newBuilder()
                .setTruncate(Command.Truncate.newBuilder().setTableId(liveId).setForce(true)));

    assertThat(commitPrecommitted(txnId).getAbortReason()).contains("FORCE");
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
}
