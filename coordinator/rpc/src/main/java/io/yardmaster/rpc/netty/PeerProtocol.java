package io.yardmaster.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.net.HostAndPort;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The client's half of one traffic class of the protocol between coordinators. */
final class PeerProtocol implements ClientProtocol<PeerFrame> {
  private final Credentials credentials;
  private final PeerTrafficClass trafficClass;

  /** One request to a coordinator. */
  record PeerCall<Q extends MessageLite, R extends MessageLite>(RpcMethod<Q, R> method, Q request)
      implements Call<PeerFrame, R> {
    @Override
    public int getRequestBytes() {
      return PeerFrame.computeSize(method.name(), request.getSerializedSize());
    }

    @Override
    public ByteBuf encodeRequest(ByteBufAllocator allocator, long callId) {
      return PeerFrame.encode(allocator, callId, method.name(), request);
    }

    @Override
    public R decodeResult(PeerFrame reply) throws IOException {
      if (reply.name().isEmpty()) {
        return method.replyParser().parseFrom(reply.body().nioBuffer());
      }
      String message = reply.body().toString(UTF_8);
      ErrorCode code = Enums.getIfPresent(ErrorCode.class, reply.name()).orNull();
      throw code == null
          ? new RpcException(RpcException.Reason.REMOTE_FAILURE, message)
          : new YardmasterException(code, message);
    }
  }

  PeerProtocol(Credentials credentials, PeerTrafficClass trafficClass) {
    this.credentials = credentials;
    this.trafficClass = trafficClass;
  }

  @Override
  public int getMaxFrameBytes() {
    return PeerFrame.MAX_FRAME_BYTES;
  }

  @Override
  public Handshake startHandshake(Channel channel, String address) {
    HostAndPort server = HostAndPort.fromString(address);
    credentials
        .getPeerTls()
        .map(
            tls ->
                tls.clientContext().newHandler(channel.alloc(), server.getHost(), server.getPort()))
        .ifPresent(channel.pipeline()::addFirst);
    byte[] greeting = PeerHandshake.createGreeting(trafficClass);
    PeerHandshake.sendMessage(channel, greeting);
    return new Handshake() {
      private @Nullable PeerHandshake handshake;

      @Override
      public boolean acceptFrame(ByteBuf frame) {
        if (handshake == null) {
          handshake = new PeerHandshake(credentials, greeting, ByteBufUtil.getBytes(frame));
          handshake.sendProof(channel, PeerHandshake.Side.CLIENT);
          return false;
        }
        handshake.verifyProof(frame, PeerHandshake.Side.SERVER);
        return true;
      }
    };
  }

  @Override
  public PeerFrame decodeReply(ByteBuf frame) {
    return PeerFrame.decode(frame);
  }

  @Override
  public long getCallId(PeerFrame reply) {
    return reply.callId();
  }
}
