package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;

/**
 * The encoding of one outgoing call.
 *
 * @param <F> a reply frame of the connection's protocol
 * @param <R> the call's result
 */
interface Call<F, R> {
  /** Returns the size of the request frame, or a close upper bound. */
  int getRequestBytes();

  ByteBuf encodeRequest(ByteBufAllocator allocator, long callId);

  /** Returns the result in {@code reply}, or throws the failure in it. */
  R decodeResult(F reply) throws IOException;
}
