package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.yardmaster.protocol.Frame;
import io.yardmaster.protocol.Frames;
import io.yardmaster.protocol.HelloRequest;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import java.io.IOException;

/** The frames of the storage protocol, and the client's {@code Hello} (N1). */
final class StorageProtocol implements ClientProtocol<Frame> {

  /** The tags, the call id and the length that a {@code Frame} adds to a request, at most. */
  private static final int ENVELOPE_BYTES = 16;

  private final Credentials credentials;

  /** One request to a storage node. */
  record StorageCall(Request request) implements Call<Frame, Reply> {
    @Override
    public int getRequestBytes() {
      return ENVELOPE_BYTES + request.getSerializedSize();
    }

    @Override
    public ByteBuf encodeRequest(ByteBufAllocator allocator, long callId) {
      return encodeFrame(
          allocator, Frame.newBuilder().setCallId(callId).setRequest(request).build());
    }

    @Override
    public Reply decodeResult(Frame reply) {
      return reply.getReply();
    }
  }

  StorageProtocol(Credentials credentials) {
    this.credentials = credentials;
  }

  static ByteBuf encodeFrame(ByteBufAllocator allocator, Frame frame) {
    return Sockets.appendMessage(
        Sockets.allocateFrame(allocator, frame.getSerializedSize()), frame);
  }

  static ByteBuf encodeStatusReply(ByteBufAllocator allocator, long callId, Status status) {
    Reply reply = Reply.newBuilder().setStatus(status).build();
    return encodeFrame(allocator, Frame.newBuilder().setCallId(callId).setReply(reply).build());
  }

  @Override
  public int getMaxFrameBytes() {
    return Frames.MAX_FRAME_BYTES;
  }

  @Override
  public Handshake startHandshake(Channel channel, String address) {
    HelloRequest hello =
        HelloRequest.newBuilder()
            .setProtocolVersion(Frames.PROTOCOL_VERSION)
            .setToken(credentials.getStorageToken())
            .build();
    StorageCall call = new StorageCall(Request.newBuilder().setHello(hello).build());
    Sockets.sendFrame(channel, call.encodeRequest(channel.alloc(), 0));
    return frame -> {
      Status status = decodeReply(frame).getReply().getStatus();
      if (status != Status.OK) {
        throw new IOException(
            "the node refused Hello with status=%s; check storage_token_file".formatted(status));
      }
      return true;
    };
  }

  @Override
  public Frame decodeReply(ByteBuf frame) throws IOException {
    return Frame.parseFrom(frame.nioBuffer());
  }

  @Override
  public long getCallId(Frame reply) {
    return reply.getCallId();
  }
}
