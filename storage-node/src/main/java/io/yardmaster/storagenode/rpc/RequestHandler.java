package io.yardmaster.storagenode.rpc;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;

/** What a server does with the calls that follow {@code Hello}. */
public interface RequestHandler {
  /**
   * Is called on the connection's reader thread, in arrival order. An {@link EngineException} that
   * it throws becomes the call's reply.
   */
  void handleCall(Call call);

  /** Is called for every reply, before it is sent. */
  void recordReply(Request.BodyCase method, Reply reply);
}
