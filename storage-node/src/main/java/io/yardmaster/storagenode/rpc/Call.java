package io.yardmaster.storagenode.rpc;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;

/** One request that a connection has received and that awaits its reply. */
public interface Call {
  Request getRequest();

  /** Must be called exactly once, from any thread. It does not wait for the peer. */
  void sendReply(Reply.Builder reply);

  /**
   * Runs a short {@code task} on the connection's reader thread, once the frames that have already
   * arrived are dispatched. That saves the wake-up of another thread, which costs about as much as
   * a small request. If the task turns out to be slow, a new thread continues to read the
   * connection. Only the handler that received this call may use the method, before it returns.
   */
  void runAfterDispatch(Runnable task);
}
