package io.yardmaster.rpc.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.yardmaster.protocol.Frames;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An outgoing connection that is opened and authenticated on demand, and again after each failure.
 * Confined to one event loop.
 */
final class ClientChannel {
  /** Covers DNS, TCP, TLS and the handshake, with a server whose JVM is cold and busy. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** How long calls wait for a new attempt when the previous attempt timed out. */
  private static final Duration UNRESPONSIVE_SERVER_WAIT = Duration.ofMillis(250);

  /** For this long after a failed attempt, calls fail without a new one. */
  private static final Duration RECONNECT_BACKOFF = Duration.ofMillis(50);

  private final Connector connector;
  private final ClientProtocol<?> protocol;
  private final EventLoop eventLoop;
  private final Listener listener;
  private volatile @Nullable Attempt currentAttempt;
  private String lastFailure = "";
  private boolean lastAttemptTimedOut;
  private long nextAttemptNanos = System.nanoTime();

  /** Receives the connection's events on its event loop. */
  interface Listener {
    /** The connection is authenticated; write while {@code channel.isWritable()}. */
    void onWritable(Channel channel);

    void onFrame(ByteBuf frame) throws IOException;

    /** Nothing that was sent will be answered, and nothing can be sent now. */
    void onDisconnected(String cause);
  }

  ClientChannel(Connector connector, ClientProtocol<?> protocol, Listener listener) {
    this.connector = connector;
    this.protocol = protocol;
    this.eventLoop = connector.eventLoop();
    this.listener = listener;
  }

  /** Returns whether there is neither a connection nor an attempt at one. Thread-safe. */
  boolean isClosed() {
    return currentAttempt == null;
  }

  /** Leads to {@code onWritable} or {@code onDisconnected}, now or later. */
  void requestWrite() {
    if (eventLoop.isShuttingDown()) {
      listener.onDisconnected("the transport is closed");
    } else if (currentAttempt != null) {
      currentAttempt.notifyListener();
    } else if (System.nanoTime() - nextAttemptNanos < 0) {
      listener.onDisconnected(lastFailure);
    } else {
      currentAttempt = new Attempt();
      currentAttempt.start();
    }
  }

  /** One socket, from name resolution until it closes. */
  private final class Attempt extends SimpleChannelInboundHandler<ByteBuf> {
    private @Nullable Channel channel;
    private ClientProtocol.@Nullable Handshake handshake;
    private boolean authenticated;
    private boolean refusingCalls;

    void start() {
      scheduleWhileConnecting(
          CONNECT_TIMEOUT,
          () -> {
            fail("no connection in " + CONNECT_TIMEOUT.toMillis() + " ms");
            lastAttemptTimedOut = true;
          });
      if (lastAttemptTimedOut) {
        scheduleWhileConnecting(
            UNRESPONSIVE_SERVER_WAIT,
            () -> {
              refusingCalls = true;
              notifyListener();
            });
      }
      connector.connect(this, failure -> fail(failure.toString()));
    }

    private void scheduleWhileConnecting(Duration delay, Runnable task) {
      eventLoop.schedule(
          () -> {
            if (isCurrent() && !authenticated) {
              task.run();
            }
          },
          delay.toNanos(),
          TimeUnit.NANOSECONDS);
    }

    void notifyListener() {
      if (authenticated) {
        listener.onWritable(requireNonNull(channel));
      } else if (refusingCalls) {
        listener.onDisconnected(lastFailure);
      }
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
      channel = context.channel();
      if (!isCurrent()) {
        context.close();
      }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Sockets.setMaxFrameBytes(context.pipeline(), Frames.MAX_HELLO_FRAME_BYTES);
      handshake = protocol.startHandshake(context.channel(), connector.address());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
      if (!isCurrent()) {
        return;
      }
      if (authenticated) {
        listener.onFrame(frame);
      } else if (requireNonNull(handshake).acceptFrame(frame)) {
        authenticated = true;
        Sockets.setMaxFrameBytes(context.pipeline(), protocol.getMaxFrameBytes());
        notifyListener();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (authenticated && context.channel().isWritable()) {
        // The event fires inside a flush, where Netty ignores another flush.
        eventLoop.execute(ClientChannel.this::requestWrite);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      fail(
          authenticated
              ? "the connection closed"
              : "the connection closed during authentication; the secrets or TLS settings of the"
                  + " two sides may differ");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause.toString());
    }

    private boolean isCurrent() {
      return equals(currentAttempt);
    }

    private void fail(String cause) {
      if (!isCurrent()) {
        return;
      }
      currentAttempt = null;
      lastFailure = cause;
      lastAttemptTimedOut = false;
      nextAttemptNanos = System.nanoTime() + (authenticated ? 0 : RECONNECT_BACKOFF.toNanos());
      if (channel != null) {
        channel.close();
      }
      listener.onDisconnected(cause);
    }
  }
}
