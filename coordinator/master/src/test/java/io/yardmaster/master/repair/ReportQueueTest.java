package io.yardmaster.master.repair;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportQueueTest {
  private final ReportQueue queue = new ReportQueue(/* maxByteCount= */ 100);

  @Test
  void refusesReportBeyondTheLimitUntilAnotherIsRemoved() {
    assertThat(queue.offerReport(1, createReport(60))).isTrue();
    assertThat(queue.offerReport(2, createReport(40))).isTrue();
    assertThat(queue.offerReport(3, createReport(1))).isFalse();

    assertThat(queue.pollReport()).isEqualTo(Map.entry(1L, createReport(60)));

    assertThat(queue.offerReport(3, createReport(60))).isTrue();
  }

  @Test
  void replacesTheEarlierReportOfANodeEvenIfItAloneExceedsTheLimit() {
    assertThat(queue.offerReport(1, createReport(150))).isTrue();
    assertThat(queue.offerReport(1, createReport(160))).isTrue();

    assertThat(queue.pollReport()).isEqualTo(Map.entry(1L, createReport(160)));
    assertThat(queue.pollReport()).isNull();
  }

  private static ByteString createReport(int byteCount) {
    return ByteString.copyFrom(new byte[byteCount]);
  }
}
