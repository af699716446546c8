package io.yardmaster.query.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerSelectorTest {
  private static final EventLoop STOPPED_CLOCK =
      Reflection.newProxy(EventLoop.class, (_, _, _) -> 0L);

  @ParameterizedTest
  @CsvSource({
    "1, 0, 0, own",
    "1, 1, 0, peer",
    "0.7, 0, 0, own",
    "0.2, 0, 3, peer",
    "0.2, 0, 5, own"
  })
  void dividesUnansweredQueriesByWeight(
      double ownWeight, int ownRunningCount, int peerRunningCount, String expectedOwner) {
    OwnerSelector selector =
        new OwnerSelector("own", STOPPED_CLOCK, address -> address.equals("own") ? ownWeight : 1);
    Route route = new Route();
    for (int index = 0; index < ownRunningCount + peerRunningCount; index++) {
      selector.trackQuery(
          index < ownRunningCount ? "own" : "peer", route, new CompletableFuture<>());
    }

    assertThat(selector.orderOwners(List.of("peer", "own"), WorkKey.ofQuery(1, 1), route))
        .startsWith(expectedOwner);
  }
}
