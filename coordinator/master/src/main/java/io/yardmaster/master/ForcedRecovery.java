package io.yardmaster.master;

import io.yardmaster.common.Epochs;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.NodeInfo;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Reads the nodes' epochs before the first epoch after a forced recovery. They show the epochs that
 * the journal has forgotten, including those of an earlier recovery from the same disk.
 */
final class ForcedRecovery {
  private final MasterContext masterContext;
  private final LongConsumer callback;
  private long highestEpoch;

  /**
   * {@code callback} gets the highest epoch that a node has from a master of this journal, or 0.
   */
  ForcedRecovery(MasterContext masterContext, LongConsumer callback) {
    this.masterContext = masterContext;
    this.callback = callback;
  }

  /** Returns whether a recovery was forced between the last epoch and {@code raftTerm}. */
  static boolean isPending(MetadataImage image, long raftTerm) {
    long lastTerm = Math.max(0, image.epoch() - image.cluster().getEpochOffset());
    return Epochs.countForcedRecoveries(lastTerm, raftTerm) > 0;
  }

  /**
   * Returns why {@code raftTerm} may be in the range of a forgotten recovery, or empty if {@code
   * nodeEpoch} rules that out. The term then proves no order, because any member that knows that
   * recovery can have passed it on.
   */
  static Optional<String> findTermReuse(MetadataImage image, long raftTerm, long nodeEpoch) {
    if (nodeEpoch == 0 && !image.nodes().isEmpty()) {
      return Optional.of(
          "term=%d belongs to a forced recovery that the journal lacks, and every node is silent or has another journal's epoch"
              .formatted(raftTerm));
    }
    return Epochs.countForcedRecoveries(nodeEpoch, image.cluster().getEpochOffset() + raftTerm) > 0
        ? Optional.empty()
        : Optional.of(
            "a node has epoch=%d of a forced recovery, and the journal ends in epoch=%d"
                .formatted(nodeEpoch, image.epoch()));
  }

  void readEpochs() {
    new NodePoll(masterContext, this::recordEpoch, () -> callback.accept(highestEpoch)).pollNodes();
  }

  private void recordEpoch(long nodeId, NodeInfo node, Consumer<Boolean> answerCallback) {
    // A later fence has given the node to another journal, so this master must stay below it.
    if (Epochs.compareFences(node.getEpoch(), masterContext.getImage().cluster().getEpochOffset())
        == 0) {
      highestEpoch = Math.max(highestEpoch, node.getEpoch());
    }
    answerCallback.accept(true);
  }
}
