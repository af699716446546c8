package io.yardmaster.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdRangesTest {
  @ParameterizedTest
  @EnumSource(IdRanges.class)
  void givesEachRecoveryItsOwnRangeWhateverIdsItKnows(IdRanges ids) {
    List<Long> ranges = new ArrayList<>();
    long epoch = 7;
    for (int recovery = 0; recovery < 100; recovery++) {
      epoch =
          recovery % 3 == 0
              ? Epochs.getNextFenceEpoch(epoch)
              : Epochs.getForcedRecoveryTerm(epoch, Instant.parse("2100-01-01T00:00:00Z"));
      long knownId = 5 + recovery % 7 * ids.getRangeSize();

      long firstId = ids.getFirstId(epoch, knownId);

      assertThat(firstId).isBetween(knownId + ids.getRangeSize(), 1L << 53);
      assertThat(ids.advanceToRange(epoch + 1, firstId + 1)).isEqualTo(firstId + 1);
      ranges.add(firstId / ids.getRangeSize());
    }
    assertThat(ranges).doesNotHaveDuplicates();
  }

  @Test
  @ExpectedToFail(
      value = "OPERATOR-10, RUNBOOK-13: ids repeat after 128 recoveries from one manifest",
      withExceptions = AssertionError.class)
  void allocatesOtherIdsAfter128Recoveries() {
    long firstEpoch = Epochs.getNextFenceEpoch(0);
    long epoch = firstEpoch;
    for (int index = 0; index < 128; index++) {
      epoch = Epochs.getNextFenceEpoch(epoch);
    }

    assertThat(IdRanges.TRANSACTION.getFirstId(epoch, 1))
        .isNotEqualTo(IdRanges.TRANSACTION.getFirstId(firstEpoch, 1));
  }
}
