package io.yardmaster.consensus;

import java.util.Optional;

/**
 * Receives leadership changes, one at a time and in order with the applied entries. Methods must
 * return quickly.
 */
public interface LeadershipListener {
  /**
   * This member leads, and has applied an entry of {@code term} and so every earlier committed
   * entry (S1). Called at most once per term.
   */
  default void onLeaderStart(long term) {}

  /** This member no longer leads. Follows each {@link #onLeaderStart}. */
  default void onLeaderStop() {}

  /** The value of {@link MetadataJournal#getLeader} changed; follows the two calls above. */
  default void onLeaderChange(Optional<Leader> leader) {}
}
