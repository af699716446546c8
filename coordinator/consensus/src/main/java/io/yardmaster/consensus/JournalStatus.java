package io.yardmaster.consensus;

/**
 * One member's condition.
 *
 * @param detail what the member waits for and what an operator can do about it; empty if nothing
 */
public record JournalStatus(State state, long term, long appliedIndex, String detail) {
  /** The member's part in the journal at this moment. */
  public enum State {
    LEADER,
    FOLLOWER,
    OBSERVER,
    /** Knows no leader: an election is running, a majority is unreachable, or it is no member. */
    NO_LEADER,
    /** Its disk may be empty or old, so it does not vote until it has caught up (S11). */
    RECOVERING,
    /** Stopped by a storage or replay error; the process must be restarted. */
    FAILED
  }
}
