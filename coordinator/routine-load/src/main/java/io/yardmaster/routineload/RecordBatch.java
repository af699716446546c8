package io.yardmaster.routineload;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Consecutive records of some partitions, which commit together. */
record RecordBatch(List<Range> ranges) {
  /** Stands for the leader epoch of a record in a format from before Kafka 0.11. */
  static final int NO_EPOCH = -1;

  /** {@code value} is empty for a tombstone. */
  record FetchedRecord(int partition, long offset, int epoch, long timeMillis, byte[] value) {
    private static final long OVERHEAD_BYTES = 128;

    long getRetainedBytes() {
      return OVERHEAD_BYTES + value.length;
    }
  }

  /**
   * The offsets from {@code startOffset} up to {@code endOffset}. Those without a record belong to
   * aborted transactions or to their markers, or were compacted. The log has reached {@code
   * endOffset} in the leader epoch {@code endEpoch}.
   */
  record Range(
      int partition, long startOffset, long endOffset, int endEpoch, List<FetchedRecord> records) {}

  List<FetchedRecord> listRecords() {
    List<FetchedRecord> records = new ArrayList<>();
    ranges.forEach(range -> records.addAll(range.records()));
    return records;
  }

  /** Returns two batches, the second of which starts with {@code record}. */
  List<RecordBatch> splitAt(FetchedRecord record) {
    int index = Iterables.indexOf(ranges, range -> range.partition() == record.partition());
    Range range = ranges.get(index);
    List<FetchedRecord> records = range.records();
    int recordIndex = Iterables.indexOf(records, other -> other.offset() == record.offset());
    List<Range> first = new ArrayList<>(ranges.subList(0, index));
    if (record.offset() > range.startOffset()) {
      first.add(
          new Range(
              range.partition(),
              range.startOffset(),
              record.offset(),
              record.epoch(),
              records.subList(0, recordIndex)));
    }
    List<Range> second = new ArrayList<>(ranges.subList(index, ranges.size()));
    second.set(
        0,
        new Range(
            range.partition(),
            record.offset(),
            range.endOffset(),
            range.endEpoch(),
            records.subList(recordIndex, records.size())));
    return List.of(new RecordBatch(first), new RecordBatch(second));
  }

  Map<Integer, Long> getStartOffsets() {
    return ranges.stream().collect(Collectors.toMap(Range::partition, Range::startOffset));
  }
}
