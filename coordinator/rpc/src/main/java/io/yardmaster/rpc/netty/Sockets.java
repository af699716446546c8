package io.yardmaster.rpc.netty;

import com.google.common.net.HostAndPort;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;

/** Socket and framing setup, on Linux's epoll where it is available and on JDK NIO elsewhere. */
public final class Sockets {

  private static final String FRAME_DECODER_NAME = "frameDecoder";
  private static final int KEEPALIVE_PROBE_COUNT = 3;

  /** Frees the socket and the partial frame of a caller whose machine has vanished. */
  private static final Duration ACCEPTED_DELIVERY_TIMEOUT = Duration.ofMinutes(2);

  private Sockets() {}

  public static EventLoopGroup createEventLoops(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  static ServerBootstrap createServerBootstrap(EventLoopGroup eventLoops) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(getServerChannelClass())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true);
    getTimeoutOptions(ACCEPTED_DELIVERY_TIMEOUT).forEach(bootstrap::childOption);
    return bootstrap;
  }

  /**
   * Returns a bootstrap whose connections close once the peer's kernel has been silent for {@code
   * deliveryTimeout}. Otherwise TCP's exponential backoff would keep a connection silent long after
   * a network partition has healed.
   */
  static Bootstrap createClientBootstrap(EventLoop eventLoop, Duration deliveryTimeout) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .option(ChannelOption.SO_KEEPALIVE, true);
    getTimeoutOptions(deliveryTimeout).forEach(bootstrap::option);
    return bootstrap;
  }

  /**
   * {@code TCP_USER_TIMEOUT} covers unacknowledged data. A connection that only waits for a reply
   * has none, so it needs keep-alive probes within the same timeout.
   */
  private static Map<ChannelOption<Integer>, Integer> getTimeoutOptions(Duration deliveryTimeout) {
    if (!Epoll.isAvailable()) {
      return Map.of();
    }
    int probeIntervalSeconds = Math.toIntExact(deliveryTimeout.toSeconds() / KEEPALIVE_PROBE_COUNT);
    return Map.of(
        EpollChannelOption.TCP_KEEPIDLE, probeIntervalSeconds,
        EpollChannelOption.TCP_KEEPINTVL, probeIntervalSeconds,
        EpollChannelOption.TCP_USER_TIMEOUT, Math.toIntExact(deliveryTimeout.toMillis()));
  }

  /** Resolves {@code host:port}, which may block on DNS. */
  static InetSocketAddress resolveAddress(String address) throws UnknownHostException {
    HostAndPort hostAndPort = HostAndPort.fromString(address);
    return new InetSocketAddress(
        InetAddress.getAllByName(hostAndPort.getHost())[0], hostAndPort.getPort());
  }

  /** Adds the frame decoder to {@code pipeline}, or changes its limit. */
  static void setMaxFrameBytes(ChannelPipeline pipeline, int maxFrameBytes) {
    ByteToMessageDecoder decoder =
        new LengthFieldBasedFrameDecoder(
            Integer.BYTES + maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES);
    // Merging would copy a large frame whenever its buffer grows, and again to parse it.
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    if (pipeline.get(FRAME_DECODER_NAME) == null) {
      pipeline.addFirst(FRAME_DECODER_NAME, decoder);
    } else {
      pipeline.replace(FRAME_DECODER_NAME, FRAME_DECODER_NAME, decoder);
    }
  }

  /** Returns a buffer that holds the length prefix, and has room for a small frame's body. */
  static ByteBuf allocateFrame(ByteBufAllocator allocator, int bodyBytes) {
    return allocator
        .ioBuffer(Math.min(Integer.BYTES + bodyBytes, FrameOutput.MAX_BUFFER_BYTES))
        .writeInt(bodyBytes);
  }

  /** Serializes straight into {@code frame} and any further buffers, and returns all of them. */
  static ByteBuf appendMessage(ByteBuf frame, MessageLite message) {
    int messageBytes = message.getSerializedSize();
    ByteBuf wholeFrame = frame;
    try {
      if (messageBytes <= frame.writableBytes()) {
        CodedOutputStream output =
            CodedOutputStream.newInstance(frame.nioBuffer(frame.writerIndex(), messageBytes));
        message.writeTo(output);
        output.flush();
        return frame.writerIndex(frame.writerIndex() + messageBytes);
      }
      FrameOutput output = new FrameOutput(frame);
      try {
        message.writeTo(output);
      } finally {
        wholeFrame = output.finishFrame();
      }
      return wholeFrame;
    } catch (IOException e) {
      wholeFrame.release();
      throw new UncheckedIOException(e);
    } catch (RuntimeException | OutOfMemoryError e) {
      // The process outlives the exhaustion of its direct memory.
      wholeFrame.release();
      throw e;
    }
  }

  /** Sends {@code frame}. A failure reaches the pipeline's {@code exceptionCaught}. */
  static void sendFrame(Channel channel, ByteBuf frame) {
    channel.writeAndFlush(frame, channel.voidPromise());
  }
}
