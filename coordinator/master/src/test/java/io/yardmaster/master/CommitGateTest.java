package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.master.context.CommitGate;
import io.yardmaster.master.context.CommitGate.Hold;
import io.yardmaster.master.context.CommitGate.HoldRequest;
import io.yardmaster.master.context.CommitGate.Reason;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.warmup.StubEnvironment;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CommitGateTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final CommitGate gate =
      new MasterContext(StubEnvironment.create(loop), 1, () -> {}).getCommitGate();
  private final List<String> events = new ArrayList<>();
  private final Map<String, Hold> holdsByName = new HashMap<>();

  @Test
  void waitingCommitsPassInOrderBeforeNextExclusiveHold() {
    acquireHold("first hold", new HoldRequest(Reason.READ_MODIFY_WRITE, Set.of(1L), null));
    submitCommit("a", 1);
    acquireHold("second hold", new HoldRequest(Reason.READ_MODIFY_WRITE, Set.of(1L), null));
    submitCommit("b", 1);
    submitCommit("other table", 2);

    holdsByName.get("first hold").release();

    assertThat(events).containsExactly("first hold", "other table", "a", "b", "second hold");
  }

  @Test
  void commitWaitsForHoldsOfAllReasonsUntilTheirLeasesEnd() {
    acquireHold(
        "update", new HoldRequest(Reason.READ_MODIFY_WRITE, Set.of(1L), Duration.ofSeconds(2)));
    submitCommit("a", 1);
    acquireHold(
        "repair", new HoldRequest(Reason.REPLICA_OBSERVATION, Set.of(1L), Duration.ofSeconds(5)));
    submitCommit("b", 1);

    loop.runFor(Duration.ofSeconds(4));
    assertThat(events).containsExactly("update", "repair");
    loop.runFor(Duration.ofSeconds(2));
    assertThat(events).containsExactly("update", "repair", "a", "b");
  }

  @Test
  void exemptCommitPassesFirstAndEndsHold() {
    acquireHold(
        "hold",
        new HoldRequest(
            Reason.READ_MODIFY_WRITE,
            Set.of(1L),
            null,
            commit -> commit.getLabels(0).getLabel().equals("holder")));
    submitCommit("other", 1);

    submitCommit("holder", 1);

    assertThat(events).containsExactly("hold", "holder", "other");
  }

  @Test
  void replicaChangesOverlapUntilVisibleRecordWaits() {
    HoldRequest change = new HoldRequest(Reason.REPLICA_CHANGE, Set.of(2L), null);
    acquireHold("first", change);
    acquireHold("second", change);
    submitCommit("commit", 2);
    gate.submitVisible(
        TransactionStatus.newBuilder().setTableId(1).addOtherTableIds(2).build(),
        () -> events.add("visible"));
    acquireHold("third", change);

    holdsByName.get("first").release();
    holdsByName.get("second").release();

    assertThat(events).containsExactly("first", "second", "commit", "visible", "third");
  }

  private void acquireHold(String name, HoldRequest request) {
    gate.acquireHold(
        request,
        hold -> {
          events.add(name);
          holdsByName.put(name, hold);
        });
  }

  private void submitCommit(String label, long tableId) {
    gate.submitCommit(
        Commit.newBuilder()
            .setTableId(tableId)
            .addLabels(LoadLabel.newBuilder().setLabel(label))
            .build(),
        () -> events.add(label));
  }
}
