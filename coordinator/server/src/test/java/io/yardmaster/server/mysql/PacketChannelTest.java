package io.yardmaster.server.mysql;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PacketChannelTest {
  @AutoClose private final ThreadEventLoop clock = new ThreadEventLoop("timers");

  @AutoClose("shutdownGracefully")
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());

  @Test
  void blocksUntilTheSocketHasTakenAWideRow() {
    LocalChannel channel = new LocalChannel();
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                // The write never completes, as for a client that does not read.
              }
            });
    eventLoops.register(channel).syncUninterruptibly();
    Admission admission = new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock);
    try (PacketChannel packets = new PacketChannel(channel, new TextMemory(admission, "analyst"))) {
      packets.setWriteTimeout(Duration.ofMillis(100));
      packets.beginPacket().writeZero(1 << 20);

      assertThatThrownBy(packets::endPacket).isInstanceOf(ConnectionClosedException.class);
    }
  }
}
