package io.yardmaster.routineload;

import static org.assertj.core.api.Assertions.assertThat;

import io.yardmaster.routineload.RecordBatch.FetchedRecord;
import io.yardmaster.routineload.RecordBatch.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordBatchTest {
  @Test
  void splitKeepsOffsetsWithoutRecordsAndLeavesNoEmptyRange() {
    FetchedRecord first = new FetchedRecord(0, 5, 1, 0, new byte[1]);
    FetchedRecord second = new FetchedRecord(1, 12, 2, 0, new byte[1]);
    Range firstRange = new Range(0, 5, 8, 1, List.of(first));
    RecordBatch batch =
        new RecordBatch(List.of(firstRange, new Range(1, 10, 14, 3, List.of(second))));

    assertThat(batch.splitAt(first)).containsExactly(new RecordBatch(List.of()), batch);
    assertThat(batch.splitAt(second))
        .containsExactly(
            new RecordBatch(List.of(firstRange, new Range(1, 10, 12, 2, List.of()))),
            new RecordBatch(List.of(new Range(1, 12, 14, 3, List.of(second)))));
  }
}
