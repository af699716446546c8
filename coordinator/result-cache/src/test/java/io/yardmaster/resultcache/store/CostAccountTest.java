package io.yardmaster.resultcache.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostAccountTest {

  private static final long MILLISECOND = 1_000_000;

  private final CostAccount account = new CostAccount();

  @ParameterizedTest
  @CsvSource({"400, 5, 0", "1500, 200, 2", "20000, 200, 25"})
  void defersABuildUntilItsMissesHaveCostAQuarterOfIt(
      long buildMillis, long scanMillis, int expectedMissCount) {
    account.deferBuild(0, buildMillis * MILLISECOND);

    assertThat(missUntilAffordable(scanMillis)).isEqualTo(expectedMissCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 200, 0", "250, 200, 0", "1000, 200, 4", "20000, 200, 99"})
  void scansBesideABuildUntilTheScansHaveCostAsMuch(
      long buildMillis, long scanMillis, int expectedScanCount) {
    account.deferBuild(0, buildMillis * MILLISECOND);
    account.beginBuild();

    int scanCount = 0;
    while (!account.shouldAwaitBuild(scanMillis * MILLISECOND)) {
      scanCount++;
    }

    assertThat(scanCount).isEqualTo(expectedScanCount);
  }

  /** Runs an hour of a panel whose scan costs 200 ms, with an audit each second. */
  @ParameterizedTest
  @CsvSource({
    // Maintenance is cheap, so only the first run scans.
    "1000, 1, 5, 3600, 0.05",
    "1000, 1, 300, 3600, 2.2",
    "1000, 100, 1, 3600, 0.55",
    // Maintenance costs more than the scans.
    "1000, 2000, 1, 3600, 1.15",
    "1000, 2000, 30, 3600, 1.5",
    // Each entry meets a gap before its second use.
    "1000, 0, 1, 1, 1.15",
    "20000, 0, 1, 1, 1.6",
  })
  void costsLittleMoreThanScansAtWorst(
      long buildMillis,
      long maintenanceMillisPerSecond,
      int secondsPerQuery,
      int secondsPerGap,
      double maxCostPerScanCost) {
    long scanNanos = 200 * MILLISECOND;
    long totalNanos = 0;
    boolean isBuilt = false;
    account.deferBuild(0, buildMillis * MILLISECOND);
    for (int second = 1; second <= 3600; second++) {
      if (second % secondsPerQuery == 0 && isBuilt) {
        account.recordSaving(scanNanos);
      } else if (second % secondsPerQuery == 0) {
        account.recordMiss(scanNanos);
        totalNanos += scanNanos;
        if (account.canAffordBuild()) {
          account.beginBuild();
          account.finishBuild(buildMillis * MILLISECOND);
          totalNanos += buildMillis * MILLISECOND;
          isBuilt = true;
        }
      }
      if (isBuilt) {
        account.recordMaintenance(maintenanceMillisPerSecond * MILLISECOND);
        totalNanos += maintenanceMillisPerSecond * MILLISECOND;
        if (!account.auditMaintenance() || second % secondsPerGap == 0) {
          account.settleStates();
          isBuilt = false;
        }
      }
    }

    assertThat((double) totalNanos / (3600 / secondsPerQuery * scanNanos))
        .isLessThan(maxCostPerScanCost);
  }

  @Test
  void keepsAnEntryWhoseWaitingQueriesWillPayForItsMaintenance() {
    CostAccount lagging = new CostAccount();
    lagging.finishBuild(100 * MILLISECOND);
    lagging.recordMaintenance(2_000 * MILLISECOND);

    lagging.beginWait(1_000 * MILLISECOND);
    assertThat(lagging.auditMaintenance()).isTrue();

    lagging.endWait(1_000 * MILLISECOND);
    assertThat(lagging.auditMaintenance()).isFalse();
  }

  @Test
  void rebuildsAtOnceAfterAGapIfTheEntryHasPaidForItself() {
    account.beginBuild();
    account.finishBuild(3_000 * MILLISECOND);
    account.recordSaving(5_000 * MILLISECOND);

    account.settleStates();

    assertThat(account.canAffordBuild()).isTrue();
  }

  @Test
  void letsNoQueryWaitAfterAGapHasFailedTheWaitingOnes() {
    account.beginBuild();
    account.finishBuild(1_000 * MILLISECOND);
    account.recordSaving(1_000 * MILLISECOND);
    account.beginWait(10_000 * MILLISECOND);

    account.settleStates();

    assertThat(account.shouldAwaitBuild(1_000 * MILLISECOND)).isFalse();
  }

  @Test
  void waitsForMoreMissesAfterEachFailedBuild() {
    List<Integer> missCounts = new ArrayList<>();
    for (int attempt = 0; attempt < 4; attempt++) {
      account.failBuild(2_000 * MILLISECOND);
      missCounts.add(missUntilAffordable(250));
    }

    assertThat(missCounts).containsExactly(14, 32, 128, 128);
  }

  private int missUntilAffordable(long scanMillis) {
    int missCount = 0;
    for (; !account.canAffordBuild(); missCount++) {
      account.recordMiss(scanMillis * MILLISECOND);
    }
    return missCount;
  }
}
