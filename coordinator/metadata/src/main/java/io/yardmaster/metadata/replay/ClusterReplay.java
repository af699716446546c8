package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.IdBlock;

/** Epochs (S1), the feature level (S14) and blocks of txn_ids (S4). */
record ClusterReplay(Draft draft) {
  /** A block outlasts most processes, and two million blocks stay exact as JSON numbers. */
  private static final long ID_BLOCK_SIZE = 1L << 32;

  void beginEpoch(long term, BeginEpoch record) {
    ClusterState.Builder cluster = draft.cluster.toBuilder();
    if (cluster.getClusterId() == 0) {
      cluster.setClusterId(record.getClusterId());
    }
    draft.cluster =
        cluster
            .setEpoch(cluster.getEpochOffset() + term)
            .setMasterAddress(record.getMasterAddress())
            .build();
  }

  void raiseFeatureLevel(int level) {
    if (level > draft.toImage().featureLevel()) {
      draft.cluster = draft.cluster.toBuilder().setFeatureLevel(level).build();
    }
  }

  long openIdBlock(Command.OpenIdBlock command) {
    long firstTxnId = draft.cluster.getNextTxnId();
    IdBlock block =
        IdBlock.newBuilder()
            .setCoordinatorAddress(command.getCoordinatorAddress())
            .setFirstTxnId(firstTxnId)
            .setEndTxnId(firstTxnId + ID_BLOCK_SIZE)
            .build();
    draft.cluster = draft.cluster.toBuilder().setNextTxnId(block.getEndTxnId()).build();
    draft.idBlocks = draft.idBlocks.plus(block.getCoordinatorAddress(), block);
    return firstTxnId;
  }

  void closeIdBlock(IdBlock block) {
    if (block.equals(draft.idBlocks.get(block.getCoordinatorAddress()))) {
      draft.idBlocks = draft.idBlocks.minus(block.getCoordinatorAddress());
    }
  }
}
