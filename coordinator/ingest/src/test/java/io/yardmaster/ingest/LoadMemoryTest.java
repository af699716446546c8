package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.ingest.format.Compression;
import org.junit.jupiter.api.Test;

class LoadMemoryTest {
  private static final long MIB = 1 << 20;

  private final LoadAdmission admission = new LoadAdmission(100 * MIB);
  private final LoadMemory memory = new LoadMemory(admission.openReservation(1, "loader"), 10);

  @Test
  void reservesInAdvanceUntilSenderStalls() {
    memory.expectInput(Long.MAX_VALUE);
    memory.addText(100_000);
    assertThat(admission.getReservedBytes()).isBetween(3 * MIB, 4 * MIB);

    memory.stopExpectingInput();
    memory.expectInput(Long.MAX_VALUE);

    assertThat(admission.getReservedBytes()).isBetween(300_000L, 310_000L);
  }

  @Test
  void returnsDecoderMemoryAtEndOfInput() {
    memory.addDecoder(Compression.BZ2.getDecoderBytes());
    memory.setBufferBytes(1_000);
    assertThat(admission.getReservedBytes()).isGreaterThan(4 * MIB);

    memory.finishInput();

    assertThat(admission.getReservedBytes()).isLessThan(10_000);
  }

  @Test
  void growsChunkOnlyWhileMemoryIsPlentiful() {
    memory.setTabletCount(1_000);
    assertThat(memory.tryGrowChunk()).isTrue();

    admission.openReservation(2, "other").growTo(30 * MIB);

    assertThat(memory.tryGrowChunk()).isFalse();
  }

  @Test
  void loadThatCanNeverFitIsNotToldToRetry() {
    assertThatThrownBy(() -> memory.setTabletCount(100_000))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }
}
