package io.yardmaster.master;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.yardmaster.common.ThreadEventLoop;
import org.junit.jupiter.api.Test;

class MasterWarmUpTest {
  /** The warm-up throws if a command is refused or a load does not become visible. */
  @Test
  void makesEverySampleLoadVisible() {
    try (ThreadEventLoop loop = new ThreadEventLoop("warm-up")) {
      assertThatNoException().isThrownBy(() -> MasterWarmUp.commitSampleLoads(loop));
    }
  }
}
