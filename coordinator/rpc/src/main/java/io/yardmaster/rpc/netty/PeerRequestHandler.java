package io.yardmaster.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves the requests of one authenticated coordinator. Confined to the channel's event loop. */
final class PeerRequestHandler extends FrameHandler {
  private final HandlerRegistry handlers;
  private final long maxPendingBytes;
  private long pendingBytes;
  private boolean flushScheduled;

  PeerRequestHandler(HandlerRegistry handlers, long maxPendingBytes) {
    this.handlers = handlers;
    this.maxPendingBytes = maxPendingBytes;
  }

  @Override
  boolean canReadRequests(Channel channel) {
    return super.canReadRequests(channel) && pendingBytes < maxPendingBytes;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    Channel channel = context.channel();
    int frameBytes = frame.readableBytes();
    PeerFrame request = PeerFrame.decode(frame);
    AtomicInteger countedBytes =
        new AtomicInteger(frameBytes * handlers.getQueueWeight(request.name()));
    long callId = request.callId();
    pendingBytes += countedBytes.get();
    Runnable releaseBytes =
        () -> {
          pendingBytes -= countedBytes.getAndSet(0);
          updateAutoRead(channel);
        };
    updateAutoRead(channel);
    handlers
        .handleRemoteRequest(
            request.name(),
            request.body().nioBuffer(),
            () -> channel.eventLoop().execute(releaseBytes))
        .whenCompleteAsync(
            (reply, failure) -> {
              sendReply(
                  channel,
                  failure == null
                      ? encodeResult(channel.alloc(), callId, reply)
                      : encodeFailure(channel.alloc(), callId, failure));
              releaseBytes.run();
            },
            channel.eventLoop());
  }

  /** Flushes after the tasks that are already queued, so that their replies share a system call. */
  private void sendReply(Channel channel, ByteBuf frame) {
    channel.write(frame, channel.voidPromise());
    if (!flushScheduled) {
      flushScheduled = true;
      channel
          .eventLoop()
          .execute(
              () -> {
                flushScheduled = false;
                channel.flush();
              });
    }
  }

  private static ByteBuf encodeResult(ByteBufAllocator allocator, long callId, MessageLite reply) {
    int replyBytes = PeerFrame.computeSize("", reply.getSerializedSize());
    if (replyBytes > PeerFrame.MAX_FRAME_BYTES) {
      String message =
          "replyBytes=%d exceeds maxFrameBytes=%d".formatted(replyBytes, PeerFrame.MAX_FRAME_BYTES);
      return encodeFailure(allocator, callId, new RpcException(Reason.REMOTE_FAILURE, message));
    }
    return PeerFrame.encode(allocator, callId, "", reply);
  }

  private static ByteBuf encodeFailure(ByteBufAllocator allocator, long callId, Throwable failure) {
    String code =
        failure instanceof YardmasterException exception
            ? exception.getCode().name()
            : PeerFrame.UNEXPECTED_FAILURE;
    return PeerFrame.encode(
        allocator, callId, code, String.valueOf(failure.getMessage()).getBytes(UTF_8));
  }
}
