package io.yardmaster.testing.history;

/** An observation that no correct execution explains. */
public record Violation(Kind kind, String description) {
  /** The most likely explanation of a violation. */
  public enum Kind {
    /** Promise 1: an acknowledged load is absent after the traffic has ended. */
    LOST,
    /** Promises 1 and 3: a query lacks a load that had been acknowledged, or seen by a query. */
    STALE,
    /** Promise 2: a label took effect twice. */
    DUPLICATED,
    /** Promise 3: the answer corresponds to no set of whole loads. */
    PARTIAL,
    /** The sums are correct, but not the top groups, their order, a distinct count or a minimum. */
    MISRANKED,
    /** Promise 4: an order of a stale master changed a node. */
    UNFENCED,
    /** Replicas of a tablet differ, or are incomplete, after the time allowed for repair. */
    UNREPAIRED
  }
}
