package io.yardmaster.server.http;

import com.google.common.net.HostAndPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.server.ClientTls;
import io.yardmaster.statement.security.SecuritySettings;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Listens for HTTP clients. With a certificate, the same port also serves HTTPS. */
public final class HttpServer implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4_096;
  private static final int CORES_PER_EVENT_LOOP = 4;

  /** The header columns of a wide table is long. */
  private static final int MAX_HEADER_BYTES = 64 * 1024;

  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(
          Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_EVENT_LOOP),
          new DefaultThreadFactory("http-io", /* daemon= */ true),
          NioIoHandler.newFactory());
  private final HttpRouter router;
  private final Optional<SslContext> tls;
  private final boolean tlsRequired;
  private final Duration idleTimeout;
  private final Semaphore connectionSlots;
  private int port;

  private HttpServer(Settings settings, HttpRouter router, Optional<SslContext> tls) {
    this.router = router;
    this.tls = tls;
    tlsRequired = settings.get(SecuritySettings.CLIENT_TLS_REQUIRED);
    idleTimeout = settings.get(HttpSettings.HTTP_IDLE_TIMEOUT);
    connectionSlots = new Semaphore(settings.get(HttpSettings.MAX_HTTP_CONNECTIONS));
  }

  public static HttpServer start(Settings settings, HttpRouter router) {
    HttpServer server = new HttpServer(settings, router, ClientTls.createContext(settings));
    server.bindAddress(HostAndPort.fromString(settings.get(CoordinatorSettings.HTTP_ADDRESS)));
    return server;
  }

  public int getPort() {
    return port;
  }

  /** Closes the listener and every connection, which fails the loads that are still arriving. */
  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void bindAddress(HostAndPort address) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address.getHost(), address.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "Cannot listen on http_address=%s: %s".formatted(address, binding.cause()),
          binding.cause());
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  private void acceptConnection(Channel channel) {
    if (!connectionSlots.tryAcquire()) {
      channel.close();
      return;
    }
    channel.closeFuture().addListener(_ -> connectionSlots.release());
    ChannelPipeline pipeline = channel.pipeline();
    tls.ifPresent(
        context ->
            pipeline.addLast(
                tlsRequired
                    ? context.newHandler(channel.alloc())
                    : new OptionalSslHandler(context)));
    HttpDecoderConfig decoding =
        new HttpDecoderConfig()
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(RequestBody.MAX_BUFFERED_BYTES)
            // Loaders send a control character such as 0x01 as the value of column_separator.
            .setHeadersFactory(
                DefaultHttpHeadersFactory.headersFactory().withValueValidation(false));
    pipeline.addLast(
        new IdleStateHandler(0, 0, idleTimeout.toMillis(), TimeUnit.MILLISECONDS),
        new HttpServerCodec(decoding),
        new HttpConnection(channel, router));
  }
}
