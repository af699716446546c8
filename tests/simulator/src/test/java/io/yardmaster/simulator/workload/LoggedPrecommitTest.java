package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.Settings;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.stream.TwoPhaseCommit;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.PrecommitRedoLog;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pre-committed loads whose rows are in shared redo logs must pass the same tests, and these. */
class LoggedPrecommitTest extends JournaledPrecommitTest {

  /** Covers the sealing of an idle log, and two rounds of relocation. */
  private static final Duration RELOCATION_TIME = Duration.ofSeconds(90);

  @Override
  Settings createSettings() {
    return super.createSettings()
        .with(IngestSettings.MAX_JOURNALED_LOAD_BYTES, "0")
        .with(IngestSettings.MAX_LOGGED_LOAD_BYTES, "32MiB");
  }

  @Test
  void loadsShareOneLogThatEndsWithThem() {
    List<Long> txnIds = Stream.generate(this::precommitRow).limit(5).toList();
    assertThat(listLogs()).hasSize(1);

    txnIds.forEach(this::startCommit);

    assertRowCount(6);
    assertThat(listLogs()).isEmpty();
    assertThat(voters)
        .allMatch(node -> node.getModel().getReplicas().size() == 2); // With the commit log.
  }

  @Test
  void abandonedLoadIsCopiedOnceAndDoesNotKeepItsLog() {
    long abandonedId = precommitRow();
    PrecommitRedoLog firstLog = listLogs().getFirst();
    Stream.generate(this::precommitRow).limit(3).toList().forEach(this::startCommit);

    scheduler.runFor(RELOCATION_TIME);
    List<PrecommitRedoLog> laterLogs = listLogs();
    scheduler.runFor(RELOCATION_TIME);

    assertThat(laterLogs).hasSize(1).noneMatch(log -> log.getTxnId() == firstLog.getTxnId());
    assertThat(listLogs().getFirst().getTxnId()).isEqualTo(laterLogs.getFirst().getTxnId());
    startCommit(abandonedId);
    assertRowCount(5);
    assertThat(listLogs()).isEmpty();
  }

  @Test
  void rollsLogsBeforeTheNodesRefuseRowsets() {
    int loadCount = 1_100;
    List<CompletableFuture<LoadResult>> loads = new ArrayList<>();
    for (int index = 0; index < loadCount; index++) {
      loads.add(startLoad(getServices(), /* twoPhase= */ true));
      scheduler.runFor(Duration.ofMillis(40));
    }
    scheduler.runFor(STEP);

    assertThat(listLogs())
        .hasSizeBetween(3, 10)
        .allMatch(
            log ->
                cluster.getCommittedImage().getPartition(log.getPartitionId()).visibleVersion()
                    < 500);
    loads.forEach(load -> startCommit(load.join().txnId()));
    assertRowCount(loadCount + 1);
  }

  @Test
  void decommissionedNodesHandTheLogOver() {
    long txnId = precommitRow();

    for (NodeHost node : voters) {
      addNode();
      decommissionNode(node);
      scheduler.runFor(SETTLE_TIME);
      node.getProcess().kill();
    }
    restartCoordinators();

    assertCommitBecomesVisible(txnId);
  }

  @Test
  void readsRowsFromNodesWhileTheirCoordinatorIsSlow() {
    CoordinatorHost owner = findOwner();
    CoordinatorHost receiver = findOtherFollower(owner);
    long txnId = getResult(startLoad(receiver.getServices(), /* twoPhase= */ true)).txnId();
    cluster
        .getNetwork()
        .delayLink(new Network.Link(receiver.getAddress(), owner.getAddress()), STEP);

    CompletableFuture<TwoPhaseCommit.Result> commit = startCommit(owner, txnId);
    scheduler.runFor(Duration.ofMillis(250));

    assertThat(commit).isCompletedWithValueMatching(TwoPhaseCommit.Result::success);
    assertRowCount(2);
  }

  @Test
  void reportsCommitWhoseForwardGotNoReply() {
    CoordinatorHost owner = findOwner();
    CoordinatorHost receiver = findOtherFollower(owner);
    long txnId = precommitRow();
    cluster
        .getNetwork()
        .delayLink(new Network.Link(owner.getAddress(), receiver.getAddress()), STEP);

    CompletableFuture<TwoPhaseCommit.Result> commit = startCommit(receiver, txnId);
    scheduler.runFor(RELOCATION_TIME);

    assertThat(commit).isCompletedWithValueMatching(TwoPhaseCommit.Result::success);
    assertRowCount(2);
  }

  private CoordinatorHost findOwner() {
    long tableId = getPartition().tableId();
    return cluster.getCoordinators().stream()
        .filter(
            host ->
                host.getServices().context().ownership().routeLoad(tableId, 0, Integer.MAX_VALUE)
                    == null)
        .findFirst()
        .orElseThrow();
  }

  private CoordinatorHost findOtherFollower(CoordinatorHost excluded) {
    return cluster.getCoordinators().stream()
        .filter(host -> !host.equals(excluded) && !host.equals(cluster.getMaster()))
        .findFirst()
        .orElseThrow();
  }

  private List<PrecommitRedoLog> listLogs() {
    return cluster.getCommittedImage().cluster().getPrecommitRedoLogsList();
  }
}
