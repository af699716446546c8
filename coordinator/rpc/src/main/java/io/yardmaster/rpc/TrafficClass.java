package io.yardmaster.rpc;

/**
 * A traffic class towards a storage node. Each has its own connection, so that large writes or
 * result pages delay neither a publish nor a heartbeat.
 */
public enum TrafficClass {
  HEARTBEAT(IoThread.HEARTBEAT),
  /** Padded probes, which would block the heartbeats on a link that loses large packets. */
  PROBE(IoThread.HEARTBEAT),
  COMMAND(IoThread.NODE_COMMANDS),
  WRITE(IoThread.NODE_COMMANDS),
  /** Large and streamed writes. A node applies the writes of one connection one at a time. */
  BULK_WRITE(IoThread.NODE_COMMANDS),
  QUERY(IoThread.SHARED);

  private final IoThread thread;

  TrafficClass(IoThread thread) {
    this.thread = thread;
  }

  public IoThread getThread() {
    return thread;
  }
}
