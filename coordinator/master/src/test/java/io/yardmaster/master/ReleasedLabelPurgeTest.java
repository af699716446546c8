package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.TransactionState;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReleasedLabelPurgeTest extends ActiveMasterTestBase {
  private static final Duration PURGE_TIMEOUT = Duration.ofMinutes(70);

  @Override
  int getInitialFeatureLevel() {
    return 4;
  }

  @Test
  void deletesOnlyReleasedLabelsAndKeepsEveryOutcome() {
    Commit.Builder released = createCommit();
    IntStream.range(0, 2_500)
        .forEach(
            number -> released.addLabelsBuilder().setLabel("grouped-" + number).setAttemptId(7));
    executeCommit(released);
    Command.Builder release = Command.newBuilder();
    release.getReleaseLabelsBuilder().setDatabase(DATABASE).setForce(true);
    executeCommand(release);
    Commit.Builder kept = createCommit();
    kept.getLabelsBuilder(0).setLabel("grouped-0").setAttemptId(8);
    executeCommit(kept);
    assertThat(countStoredAttempts(released)).isEqualTo(2_500);

    loop.runFor(PURGE_TIMEOUT);

    assertThat(countStoredAttempts(released)).as("the label that was taken again").isEqualTo(1);
    assertThat(countStoredAttempts(kept)).isEqualTo(1);
    assertThat(masterContext.getImage().catalog().getDatabase(DATABASE).labelReleases()).isEmpty();
    assertThat(masterContext.getTransactionStore().streamLabels(getDatabaseId(), ""))
        .extracting(LabelStatus::getTxnId)
        .containsExactly(kept.getTxnId());
    assertThat(
            masterContext.getTransactionStore().getTransaction(released.getTxnId()).getFirstLabel())
        .isEmpty();
    assertThat(
            masterContext
                .getTransactionStore()
                .getTransaction(kept.getTxnId())
                .getPartitionsCount())
        .isEqualTo(1);
    assertThat(executeCommit(released).getState())
        .as("a repeated commit")
        .isEqualTo(TransactionState.VISIBLE);
  }

  private long countStoredAttempts(Commit.Builder commit) {
    return commit.getLabelsList().stream()
        .filter(
            label ->
                masterContext
                    .getTransactionStore()
                    .findCommittedAttempt(getDatabaseId(), label)
                    .isPresent())
        .count();
  }

  private long getDatabaseId() {
    return masterContext.getImage().catalog().getDatabase(DATABASE).id();
  }
}
