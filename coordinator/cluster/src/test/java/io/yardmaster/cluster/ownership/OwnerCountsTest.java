package io.yardmaster.cluster.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OwnerCountsTest {
  private static final long MIB = 1 << 20;
  private static final long MAX_GROUP_BYTES = 64 * MIB;

  private OwnerCounts counts = new OwnerCounts(/* coreCount= */ 32);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"10, 3, 1", "50, 3, 1", "80, 3, 2", "20, 12, 2", "100, 12, 7"})
  void addsOwnersWithByteRateOfAllCoordinators(
      int mibPerSecond, int coordinatorCount, int expectedCount) {
    assertThat(sendLoads(1, mibPerSecond, coordinatorCount)).isEqualTo(expectedCount);
  }

  @Test
  void addsOwnersSoonerOnSmallMachines() {
    counts = new OwnerCounts(/* coreCount= */ 8);

    assertThat(sendLoads(1, 40, 3)).isEqualTo(3);
  }

  @Test
  void keepsOneOwnerForOtherTablesAndReturnsToOne() {
    assertThat(sendLoads(1, 500, 3)).isGreaterThan(1);

    assertThat(counts.recordLoad(2, MIB, MAX_GROUP_BYTES, 3, nowNanos)).isEqualTo(1);
    assertThat(sendLoads(1, 1, 3)).isEqualTo(1);
  }

  /** Sends loads of 1 MiB for 20 s, and returns the last owner count. */
  private int sendLoads(long tableId, int mibPerSecond, int coordinatorCount) {
    int ownerCount = 0;
    for (int load = 0; load < 20 * mibPerSecond; load++) {
      nowNanos += 1_000_000_000L / mibPerSecond;
      ownerCount = counts.recordLoad(tableId, MIB, MAX_GROUP_BYTES, coordinatorCount, nowNanos);
    }
    return ownerCount;
  }
}
