package io.yardmaster.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.consensus.Leader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadBarrierTest {
  private final List<CompletableFuture<Void>> rounds = new ArrayList<>();
  private final ManualEventLoop eventLoop = new ManualEventLoop();
  private final ReadBarrier barrier =
      new ReadBarrier(
          () -> {
            rounds.add(new CompletableFuture<>());
            return rounds.getLast();
          },
          eventLoop,
          Duration.ofSeconds(10));

  @Test
  void callersThatArriveDuringRoundShareTheNextOne() {
    CompletableFuture<Void> first = barrier.awaitBarrier();
    List<CompletableFuture<Void>> later = List.of(barrier.awaitBarrier(), barrier.awaitBarrier());

    rounds.get(0).complete(null);
    assertThat(first).isCompleted();
    assertThat(later).noneMatch(CompletableFuture::isDone);

    rounds.get(1).complete(null);
    assertThat(later).allSatisfy(result -> assertThat(result).isCompleted());
    assertThat(rounds).hasSize(2);
  }

  @Test
  void abandonedRoundServesOnlyTheCallersFromBeforeItsStart() {
    CompletableFuture<Void> first = barrier.awaitBarrier();
    CompletableFuture<Void> second = barrier.awaitBarrier();

    barrier.onLeaderChange(Optional.of(new Leader("other:9010", 2)));
    rounds.get(0).complete(null);

    assertThat(first).isCompleted();
    assertThat(second).isNotDone();
    assertThat(rounds).hasSize(2);
  }

  @Test
  void startsRoundBesideSlowOneOnlyForNewCallers() {
    CompletableFuture<Void> first = barrier.awaitBarrier();
    eventLoop.runTimerAfter(Duration.ofMillis(10));
    assertThat(rounds).hasSize(1);

    CompletableFuture<Void> second = barrier.awaitBarrier();
    eventLoop.runTimerAfter(Duration.ofMillis(10));
    CompletableFuture<Void> third = barrier.awaitBarrier();
    assertThat(rounds).hasSize(2);

    rounds.get(0).complete(null);
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();

    rounds.get(1).complete(null);
    assertThat(second).isCompleted();
    assertThat(third).isNotDone();
  }

  @Test
  void boundsRoundsWhileLeaderDoesNotAnswer() {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (int index = 0; index < 90; index++) {
      results.add(barrier.awaitBarrier());
      eventLoop.runTimerAfter(Duration.ofMillis(10));
    }
    assertThat(rounds).hasSize(16);

    rounds.get(15).complete(null);
    rounds.get(16).complete(null);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  @Test
  void repeatsFailedRoundsUntilTimeout() {
    CompletableFuture<Void> result = barrier.awaitBarrier();

    rounds.get(0).completeExceptionally(new YardmasterException(ErrorCode.NOT_MASTER, "No leader"));
    eventLoop.runTimerAfter(Duration.ofMillis(20));
    assertThat(rounds).hasSize(2);
    assertThat(result).isNotDone();

    eventLoop.runTimerAfter(Duration.ofSeconds(10));
    assertThatThrownBy(() -> result.getNow(null))
        .hasMessageContaining("read_barrier_timeout=10000ms: No leader");
  }

  /** Runs tasks at once, and its one timer on demand. */
  private static final class ManualEventLoop implements EventLoop {
    private Runnable timer;
    private long nowNanos;

    void runTimerAfter(Duration duration) {
      nowNanos += duration.toNanos();
      timer.run();
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      timer = task;
      return () -> {};
    }

    @Override
    public long nanoTime() {
      return nowNanos;
    }

    @Override
    public long currentTimeMillis() {
      return 0;
    }
  }
}
