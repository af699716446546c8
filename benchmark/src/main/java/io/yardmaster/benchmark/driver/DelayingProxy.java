package io.yardmaster.benchmark.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.cli.cluster.PortPlan;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Forwards loopback ports, and delays all bytes from the servers without limiting their rate.
 * Unlike {@code FaultyNetwork} it never copies bytes into the heap, so it can carry all writes.
 * Thread-safe.
 */
public final class DelayingProxy implements AutoCloseable {
  private static final int EVENT_LOOP_COUNT = 4;
  private static final int MAX_READ_BYTES = 1 << 20;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          EVENT_LOOP_COUNT,
          new DefaultThreadFactory("delaying-proxy", true),
          NioIoHandler.newFactory());
  private volatile long replyDelayNanos;

  public void forwardPort(int listenPort, int serverPort) {
    new ServerBootstrap()
        .group(eventLoops)
        .channel(NioServerSocketChannel.class)
        .childOption(ChannelOption.AUTO_READ, false)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel client) {
                connectToServer(client, serverPort);
              }
            })
        .bind(PortPlan.createSocketAddress(listenPort))
        .syncUninterruptibly();
  }

  /** The delay may only grow, or later bytes would overtake earlier ones. */
  public void setReplyDelay(Duration delay) {
    replyDelayNanos = delay.toNanos();
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void connectToServer(Channel client, int serverPort) {
    ChannelFuture connection =
        new Bootstrap()
            .group(client.eventLoop())
            .channel(NioSocketChannel.class)
            .handler(new Forwarder(client, /* isDelayed= */ true))
            .connect(PortPlan.createSocketAddress(serverPort));
    client.pipeline().addLast(new Forwarder(connection.channel(), /* isDelayed= */ false));
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            client.config().setAutoRead(true);
          } else {
            client.close();
          }
        });
  }

  /** Writes what its channel reads to {@code peer}, which has the same event loop. */
  private final class Forwarder extends ChannelInboundHandlerAdapter {
    private final Channel peer;
    private final boolean isDelayed;

    Forwarder(Channel peer, boolean isDelayed) {
      this.peer = peer;
      this.isDelayed = isDelayed;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      context
          .channel()
          .config()
          .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(256, 4096, MAX_READ_BYTES))
          .setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_READ_BYTES, 2 * MAX_READ_BYTES));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      runAfterDelay(() -> peer.writeAndFlush(bytes));
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      peer.config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      runAfterDelay(peer::close);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    private void runAfterDelay(Runnable action) {
      if (isDelayed && replyDelayNanos > 0) {
        peer.eventLoop().schedule(action, replyDelayNanos, TimeUnit.NANOSECONDS);
      } else {
        action.run();
      }
    }
  }
}
