package io.yardmaster.benchmark.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.FutureListener;
import io.yardmaster.benchmark.workload.Load;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keep-alive connections from one event loop to one coordinator. The JDK's client would take
 * several times the CPU time, on a machine that the driver shares with the cluster.
 */
final class StreamLoadClient {
  private static final int MAX_CONNECTION_COUNT = 1200;
  private static final int MAX_REPLY_BYTES = 1 << 20;
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(30);
  private static final AttributeKey<@Nullable Consumer<LoadReply>> CALLBACK =
      AttributeKey.valueOf("callback");

  private final CoordinatorClient coordinator;
  private final String database;
  private final String authorization;
  private final ChannelPool pool;

  StreamLoadClient(EventLoop eventLoop, CoordinatorClient coordinator, String database) {
    this.coordinator = coordinator;
    this.database = database;
    this.authorization = coordinator.formatAuthorizationHeader();
    URI address = URI.create("http://" + coordinator.httpAddress());
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .remoteAddress(new InetSocketAddress(address.getHost(), address.getPort()));
    pool =
        new FixedChannelPool(
            bootstrap,
            new AbstractChannelPoolHandler() {
              @Override
              public void channelCreated(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                        new ReplyHandler());
              }
            },
            MAX_CONNECTION_COUNT);
  }

  CoordinatorClient getCoordinator() {
    return coordinator;
  }

  /** Must be called on the event loop, which also runs {@code callback}, exactly once. */
  void sendLoad(Load load, Consumer<LoadReply> callback) {
    pool.acquire()
        .addListener(
            (FutureListener<Channel>)
                acquisition -> {
                  if (!acquisition.isSuccess()) {
                    callback.accept(new LoadReply(LoadReply.Outcome.NOT_SENT));
                    return;
                  }
                  Channel channel = acquisition.getNow();
                  Future<?> timeout =
                      channel
                          .eventLoop()
                          .schedule(
                              () -> failRequest(channel),
                              REPLY_TIMEOUT.toNanos(),
                              TimeUnit.NANOSECONDS);
                  channel
                      .attr(CALLBACK)
                      .set(
                          reply -> {
                            timeout.cancel(false);
                            pool.release(channel);
                            callback.accept(reply);
                          });
                  channel.writeAndFlush(createRequest(load));
                });
  }

  /** Sends {@code Expect} as connectors do, but does not wait for the interim response. */
  private FullHttpRequest createRequest(Load load) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.PUT,
            "/api/" + database + "/" + load.table().name() + "/_stream_load",
            Unpooled.wrappedBuffer(load.body()));
    request
        .headers()
        .add(HttpHeaderNames.HOST, coordinator.httpAddress())
        .add(HttpHeaderNames.AUTHORIZATION, authorization)
        .add(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, load.body().length)
        .add("label", load.label());
    load.format().getHeaders().forEach(request.headers()::add);
    return request;
  }

  private static void failRequest(Channel channel) {
    channel.close();
    completeRequest(channel, new LoadReply(LoadReply.Outcome.UNANSWERED));
  }

  private static void completeRequest(Channel channel, LoadReply reply) {
    Consumer<LoadReply> callback = channel.attr(CALLBACK).getAndSet(null);
    if (callback != null) {
      callback.accept(reply);
    }
  }

  private static final class ReplyHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      if (response.status().equals(HttpResponseStatus.CONTINUE)) {
        return;
      }
      if (!HttpUtil.isKeepAlive(response)) {
        context.close();
      }
      completeRequest(
          context.channel(),
          LoadReply.parseResponse(
              response.status().code(), ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      failRequest(context.channel());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failRequest(context.channel());
    }
  }
}
