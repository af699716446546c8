package io.yardmaster.routineload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.routineload.RecordBatch.FetchedRecord;
import io.yardmaster.routineload.RecordBatch.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordBatchTest {
  @Test
  void splitKeepsOffsetsWithoutRecordsAndLeavesNoEmptyRange() {
    FetchedRecord first = new FetchedRecord(0, 5, 0, new byte[1]);
    FetchedRecord second = new FetchedRecord(1, 12, 0, new byte[1]);
    Range firstRange = new Range(0, 5, 8, List.of(first));
    RecordBatch batch = new RecordBatch(List.of(firstRange, new Range(1, 10, 14, List.of(second))));

    assertThat(batch.splitAt(first)).containsExactly(new RecordBatch(List.of()), batch);
    assertThat(batch.splitAt(second))
        .containsExactly(
            new RecordBatch(List.of(firstRange, new Range(1, 10, 12, List.of()))),
            new RecordBatch(List.of(new Range(1, 12, 14, List.of(second)))));
  }
}
