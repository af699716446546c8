package io.yardmaster.master;

import io.yardmaster.common.Epochs;
import io.yardmaster.master.term.MasterSettings;
import io.yardmaster.master.term.Term;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Reads the nodes' epochs before the first epoch after a forced recovery. They show the epochs that
 * the journal has forgotten, including those of an earlier recovery from the same disk.
 */
final class ForcedRecovery {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Most nodes may be lost for good, and only a master can drop them. */
  private static final Duration MAJORITY_TIMEOUT = Duration.ofMinutes(1);

  private final Term term;
  private final LongConsumer callback;
  private final long startNanos;
  private final Set<Long> answeredNodeIds = new HashSet<>();
  private long highestEpoch;
  private int pendingCallCount;

  /** {@code callback} gets the highest epoch that a node has from a master of this journal. */
  ForcedRecovery(Term term, LongConsumer callback) {
    this.term = term;
    this.callback = callback;
    startNanos = term.nanoTime();
  }

  /** Returns whether a recovery was forced between the last epoch and {@code raftTerm}. */
  static boolean isPending(MetadataImage image, long raftTerm) {
    long lastTerm = Math.max(0, image.epoch() - image.cluster().getEpochOffset());
    return Epochs.countForcedRecoveries(lastTerm, raftTerm) > 0;
  }

  void readEpochs() {
    Set<Long> nodeIds = term.getImage().nodes().keySet();
    if (nodeIds.isEmpty()) {
      callback.accept(highestEpoch);
      return;
    }
    pendingCallCount = nodeIds.size();
    for (long nodeId : nodeIds) {
      // A node refuses a heartbeat without an epoch, and describes itself (H2).
      term.callNode(
          Request.newBuilder()
              .setNodeId(nodeId)
              .setHeartbeat(HeartbeatRequest.getDefaultInstance()),
          term.getSetting(MasterSettings.HEARTBEAT_TIMEOUT),
          reply -> recordAnswer(nodeId, reply.getHeartbeat().getNodeInfo()));
    }
  }

  private void recordAnswer(long nodeId, NodeInfo node) {
    MetadataImage image = term.getImage();
    if (node.getClusterId() == image.cluster().getClusterId()) {
      answeredNodeIds.add(nodeId);
      // A later fence has given the node to another journal, so this master must stay below it.
      if (node.getEpoch() / Epochs.FENCE_STEP
          == image.cluster().getEpochOffset() / Epochs.FENCE_STEP) {
        highestEpoch = Math.max(highestEpoch, node.getEpoch());
      }
    }
    if (--pendingCallCount > 0) {
      return;
    }
    if (answeredNodeIds.size() > image.nodes().size() / 2
        || term.hasElapsed(MAJORITY_TIMEOUT, startNanos)) {
      callback.accept(highestEpoch);
    } else {
      term.schedule(RETRY_DELAY, this::readEpochs);
    }
  }
}
