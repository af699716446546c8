package io.yardmaster.simulator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.cluster.proto.AdminRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.simulator.cluster.CoordinatorHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The master also owns tables, and the other coordinators forward their loads to it. */
class PausedMasterTest extends ScriptedFixture {
  @Test
  void loadAfterTheElectionDoesNotWaitForThePausedOwner() {
    CoordinatorHost owner = Iterables.find(cluster.getCoordinators(), this::isOwner);
    CoordinatorHost writer = Iterables.find(cluster.getCoordinators(), host -> !isOwner(host));
    getResult(
        getServices()
            .context()
            .master()
            .executeAdminRequest(
                AdminRequest.newBuilder().setTransferMaster(owner.getAddress()).build()));
    long epoch = cluster.getCommittedImage().epoch();

    owner.getProcess().pause();
    while (cluster.getCommittedImage().epoch() == epoch) {
      scheduler.runFor(Duration.ofMillis(10));
    }
    CompletableFuture<LoadResult> load = startLoad(writer.getServices(), /* twoPhase= */ false);
    scheduler.runFor(Duration.ofMillis(400));

    assertThat(load)
        .isCompletedWithValueMatching(result -> result.state() == TransactionState.VISIBLE);
    owner.getProcess().resume();
    scheduler.runFor(SETTLE_TIME);
    findOwnerAddress(writer);
    scheduler.runFor(STEP);
    assertThat(findOwnerAddress(writer)).isEqualTo(owner.getAddress());
  }

  private boolean isOwner(CoordinatorHost host) {
    return findOwnerAddress(host) == null;
  }

  /** Returns null if {@code host} commits the table's loads itself. */
  @CanIgnoreReturnValue
  private String findOwnerAddress(CoordinatorHost host) {
    return host.getServices()
        .context()
        .ownership()
        .routeLoad(getPartition().tableId(), /* rowBytes= */ 1, Integer.MAX_VALUE);
  }
}
