package io.yardmaster.rpc.netty;

import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Opens the sockets of one traffic class to one address.
 *
 * @param resolverExecutor runs name resolution, which blocks
 * @param deliveryTimeout see {@link Sockets#createClientBootstrap}
 */
record Connector(
    String address, EventLoop eventLoop, Executor resolverExecutor, Duration deliveryTimeout) {
  /** Activates {@code handler} or else calls {@code failureHandler}, both on the event loop. */
  void connect(ChannelHandler handler, Consumer<Throwable> failureHandler) {
    resolverExecutor.execute(
        () -> {
          try {
            Sockets.createClientBootstrap(eventLoop, deliveryTimeout)
                .handler(handler)
                .connect(Sockets.resolveAddress(address))
                .addListener(
                    connection -> {
                      if (!connection.isSuccess()) {
                        reportFailure(connection.cause(), failureHandler);
                      }
                    });
          } catch (UnknownHostException | RuntimeException e) {
            reportFailure(e, failureHandler);
          }
        });
  }

  private void reportFailure(Throwable failure, Consumer<Throwable> failureHandler) {
    if (!eventLoop.isShuttingDown()) {
      eventLoop.execute(() -> failureHandler.accept(failure));
    }
  }
}
