package io.yardmaster.ingest.transaction;

import io.yardmaster.admission.version.VersionRateLimiter;
import io.yardmaster.cluster.MasterClient;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import io.yardmaster.common.EventLoop;
import java.time.Duration;

/**
 * While this coordinator writes, it reports backlogged nodes to the master and fetches the
 * cluster's delay. Without a reply the previous delay stays. Confined to the event loop.
 */
public final class BacklogExchange {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final VersionRateLimiter limiter;
  private final MasterClient master;
  private final EventLoop loop;
  private ThrottleStatus status = ThrottleStatus.getDefaultInstance();

  public BacklogExchange(VersionRateLimiter limiter, MasterClient master, EventLoop loop) {
    this.limiter = limiter;
    this.master = master;
    this.loop = loop;
  }

  public void start() {
    loop.schedule(INTERVAL, this::exchangeStatus);
  }

  private void exchangeStatus() {
    loop.schedule(INTERVAL, this::exchangeStatus);
    if (limiter.evictIdlePartitions()) {
      applyStatus(ThrottleStatus.getDefaultInstance());
      return;
    }
    ThrottleRequest request =
        ThrottleRequest.newBuilder()
            .addAllBackloggedNodeIds(limiter.takeBackloggedNodeIds())
            .setPrevious(status)
            .build();
    master.exchangeThrottleStatus(request, TIMEOUT).thenAcceptAsync(this::applyStatus, loop);
  }

  private void applyStatus(ThrottleStatus newStatus) {
    status = newStatus;
    limiter.setClusterDelay(newStatus.getIntervalSeconds());
  }
}
