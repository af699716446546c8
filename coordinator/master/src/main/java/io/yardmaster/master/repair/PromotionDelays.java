package io.yardmaster.master.repair;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Bounds the time for which the promotion of a new replica waits for its compaction. */
final class PromotionDelays {
  /**
   * The nodes' default {@code stale_rowset_retention}. A clone copies the versions of at most this
   * time singly (C2), which were loaded no faster than a replica merges them.
   */
  private static final Duration MAX_DELAY = Duration.ofMinutes(10);

  private final MasterContext masterContext;
  private final Map<Long, Long> startNanosByReplicaId = new HashMap<>();

  PromotionDelays(MasterContext masterContext) {
    this.masterContext = masterContext;
  }

  /** Returns false from {@link #MAX_DELAY} after the first call for {@code replica}. */
  boolean tryDelayPromotion(Replica replica) {
    Long startNanos = startNanosByReplicaId.putIfAbsent(replica.id(), masterContext.nanoTime());
    if (startNanos == null) {
      masterContext.schedule(
          MAX_DELAY.multipliedBy(2), () -> startNanosByReplicaId.remove(replica.id()));
      return true;
    }
    return !masterContext.hasElapsed(MAX_DELAY, startNanos);
  }
}
