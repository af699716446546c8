package io.yardmaster.server.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.ConnectionLimiter;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.server.ClientListener;
import io.yardmaster.server.ClientTls;
import io.yardmaster.statement.security.SecuritySettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Listens for HTTP clients. With a certificate, the same port also serves HTTPS. */
public final class HttpServer implements AutoCloseable {

  private static final int CORES_PER_EVENT_LOOP = 4;

  /** As in Doris. The headers columns and jsonpaths can each name 2,048 columns. */
  private static final int MAX_HEADER_BYTES = 1 << 20;

  private final HttpRouter router;
  private final Optional<SslContext> tls;
  private final boolean tlsRequired;
  private final Duration idleTimeout;
  private final ConnectionLimiter connections;

  private final Budget headerMemory;
  private final ClientListener listener;

  private HttpServer(
      Settings settings, HttpRouter router, ConnectionLimiter connections, Budget headerMemory) {
    this.connections = connections;
    this.headerMemory = headerMemory;
    this.router = router;
    tls = ClientTls.createContext(settings);
    tlsRequired = settings.get(SecuritySettings.CLIENT_TLS_REQUIRED);
    idleTimeout = settings.get(HttpSettings.HTTP_IDLE_TIMEOUT);

    // Not epoll, which ignores back-pressure once a client has closed its output.
    EventLoopGroup eventLoops =
        new MultiThreadIoEventLoopGroup(
            Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP),
            new DefaultThreadFactory("http-io", /* daemon= */ true),
            NioIoHandler.newFactory());
    listener =
        new ClientListener(
            settings,
            CoordinatorSettings.HTTP_ADDRESS,
            new ServerBootstrap().group(eventLoops).channel(NioServerSocketChannel.class),
            this::acceptConnection);
  }

  public static HttpServer start(
      Settings settings, HttpRouter router, ConnectionLimiter connections, Budget headerMemory) {
    return new HttpServer(settings, router, connections, headerMemory);
  }

  public int getPort() {
    return listener.getPort();
  }

  /** Stops accepting, and lets the running requests finish, so that a restart fails no load. */
  @Override
  public void close() {
    listener.close();
  }

  private void acceptConnection(Channel channel) {
    ConnectionLimiter.ConnectionPermit permit = connections.tryAcquirePermit(channel::close);
    if (permit == null) {
      channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> permit.close());

    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    ChannelPipeline pipeline = channel.pipeline();
    tls.ifPresent(
        context ->
            pipeline.addLast(
                tlsRequired
                    ? context.newHandler(channel.alloc())
                    : new OptionalSslHandler(context)));
    // Otherwise idle pooled connections would lock out all other clients after a burst.
    Budget budget = connections.getBudget();
    boolean allowsKeepAlive = budget.getFreeAmount() >= Math.ceilDiv(budget.getLimit(), 10);
    RequestDecoder decoder = new RequestDecoder(MAX_HEADER_BYTES, headerMemory);
    pipeline.addLast(
        new IdleStateHandler(
            /* observeOutput= */ true, 0, 0, idleTimeout.toMillis(), TimeUnit.MILLISECONDS),
        decoder,
        new HttpResponseEncoder(),
        new HttpConnection(channel, decoder, router, allowsKeepAlive, permit::markAuthenticated));
  }
}
