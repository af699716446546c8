package io.yardmaster.rpc.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslHandler;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.IoThread;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates an accepted connection as a storage node or as a coordinator, and then replaces
 * itself with the handler for that kind. A node's token gives no access to coordinator methods.
 */
final class ServerHandshakeHandler extends FrameHandler {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  private final Credentials credentials;
  private final HandlerRegistry handlers;
  private final Function<IoThread, EventLoopGroup> eventLoops;
  private final long maxPendingBytes;

  private @Nullable PeerHandshake peerHandshake;
  private @Nullable Future<?> timer;
  private boolean expectingFrame = true;

  ServerHandshakeHandler(
      Credentials credentials,
      HandlerRegistry handlers,
      Function<IoThread, EventLoopGroup> eventLoops,
      long maxPendingBytes) {
    this.credentials = credentials;
    this.handlers = handlers;
    this.eventLoops = eventLoops;
    this.maxPendingBytes = maxPendingBytes;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    Sockets.setMaxFrameBytes(context.pipeline(), Frames.MAX_HELLO_FRAME_BYTES);
    // Storage nodes share the port and never use TLS.
    credentials
        .getPeerTls()
        .ifPresent(tls -> context.pipeline().addFirst(new OptionalSslHandler(tls.serverContext())));
    timer =
        context
            .executor()
            .schedule(() -> context.close(), HANDSHAKE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    // Frames that were buffered behind a refused one must not count as further attempts.
    if (!expectingFrame) {
      return;
    }
    expectingFrame = false;
    if (peerHandshake != null) {
      acceptPeerProof(context.channel(), peerHandshake, frame);
    } else if (frame.isReadable() && frame.getByte(frame.readerIndex()) == PeerHandshake.MARKER) {
      acceptPeerGreeting(context.channel(), frame);
      expectingFrame = true;
    } else {
      acceptNodeHello(context.channel(), Frame.parseFrom(frame.nioBuffer()));
    }
  }

  private void acceptNodeHello(Channel channel, Frame frame) {
    Status status = checkHello(frame.getRequest());
    ByteBuf reply = StorageProtocol.encodeStatusReply(channel.alloc(), frame.getCallId(), status);
    if (status != Status.OK) {
      channel.writeAndFlush(reply).addListener(ChannelFutureListener.CLOSE);
      return;
    }
    requireNonNull(timer).cancel(false);
    Sockets.sendFrame(channel, reply);
    channel.pipeline().replace(this, null, new ReportReceiver(handlers));
    Sockets.setMaxFrameBytes(channel.pipeline(), Frames.MAX_REPORT_FRAME_BYTES);
  }

  private Status checkHello(Request request) {
    if (!request.hasHello()) {
      return Status.UNAUTHENTICATED;
    }
    if (request.getHello().getProtocolVersion() != Frames.PROTOCOL_VERSION) {
      return Status.UNSUPPORTED_VERSION;
    }
    return credentials.isStorageToken(request.getHello().getToken())
        ? Status.OK
        : Status.UNAUTHENTICATED;
  }

  private void acceptPeerGreeting(Channel channel, ByteBuf frame) {
    if (credentials.getPeerTls().isPresent() && channel.pipeline().get(SslHandler.class) == null) {
      throw new YardmasterException(
          ErrorCode.AUTHENTICATION_FAILED,
          "The peer does not use TLS, which peer_tls_certificate_file requires");
    }
    byte[] serverNonce = PeerHandshake.createNonce();
    peerHandshake = new PeerHandshake(credentials, ByteBufUtil.getBytes(frame), serverNonce);
    PeerHandshake.sendMessage(channel, serverNonce);
  }

  private void acceptPeerProof(Channel channel, PeerHandshake handshake, ByteBuf frame) {
    handshake.verifyProof(frame, PeerHandshake.Side.CLIENT);
    requireNonNull(timer).cancel(false);
    if (handshake.getServerThread() == IoThread.SHARED) {
      startServingPeer(channel, handshake);
      return;
    }
    // The client sends nothing until it has the server's proof, so the channel is idle as it moves.
    channel
        .deregister()
        .addListener(
            _ ->
                eventLoops
                    .apply(handshake.getServerThread())
                    .register(channel)
                    .addListener(_ -> startServingPeer(channel, handshake)));
  }

  private void startServingPeer(Channel channel, PeerHandshake handshake) {
    if (channel.isActive()) {
      channel.pipeline().replace(this, null, new PeerRequestHandler(handlers, maxPendingBytes));
      Sockets.setMaxFrameBytes(channel.pipeline(), PeerFrame.MAX_FRAME_BYTES);
      handshake.sendProof(channel, PeerHandshake.Side.SERVER);
    }
  }
}
