package io.yardmaster.query.dispatch;

import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;

/**
 * Ranks nodes by how likely they are to answer a scan quickly. It only orders the choice among
 * replicas: a node of the worst rank is still tried if no other holds the tablet. Thread-safe.
 */
final class NodeResponsiveness {
  /** From best to worst. */
  enum Rank {
    HEALTHY,
    PENALIZED,
    DEAD
  }

  private final LongPredicate isNodeAlive;
  private final EventLoop clock;
  private final Map<Long, Long> penaltyEndNanosByNodeId = new ConcurrentHashMap<>();

  NodeResponsiveness(LongPredicate isNodeAlive, EventLoop clock) {
    this.isNodeAlive = isNodeAlive;
    this.clock = clock;
  }

  Rank getRank(long nodeId) {
    if (!isNodeAlive.test(nodeId)) {
      return Rank.DEAD;
    }
    Long penaltyEndNanos = penaltyEndNanosByNodeId.get(nodeId);
    if (penaltyEndNanos == null) {
      return Rank.HEALTHY;
    }
    if (clock.nanoTime() - penaltyEndNanos < 0) {
      return Rank.PENALIZED;
    }
    penaltyEndNanosByNodeId.remove(nodeId, penaltyEndNanos);
    return Rank.HEALTHY;
  }

  void penalizeNode(long nodeId, Duration duration) {
    penaltyEndNanosByNodeId.merge(nodeId, clock.nanoTime() + duration.toNanos(), Math::max);
  }
}
