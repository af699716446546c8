package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.metadata.proto.AbortCause;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts of writes whose journal records lack the fields by which replay would decide. */
class LegacyConflictCheckerTest extends ActiveMasterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesDeletionBesideLevelOnePrecommit(int levelOfDeletion) {
    Commit.Builder update = describeUpdate(createPrecommit());
    executeCommit(update);
    raiseFeatureLevel(levelOfDeletion);
    Commit.Builder deletion = createCommit();
    getDescribedWrite(deletion, levelOfDeletion).setDeletesKeys(true);

    assertConflict(deletion);
    assertAccepted(createCommit());
    commitPrecommitted(update.getTxnId());
    assertAccepted(describeDeletion(createCommit()));
  }

  @Test
  void refusesUpdateBehindDeletionInFlightOrCommitted() {
    Commit.Builder first = describeUpdate(createCommit());
    Commit.Builder second = describeUpdate(createPrecommit());
    var _ = sendCommit(describeDeletion(createCommit()));

    assertConflict(first);
    assertConflict(second);
    assertAccepted(describeUpdate(createCommit()));
  }

  @Test
  void journalsNoFieldThatLevelOneLacks() {
    TransactionStatus status = executeCommit(describeDeletion(createPrecommit()));

    assertThat(status.getPartitions(0).getDeletesKeys()).isFalse();
    assertAccepted(describeDeletion(createPrecommit()));
  }

  @Test
  void newMasterAssumesConflictsThatItCannotKnow() {
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder());
    Commit.Builder openUpdate = describeUpdate(createCommit());
    long txnId = executeCommit(describeUpdate(createPrecommit())).getTxnId();
    restartMaster();

    assertConflict(openUpdate);
    assertConflict(describeDeletion(createCommit()));
    commitPrecommitted(txnId);
    assertAccepted(describeDeletion(createCommit()));
  }

  @Test
  void newMasterAcceptsDeletionIfEveryColumnHasDefault() {
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder().setNullable(true));
    executeCommit(createPrecommit());
    restartMaster();

    assertAccepted(describeDeletion(createCommit()));
  }

  @Test
  void boundsUnreadSumsOfEmptyPartition() {
    assertAccepted(describeSums(createPrecommit(), 0.4));
    assertAccepted(describeSums(createCommit(), 0.4));
    assertConflict(describeSums(createCommit(), 0.4));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void refusesSumsBesideLevelOnePrecommitAfterTheLevelIsRaised(int level) {
    assertAccepted(describeSums(createPrecommit(), 0.6));
    raiseFeatureLevel(level);

    Commit.Builder load = createCommit();
    getDescribedWrite(load, level).setSumBound(0.6);
    assertConflict(load);
  }

  @Test
  void addsPrecommitToSumsThatWereRead() {
    executeCommit(createCommit());
    assertAccepted(describeReadSums(createPrecommit(), 0.5, 0.3));
    assertConflict(describeReadSums(createCommit(), 0.5, 0.3));
    assertAccepted(describeReadSums(createCommit(), 0.5, 0.1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void refusesSumsBesideInheritedPrecommitWithoutBound(int level) {
    recreateLiveTable(KeyModel.AGGREGATE, Column.newBuilder().setAggregation(Aggregation.SUM));
    long txnId = executeCommit(createPrecommit()).getTxnId();
    raiseFeatureLevel(level);
    restartMaster();
    Commit.Builder load = createCommit();
    getDescribedWrite(load, level).setSumBound(0.1);

    assertConflict(load);
    commitPrecommitted(txnId);
    assertAccepted(describeReadSums(createCommit(), 0.5, 0.1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesDeletionOfSumsThatOffsetPrecommit(int level) {
    raiseFeatureLevel(level);
    assertAccepted(describeReadSums(createPrecommit(), 0.6, 1.2));

    assertConflict(describeDeletion(createCommit()));
  }

  @Test
  void refusesDeletionOfSumsThatOffsetLevelOnePrecommitAfterFailover() {
    recreateLiveTable(KeyModel.AGGREGATE, Column.newBuilder().setAggregation(Aggregation.SUM));
    assertAccepted(describeReadSums(createPrecommit(), 0.6, 1.2));
    restartMaster();

    assertConflict(describeDeletion(createCommit()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void protectsLevelOneUpdatesAcrossRaiseAndFailover(int level) {
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder());
    Commit.Builder openUpdate = describeUpdate(createCommit());
    assertAccepted(describeDeletion(createCommit()));
    long txnId = executeCommit(describeUpdate(createPrecommit())).getTxnId();
    raiseFeatureLevel(level);

    restartMaster();

    assertConflict(describeDeletion(createCommit()));
    commitPrecommitted(txnId);
    assertConflict(openUpdate);
    assertAccepted(describeDeletion(createCommit()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void newMasterAcceptsDeletionBesidePrecommitThatJournaledNoEffect(int level) {
    raiseFeatureLevel(level);
    recreateLiveTable(KeyModel.UNIQUE, Column.newBuilder());
    executeCommit(createPrecommit());

    restartMaster();

    assertAccepted(describeDeletion(createCommit()));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void newMasterAcceptsSumsBesidePrecommitThatWroteNoSumColumn(int level) {
    raiseFeatureLevel(level);
    recreateLiveTable(KeyModel.AGGREGATE, Column.newBuilder().setAggregation(Aggregation.SUM));
    executeCommit(createPrecommit());

    restartMaster();

    Commit.Builder load = createCommit();
    getDescribedWrite(load, level).setSumBound(0.1);
    assertAccepted(load);
  }

  private Commit.Builder describeUpdate(Commit.Builder commit) {
    getDescribedWrite(commit, 1).setKeysReadIndex(masterContext.getImage().journalIndex());
    return commit;
  }

  private static Commit.Builder describeDeletion(Commit.Builder commit) {
    getDescribedWrite(commit, 1).setDeletesKeys(true);
    return commit;
  }

  private static Commit.Builder describeSums(Commit.Builder commit, double bound) {
    getDescribedWrite(commit, 1).setSumBound(bound);
    return commit;
  }

  private Commit.Builder describeReadSums(Commit.Builder commit, double storedBound, double bound) {
    long partitionId = commit.getPartitions(0).getPartitionId();
    commit
        .addReadVersionsBuilder()
        .setPartitionId(partitionId)
        .setVersion(masterContext.getImage().getPartition(partitionId).committedVersion());
    commit.getMasterChecksBuilder().setStoredSumBound(storedBound);
    return describeSums(commit, bound);
  }

  /** Returns where a coordinator at {@code level} describes the effects of its write. */
  private static PartitionWrite.Builder getDescribedWrite(Commit.Builder commit, int level) {
    return level == 1
        ? commit
            .getMasterChecksBuilder()
            .addDescribedWritesBuilder()
            .mergeFrom(commit.getPartitions(0))
        : commit.getPartitionsBuilder(0);
  }

  private void assertConflict(Commit.Builder commit) {
    assertThat(executeCommit(commit).getAbortCause()).isEqualTo(AbortCause.READ_CONFLICT);
  }

  private void assertAccepted(Commit.Builder commit) {
    assertThat(executeCommit(commit).getState())
        .isIn(TransactionState.PRECOMMITTED, TransactionState.COMMITTED);
  }
}
