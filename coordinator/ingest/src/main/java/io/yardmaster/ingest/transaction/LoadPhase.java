package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.version.VersionDelay;

/** The steps of a load, in their order. */
public enum LoadPhase {
  /** The read barrier, the privilege check and the headers of a Stream Load. */
  PREPARE,
  /** Receiving, parsing and validating the rows. */
  PARSE,
  /** The round trip to the coordinator that groups the table's loads. */
  FORWARD,
  /** The rate limiter's delay for a replica with too many rowsets. */
  REPLICA_BACKLOG,
  /** The rate limiter's delay while all nodes together get more rowsets than they merge. */
  CLUSTER_BACKLOG,
  /** The rate limiter's delay while many transactions wait for CPU or disk time. */
  TRANSACTION_BACKLOG,
  /** The wait for earlier groups, the encoding, and failed attempts. */
  QUEUE,
  /** Until a majority of each tablet's replicas has staged the rows. */
  WRITE,
  /** Until the journal has the commit. */
  COMMIT,
  /** Until the replicas have the version and the journal shows it as visible. */
  PUBLISH;

  public static LoadPhase ofDelay(VersionDelay delay) {
    return switch (delay.reason()) {
      case REPLICA_BACKLOG -> REPLICA_BACKLOG;
      case CLUSTER_BACKLOG -> CLUSTER_BACKLOG;
      case TRANSACTION_BACKLOG -> TRANSACTION_BACKLOG;
    };
  }
}
