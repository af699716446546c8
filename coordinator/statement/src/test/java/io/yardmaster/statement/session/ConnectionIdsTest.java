package io.yardmaster.statement.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionIdsTest {
  @Test
  void separatesCoordinatorsWithEqualCounters() {
    assertThat(
            IntStream.range(0, 128).map(rank -> new ConnectionIds(-5).allocateId(rank, _ -> false)))
        .doesNotHaveDuplicates()
        .allMatch(id -> id > 0);
  }

  @Test
  void skipsZeroAndOpenSessionsAfterTheCounterWraps() {
    ConnectionIds ids = new ConnectionIds(1 << 24);

    assertThat(ids.allocateId(/* rank= */ 0, id -> id == 1)).isEqualTo(2);
  }
}
