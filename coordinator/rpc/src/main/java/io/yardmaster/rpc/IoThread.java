package io.yardmaster.rpc;

/**
 * The thread that serves a connection. An event loop that serves its own connections sends and
 * receives without waking another thread, and its calls do not queue behind query results.
 */
public enum IoThread {
  /** One of {@code rpc_thread_count} threads. */
  SHARED,
  /** Only Raft, so that client load causes no election. */
  RAFT,
  /** Also the master's event loop. */
  MASTER,
  /** Also the event loop of loads. */
  INGEST,
  /**
   * One of a few threads for writes and commands to storage nodes. A transaction can make hundreds
   * of these calls, whose system calls would hold up its event loop.
   */
  NODE_COMMANDS,

  /** Only heartbeats to storage nodes. */
  HEARTBEAT
}
