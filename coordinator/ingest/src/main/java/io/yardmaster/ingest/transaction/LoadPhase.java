package io.yardmaster.ingest.transaction;

/** The steps of a load, in their order. */
public enum LoadPhase {
  /** The read barrier, the privilege check and the headers of a Stream Load. */
  PREPARE,
  /** Receiving, parsing and validating the rows. */
  PARSE,
  /** The round trip to the coordinator that groups the table's loads. */
  FORWARD,
  /** The wait for earlier groups and for the rate limiter, the encoding, and failed attempts. */
  QUEUE,
  /** Until a majority of each tablet's replicas has staged the rows. */
  WRITE,
  /** Until the journal has the commit. */
  COMMIT,
  /** Until the replicas have the version and the journal shows it as visible. */
  PUBLISH
}
