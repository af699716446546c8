package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.yardmaster.protocol.Status;
import io.yardmaster.rpc.EncodedReport;
import java.io.IOException;

/** Receives {@code ReportTablets} from one authenticated node, decoding only the envelope. */
final class ReportReceiver extends FrameHandler {
  private final HandlerRegistry handlers;

  ReportReceiver(HandlerRegistry handlers) {
    this.handlers = handlers;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) throws IOException {
    ReportFrame frame = ReportFrame.parseFrom(buffer.nioBuffer());
    ReportFrame.Request request = frame.getRequest();
    Status status =
        request.hasReportTablets()
            ? handlers.acceptReport(
                new EncodedReport(
                    request.getClusterId(),
                    request.getNodeId(),
                    request.getEpoch(),
                    request.getReportTablets()))
            : Status.INVALID_ARGUMENT;
    Sockets.sendFrame(
        context.channel(),
        StorageProtocol.encodeStatusReply(context.alloc(), frame.getCallId(), status));
  }
}
