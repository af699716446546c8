package io.yardmaster.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.yardmaster.common.EventLoop;
import io.yardmaster.rpc.PeerClient;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcException;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerWatchdogTest implements PeerClient, EventLoop {
  private final List<Runnable> timers = new ArrayList<>();
  private int maxPacketBytes = 1_400;
  private CompletableFuture<Object> probeReply = CompletableFuture.completedFuture(null);
  private long nowMillis;

  @Test
  void avoidsPeerUntilBrokenConnectionCarriesLargeMessages() {
    PeerWatchdog watchdog = new PeerWatchdog(this, this, "peer:1", _ -> {});

    assertThat(
            watchdog.watchCall(
                createFailure(RpcException.Reason.CONNECTION_LOST), PeerTrafficClass.FORWARD))
        .isCompletedExceptionally();
    for (int round = 0; round < 3; round++) {
      runTimers();
      assertThat(watchdog.checkHealth()).isFalse();
    }

    maxPacketBytes = Integer.MAX_VALUE;
    runTimers();
    assertThat(watchdog.checkHealth()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "10, 700, false", // The peer paused just after the probe was sent.
    "600, 700, true", // It is busy.
    "10, 1500, true" // This process was paused.
  })
  void failsAProbeOnlyIfThePeerWasSilent(long replyMillis, long timeoutMillis, boolean isHealthy) {
    PeerWatchdog watchdog = new PeerWatchdog(this, this, "peer:1", _ -> {});
    probeReply = new CompletableFuture<>();
    CompletableFuture<Object> otherReply = new CompletableFuture<>();
    var lateCall = watchdog.watchCall(new CompletableFuture<>(), PeerTrafficClass.FORWARD);
    var _ = watchdog.watchCall(otherReply, PeerTrafficClass.FORWARD);
    runTimers();

    nowMillis = replyMillis;
    otherReply.complete(null);
    nowMillis = timeoutMillis;
    probeReply.completeExceptionally(new RpcException(RpcException.Reason.TIMEOUT, "No reply"));

    assertThat(watchdog.checkHealth()).isEqualTo(isHealthy);
    assertThat(lateCall.isDone()).isEqualTo(!isHealthy);
  }

  private void runTimers() {
    List<Runnable> dueTimers = List.copyOf(timers);
    timers.clear();
    dueTimers.forEach(Runnable::run);
  }

  private static <T> CompletableFuture<T> createFailure(RpcException.Reason reason) {
    return CompletableFuture.failedFuture(new RpcException(reason, "No reply"));
  }

  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return request.getSerializedSize() > maxPacketBytes
        ? createFailure(RpcException.Reason.TIMEOUT)
        : probeReply.thenApply(_ -> null);
  }

  @Override
  public void execute(Runnable task) {
    timers.add(task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public long nanoTime() {
    return nowMillis * 1_000_000;
  }

  @Override
  public long currentTimeMillis() {
    return 0;
  }
}
