package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.RejectedException.Reason;
import io.yardmaster.common.Settings;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryTreeTest {
  private static final long HEAP_BYTES = 100_000;

  private final Admission admission = createAdmission(Settings.DEFAULTS);
  private final Budget loads = admission.getMemory(MemoryShare.LOADS);

  @Test
  void keepsAQuarterOfTheHeapFromRequestsWhateverTheSettings() {
    Admission oversized =
        createAdmission(
            Settings.DEFAULTS
                .with(AdmissionSettings.QUERY_MEMORY_PERCENT, "100")
                .with(AdmissionSettings.MAX_LOAD_MEMORY, "1GiB"));

    listBranches(oversized).forEach(MemoryTreeTest::fillBudget);

    assertThat(listBranches(oversized).stream().mapToLong(Budget::getUsedAmount).sum())
        .isEqualTo(75_000);
    assertThat(oversized.getSystemMemoryBytes()).isEqualTo(25_000);
  }

  @Test
  void guaranteesATenthOfTheHeapToLoads() {
    listBranches(admission).stream()
        .filter(budget -> !budget.equals(loads))
        .forEach(MemoryTreeTest::fillBudget);

    loads.reserve(HEAP_BYTES / 10);

    assertThatThrownBy(() -> loads.reserve(1))
        .hasFieldOrPropertyWithValue("reason", Reason.HEAP_EXHAUSTED);
  }

  @Test
  void keepsAQuarterOfTheParseTreeMemoryForQueries() {
    fillBudget(admission.getMemory(MemoryShare.RETAINED_PARSE_TREES));

    Budget trees = admission.getMemory(MemoryShare.PARSE_TREES);
    assertThat(trees.getFreeAmount()).isEqualTo(trees.getLimit() / 4);
  }

  @Test
  void rejectsTheLargestOwnerFirst() {
    FairShare<String> users = new FairShare<>("user", 1);
    Reservation busy = new Reservation(loads, users.getOwner("busy"));
    busy.growTo(13_000);

    assertThatThrownBy(() -> busy.growTo(13_001))
        .hasFieldOrPropertyWithValue("reason", Reason.FAIR_SHARE)
        .hasMessageContaining("user=busy");
    new Reservation(loads, users.getOwner("quiet")).growTo(10_000);
    busy.release();
    assertThat(loads.getUsedAmount()).isEqualTo(10_000);
  }

  @Test
  void losesNoSharedMemoryToConcurrentReservations() {
    List<Budget> budgets = listBranches(admission);
    List<Long> expectedFreeBytes = budgets.stream().map(Budget::getFreeAmount).toList();

    IntStream.range(0, 200_000)
        .parallel()
        .forEach(
            seed -> {
              SplittableRandom random = new SplittableRandom(seed);
              Budget budget = budgets.get(random.nextInt(2));
              long byteCount = random.nextLong(HEAP_BYTES / 5);
              if (budget.tryReserve(byteCount)) {
                budget.release(byteCount);
              }
            });

    assertThat(budgets).map(Budget::getFreeAmount).isEqualTo(expectedFreeBytes);
    budgets.forEach(MemoryTreeTest::fillBudget);
    assertThat(budgets.stream().mapToLong(Budget::getUsedAmount).sum()).isEqualTo(75_000);
  }

  @Test
  @ExpectedToFail(
      value = "cursor-memory: many leaking connections use up their user's share",
      withExceptions = RejectedException.class)
  void leavesSessionMemoryBesideManyLeakingConnections() {
    for (int connectionId = 1; connectionId <= 100; connectionId++) {
      Reservation cursors = admission.createPreparedStatementReservation("analyst", connectionId);
      assertThatThrownBy(() -> LongStream.range(1, HEAP_BYTES).forEach(cursors::growTo))
          .isInstanceOf(RejectedException.class);
    }

    admission.createPreparedStatementReservation("analyst", 101).growTo(10);
  }

  private static void fillBudget(Budget budget) {
    budget.reserve(budget.getFreeAmount());
    assertThat(budget.tryReserve(1)).isFalse();
  }

  /** Leaves out the shares that are parts of others, or outside the heap. */
  private static List<Budget> listBranches(Admission admission) {
    return EnumSet.complementOf(
            EnumSet.of(
                MemoryShare.UNREAD_RESULTS,
                MemoryShare.RETAINED_PARSE_TREES,
                MemoryShare.KEY_INDEX))
        .stream()
        .map(admission::getMemory)
        .toList();
  }

  private static Admission createAdmission(Settings settings) {
    return new Admission(settings, new SimpleMeterRegistry(), new ManualClock(), HEAP_BYTES);
  }
}
