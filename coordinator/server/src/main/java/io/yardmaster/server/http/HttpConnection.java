package io.yardmaster.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.server.ClientListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, strictly one after the other, so that pipelined loads keep
 * their order. All state is confined to the channel's thread; only routes run elsewhere.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger logger = LoggerFactory.getLogger(HttpConnection.class);

  /** A request that is on its way when the server starts to drain has this long to arrive. */
  private static final long DRAIN_GRACE_MILLIS = 250;

  /** The sender of a malformed request has this long to finish its body and read the reply. */
  private static final long LINGER_SECONDS = 30;

  private enum State {
    RECEIVING,
    HANDLING,
    REPLYING,
    REPLIED
  }

  private static final class Exchange {
    final HttpRequest request;
    final RequestBody body;
    State state = State.RECEIVING;
    boolean keepAlive;

    Exchange(HttpRequest request, RequestBody body) {
      this.request = request;
      this.body = body;
    }
  }

  private final Channel channel;
  private final RequestDecoder decoder;
  private final HttpRouter router;
  private final boolean allowsKeepAlive;
  private final Runnable authenticationListener;

  /** Holds the start of at most one request, because decoding stops while it has entries. */
  private final Queue<HttpObject> unprocessed = new ArrayDeque<>();

  private @Nullable Exchange current;
  private boolean draining;
  private boolean inputEnded;

  HttpConnection(
      Channel channel,
      RequestDecoder decoder,
      HttpRouter router,
      boolean allowsKeepAlive,
      Runnable authenticationListener) {
    this.channel = channel;
    this.decoder = decoder;
    this.router = router;
    this.allowsKeepAlive = allowsKeepAlive;
    this.authenticationListener = authenticationListener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unprocessed.add((HttpObject) message);
    processMessages();
  }

  private void processMessages() {
    while (true) {
      if (current != null && current.body.isComplete()) {
        if (current.state != State.REPLIED) {
          break;
        }
        if (!current.keepAlive) {
          // Closing before the body's end would reset the connection, and could lose the reply.
          channel.close();
          break;
        }
        current = null;
      }
      HttpObject message = unprocessed.poll();
      if (message == null) {
        if (inputEnded) {
          channel.close();
        }
        break;
      }
      try {
        processMessage(message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    if (!unprocessed.isEmpty()) {
      decoder.pauseDecoding();
    } else if (decoder.isPaused()) {
      // Not at once, because the decoder may be this method's caller.
      channel.eventLoop().execute(this::resumeDecoding);
    }
    channel
        .config()
        .setAutoRead(!decoder.isPaused() && (current == null || !current.body.isFull()));
  }

  private void resumeDecoding() {
    if (channel.isActive() && unprocessed.isEmpty() && decoder.isPaused()) {
      decoder.resumeDecoding(channel.pipeline().context(decoder));
      processMessages();
    }
  }

  private void processMessage(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      rejectMessage(message);
    } else if (message instanceof HttpRequest request) {
      startExchange(request);
    } else if (message instanceof HttpContent content && current != null) {
      boolean last = content instanceof LastHttpContent;
      current.body.append(content.content(), last);
      if (current.state == State.RECEIVING && (last || current.body.isFull())) {
        startRoute(current);
      }
    }
  }

  private void rejectMessage(HttpObject message) {
    String cause = String.valueOf(message.decoderResult().cause().getMessage());
    HttpReply reply = HttpReply.ofEnvelope(400, 400, "Bad Request", cause);
    if (!(message instanceof HttpRequest request)) {
      channel
          .writeAndFlush(reply.withHeader("connection", "close").toResponse())
          .addListener(ChannelFutureListener.CLOSE);
      return;
    }
    try {
      reply =
          router
              .findRoute(request.method().name(), new QueryStringDecoder(request.uri()).rawPath())
              .route()
              .adaptRejection(HttpCall.decodeHeaders(request.headers()), reply);
    } catch (IllegalArgumentException e) {
      logger.debug("Cannot find the route of a malformed request", e);
    }
    // Closing with unread input would reset the connection before the sender reads the reply. The
    // decoder discards that input.
    channel
        .writeAndFlush(reply.withHeader("connection", "close").toResponse())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    channel.eventLoop().schedule(() -> channel.close(), LINGER_SECONDS, TimeUnit.SECONDS);
  }

  private void startExchange(HttpRequest request) {
    RequestBody body =
        new RequestBody(
            HttpUtil.getContentLength(request, 0L),
            () -> channel.eventLoop().execute(this::processMessages));
    current = new Exchange(request, body);
    if (HttpUtil.is100ContinueExpected(request)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    // With a known length the route starts once it has input, which saves it from parking. A
    // chunked body may idle for minutes before its first byte.
    if (HttpUtil.isTransferEncodingChunked(request)) {
      startRoute(current);
    }
  }

  private void startRoute(Exchange exchange) {
    exchange.state = State.HANDLING;
    callRoute(exchange)
        .exceptionally(failure -> describeFailure(exchange.request, failure))
        .thenAcceptAsync(reply -> sendReply(exchange, reply), channel.eventLoop());
  }

  private CompletionStage<HttpReply> callRoute(Exchange exchange) {
    HttpRequest request = exchange.request;
    HttpMethod method =
        request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    HttpRouter.Match match;
    HttpCall call;
    try {
      QueryStringDecoder uri = new QueryStringDecoder(request.uri());
      match = router.findRoute(method.name(), uri.rawPath());
      call =
          new HttpCall(
              match.pathParameters(),
              uri.parameters(),
              HttpCall.decodeHeaders(request.headers()),
              exchange.body,
              (InetSocketAddress) channel.remoteAddress(),
              channel.pipeline().get(SslHandler.class) != null,
              authenticationListener);
    } catch (IllegalArgumentException e) {
      return HttpReply.ofEnvelope(400, 400, "Bad Request", e.getMessage()).toFuture();
    }
    Optional<HttpReply> refusal = CrossOriginCheck.findRefusal(method, call);
    if (refusal.isPresent()) {
      return refusal.get().toFuture();
    }
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(_ -> runRoute(match.route(), call), match.executor());
  }

  private static CompletionStage<HttpReply> runRoute(HttpRoute route, HttpCall call) {
    try {
      return route.handleCall(call);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static HttpReply describeFailure(HttpRequest request, Throwable failure) {
    logger.warn("{} {} failed", request.method(), request.uri(), failure);
    return HttpReply.ofEnvelope(
        500, 500, "Internal Error", YardmasterException.from(failure).getMessage());
  }

  private void sendReply(Exchange exchange, HttpReply reply) {
    exchange.state = State.REPLYING;
    exchange.body.fail("The request has been answered");
    FullHttpResponse response = reply.toResponse();
    if (exchange.request.method().equals(HttpMethod.HEAD)) {
      response.content().clear();
    }
    // A write with an unknown outcome could take effect after the next pipelined one.
    boolean isOutcomeUnknown = response.status().equals(HttpResponseStatus.SERVICE_UNAVAILABLE);
    exchange.keepAlive =
        !isOutcomeUnknown && !draining && allowsKeepAlive && HttpUtil.isKeepAlive(exchange.request);
    HttpUtil.setKeepAlive(
        response.headers(), exchange.request.protocolVersion(), exchange.keepAlive);
    // The next request waits for this write, so a client that reads nothing has one reply queued.
    ChannelFuture write = channel.writeAndFlush(response);
    write.addListener(
        _ -> {
          reply.notifyWriteListener();
          if (write.isSuccess()) {
            exchange.state = State.REPLIED;
            processMessages();
          } else {
            channel.close();
          }
        });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idleEvent) {
      // A running route has a timeout of its own. Netty sends the first event even if a reply is
      // making progress, and later ones only if it is not.
      State state = current == null ? null : current.state;
      if (state != State.HANDLING && !(state == State.REPLYING && idleEvent.isFirst())) {
        channel.close();
      }
    } else if (event instanceof ChannelInputShutdownEvent) {
      notifyRouteOfClose();
      inputEnded = true; // The complete requests are still answered.
      processMessages();
    } else if (event == ClientListener.Event.DRAIN) {
      draining = true;
      channel.eventLoop().schedule(this::closeIfIdle, DRAIN_GRACE_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void notifyRouteOfClose() {
    if (current != null) {
      current.body.markSenderClosed();
    }
  }

  private void closeIfIdle() {
    if (current == null) {
      channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (current != null && !current.body.isComplete()) {
      current.body.fail("The request body is truncated: the connection closed before its end");
    }
    notifyRouteOfClose();
    unprocessed.forEach(ReferenceCountUtil::release);
    unprocessed.clear();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    logger.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    channel.close();
  }
}
