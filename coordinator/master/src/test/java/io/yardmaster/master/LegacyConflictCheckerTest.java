package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.FeatureLevel;
import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts with a pre-commit from feature level 1, whose record does not describe its effects. */
class LegacyConflictCheckerTest extends ActiveMasterTestBase {
  @Override
  int getInitialFeatureLevel() {
    return FeatureLevel.LOWEST;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void assumesThatPrecommitDeletesAndNeedsKeys(int level) {
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder());
    long txnId = inheritPrecommit(level);
    Commit.Builder openUpdate = createUpdate();

    assertConflict(createDeletion());
    assertConflict(createUpdate());
    assertAccepted(createCommit());
    commitPrecommitted(txnId);
    assertConflict(openUpdate);
    assertAccepted(createUpdate());
    assertAccepted(createDeletion());
  }

  @Test
  void acceptsDeletionIfEveryColumnHasDefault() {
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder().setNullable(true));
    var _ = inheritPrecommit(3);

    assertAccepted(createDeletion());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void assumesThatPrecommitHasAnySums(int level) {
    recreateLiveTable(KeyModel.AGGREGATE, Column.newBuilder().setAggregation(Aggregation.SUM));
    long txnId = inheritPrecommit(level);

    assertConflict(createSums());
    assertConflict(createDeletion());
    commitPrecommitted(txnId);
    assertAccepted(createSums());
  }

  @ParameterizedTest
  @EnumSource(
      value = KeyModel.class,
      names = {"UNIQUE", "AGGREGATE"})
  void assumesNothingOfPrecommitThatJournaledItsEffects(KeyModel keyModel) {
    raiseFeatureLevel(3);
    recreateLiveTable(keyModel, Column.newBuilder().setAggregation(Aggregation.SUM));
    executeCommit(createPrecommit());
    restartMaster();

    assertAccepted(createDeletion());
  }

  /** Journals a pre-commit at level 1, and starts a master at {@code level}. */
  private long inheritPrecommit(int level) {
    Commit.Builder precommit = createPrecommit();
    appendRecord(JournalRecord.newBuilder().setCommit(precommit));
    raiseFeatureLevel(level);
    restartMaster();
    return precommit.getTxnId();
  }

  private Commit.Builder createUpdate() {
    Commit.Builder commit = createCommit();
    commit.getPartitionsBuilder(0).setKeysReadIndex(masterContext.getImage().journalIndex());
    return commit;
  }

  private Commit.Builder createDeletion() {
    Commit.Builder commit = createCommit();
    commit.getPartitionsBuilder(0).setDeletesKeys(true);
    return commit;
  }

  /** Its writer has read the stored sums. */
  private Commit.Builder createSums() {
    Commit.Builder commit = createCommit();
    long partitionId = commit.getPartitionsBuilder(0).setSumBound(0.1).getPartitionId();
    commit
        .addReadVersionsBuilder()
        .setPartitionId(partitionId)
        .setVersion(masterContext.getImage().getPartition(partitionId).committedVersion());
    return commit;
  }

  private void assertConflict(Commit.Builder commit) {
    assertThat(executeCommit(commit).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  private void assertAccepted(Commit.Builder commit) {
    assertThat(executeCommit(commit).getState()).isEqualTo(TransactionState.COMMITTED);
  }
}
