package io.yardmaster.ingest.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Status;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionPacerTest {
  private final PartitionPacer pacer = new PartitionPacer(0);

  @Test
  void ignoresRowsetsThatCloneAdded() {
    recordVersion(10);

    recordVersion(900);

    assertThat(pacer.getIntervalSeconds()).isZero();
  }

  @Test
  void delaysVersionsWhoseRowsetsAccumulate() {
    IntStream.rangeClosed(1, 200).forEach(this::recordVersion);

    assertThat(pacer.getIntervalSeconds()).isGreaterThan(1);
  }

  private void recordVersion(int rowsetCount) {
    pacer.recordReply(
        1, ReplicaResult.newBuilder().setStatus(Status.OK).setRowsetCount(rowsetCount).build(), 0);
    pacer.recordVersion(0);
  }
}
