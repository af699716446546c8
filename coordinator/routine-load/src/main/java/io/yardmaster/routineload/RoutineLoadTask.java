package io.yardmaster.routineload;

import com.google.common.collect.Maps;
import io.yardmaster.common.Backoff;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.routineload.proto.JobDefinition;
import io.yardmaster.routineload.proto.TaskStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's share of one step of a job. While the job runs, it keeps a {@link
 * PartitionReader} going from the journal's offsets. It also measures the lag of a paused job.
 * Thread-safe, and never blocks.
 */
final class RoutineLoadTask {
  private static final Logger logger = LoggerFactory.getLogger(RoutineLoadTask.class);
  private static final Backoff BACKOFF =
      new Backoff(Duration.ofMillis(100), 2, Duration.ofSeconds(5));

  /** A broker may not know a new topic yet. */
  private static final int MAX_MISSING_TOPIC_COUNT = 3;

  /** The first record at or after {@code offset} existed at {@code timeMillis}. */
  private record PendingRecord(long offset, long timeMillis) {}

  private final RoutineLoadContext context;
  private final Job job;
  private final JobDefinition definition;
  private final List<Integer> partitions;
  private final Map<Integer, Long> endOffsets = new HashMap<>();
  private final Map<Integer, PendingRecord> pendingRecords = new HashMap<>();
  private KafkaConnections.@Nullable Lease lease;
  private @Nullable PartitionReader reader;
  private boolean needsExclusiveFetcher;
  private int failureCount;
  private long retryNanos = System.nanoTime();
  private int missingTopicCount;
  private String loadError = "";
  private String brokerError = "";
  private boolean isClosed;

  RoutineLoadTask(
      RoutineLoadContext context, Job job, JobDefinition definition, List<Integer> partitions) {
    this.context = context;
    this.job = job;
    this.definition = definition;
    this.partitions = partitions;
  }

  long getStep() {
    return job.getStep();
  }

  JobDefinition getDefinition() {
    return definition;
  }

  List<Integer> getPartitions() {
    return partitions;
  }

  synchronized Optional<KafkaConnection> findConnection() {
    return Optional.ofNullable(lease).map(KafkaConnections.Lease::connection);
  }

  /** Closes {@code previous}, a task of the same job, and keeps what that knew of the lag. */
  synchronized void replaceTask(RoutineLoadTask previous) {
    if (previous.definition.getTopicId().equals(definition.getTopicId())) {
      synchronized (previous) {
        endOffsets.putAll(previous.endOffsets);
        pendingRecords.putAll(previous.pendingRecords);
      }
    }
    previous.close();
  }

  /** Starts a reader if none runs. {@code current} is the job in {@code image}, at this step. */
  synchronized void updateReader(MetadataImage image, Job current) {
    PartitionReader running = reader;
    if (running != null && running.hasSucceeded()) {
      failureCount = 0;
      loadError = "";
    }
    Throwable failure = running == null ? null : running.findFailure().orElse(null);
    if (running != null && failure != null) {
      reader = null;
      needsExclusiveFetcher |= running.needsExclusiveFetcher();
      handleFailure(failure);
    }
    if (System.nanoTime() - retryNanos < 0) {
      return;
    }
    try {
      if (lease == null) {
        lease = context.connections().acquireConnection(definition);
      }
      if (job.getState() != Job.State.RUNNING) {
        return;
      }
      if (image.catalog().findTable(job.getTableId()).isEmpty()) {
        handleFailure(new PauseRequest("The table was dropped", Map.of()));
      } else if (reader == null) {
        reader = startReader(current, lease);
      }
    } catch (YardmasterException e) {
      handleFailure(new PauseRequest(String.valueOf(e.getMessage()), Map.of()));
    }
  }

  /** Pauses the job if {@code topic} is not its own, and adds the topic's new partitions. */
  synchronized void checkTopic(Optional<KafkaConnection.Topic> topic) {
    missingTopicCount = topic.isEmpty() ? missingTopicCount + 1 : 0;
    if (isClosed || job.getState() != Job.State.RUNNING) {
      return;
    }
    if (topic.isEmpty()
        ? missingTopicCount >= MAX_MISSING_TOPIC_COUNT
        : !topic.get().id().equals(definition.getTopicId())) {
      handleFailure(
          new PauseRequest(
              "Topic '%s' was %s, so the job's offsets no longer apply. Set new ones with property.kafka_default_offsets in ALTER ROUTINE LOAD"
                  .formatted(definition.getTopic(), topic.isEmpty() ? "deleted" : "recreated"),
              Map.of()));
    } else if (topic.isPresent() && !definition.getHasFixedPartitions() && partitions.contains(0)) {
      addPartitions(topic.get().partitionCount());
    }
  }

  synchronized void setEndOffset(int partition, long offset) {
    endOffsets.put(partition, offset);
  }

  synchronized void setBrokerError(String error) {
    brokerError = error;
  }

