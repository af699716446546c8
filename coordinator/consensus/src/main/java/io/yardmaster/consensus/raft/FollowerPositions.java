package io.yardmaster.consensus.raft;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;

/** How far the members that answer this leader's heartbeats have copied its log. Thread-safe. */
final class FollowerPositions {
  /**
   * A member that answers no heartbeat for longer is not catching up, and no log is retained for
   * it.
   */
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(3);

  private final Cache<String, Long> indexesByAddress =
      CacheBuilder.newBuilder().expireAfterWrite(HEARTBEAT_TIMEOUT).build();

  /** {@code index} is 0 for a member that needs a snapshot or is copying one. */
  void recordPosition(String address, long index) {
    indexesByAddress.put(address, index);
  }

  boolean isAnyBehind(long index) {
    return indexesByAddress.asMap().values().stream().anyMatch(position -> position < index);
  }
}
