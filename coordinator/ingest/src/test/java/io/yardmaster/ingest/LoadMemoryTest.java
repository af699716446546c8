package io.yardmaster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.format.Compression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  private final ThreadEventLoop loop = new ThreadEventLoop("ingest");
  private final LoadMemoryPool pool =
      new LoadMemoryPool(
          admission, Settings.DEFAULTS.with(IngestSettings.MAX_LOAD_QUEUE_DELAY, "1ms"), loop);
  private final LoadMemory memory = pool.createMemory(1, "loader", 10, /* twoPhase= */ false);

  /** Has {@code byteCount} bytes of rows, which can join a group until they are flushed. */
  private static final class FakeRowHolder implements LoadMemory.RowHolder {
    long byteCount;
    boolean isFlushed;

    @Override
    public boolean canJoinGroup() {
      return !isFlushed;
    }

    @Override
    public boolean mayLookUpKeys() {
      return false;
    }

    @Override
    public long estimateEntryBytes(long rowBytes) {
      return 0;
    }

    @Override
    public long flushRows(long maxKeptBytes) {
      isFlushed |= byteCount > maxKeptBytes;
      return isFlushed ? 0 : byteCount;
    }
  }

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  @Test
  void reservesForWholeInputThatCanJoinGroup() {
    memory.setRowHolder(new FakeRowHolder());

    memory.expectInput(3 * MIB);

    assertThat(budget.getUsedAmount()).isGreaterThan(LoadMemory.estimateGroupedBytes(3 * MIB));
  }

  @ParameterizedTest
  @CsvSource({"0, 400000, false", "0, 2000000, true", "40, 400000, true", "40, 60000, false"})
  void idleLoadKeepsFewerRowsWhileMemoryIsShort(long usedMib, long rowBytes, boolean isFlushed) {
    FakeRowHolder rows = new FakeRowHolder();
    rows.byteCount = rowBytes;
    memory.setRowHolder(rows);
    memory.setBufferBytes(rowBytes);
    budget.reserve(usedMib * MIB);

    memory.stopExpectingInput();

    assertThat(budget.getUsedAmount() - usedMib * MIB)
        .isEqualTo(LoadMemory.estimateGroupedBytes(isFlushed ? 0 : rowBytes));
  }

  @ParameterizedTest
  @CsvSource({"3000000, true", "500000000, false", Long.MAX_VALUE + ", true"})
  void buffersForGroupUnlessInputIsKnownToBeTooLarge(long inputBytes, boolean isBuffered) {
    memory.setRowHolder(new FakeRowHolder());
    memory.expectInput(inputBytes);

    memory.setBufferBytes(2 * MIB);
    var _ = memory.tryGrowChunk();

    assertThat(memory.isChunkFull()).isEqualTo(!isBuffered);
  }

  @Test
  void twoPhaseLoadWaitsUntilMemoryIsReleased() {
    LoadMemory twoPhase = pool.createMemory(1, "loader", 10, /* twoPhase= */ true);
    budget.reserve(80 * MIB);
    CompletableFuture<Void> admitted =
        CompletableFuture.runAsync(() -> twoPhase.expectInput(Long.MAX_VALUE));
    while (!pool.getQueue().hasWaiters() && !admitted.isDone()) {
      Thread.onSpinWait();
    }
    assertThatThrownBy(() -> memory.expectInput(Long.MAX_VALUE))
        .hasMessageContaining("resource=loads, reason=queue_timeout");
    assertThat(admitted).isNotDone();

    budget.release(80 * MIB);

    assertThat(admitted).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void resumedLoadGetsWholeChunkFromMemoryThatNewLoadsMustLeaveFree() {
    memory.stopExpectingInput();
    budget.reserve(75 * MIB);

    memory.addText(1_000);

    assertThat(budget.getUsedAmount()).isBetween(78 * MIB, 79 * MIB);
  }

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
                LoadMemory load = pool.createMemory(tableId, user, 10, /* twoPhase= */ false);
                try {
                  load.addDecoder(byteCount - LoadMemory.FIXED_BYTES);
                } catch (YardmasterException e) {
                  load.release();
                  throw e;
                }
                loads.add(load);
              }
            })
        .hasMessageContaining("max_load_memory");
    return loads;
  }
}
