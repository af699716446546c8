package io.yardmaster.storagenode.harness;

import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;

/** A way to call one node: over a socket, or directly in a model of the node. */
public interface NodeDriver {
  /** Returns the reply, whatever its status. */
  Reply call(Request request);
}
