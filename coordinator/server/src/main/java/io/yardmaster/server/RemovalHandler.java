package io.yardmaster.server;

import com.google.common.util.concurrent.Uninterruptibles;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.master.member.CoordinatorRemoval;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The dropped coordinator's half of a {@link CoordinatorRemoval}. The removal can fail after the
 * drain, or its master can die, so the coordinator itself reopens its ports if it stays a member.
 * Thread-safe.
 */
final class RemovalHandler {
  private static final Logger logger = LoggerFactory.getLogger(RemovalHandler.class);

  /** Outlasts the master's retries of the removal. */
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(10);

  private final ClientPorts clientPorts;
  private final CountDownLatch removal = new CountDownLatch(1);
  private long drainCount;

  RemovalHandler(ClientPorts clientPorts) {
    this.clientPorts = clientPorts;
  }

  void registerMethods(ClusterContext cluster) {
    cluster
        .peerServer()
        .register(
            CoordinatorRemoval.DRAIN,
            empty ->
                CompletableFuture.runAsync(
                        () -> drainPorts(cluster.metadata()), Thread::startVirtualThread)
                    .thenApply(_ -> empty));
    cluster
        .peerServer()
        .register(
            CoordinatorRemoval.EXIT,
            empty -> {
              removal.countDown();
              return CompletableFuture.completedFuture(empty);
            });
  }

  void awaitRemoval() {
    Uninterruptibles.awaitUninterruptibly(removal);
  }

  private synchronized void drainPorts(MetadataView metadata) {
    clientPorts.drain();
    drainCount++;
    long drainNumber = drainCount;
    Thread.startVirtualThread(() -> reopenUnlessRemoved(drainNumber, metadata));
  }

  private void reopenUnlessRemoved(long drainNumber, MetadataView metadata) {
    while (!Uninterruptibles.awaitUninterruptibly(removal, REOPEN_DELAY)) {
      // Only a member of the journal passes a read barrier.
      if (metadata.awaitCatchUp().handle((_, failure) -> failure == null).join()) {
        reopenUnlessDrainedAgain(drainNumber);
        return;
      }
    }
  }

  private synchronized void reopenUnlessDrainedAgain(long drainNumber) {
    if (drainNumber == drainCount) {
      logger.warn(
          "Reopening the client ports, because this coordinator was drained but not removed");
      clientPorts.reopen();
    }
  }
}
