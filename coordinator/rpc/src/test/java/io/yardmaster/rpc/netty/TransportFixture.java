package io.yardmaster.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts transports on free loopback ports, and closes them after each test. */
@Timeout(60)
abstract class TransportFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;
  private final List<NettyTransport> transports = new ArrayList<>();

  NettyTransport startTransport() {
    return startTransport(Settings.DEFAULTS);
  }

  NettyTransport startTransport(Settings settings) {
    return startTransport(settings, "127.0.0.1:0");
  }

  NettyTransport startTransport(Settings settings, String address) {
    transports.add(
        NettyTransport.start(
            settings.with(CoordinatorSettings.RPC_ADDRESS, address), new SimpleMeterRegistry()));
    return transports.getLast();
  }

  /** Returns the path of a new file with {@code content}. */
  String writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "", ""), content).toString();
  }

  static RpcException assertFailure(CompletableFuture<?> call, Reason expectedReason) {
    Throwable failure = call.handle((_, thrown) -> thrown).join();
    assertThat(failure)
        .isInstanceOf(RpcException.class)
        .hasFieldOrPropertyWithValue("reason", expectedReason);
    return (RpcException) failure;
  }

  @AfterEach
  void closeTransports() {
    transports.forEach(NettyTransport::close);
  }
}
