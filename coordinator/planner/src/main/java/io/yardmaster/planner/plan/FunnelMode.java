package io.yardmaster.planner.plan;

/** What, apart from the end of its window, ends a chain of events in window_funnel. */
public enum FunnelMode {
  /** Nothing. */
  DEFAULT,
  /** An event that the chain already has. */
  DEDUPLICATION,
  /** Any row that is not the chain's next event. */
  FIXED,
  /** Nothing, but an event must have a later time than the one before it. */
  INCREASE
}
