package io.yardmaster.resultcache.store;

/** Why the most general maintained view of a query could not answer for a partition. */
enum MissCause {
  /** No earlier query of the table had the view. */
  NEW_PLAN,
  /** The entry has never been built. */
  FIRST_USE,
  EVICTED,
  /** The entry could not advance, mostly because deltas were missing. */
  GAP,
  /** Retractions have used up the reserve of an extremum or of top rows. */
  DEPLETED,
  /** Another query has started the build. */
  BUILDING,

  /** The entry would save less per byte than those that fill the memory. */
  NOT_WORTH_MEMORY,
  /** The misses have not yet cost as much as the build. */
  NOT_WORTH_BUILD,
  /** Advancing the entry has cost more than the scans that it saved. */
  NOT_WORTH_MAINTENANCE,
  /** A recent build has failed, or was too large. */
  FAILED_BUILD
}
