package io.yardmaster.simulator.cluster;

/** What can go wrong, apart from single messages. */
public enum Fault {
  /** The master is replaced although it is healthy. */
  ELECTION,
  COORDINATOR_CRASH,
  COORDINATOR_PAUSE,
  /** A coordinator applies no journal entries. */
  REPLAY_STALL,
  /** A coordinator is cut off from its peers, the nodes or both, in one or both directions. */
  COORDINATOR_PARTITION,
  NODE_CRASH,
  NODE_PAUSE,
  NODE_PARTITION,
  SLOW_HOST,
  SLOW_CLONES,
  DISK_FULL,
  /** Every process dies at once. */
  POWER_LOSS,
  DISK_WIPE,
  DISK_ROLLBACK,
  REPLICA_CORRUPTION,
  /** A node never returns. */
  NODE_LOSS
}
