package io.yardmaster.rpc;

/**
 * A traffic class towards a storage node. Each has its own connection, so that large writes or
 * result pages delay neither a publish nor a heartbeat.
 */
public enum TrafficClass {
  HEARTBEAT(IoThread.HEARTBEAT),
  /** Padded probes, which would block the heartbeats on a link that loses large packets. */
  PROBE(IoThread.HEARTBEAT),
  ORDER(IoThread.NODE_ORDERS),
  WRITE(IoThread.NODE_ORDERS),
  QUERY(IoThread.SHARED);

  private final IoThread thread;

  TrafficClass(IoThread thread) {
    this.thread = thread;
  }

  public IoThread getThread() {
    return thread;
  }
}
