package io.yardmaster.master.repair;

import com.google.common.base.Ascii;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.cluster.proto.MoveReason;
import io.yardmaster.cluster.proto.PartitionMove;
import io.yardmaster.protocol.CloneReplicaReply;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells operators why replicas have moved, and what clones have copied: in the log, the metrics and
 * a listing.
 */
final class MoveLog {
  private static final Logger logger = LoggerFactory.getLogger(MoveLog.class);
  private static final int MAX_LISTED_PARTITION_COUNT = 200;
  private static final String CLONED_BYTES_METRIC = "yardmaster.master.cloned.bytes";

  private record Counters(Counter moveCount, Counter byteCount) {}

  private final Map<MoveReason, Counters> countersByReason = new EnumMap<>(MoveReason.class);
  private final SequencedMap<Long, PartitionMove> lastMovesByPartitionId = new LinkedHashMap<>();

  private final Counter gapByteCount;
  private final Counter wholeReplicaByteCount;

  MoveLog(MeterRegistry registry) {
    gapByteCount = registry.counter(CLONED_BYTES_METRIC, "kind", "missing_versions");
    wholeReplicaByteCount = registry.counter(CLONED_BYTES_METRIC, "kind", "whole_replica");
    for (MoveReason reason : MoveReason.values()) {
      if (reason != MoveReason.UNRECOGNIZED && reason != MoveReason.MOVE_REASON_UNSPECIFIED) {
        String tag = Ascii.toLowerCase(reason.name());
        countersByReason.put(
            reason,
            new Counters(
                registry.counter("yardmaster.master.moves", "reason", tag),
                registry.counter("yardmaster.master.moved.bytes", "reason", tag)));
      }
    }
  }

  void recordFinishedMove(Move move, long tabletId, long sizeBytes) {
    long partitionId = move.tablet().partitionId();
    logger.info(
        "Moved tabletId={} of partitionId={} from nodeId={} to nodeId={}: reason={}, sizeBytes={}",
        tabletId,
        partitionId,
        move.sourceNodeId(),
        move.destination().getId(),
        move.reason(),
        sizeBytes);
    Counters counters = Objects.requireNonNull(countersByReason.get(move.reason()));
    counters.moveCount().increment();
    counters.byteCount().increment((double) sizeBytes);
    lastMovesByPartitionId.putLast(
        partitionId,
        PartitionMove.newBuilder().setPartitionId(partitionId).setReason(move.reason()).build());
    if (lastMovesByPartitionId.size() > MAX_LISTED_PARTITION_COUNT) {
      lastMovesByPartitionId.pollFirstEntry();
    }
  }

  void recordFinishedClone(CloneReplicaReply reply) {
    (reply.getIncremental() ? gapByteCount : wholeReplicaByteCount)
        .increment((double) reply.getCopiedBytes());
  }

  /** Returns the last move of each of the partitions that have moved most recently. */
  Collection<PartitionMove> listLastMoves() {
    return lastMovesByPartitionId.values();
  }
}
