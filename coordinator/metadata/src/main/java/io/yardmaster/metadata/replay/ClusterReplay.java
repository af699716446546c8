package io.yardmaster.metadata.replay;

import io.yardmaster.common.Epochs;
import io.yardmaster.common.IdRanges;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.SettingOverrides;
import io.yardmaster.metadata.proto.SkippedIds;

/** Epochs (S1), the feature level (S14) and blocks of txn_ids (S4). */
record ClusterReplay(MetadataDelta delta) {
  /** A block outlasts most processes, and two million blocks stay exact as JSON numbers. */
  private static final long ID_BLOCK_SIZE = 1L << 32;

  void beginEpoch(long term, BeginEpoch record) {
    ClusterState.Builder cluster = delta.cluster.toBuilder();
    if (cluster.getClusterId() == 0) {
      cluster.setClusterId(record.getClusterId());
    }
    delta.cluster =
        cluster
            .setEpoch(cluster.getEpochOffset() + term)
            .setMasterAddress(record.getMasterAddress())
            .build();
    if (record.getForcedRecovery() && delta.toImage().supports(Feature.JOURNAL_IDENTITY)) {
      skipForgottenIds(record.getHighestNodeEpoch());
    }
  }

  private void skipForgottenIds(long highestNodeEpoch) {
    ClusterState cluster = delta.cluster;
    long epochIncrement =
        Epochs.FORCED_RECOVERY_STEP
            * Math.max(0, Epochs.countForcedRecoveries(cluster.getEpoch(), highestNodeEpoch) + 1);
    long epoch = cluster.getEpoch() + epochIncrement;
    SkippedIds skipped =
        SkippedIds.newBuilder()
            .setEpoch(epoch)
            .setFirstId(cluster.getNextId())
            .setEndId(IdRanges.OBJECT.getFirstId(epoch, cluster.getNextId()))
            .setFirstTxnId(cluster.getNextTxnId())
            .setEndTxnId(IdRanges.TRANSACTION.getFirstId(epoch, cluster.getNextTxnId()))
            .build();
    // A journal that has allocated nothing stays one into which a tier can be adopted.
    boolean unused = cluster.getNextId() == cluster.getFirstId();
    delta.cluster =
        cluster.toBuilder()
            .setEpoch(epoch)
            .setEpochOffset(cluster.getEpochOffset() + epochIncrement)
            .setFirstId(unused ? skipped.getEndId() : cluster.getFirstId())
            .setNextId(skipped.getEndId())
            .setNextTxnId(skipped.getEndTxnId())
            .addSkippedIds(skipped)
            .build();
  }

  void raiseFeatureLevel(int level) {
    if (level > delta.toImage().featureLevel()) {
      ClusterState.Builder cluster = delta.cluster.toBuilder().setFeatureLevel(level);
      if (level >= Feature.COMMIT_PRECONDITIONS.getLevel()
          && !delta.toImage().supports(Feature.COMMIT_PRECONDITIONS)
          && !delta.catalog.tables().isEmpty()) {
        cluster.getFormerNamesBuilder().setStartIndex(delta.journalIndex);
      }
      delta.cluster = cluster.build();
    }
  }

  void changeSettings(Command.ChangeSettings command) {
    delta.toImage().requireFeature(Feature.LIVE_SETTINGS, "Changing a setting at runtime");
    SettingOverrides.Builder builder = delta.cluster.getSettingOverrides().toBuilder();
    command.getResetSettingsList().forEach(builder::removeSettings);
    command.getResetVariablesList().forEach(builder::removeVariables);
    SettingOverrides overrides = builder.mergeFrom(command.getAssigned()).build();
    ClusterState.Builder cluster = delta.cluster.toBuilder().clearSettingOverrides();
    if (!overrides.equals(SettingOverrides.getDefaultInstance())) {
      cluster.setSettingOverrides(overrides);
    }
    delta.cluster = cluster.build();
  }

  long openIdBlock(Command.OpenIdBlock command) {
    long firstTxnId = delta.cluster.getNextTxnId();
    IdBlock block =
        IdBlock.newBuilder()
            .setCoordinatorAddress(command.getCoordinatorAddress())
            .setFirstTxnId(firstTxnId)
            .setEndTxnId(firstTxnId + ID_BLOCK_SIZE)
            .build();
    delta.cluster = delta.cluster.toBuilder().setNextTxnId(block.getEndTxnId()).build();
    delta.idBlocks = delta.idBlocks.plus(block.getCoordinatorAddress(), block);
    new PrecommitRedoLogReplay(delta).purgeOrphanedRedoLogs();
    return firstTxnId;
  }

  void closeIdBlock(IdBlock block) {
    if (block.equals(delta.idBlocks.get(block.getCoordinatorAddress()))) {
      delta.idBlocks = delta.idBlocks.minus(block.getCoordinatorAddress());
      new PrecommitRedoLogReplay(delta).purgeOrphanedRedoLogs();
    }
  }
}
