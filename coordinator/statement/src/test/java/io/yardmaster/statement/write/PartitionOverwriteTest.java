package io.yardmaster.statement.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import org.junit.jupiter.api.Test;

class PartitionOverwriteTest {
  @Test
  void reportsNoReplacementAfterUnknownOutcomeOfLoad() {
    assertThatThrownBy(
            () ->
                PartitionOverwrite.runLoad(
                    () -> {
                      throw new YardmasterException(ErrorCode.OUTCOME_UNKNOWN, "SHOW TRANSACTION");
                    }))
        .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
        .hasMessageStartingWith("Nothing was replaced")
        .hasMessageNotContaining("SHOW TRANSACTION");
  }
}
