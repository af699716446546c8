package io.yardmaster.cluster.topology;

/** How likely a node is to answer quickly, from best to worst. */
public enum NodeHealth {
  HEALTHY,

  /** A call from this coordinator has recently failed, or lost against a hedged call. */
  PENALIZED,

  /** An operator is about to stop it. */
  DRAINED,
  /** The master's heartbeats to it fail. */
  DEAD
}
