package io.yardmaster.server;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A client port, with the event loops of its connections. */
public final class ClientListener implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;

  /** Sent through the pipeline of each connection. */
  public enum Event {
    /** Close after the current request. */
    DRAIN
  }

  private final EventLoopGroup eventLoops;
  private final Duration drainTimeout;
  private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private final Channel listeningChannel;

  /**
   * Binds the address in {@code addressSetting}, and takes ownership of the event loops of {@code
   * bootstrap}.
   *
   * @param connectionHandler runs on the event loop of each new connection
   */
  public ClientListener(
      Settings settings,
      Setting<String> addressSetting,
      ServerBootstrap bootstrap,
      Consumer<SocketChannel> connectionHandler) {
    eventLoops = bootstrap.config().group();
    drainTimeout = settings.get(ServerSettings.DRAIN_TIMEOUT);
    HostAndPort address = HostAndPort.fromString(settings.get(addressSetting));
    ChannelFuture binding =
        bootstrap
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    connections.add(channel);
                    connectionHandler.accept(channel);
                    if (!channel.parent().isOpen()) {
                      channel.pipeline().fireUserEventTriggered(Event.DRAIN);
                    }
                  }
                })
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopEventLoops();
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on %s=%s: %s".formatted(addressSetting.name(), address, binding.cause()),
          binding.cause());
    }
    listeningChannel = binding.channel();
  }

  public int getPort() {
    return ((InetSocketAddress) listeningChannel.localAddress()).getPort();
  }

  /** Stops accepting, and gives the running requests {@code drain_timeout} to finish. */
  @Override
  public void close() {
    listeningChannel.close().awaitUninterruptibly();
    connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Event.DRAIN));
    connections.newCloseFuture().awaitUninterruptibly(drainTimeout.toMillis());
    stopEventLoops();
  }

  private void stopEventLoops() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
