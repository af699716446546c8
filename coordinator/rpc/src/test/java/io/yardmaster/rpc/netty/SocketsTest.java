package io.yardmaster.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannelConfig;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
  /** Dropping packets needs privileges, so this reads the options back from the kernel. */
  @Test
  void bothEndsProbeIdleConnectionWithinTheirDeliveryTimeout() {
    assumeThat(Epoll.isAvailable()).isTrue();
    EventLoopGroup loops = Sockets.createEventLoops("test", 1);
    CompletableFuture<Channel> accepted = new CompletableFuture<>();
    try {
      Channel server =
          Sockets.createServerBootstrap(loops)
              .childHandler(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                      accepted.complete(context.channel());
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .syncUninterruptibly()
              .channel();
      Channel client =
          Sockets.createClientBootstrap(loops.next(), Duration.ofSeconds(3))
              .handler(new ChannelInboundHandlerAdapter())
              .connect(server.localAddress())
              .syncUninterruptibly()
              .channel();

      assertProbesBeforeTimeout(client);
      assertProbesBeforeTimeout(accepted.join());
    } finally {
      loops.shutdownGracefully();
    }
  }

  private static void assertProbesBeforeTimeout(Channel channel) {
    EpollSocketChannelConfig config = (EpollSocketChannelConfig) channel.config();
    assertThat(config.isKeepAlive()).isTrue();
    assertThat(Duration.ofSeconds((long) config.getTcpKeepIdle() + config.getTcpKeepIntvl()))
        .isLessThan(Duration.ofMillis(config.getTcpUserTimeout()));
  }
}
