package io.yardmaster.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A call between coordinators, with request type {@code Q} and reply type {@code R}.
 *
 * @param name identifies the method on the wire, such as {@code "master.commit"}
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
    String name, Parser<Q> requestParser, Parser<R> replyParser, PeerTrafficClass trafficClass) {

  /** Creates a method on {@link PeerTrafficClass#CONTROL}. */
  public RpcMethod(String name, Parser<Q> requestParser, Parser<R> replyParser) {
    this(name, requestParser, replyParser, PeerTrafficClass.CONTROL);
  }
}
