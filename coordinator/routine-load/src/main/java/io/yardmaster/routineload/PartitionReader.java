package io.yardmaster.routineload;

import io.yardmaster.routineload.RecordBatch.FetchedRecord;
import io.yardmaster.routineload.RecordBatch.Range;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads some partitions of a job from given offsets, until its first failure. It buffers their
 * records and cuts them into batches. A partition is in one batch at a time, which keeps its order.
 * Thread-safe.
 */
final class PartitionReader {
  /** With this much, a batch starts beside the running ones, and takes no further partitions. */
  private static final long PARALLEL_BATCH_BYTES = 512 << 10;

  /** Of one partition's waiting records, and so of a batch. */
  private static final long MAX_BUFFER_BYTES = 8 << 20;

  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final byte[] NO_BYTES = {};

  private static final class Buffer {
    final int partition;
    final Deque<FetchedRecord> records = new ArrayDeque<>();
    long startOffset;
    long endOffset;
    int endEpoch = RecordBatch.NO_EPOCH;
    long byteCount;
    @Nullable Range loadingRange;

    Buffer(int partition, long offset) {
      this.partition = partition;
      startOffset = offset;
      endOffset = offset;
    }

    boolean isReady() {
      return loadingRange == null && endOffset > startOffset;
    }
  }

  private final String topic;
  private final Map<TopicPartition, OffsetAndMetadata> startOffsets;
  private final JobProperties properties;
  private final FetchMemory memory;
  private final BatchPacer pacer;
  private final Consumer<RecordBatch> loader;

  /** The buffer that has waited longest for a batch is the first. */
  private final SequencedMap<Integer, Buffer> buffers = new LinkedHashMap<>();

  private long retainedBytes;
  private int runningBatchCount;
  private long lastBatchNanos = System.nanoTime();
  private boolean hasLoaded;
  private boolean needsExclusiveFetcher;

  /** It becomes {@link #failure} once the records before it are loaded. */
  private @Nullable PauseRequest deferredFailure;

  private @Nullable Throwable failure;

  /** {@code loader} blocks until a batch has committed, or throws. */
  PartitionReader(
      String topic,
      Map<Integer, OffsetAndMetadata> offsets,
      JobProperties properties,
      FetchMemory memory,
      BatchPacer pacer,
      Consumer<RecordBatch> loader) {
    this.topic = topic;
    this.properties = properties;
    this.memory = memory;
    this.pacer = pacer;
    this.loader = loader;
    startOffsets = new HashMap<>();
    offsets.forEach(
        (partition, offset) -> {
          startOffsets.put(new TopicPartition(topic, partition), offset);
          buffers.put(partition, new Buffer(partition, offset.offset()));
        });
  }

  String getTopic() {
    return topic;
  }

  FetchMemory getMemory() {
    return memory;
  }

  Map<TopicPartition, OffsetAndMetadata> getStartOffsets() {
    return startOffsets;
  }

  synchronized boolean isFetching() {
    return failure == null && deferredFailure == null;
  }

  /** Returns whether it has loaded a batch, or has had nothing to load for a while. */
  synchronized boolean hasSucceeded() {
    return hasLoaded
        || (isFetching()
            && runningBatchCount == 0
            && System.nanoTime() - lastBatchNanos > IDLE_NANOS);
  }

  synchronized boolean needsExclusiveFetcher() {
    return needsExclusiveFetcher;
  }

  /** Returns why it has ended, once its last batch has. */
  synchronized Optional<Throwable> findFailure() {
    return Optional.ofNullable(runningBatchCount == 0 ? failure : null);
  }

  synchronized long getFetchedOffset(int partition) {
    return getBuffer(partition).endOffset;
  }

  synchronized Optional<FetchedRecord> findOldestRecord(int partition) {
    Buffer buffer = getBuffer(partition);
    Range range = buffer.loadingRange;
    return Optional.ofNullable(
        range == null || range.records().isEmpty()
            ? buffer.records.peekFirst()
            : range.records().getFirst());
  }

  synchronized void collectFullPartitions(Set<TopicPartition> partitions) {
    boolean hasRoom = memory.hasRoom();
    boolean isJobFull = retainedBytes >= memory.getMaxJobBytes();
    for (Buffer buffer : buffers.values()) {
      if (!hasRoom || buffer.byteCount >= (isJobFull ? 1 : MAX_BUFFER_BYTES)) {
        partitions.add(new TopicPartition(topic, buffer.partition));
      }
    }
  }

  synchronized void addRecords(
      int partition, List<ConsumerRecord<Boolean, byte[]>> records, OffsetAndMetadata next) {
    if (failure != null) {
      return;
    }
    Buffer buffer = getBuffer(partition);
    long byteCount = 0;
    for (ConsumerRecord<Boolean, byte[]> record : records) {
      FetchedRecord fetched =
          new FetchedRecord(
              partition,
              record.offset(),
              record.leaderEpoch().orElse(RecordBatch.NO_EPOCH),
              record.timestamp(),
              Objects.requireNonNullElse(record.value(), NO_BYTES));
      buffer.records.add(fetched);
      byteCount += fetched.getRetainedBytes();
    }
    if (next.offset() > buffer.endOffset) {
      buffer.endOffset = next.offset();
      buffer.endEpoch = next.leaderEpoch().orElse(RecordBatch.NO_EPOCH);
    }
    buffer.byteCount += byteCount;
    addRetainedBytes(byteCount);
  }

