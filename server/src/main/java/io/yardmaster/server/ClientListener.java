package io.yardmaster.server;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A client port, with the event loops of its connections. */
public final class ClientListener implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;

  private final EventLoopGroup eventLoops;
  private final int port;

  /**
   * Binds the address in {@code addressSetting}, and takes ownership of {@code eventLoops}.
   *
   * @param connectionHandler runs on the event loop of each new connection
   */
  public ClientListener(
      Settings settings,
      Setting<String> addressSetting,
      EventLoopGroup eventLoops,
      Consumer<SocketChannel> connectionHandler) {
    this.eventLoops = eventLoops;
    HostAndPort address = HostAndPort.fromString(settings.get(addressSetting));
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    connectionHandler.accept(channel);
                  }
                })
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s=%s: %s".formatted(addressSetting.name(), address, binding.cause()),
          binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  public int getPort() {
    return port;
  }

  /** Closes the port and every connection. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
