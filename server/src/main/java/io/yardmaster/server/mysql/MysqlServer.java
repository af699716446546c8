package io.yardmaster.server.mysql;

import com.google.common.net.HostAndPort;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.server.ClientTls;
import io.yardmaster.statement.SessionManager;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.SecuritySettings;
import io.yardmaster.statement.session.StatementSettings;
import io.yardmaster.statement.support.MemoryBudget;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Listens for MySQL clients. */
public final class MysqlServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;

  /** The event loops only move bytes, so a quarter of the cores keeps up with the rest. */
  private static final int CORES_PER_EVENT_LOOP = 4;

  private final EventLoopGroup eventLoops;
  private final Channel listener;

  private MysqlServer(EventLoopGroup eventLoops, Channel listener) {
    this.eventLoops = eventLoops;
    this.listener = listener;
  }

  public static MysqlServer start(
      Settings settings,
      SessionManager sessions,
      Authenticator authenticator,
      MeterRegistry registry) {
    ServerResources resources = createResources(settings, sessions, authenticator);
    int maxConnections = settings.get(StatementSettings.MAX_CONNECTIONS);
    Semaphore connectionSlots = new Semaphore(maxConnections);
    Gauge.builder(
            "yardmaster.mysql.connections",
            () -> maxConnections - connectionSlots.availablePermits())
        .register(registry);

    ThreadFactory connectionThreads = Thread.ofVirtual().name("mysql-connection").factory();
    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP),
            new DefaultThreadFactory("mysql-io", /* daemon= */ true),
            NioIoHandler.newFactory());
    HostAndPort address = HostAndPort.fromString(settings.get(CoordinatorSettings.MYSQL_ADDRESS));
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
                    connectionThreads
                        .newThread(new MysqlConnection(channel, resources, connectionSlots))
                        .start();
                  }
                })
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on mysql_address=%s: %s".formatted(address, binding.cause()),
          binding.cause());
    }
    return new MysqlServer(eventLoops, binding.channel());
  }

  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Closes the listener and every connection, which cancels their statements. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ServerResources createResources(
      Settings settings, SessionManager sessions, Authenticator authenticator) {
    Optional<SslContext> tls = ClientTls.createContext(settings);
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ServerResources(
        sessions,
        authenticator,
        tls,
        tls.isPresent() && settings.get(SecuritySettings.CLIENT_TLS_REQUIRED),
        new PasswordKeyPair(),
        new SecureRandom(),
        new MemoryBudget("long statements", heapBytes / 8),
        new MemoryBudget("prepared statements", heapBytes / 16));
  }
}
