package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.ingest.format.Compression;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMemoryTest {
  private static final long MIB = 1 << 20;
  private static final long SMALL_LOAD_BYTES = 64 << 10;

  private final Admission admission =
      new Admission(
          Settings.DEFAULTS,
          new SimpleMeterRegistry(),
          new VirtualLoop(),
          /* heapBytes= */ 400 * MIB);
  private final Budget budget = admission.getMemory(MemoryShare.LOADS);
  private final LoadMemory.Factory factory = new LoadMemory.Factory(admission);
  private final LoadMemory memory = factory.createMemory(1, "loader", 10);

  @Test
  void reservesInAdvanceUntilSenderStalls() {
    memory.expectInput(Long.MAX_VALUE);
    memory.addText(100_000);
    assertThat(budget.getUsedAmount()).isBetween(3 * MIB, 4 * MIB);

    memory.stopExpectingInput();
    memory.expectInput(Long.MAX_VALUE);

    assertThat(budget.getUsedAmount()).isBetween(300_000L, 310_000L);
  }

  @Test
  void returnsDecoderMemoryAtEndOfInput() {
    memory.addDecoder(Compression.BZ2.getDecoderBytes());
    memory.setBufferBytes(1_000);
    assertThat(budget.getUsedAmount()).isGreaterThan(4 * MIB);

    memory.finishInput();

    assertThat(budget.getUsedAmount()).isLessThan(10_000);
  }

  @Test
  void growsChunkOnlyWhileMemoryIsPlentiful() {
    memory.setTabletCount(1_000);
    assertThat(memory.tryGrowChunk()).isTrue();

    budget.reserve(30 * MIB);

    assertThat(memory.tryGrowChunk()).isFalse();
  }

  @Test
  void loadThatCanNeverFitIsNotToldToRetry() {
    assertThatThrownBy(() -> memory.setTabletCount(100_000))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void busyTableLeavesMemoryForOtherTablesAndBusyUserForOtherUsers() {
    assertThat(reserveUntilRejected(1, "busy", SMALL_LOAD_BYTES)).hasSize(1_280);
    assertThat(reserveUntilRejected(1, "quiet", SMALL_LOAD_BYTES)).isEmpty();
    assertThat(reserveUntilRejected(2, "busy", SMALL_LOAD_BYTES)).hasSize(160);
    assertThat(reserveUntilRejected(3, "busy", SMALL_LOAD_BYTES)).isEmpty();
    assertThat(reserveUntilRejected(3, "quiet", SMALL_LOAD_BYTES)).hasSize(128);
  }

  @Test
  void largeLoadsLeaveMemoryForSmallOnes() {
    assertThat(reserveUntilRejected(1, "loader", 8 * MIB)).hasSize(8);
    assertThat(reserveUntilRejected(2, "loader", SMALL_LOAD_BYTES)).isNotEmpty();
  }

  @Test
  void releaseReturnsAllMemory() {
    reserveUntilRejected(1, "loader", SMALL_LOAD_BYTES).forEach(LoadMemory::release);

    assertThat(budget.getUsedAmount()).isZero();
  }

  private List<LoadMemory> reserveUntilRejected(long tableId, String user, long byteCount) {
    List<LoadMemory> loads = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (budget.getUsedAmount() <= budget.getLimit()) {
                LoadMemory load = factory.createMemory(tableId, user, 10);
                load.addDecoder(byteCount - LoadMemory.FIXED_BYTES);
                loads.add(load);
              }
            })
        .hasMessageContaining("max_load_memory");
    return loads;
  }
}
