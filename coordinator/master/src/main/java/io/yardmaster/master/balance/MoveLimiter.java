package io.yardmaster.master.balance;

import io.yardmaster.master.heat.HeatMap;
import io.yardmaster.master.repair.Move;
import io.yardmaster.master.repair.TabletKey;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the moves that follow heat: their bytes by a token bucket, and the moves of one replica by
 * a cooldown. Used by one round at a time.
 */
final class MoveLimiter {
  /** A young partition grows while it is spread, so the copies must outpace its loads. */
  private static final double COPIED_BYTES_PER_WRITTEN_BYTE = 2;

  /** For heat without bytes, from scans or tiny loads. It is 2% of a node's default clone rate. */
  private static final double BYTES_PER_SECOND_PER_OVERLOADED_NODE = 1e6;

  private static final double BURST_SECONDS = 30;

  private static final Duration ARRIVAL_COOLDOWN = Duration.ofMinutes(1);

  /** Applies if a move has failed, since the replica is gone otherwise. */
  private static final Duration RETRY_COOLDOWN = Duration.ofSeconds(5);

  private record ReplicaKey(TabletKey tablet, long nodeId) {}

  private final Map<ReplicaKey, Long> cooldownEndNanosByReplica = new HashMap<>();

  /** Negative after a replica that was larger than the credit. */
  private double creditBytes;

  private double elapsedSeconds;
  private long nanoTime;

  MoveLimiter(long nanoTime) {
    this.nanoTime = nanoTime;
  }

  void beginRound(long newNanoTime) {
    elapsedSeconds = (newNanoTime - nanoTime) / 1e9;
    nanoTime = newNanoTime;
    cooldownEndNanosByReplica.values().removeIf(endNanos -> newNanoTime - endNanos >= 0);
  }

  /** Credits the time since the previous round. */
  void addCredit(MetadataImage image, HeatMap heat, int overloadedNodeCount) {
    double bytesPerSecond = overloadedNodeCount * BYTES_PER_SECOND_PER_OVERLOADED_NODE;
    for (long partitionId : heat.ratesByPartitionId().keySet()) {
      Partition partition = image.partitions().get(partitionId);
      if (partition != null) {
        bytesPerSecond +=
            COPIED_BYTES_PER_WRITTEN_BYTE
                * partition.layout().getReplicationFactor()
                * heat.getRates(partitionId).writtenBytes();
      }
    }
    creditBytes =
        Math.min(creditBytes + bytesPerSecond * elapsedSeconds, bytesPerSecond * BURST_SECONDS);
  }

  boolean hasCredit() {
    return creditBytes > 0;
  }

  boolean isInCooldown(TabletKey tablet, long nodeId) {
    return cooldownEndNanosByReplica.containsKey(new ReplicaKey(tablet, nodeId));
  }

  void chargeMove(Move move, double sizeBytes) {
    creditBytes -= sizeBytes;
    cooldownEndNanosByReplica.put(
        new ReplicaKey(move.tablet(), move.sourceNodeId()), nanoTime + RETRY_COOLDOWN.toNanos());
    cooldownEndNanosByReplica.put(
        new ReplicaKey(move.tablet(), move.destination().getId()),
        nanoTime + ARRIVAL_COOLDOWN.toNanos());
  }
}
