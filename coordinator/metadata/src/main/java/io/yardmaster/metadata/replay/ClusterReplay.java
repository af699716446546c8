package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.proto.BeginEpoch;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.IdBlock;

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
  }

  void raiseFeatureLevel(int level) {
    if (level > delta.toImage().featureLevel()) {
      delta.cluster = delta.cluster.toBuilder().setFeatureLevel(level).build();
    }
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
    return firstTxnId;
  }

  void closeIdBlock(IdBlock block) {
    if (block.equals(delta.idBlocks.get(block.getCoordinatorAddress()))) {
      delta.idBlocks = delta.idBlocks.minus(block.getCoordinatorAddress());
    }
  }
}
