package io.yardmaster.rpc;

/** A traffic class between two coordinators. Each has its own connection. */
public enum PeerTrafficClass {
  /** Raft heartbeats, votes and read barriers, which must not queue behind log entries. */
  ELECTION(IoThread.RAFT, IoThread.RAFT),
  /** Raft log entries. */
  REPLICATION(IoThread.RAFT, IoThread.RAFT),
  /** Records for the master to journal, and waits for their visibility. */
  COMMIT(IoThread.INGEST, IoThread.MASTER),
  /** Small loads, to the coordinator that groups them. */
  FORWARD(IoThread.INGEST, IoThread.INGEST),
  /** Larger loads, whose copying would hold up the small ones and the event loop of loads. */
  BULK_FORWARD(IoThread.SHARED, IoThread.SHARED),
  /** Queries, to the coordinator that owns their cache entries. */
  QUERY(IoThread.SHARED, IoThread.SHARED),
  /** Other small requests. */
  CONTROL(IoThread.SHARED, IoThread.SHARED),
  /** Large requests or replies, such as snapshot files. */
  BULK(IoThread.SHARED, IoThread.SHARED);

  private static final int FORWARD_QUEUE_WEIGHT = 4;

  private final IoThread clientThread;
  private final IoThread serverThread;

  PeerTrafficClass(IoThread clientThread, IoThread serverThread) {
    this.clientThread = clientThread;
    this.serverThread = serverThread;
  }

  public IoThread getClientThread() {
    return clientThread;
  }

  public IoThread getServerThread() {
    return serverThread;
  }

  /**
   * Returns how many times a waiting byte counts towards {@code rpc_max_queued_bytes}. A refused
   * forward is committed by its sender, which is faster than a long queue to a busy owner.
   */
  public int getQueueWeight() {
    return this == FORWARD || this == BULK_FORWARD ? FORWARD_QUEUE_WEIGHT : 1;
  }
}
