package io.yardmaster.benchmark.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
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
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.FutureListener;
import io.yardmaster.cli.cluster.CoordinatorClient;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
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
  private static final int SLOW_BODY_PIECE_COUNT = 10;
  private static final AttributeKey<@Nullable Consumer<LoadReply>> CALLBACK =
      AttributeKey.valueOf("callback");
  private static final AttributeKey<Boolean> HAS_UNSENT_PIECES =
      AttributeKey.valueOf("hasUnsentPieces");

  private final CoordinatorClient coordinator;
  private final String database;
  private final String authorization;
  private final ChannelPool pool;

  StreamLoadClient(
      EventLoop eventLoop,
      CoordinatorClient coordinator,
      String database,
      Optional<SslContext> tls) {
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
                tls.ifPresent(
                    context ->
                        channel
                            .pipeline()
                            .addLast(
                                context.newHandler(
                                    channel.alloc(), address.getHost(), address.getPort())));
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

  /** Like {@link LoadClient#sendAttempt}. */
  void sendLoad(StreamLoad load, LoadTransport transport, Consumer<LoadReply> callback) {
    if (transport == LoadTransport.COMMIT) {
      sendCommit(load.label(), callback);
      return;
    }
    HttpRequest request = createRequest(load.table() + "/_stream_load", load.label());
    HttpHeaders headers = request.headers();
    load.headers().forEach(headers::add);
    switch (transport) {
      case CONNECTION_PER_LOAD -> HttpUtil.setKeepAlive(request, false);
      case TWO_PHASE, PRECOMMIT -> headers.add("two_phase_commit", "true");
      case KEEP_ALIVE, NAMED_COLUMNS, SLOW_BODY, COMMIT, PRELOAD, INSERT -> {}
    }
    sendRequest(
        channel -> writeRequest(channel, request, load.body(), load.sendDuration()),
        load.replyTimeout(),
        reply -> {
          if (transport == LoadTransport.TWO_PHASE) {
            sendSecondPhase(load.label(), reply, callback);
          } else if (transport == LoadTransport.PRECOMMIT
              && reply.outcome() == LoadReply.Outcome.PRECOMMITTED) {
            callback.accept(new LoadReply(LoadReply.Outcome.FINISHED));
          } else {
            callback.accept(reply);
          }
        });
  }

  /** Also commits what another attempt has pre-committed, since its reply may have been lost. */
  private void sendSecondPhase(String label, LoadReply firstReply, Consumer<LoadReply> callback) {
    boolean precommitted = firstReply.outcome() == LoadReply.Outcome.SUCCESS;
    if (!precommitted
        && firstReply.outcome() != LoadReply.Outcome.RUNNING
        && firstReply.outcome() != LoadReply.Outcome.PRECOMMITTED) {
      callback.accept(firstReply);
      return;
    }
    sendCommit(
        label,
        reply ->
            callback.accept(
                switch (reply.outcome()) {
                  case FINISHED -> precommitted ? firstReply : reply;
                  case NOT_SENT -> new LoadReply(LoadReply.Outcome.UNANSWERED);
                  default -> reply;
                }));
  }

  private void sendCommit(String label, Consumer<LoadReply> callback) {
    HttpRequest request = createRequest("_stream_load_2pc", label);
    request.headers().add("txn_operation", "commit");
    sendRequest(
        channel -> writeRequest(channel, request, ByteBuffer.allocate(0), Duration.ZERO),
        LoadTransport.COMMIT.getReplyTimeout(),
        callback);
  }

  private void sendRequest(
      Consumer<Channel> requestWriter, Duration replyTimeout, Consumer<LoadReply> callback) {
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
                              replyTimeout.toNanos(),
                              TimeUnit.NANOSECONDS);
                  channel
                      .attr(CALLBACK)
                      .set(
                          reply -> {
                            timeout.cancel(false);
                            pool.release(channel);
                            callback.accept(reply);
                          });
                  requestWriter.accept(channel);
                });
  }

  /** Sends {@code Expect} as connectors do, but does not wait for the interim response. */
  private HttpRequest createRequest(String endpoint, String label) {
    HttpRequest request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.PUT, "/api/" + database + "/" + endpoint);
    request
        .headers()
        .add(HttpHeaderNames.HOST, coordinator.httpAddress())
        .add(HttpHeaderNames.AUTHORIZATION, authorization)
        .add(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE)
        .add("label", label);
    return request;
  }

  private static void writeRequest(
      Channel channel, HttpRequest request, ByteBuffer body, Duration sendDuration) {
    if (sendDuration.isZero()) {
      HttpUtil.setContentLength(request, body.remaining());
      channel.write(request);
      channel.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)));
      return;
    }
    HttpUtil.setTransferEncodingChunked(request, true);
    channel.writeAndFlush(request);
    channel.attr(HAS_UNSENT_PIECES).set(true);
    ByteBuf unsentBytes = Unpooled.wrappedBuffer(body);
    for (int piece = 1; piece <= SLOW_BODY_PIECE_COUNT; piece++) {
      ByteBuf bytes =
          unsentBytes.readRetainedSlice(
              unsentBytes.readableBytes() / (SLOW_BODY_PIECE_COUNT - piece + 1));
      HttpContent content =
          piece == SLOW_BODY_PIECE_COUNT
              ? new DefaultLastHttpContent(bytes)
              : new DefaultHttpContent(bytes);
      channel
          .eventLoop()
          .schedule(
              () -> {
                channel.attr(HAS_UNSENT_PIECES).set(!(content instanceof DefaultLastHttpContent));
                channel.writeAndFlush(content);
              },
              sendDuration.toNanos() * piece / SLOW_BODY_PIECE_COUNT,
              TimeUnit.NANOSECONDS);
    }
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
      // After an early refusal, the remaining pieces would interleave with the next request.
      if (!HttpUtil.isKeepAlive(response)
          || Boolean.TRUE.equals(context.channel().attr(HAS_UNSENT_PIECES).get())) {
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
