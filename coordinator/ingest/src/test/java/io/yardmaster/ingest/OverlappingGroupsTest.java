package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LoadLabel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Several groups of one partition write at once, and commit in order. */
class OverlappingGroupsTest {
  private final FakeCluster cluster = new FakeCluster(1, 3);
  private final VirtualLoop loop = cluster.loop;
  private final Table table = cluster.master.createTable(1, 1, cluster.random);

  @Test
  void loadDoesNotWaitForSlowWriteOfEarlierGroup() {
    setReplyDelay(200);
    submitLoad("first");
    loop.advanceMillis(70);

    CompletableFuture<LoadResult> second = submitLoad("second");
    loop.advanceMillis(206);

    assertThat(second).isCompleted();
  }

  @Test
  void overlappingGroupsStayWithinMergeRateOfReplica() {
    setReplyDelay(200);

    for (int index = 0; index < 1_000; index++) {
      submitLoad("load" + index);
      loop.advanceMillis(2);
    }

    assertThat(cluster.master.acceptedCommits).hasSizeBetween(26, 32);
  }

  @Test
  void groupWithFasterWriteCommitsAfterItsPredecessor() {
    setReplyDelay(500);
    submitLoad("first");
    loop.advanceMillis(70);
    setReplyDelay(1);

    submitLoad("second");
    loop.advanceMillis(1_000);

    assertThat(listCommittedLabels()).containsExactly("first", "second");
  }

  @Test
  void groupsDoNotOvertakePredecessorThatIsWrittenAgain() {
    cluster.master.hidesLabels = true;
    submitLoad("taken");
    loop.advanceMillis(100);
    setReplyDelay(200);
    submitLoad("ahead");
    loop.advanceMillis(1);
    List<CompletableFuture<LoadResult>> results =
        new ArrayList<>(List.of(submitLoad("taken"), submitLoad("repeated")));

    for (String label : List.of("next", "last")) {
      loop.advanceMillis(70);
      results.add(submitLoad(label));
    }
    loop.advanceMillis(2_000);

    assertThat(results).allMatch(result -> result.state() == Future.State.SUCCESS);
    assertThat(listCommittedLabels()).containsExactly("taken", "ahead", "repeated", "next", "last");
    assertThat(cluster.master.aborts).isNotEmpty();
  }

  @CanIgnoreReturnValue
  private CompletableFuture<LoadResult> submitLoad(String label) {
    return cluster.submitLoad(0, table, label, 1, 0);
  }

  private void setReplyDelay(long delayMillis) {
    cluster.nodes.forEach(node -> node.replyDelayMillis = delayMillis);
  }

  private List<String> listCommittedLabels() {
    return cluster.master.acceptedCommits.stream()
        .flatMap(commit -> commit.getLabelsList().stream())
        .map(LoadLabel::getLabel)
        .toList();
  }
}
