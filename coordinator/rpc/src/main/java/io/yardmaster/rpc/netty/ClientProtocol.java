package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;

/**
 * What differs between a connection to a storage node and one to a coordinator.
 *
 * @param <F> a reply frame
 */
interface ClientProtocol<F> {
  /** The client's half of the authentication of one connection. */
  @FunctionalInterface
  interface Handshake {
    /** Consumes a frame from the server, and returns true once calls may be sent. */
    boolean acceptFrame(ByteBuf frame) throws IOException;
  }

  int getMaxFrameBytes();

  /** Sends the first frame of a new connection to {@code address}. */
  Handshake startHandshake(Channel channel, String address);

  /** Decodes {@code frame}. The result may be valid only as long as {@code frame} is. */
  F decodeReply(ByteBuf frame) throws IOException;

  long getCallId(F reply);
}
