package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.node.NodeHost;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A first clone copies the source's stale rowsets singly (C2), beyond max_rowset_count (C4). */
class ClonedRowsetsTest extends ScriptedFixture {
  private static final Duration COMPACTION_INTERVAL = Duration.ofMinutes(2);
  private static final int MAX_ROWSET_COUNT = 10;

  @Override
  NodeHost.Options createNodeOptions() {
    NodeHost.Options defaults = super.createNodeOptions();
    return new NodeHost.Options(
        defaults.reportInterval(),
        COMPACTION_INTERVAL,
        defaults.maxCloneDuration(),
        MAX_ROWSET_COUNT);
  }

  @Test
  @ExpectedToFail(
      value = "cloned-rowsets: promotions assume the default max_rowset_count",
      withExceptions = AssertionError.class)
  void loadsContinueWhileMajorityIsDecommissioned() {
    loadVersions(MAX_ROWSET_COUNT / 2);
    scheduler.runFor(COMPACTION_INTERVAL);
    loadVersions(MAX_ROWSET_COUNT / 2);
    List<NodeHost> replacements = List.of(addNode(), addNode());

    voters.subList(0, 2).forEach(this::decommissionNode);
    scheduler.runFor(SETTLE_TIME);
    CompletableFuture<LoadResult> load = startLoad(getServices(), /* twoPhase= */ false);
    scheduler.runFor(STEP);

    assertThat(load)
        .isCompletedWithValueMatching(result -> result.state() == TransactionState.VISIBLE);
    scheduler.runFor(COMPACTION_INTERVAL.multipliedBy(3));
    assertThat(listVoterHosts()).containsAll(replacements);
  }

  private void loadVersions(int versionCount) {
    for (int index = 0; index < versionCount; index++) {
      assertLoadBecomesVisible();
    }
  }
}
