package io.yardmaster.server.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ReadTimeoutTest {
  private static final long NO_TIMER = -1;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final AtomicBoolean expired = new AtomicBoolean();
  private final ReadTimeout timeout = new ReadTimeout(channel.eventLoop(), () -> expired.set(true));

  @Test
  void expiresAtADeadlineThatPrecedesTheScheduledTimer() {
    timeout.beginRead(computeDeadlineNanos(1));
    timeout.endRead();

    timeout.beginRead(computeDeadlineNanos(0));
    channel.runScheduledPendingTasks();

    assertThat(expired).isTrue();
  }

  @Test
  void schedulesAgainWhenTheTimerOfAnEarlierReadFires() {
    timeout.beginRead(computeDeadlineNanos(0));
    timeout.endRead();

    timeout.beginRead(computeDeadlineNanos(1));

    assertThat(channel.runScheduledPendingTasks()).isNotEqualTo(NO_TIMER);
    assertThat(expired).isFalse();
  }

  @Test
  void ignoresADeadlineBetweenReadsAndStillExpiresInTheNextRead() {
    timeout.beginRead(computeDeadlineNanos(0));
    timeout.endRead();
    channel.runScheduledPendingTasks();
    assertThat(expired).isFalse();

    timeout.beginRead(computeDeadlineNanos(0));
    channel.runScheduledPendingTasks();

    assertThat(expired).isTrue();
  }

  @Test
  void retainsNoTimerOnceClosed() {
    timeout.beginRead(computeDeadlineNanos(2));

    timeout.close();
    timeout.beginRead(computeDeadlineNanos(1));

    assertThat(channel.runScheduledPendingTasks()).isEqualTo(NO_TIMER);
  }

  private static long computeDeadlineNanos(int hoursFromNow) {
    return System.nanoTime() + TimeUnit.HOURS.toNanos(hoursFromNow);
  }
}
