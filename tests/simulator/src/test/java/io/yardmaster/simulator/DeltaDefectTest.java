package io.yardmaster.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.simulator.cluster.DeltaDefect;
import io.yardmaster.simulator.runtime.Violation;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeltaDefectTest {
  private static final int MAX_SEED = 50;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void comparisonWithTheModelFindsTheDefect(DeltaDefect defect) {
    Optional<Violation> violation =
        LongStream.rangeClosed(1, MAX_SEED)
            .mapToObj(seed -> Simulation.runSeed(seed, null, defect).violation())
            .flatMap(Optional::stream)
            .filter(found -> found.getMessage().contains("The cache answered a panel"))
            .findFirst();

    assertThat(violation).isPresent();
  }
}
