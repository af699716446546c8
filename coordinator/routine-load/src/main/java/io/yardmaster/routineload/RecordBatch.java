package io.yardmaster.routineload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Consecutive records of some partitions, which commit together. */
record RecordBatch(List<Range> ranges) {
  /** {@code value} is empty for a tombstone. */
  record FetchedRecord(int partition, long offset, long timeMillis, byte[] value) {
    private static final long OVERHEAD_BYTES = 128;

    long getRetainedBytes() {
      return OVERHEAD_BYTES + value.length;
    }
  }

  /**
   * The offsets from {@code startOffset} up to {@code endOffset}. Those without a record belong to
   * aborted transactions or to their markers, or were compacted.
   */
  record Range(int partition, long startOffset, long endOffset, List<FetchedRecord> records) {}

  List<FetchedRecord> listRecords() {
    List<FetchedRecord> records = new ArrayList<>();
    ranges.forEach(range -> records.addAll(range.records()));
    return records;
  }

  /** Returns the batch of the records that precede {@code record}. */
  RecordBatch truncateAt(FetchedRecord record) {
    List<Range> kept = new ArrayList<>();
    for (Range range : ranges) {
      if (range.partition() == record.partition()) {
        if (record.offset() > range.startOffset()) {
          kept.add(
              new Range(
                  range.partition(),
                  range.startOffset(),
                  record.offset(),
                  range.records().stream()
                      .takeWhile(other -> other.offset() < record.offset())
                      .toList()));
        }
        break;
      }
      kept.add(range);
    }
    return new RecordBatch(kept);
  }

  Map<Integer, Long> getStartOffsets() {
    return ranges.stream().collect(Collectors.toMap(Range::partition, Range::startOffset));
  }

  String describeOffsets() {
    return ranges.stream()
        .map(
            range ->
                "partition %d, offsets %d to %d"
                    .formatted(range.partition(), range.startOffset(), range.endOffset() - 1))
        .collect(Collectors.joining("; "));
  }
}