  /** {@code current} has the offsets that have committed. */
  synchronized TaskStatus.Builder measureLag(Job current, long nowMillis) {
    TaskStatus.Builder status =
        TaskStatus.newBuilder()
            .setJobId(job.getId())
            .addAllPartitions(partitions)
            .setError(brokerError.isEmpty() ? loadError : brokerError);
    for (int partition : partitions) {
      Long endOffset = endOffsets.get(partition);
      if (endOffset == null) {
        continue;
      }
      long offset = current.getSourceOffsetsOrDefault(Integer.toString(partition), 0);
      long lag =
          Math.max(endOffset, reader == null ? 0 : reader.getFetchedOffset(partition)) - offset;
      status.putLagByPartition(partition, Math.max(0, lag));
      if (lag > 0) {
        long ageMillis = nowMillis - findPendingRecord(partition, offset, nowMillis).timeMillis();
        status.setLagMillis(Math.max(status.getLagMillis(), ageMillis));
      }
    }
    return status;
  }

  synchronized void close() {
    isClosed = true;
    if (reader != null) {
      reader.close(new YardmasterException(ErrorCode.CANCELLED, "The job has changed"));
    }
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  /** Without a fetched record, the age counts from when the lag was first seen. */
  private PendingRecord findPendingRecord(int partition, long offset, long nowMillis) {
    long timeMillis =
        Optional.ofNullable(reader)
            .flatMap(running -> running.findOldestRecord(partition))
            .map(RecordBatch.FetchedRecord::timeMillis)
            .filter(millis -> millis > 0)
            .orElse(nowMillis);
    return pendingRecords.merge(
        partition,
        new PendingRecord(offset, timeMillis),
        (earlier, later) ->
            earlier.offset() == offset && earlier.timeMillis() < timeMillis ? earlier : later);
  }

  private PartitionReader startReader(Job current, KafkaConnections.Lease kafka) {
    PartitionReader started =
        new PartitionReader(
            definition.getTopic(),
            Maps.toMap(partitions, number -> getPosition(current, number.toString())),
            JobProperties.decode(definition.getPropertiesMap()),
            context.memory(),
            context.pacer(),
            new BatchLoader(context, job, definition, kafka.connection())::loadBatch);
    kafka.connection().startReader(started, kafka.settings(), needsExclusiveFetcher);
    return started;
  }

  /** With the epoch, the consumer detects a log that was truncated and has grown again. */
  private static OffsetAndMetadata getPosition(Job current, String source) {
    return new OffsetAndMetadata(
        current.getSourceOffsetsOrThrow(source),
        Optional.ofNullable(current.getStreamState().getSourceEpochsMap().get(source)),
        /* metadata= */ "");
  }

  private void handleFailure(Throwable failure) {
    retryNanos = System.nanoTime() + BACKOFF.getDelay(failureCount++).toNanos();
    if (failure instanceof PauseRequest pause) {
      if (job.getState() == Job.State.RUNNING) {
        executeCommand(pause.createCommand(job));
      }
      return;
    }
    YardmasterException error = YardmasterException.from(failure);
    String message = String.valueOf(error.getMessage());
    if (error.getCode() == ErrorCode.INTERNAL_ERROR) {
      logger.error("A batch of jobId={} failed", job.getId(), failure);
    } else if (failureCount == 1) {
      logger.info("Reading jobId={} again from its offsets: {}", job.getId(), message);
    }
    // Where another coordinator has loaded the records, no further batch need clear the error.
    loadError = error.getCode() == ErrorCode.CONFLICT && failureCount == 1 ? "" : message;
  }

  /** A new partition starts at 0, so that the job pauses if Kafka has already deleted records. */
  private void addPartitions(int partitionCount) {
    if (partitionCount > RoutineLoads.MAX_PARTITION_COUNT) {
      handleFailure(new PauseRequest(RoutineLoads.describeExcess(partitionCount), Map.of()));
      return;
    }
    Job current = context.cluster().metadata().getImage().jobs().getOrDefault(job.getId(), job);
    JobUpdate.Builder update =
        JobUpdate.newBuilder().setJobId(job.getId()).setExpectedStep(job.getStep());
    for (int partition = 0; partition < partitionCount; partition++) {
      if (!current.containsSourceOffsets(Integer.toString(partition))) {
        update.addOffsetsBuilder().setSource(Integer.toString(partition)).setOffset(0);
      }
    }
    if (update.getOffsetsCount() > 0) {
      executeCommand(Command.newBuilder().setUpdateJob(update).build());
    }
  }

  /** A later round repeats a failed command if it is still needed. */
  private void executeCommand(Command command) {
    var _ =
        context
            .cluster()
            .master()
            .execute(command)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    logger.info("Cannot update jobId={}: {}", job.getId(), failure.toString());
                  } else if (command.getUpdateJob().hasState()) {
                    logger.warn("Paused jobId={}; SHOW ROUTINE LOAD has the cause", job.getId());
                  }
                });
  }
}
