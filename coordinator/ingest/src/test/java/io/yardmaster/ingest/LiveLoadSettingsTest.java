package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.common.LiveOverrides;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The live timeouts of loads apply to a service that runs already. */
class LiveLoadSettingsTest {
  private final LiveOverrides overrides = new LiveOverrides(IngestSettings.ALL);
  private final FakeCluster cluster =
      new FakeCluster(1, 3, Settings.DEFAULTS.withOverrides(overrides));
  private final Table table = cluster.master.createTable(2, 1, cluster.random);

  @Test
  void changesCommitTimeout() {
    overrides.replaceValues(Map.of("load_commit_timeout", "2s"));
    cluster.master.answersCommits = false;

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 1, 0);
    cluster.loop.advanceMillis(1_900);

    assertThat(result).isNotDone();
    cluster.loop.advanceMillis(200);
    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void changesPublishTimeout() {
    overrides.replaceValues(Map.of("load_publish_timeout", "2s"));
    cluster.master.publishes = false;

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "a", 1, 0);
    cluster.loop.advanceMillis(1_900);

    assertThat(result).isNotDone();
    cluster.loop.advanceMillis(200);
    assertThat(result.resultNow().state()).isEqualTo(TransactionState.COMMITTED);
  }

  @Test
  void changesQueueDelay() {
    overrides.replaceValues(Map.of("max_load_queue_delay", "700ms"));
    cluster.master.answersCommits = false;

    CompletableFuture<LoadResult> result = cluster.submitLoad(0, table, "first", 0, 0);
    for (int index = 1; index < 40 && !result.isDone(); index++) {
      result = cluster.submitLoad(0, table, "load" + index, index, 0);
      cluster.loop.advanceMillis(100);
    }

    assertThat(result.exceptionNow()).hasMessageContaining("max_load_queue_delay=700 ms");
  }
}
