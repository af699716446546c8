package io.yardmaster.ingest.budget;

import io.yardmaster.cluster.MasterClient;
import io.yardmaster.cluster.proto.ThrottleRequest;
import io.yardmaster.cluster.proto.ThrottleStatus;
import java.time.Duration;
import java.util.Set;

/** This coordinator's copy of the master's {@link CompactionThrottle}. */
final class ThrottleClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final MasterClient master;
  private volatile ThrottleStatus status = ThrottleStatus.getDefaultInstance();

  ThrottleClient(MasterClient master) {
    this.master = master;
  }

  double getIntervalSeconds() {
    return status.getIntervalSeconds();
  }

  /** Reports the starving nodes and fetches the interval. Without a reply the old one stays. */
  void exchangeStatus(Set<Long> starvingNodeIds) {
    ThrottleRequest request =
        ThrottleRequest.newBuilder()
            .addAllStarvingNodeIds(starvingNodeIds)
            .setPrevious(status)
            .build();
    master.exchangeThrottleStatus(request, TIMEOUT).thenAccept(reply -> status = reply);
  }

  void clearStatus() {
    status = ThrottleStatus.getDefaultInstance();
  }
}
