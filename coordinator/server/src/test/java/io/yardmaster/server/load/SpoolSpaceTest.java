package io.yardmaster.server.load;

import static java.time.Duration.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpoolSpaceTest {
  private final SpoolSpace space = new SpoolSpace(2048);

  @Test
  void bodyStopsGrowingWhileItsRemainderDoesNotFit() throws InterruptedException {
    assertThat(space.tryAcquire(500, 0, 1200, ZERO)).isTrue();
    assertThat(space.tryAcquire(800, 0, 1200, ZERO)).isTrue();

    assertThat(space.tryAcquire(1, 500, 1200, ZERO)).isFalse();
    assertThat(space.tryAcquire(400, 800, 1200, ZERO)).isTrue();
    space.release(1200);
    assertThat(space.tryAcquire(700, 500, 1200, ZERO)).isTrue();
  }

  @Test
  void largeBodiesLeaveSpaceToSmallOnes() throws InterruptedException {
    assertThat(space.canHold(1921)).isFalse();
    assertThat(space.tryAcquire(1920, 0, 1920, ZERO)).isTrue();

    assertThat(space.tryAcquire(1, 0, 17, ZERO)).isFalse();
    assertThat(space.tryAcquire(16, 0, 16, ZERO)).isTrue();
  }
}
