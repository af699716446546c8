package io.yardmaster.ingest.budget;

import io.yardmaster.master.client.ClusterContext;
import io.yardmaster.master.client.MasterMethods;
import io.yardmaster.master.proto.ThrottleRequest;
import io.yardmaster.master.proto.ThrottleStatus;
import java.time.Duration;
import java.util.Set;

/** This coordinator's copy of the master's {@link CompactionThrottle}. */
final class ThrottleClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ClusterContext cluster;
  private volatile ThrottleStatus status = ThrottleStatus.getDefaultInstance();

  ThrottleClient(ClusterContext cluster) {
    this.cluster = cluster;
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
    cluster
        .peerClient()
        .call(
            cluster.metadata().getImage().cluster().getMasterAddress(),
            MasterMethods.THROTTLE,
            request,
            TIMEOUT)
        .thenAccept(reply -> status = reply);
  }

  void clearStatus() {
    status = ThrottleStatus.getDefaultInstance();
  }
}
