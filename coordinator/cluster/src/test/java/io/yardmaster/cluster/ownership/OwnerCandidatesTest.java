package io.yardmaster.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.cluster.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OwnerCandidatesTest {
  private static final CoordinatorStatus SILENT =
      CoordinatorStatus.newBuilder().setRpcAddress("a:9010").build();
  private static final CoordinatorStatus DRAINING = SILENT.toBuilder().setAlive(true).build();
  private static final CoordinatorStatus SERVING = DRAINING.toBuilder().setServing(true).build();

  private final OwnerCandidates candidates = new OwnerCandidates();

  @Test
  void keepsASilentCoordinatorForTheGracePeriodFromItsFirstSilentStatus() {
    assertThat(updateAt(0, SILENT)).isEmpty();
    assertThat(updateAt(1, SERVING)).containsExactly(SERVING);
    assertThat(updateAt(10, SILENT)).containsExactly(SERVING);
    assertThat(updateAt(12, SILENT)).containsExactly(SERVING);
    assertThat(updateAt(13, SILENT)).isEmpty();
    assertThat(updateAt(14, SILENT)).isEmpty();
  }

  @Test
  void dropsADrainingOrRemovedCoordinatorAtOnce() {
    assertThat(updateAt(0, SERVING)).hasSize(1);
    assertThat(updateAt(0, DRAINING)).isEmpty();
    assertThat(updateAt(0, SERVING)).hasSize(1);
    assertThat(updateAt(0)).isEmpty();
  }

  private List<CoordinatorStatus> updateAt(int second, CoordinatorStatus... members) {
    return candidates.updateCandidates(List.of(members), Duration.ofSeconds(second).toNanos());
  }
}
