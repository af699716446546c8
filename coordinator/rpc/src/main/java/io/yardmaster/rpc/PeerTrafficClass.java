package io.yardmaster.rpc;

/** A traffic class between two coordinators. Each has its own connection. */
public enum PeerTrafficClass {
  /** Raft heartbeats, votes and read barriers, which must not queue behind log entries. */
  ELECTION,
  /** Raft log entries. */
  REPLICATION,
  /** Small requests, such as commits. */
  CONTROL,
  /** Large requests or replies, such as forwarded loads and snapshot files. */
  BULK;

  /**
   * Raft's traffic classes have an I/O thread of their own, so that client load causes no election.
   */
  public boolean isRaftTraffic() {
    return this == ELECTION || this == REPLICATION;
  }
}
