package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two of three voters are decommissioned, and their replacements exceed max_rowset_count (C4). */
class DeferredPromotionTest extends ScriptedFixture {
  private List<NodeHost> replacements;

  @BeforeEach
  void decommissionMajority() {
    replacements = List.of(addNode(), addNode());
    replacements.forEach(node -> node.getModel().setExtraRowsetCount(1_800));
    voters.subList(0, 2).forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);
  }

  @Test
  void keepsWritableMajorityUntilClonesAreCompacted() {
    CompletableFuture<LoadResult> load = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(SETTLE_TIME);
    assertThat(load)
        .isCompletedWithValueMatching(result -> result.state() == TransactionState.VISIBLE);

    replacements.forEach(node -> node.getModel().setExtraRowsetCount(0));
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsAll(replacements);
    assertThat(countVisibleRows()).containsExactly(2, 2, 2);
  }

  @Test
  @ExpectedToFail(
      value = "cloned-rowsets: admission follows the replica with the most rowsets",
      withExceptions = AssertionError.class)
  void admitsUngroupedLoadBesideUncompactedClones() {
    var _ = loadRow(/* twoPhase= */ true);

    CompletableFuture<LoadResult> load = startLoad(getServices(), /* twoPhase= */ true);
    scheduler.runFor(SETTLE_TIME);

    assertThat(load)
        .isCompletedWithValueMatching(result -> result.state() == TransactionState.PRECOMMITTED);
  }

  @Test
  void promotesUncompactedCloneAfterTimeout() {
    scheduler.runFor(Duration.ofMinutes(10));

    assertThat(listVoterHosts()).containsAll(replacements);
  }

  @Test
  void replacesDeadVoterWithUncompactedClone() {
    voters.subList(0, 2).forEach(cluster::destroyNode);
    scheduler.runFor(SETTLE_TIME);

    assertThat(listVoterHosts()).containsAll(replacements);
  }
}
