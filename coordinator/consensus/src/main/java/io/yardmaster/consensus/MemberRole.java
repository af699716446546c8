package io.yardmaster.consensus;

/** How a member takes part in the journal. */
public enum MemberRole {
  /** Votes, counts towards majorities, and can lead. */
  VOTER,
  /** Only receives and applies entries. */
  OBSERVER
}
