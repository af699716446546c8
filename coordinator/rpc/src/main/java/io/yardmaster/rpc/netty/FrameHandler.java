package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** The last handler of an accepted connection. Any error closes that connection only (N4). */
abstract class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger logger = LoggerFactory.getLogger(FrameHandler.class);

  /** Returns whether more requests may be read. A caller that reads no replies gets no service. */
  boolean canReadRequests(Channel channel) {
    return channel.isWritable();
  }

  final void updateAutoRead(Channel channel) {
    channel.config().setAutoRead(canReadRequests(channel));
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead(context.channel());
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger
        .atLevel(cause instanceof IOException ? Level.DEBUG : Level.WARN)
        .log("Closing connection from {}: {}", context.channel().remoteAddress(), cause.toString());
    context.close();
  }
}
