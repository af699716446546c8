package io.yardmaster.routineload;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.LongMath;
import io.yardmaster.common.Futures;
import io.yardmaster.ingest.stream.RecordLoader;
import io.yardmaster.ingest.stream.RowReport;
import io.yardmaster.metadata.Jobs;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.RejectedRecord;
import io.yardmaster.metadata.proto.StreamBatch;
import io.yardmaster.metadata.proto.StreamState;
import io.yardmaster.routineload.RecordBatch.FetchedRecord;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Counts the rows of one batch, and applies the job's error limits to them. */
final class BatchAccount implements RecordLoader.BatchListener {
  /** The error limits apply to a window of this many times {@code max_batch_rows} rows. */
  private static final int WINDOW_BATCH_COUNT = 10;

  /** Otherwise a first row that is rejected would exceed any ratio. */
  private static final int MIN_RATIO_ROW_COUNT = 1_000;

  private static final int MAX_REASON_LENGTH = 300;

  /** Thrown at the first rejected row that the limits do not allow. */
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient FetchedRecord record;

    private LimitExceededException(FetchedRecord record, String message) {
      super(message);
      this.record = record;
    }
  }

  private final List<FetchedRecord> records;
  private final CompletableFuture<?> commitPermit;
  private final StreamBatch.Builder batch;
  private final long previousRejectedCount;
  private final String limitName;
  private final Queue<RejectedRecord> rejectedRecords =
      EvictingQueue.create(Jobs.MAX_REJECTED_RECORD_COUNT);
  private long rejectedCount;

  /**
   * {@code records} are those of {@code source} that the loader gets. They commit only once {@code
   * commitPermit} has succeeded.
   */
  BatchAccount(
      Job job,
      JobProperties properties,
      RecordBatch source,
      List<FetchedRecord> records,
      CompletableFuture<?> commitPermit) {
    this.commitPermit = commitPermit;
    this.records = records;
    StreamState state = job.getStreamState();
    previousRejectedCount = state.getRejectedRowCount();
    long windowRowCount = state.getRowCount() - state.getWindowStartRowCount();
    boolean startsWindow = windowRowCount >= WINDOW_BATCH_COUNT * properties.maxBatchRowCount();
    long ratioRowCount =
        Math.max(MIN_RATIO_ROW_COUNT, records.size() + (startsWindow ? 0 : windowRowCount));
    long ratioLimit =
        properties.maxFilterRatio() < 1
            ? (long) (properties.maxFilterRatio() * ratioRowCount)
            : Long.MAX_VALUE;
    limitName =
        ratioLimit < properties.maxErrorCount()
            ? "max_filter_ratio=" + properties.maxFilterRatio()
            : "max_error_number=" + properties.maxErrorCount();
    batch =
        StreamBatch.newBuilder()
            .setJobId(job.getId())
            .setExpectedStep(job.getStep())
            .setStartsWindow(startsWindow)
            .setMaxRejectedRowCount(
                LongMath.saturatedAdd(
                    startsWindow ? previousRejectedCount : state.getWindowStartRejectedRowCount(),
                    Math.min(ratioLimit, properties.maxErrorCount())));
    for (RecordBatch.Range range : source.ranges()) {
      JobUpdate.OffsetUpdate.Builder update =
          batch
              .addOffsetsBuilder()
              .setSource(Integer.toString(range.partition()))
              .setExpectedOffset(range.startOffset())
              .setOffset(range.endOffset());
      if (range.endEpoch() != RecordBatch.NO_EPOCH) {
        update.setEpoch(range.endEpoch());
      }
    }
  }

  @Override
  public void handleRejection(int recordIndex, String reason) {
    FetchedRecord record = records.get(recordIndex);
    // Control characters in the data must not reach a terminal.
    String text =
        CharMatcher.javaIsoControl()
            .replaceFrom(Ascii.truncate(reason, MAX_REASON_LENGTH, "..."), ' ');
    if (previousRejectedCount + ++rejectedCount > batch.getMaxRejectedRowCount()) {
      throw new LimitExceededException(
          record,
          "Too many rejected rows for %s. Partition %d, offset %d: %s. Correct the job or the table, raise the limit, or skip the record with kafka_offsets in ALTER ROUTINE LOAD"
              .formatted(limitName, record.partition(), record.offset(), text));
    }
    rejectedRecords.add(
        RejectedRecord.newBuilder()
            .setSource(Integer.toString(record.partition()))
            .setOffset(record.offset())
            .setReason(text)
            .build());
  }

  @Override
  public StreamBatch finishBatch(RowReport report) {
    Futures.await(commitPermit);
    return batch
        .setByteCount(records.stream().mapToLong(record -> record.value().length).sum())
        .setRowCount(report.getTotalCount())
        .setRejectedRowCount(rejectedCount)
        .setUnselectedRowCount(report.getUnselectedCount())
        .addAllRejectedRecords(rejectedRecords)
        .build();
  }
}