  /** {@code truncation} is the offset from which Kafka has lost records, if it reports one. */
  synchronized void reportMissingOffset(
      int partition, long offset, @Nullable OffsetAndMetadata truncation) {
    String cause =
        truncation == null
            ? "has no offset %d: Kafka has deleted or truncated its records, or the topic was recreated"
                .formatted(offset)
            : "was truncated to offset %d, after the job had read up to %d, so the offsets in between may have new records"
                .formatted(truncation.offset(), offset);
    deferredFailure =
        new PauseRequest(
            "Partition %d of topic '%s' %s. Choose where to continue with kafka_partitions and kafka_offsets in ALTER ROUTINE LOAD"
                .formatted(partition, topic, cause),
            Map.of(partition, offset));
    startBatches();
  }

  synchronized void failFetch(Throwable cause, boolean mayHaveOtherTopicAsCause) {
    needsExclusiveFetcher = mayHaveOtherTopicAsCause;
    close(cause);
  }

  /** Drops the buffered records. Running batches go on, and replay decides whether they commit. */
  synchronized void close(Throwable cause) {
    if (failure == null || (cause instanceof PauseRequest && !(failure instanceof PauseRequest))) {
      failure = cause;
    }
    for (Buffer buffer : buffers.values()) {
      addRetainedBytes(-buffer.byteCount);
      buffer.byteCount = 0;
      buffer.records.clear();
    }
  }

  synchronized void startBatches() {
    while (failure == null) {
      List<Buffer> ready = buffers.values().stream().filter(Buffer::isReady).toList();
      if (ready.isEmpty()) {
        failure = runningBatchCount == 0 ? deferredFailure : null;
        return;
      }
      long readyBytes = ready.stream().mapToLong(buffer -> buffer.byteCount).sum();
      boolean isDue =
          System.nanoTime() - lastBatchNanos >= pacer.getIntervalNanos()
              || deferredFailure != null
              || !memory.hasRoom();
      if (readyBytes < PARALLEL_BATCH_BYTES && !(isDue && runningBatchCount < 2)) {
        return;
      }
      startBatch(ready);
    }
  }

  private void startBatch(List<Buffer> ready) {
    long maxBytes = Math.min(MAX_BUFFER_BYTES, properties.maxBatchBytes());
    List<Range> ranges = new ArrayList<>();
    long byteCount = 0;
    long recordCount = 0;
    for (Buffer buffer : ready) {
      if (byteCount >= Math.min(PARALLEL_BATCH_BYTES, maxBytes)
          || recordCount >= properties.maxBatchRowCount()) {
        break;
      }
      List<FetchedRecord> records = new ArrayList<>();
      while (!buffer.records.isEmpty()
          && byteCount < maxBytes
          && recordCount < properties.maxBatchRowCount()) {
        FetchedRecord record = buffer.records.remove();
        records.add(record);
        recordCount++;
        byteCount += record.getRetainedBytes();
        buffer.byteCount -= record.getRetainedBytes();
      }
      FetchedRecord next = buffer.records.peekFirst();
      long endOffset = next == null ? buffer.endOffset : next.offset();
      int endEpoch = next == null ? buffer.endEpoch : next.epoch();
      Range range = new Range(buffer.partition, buffer.startOffset, endOffset, endEpoch, records);
      ranges.add(range);
      buffer.loadingRange = range;
      buffer.startOffset = endOffset;
      buffers.putLast(buffer.partition, buffer);
    }
    runningBatchCount++;
    pacer.recordBatch(this);
    lastBatchNanos = System.nanoTime();
    long batchBytes = byteCount;
    Thread.ofVirtual()
        .name("routine-load")
        .start(() -> runBatch(new RecordBatch(ranges), batchBytes));
  }

  private void runBatch(RecordBatch batch, long byteCount) {
    try {
      loader.accept(batch);
    } catch (RuntimeException | Error e) {
      close(e);
    }
    finishBatch(batch, byteCount);
  }

  private synchronized void finishBatch(RecordBatch batch, long byteCount) {
    runningBatchCount--;
    hasLoaded |= failure == null;
    addRetainedBytes(-byteCount);
    batch.ranges().forEach(range -> getBuffer(range.partition()).loadingRange = null);
    startBatches();
  }

  private void addRetainedBytes(long byteCount) {
    retainedBytes += byteCount;
    memory.addBytes(byteCount);
  }

  private Buffer getBuffer(int partition) {
    return Objects.requireNonNull(buffers.get(partition));
  }
}
