package io.yardmaster.routineload;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.routineload.RecordBatch.FetchedRecord;
import io.yardmaster.routineload.proto.JobDefinition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Loads the batches of one step of a job. Thread-safe. */
final class BatchLoader {
  private final RoutineLoadContext context;
  private final long jobId;
  private final long step;
  private final JobDefinition definition;
  private final JobProperties properties;
  private final Map<String, String> headers;
  private final KafkaConnection connection;

  BatchLoader(
      RoutineLoadContext context, Job job, JobDefinition definition, KafkaConnection connection) {
    this.context = context;
    jobId = job.getId();
    step = job.getStep();
    this.definition = definition;
    this.connection = connection;
    properties = JobProperties.decode(definition.getPropertiesMap());
    headers = JobProperties.createHeaders(definition);
  }

  /**
   * Blocks until the batch has committed. Throws a {@link PauseRequest}, or else an error to retry.
   */
  void loadBatch(RecordBatch batch) {
    // A consumer continues at the same offsets in a recreated topic. If the topic still has the
    // job's id after the records have arrived, they are from the job's topic.
    CompletableFuture<?> topicCheck =
        connection.describeTopic(definition.getTopic()).thenAccept(this::requireSameTopic);
    loadOrPause(batch, topicCheck, /* isRetry= */ false);
  }

  /** A job pauses exactly at a bad record, so that skipping that one loses no other. */
  private void loadOrPause(RecordBatch batch, CompletableFuture<?> topicCheck, boolean isRetry) {
    try {
      if (!batch.ranges().isEmpty()) {
        commitRecords(batch, topicCheck);
      }
    } catch (BatchAccount.LimitExceededException e) {
      Futures.await(topicCheck);
      loadOrPause(batch.splitAt(e.record).getFirst(), topicCheck, /* isRetry= */ false);
      throw new PauseRequest(
          String.valueOf(e.getMessage()), Map.of(e.record.partition(), e.record.offset()));
    } catch (YardmasterException e) {
      Futures.await(topicCheck);
      if (!isPermanent(e.getCode())) {
        throw e;
      }
      List<FetchedRecord> records = batch.listRecords();
      if (records.size() > 1) {
        // The error names no record, and some errors occur only in a large load.
        for (RecordBatch half : batch.splitAt(records.get(records.size() / 2))) {
          loadOrPause(half, topicCheck, /* isRetry= */ false);
        }
      } else if (!isRetry) {
        // Concurrent DDL can be the cause, and the next attempt follows that.
        loadOrPause(batch, topicCheck, /* isRetry= */ true);
      } else {
        String position =
            records.stream()
                .map(
                    record ->
                        "Partition %d, offset %d: ".formatted(record.partition(), record.offset()))
                .collect(Collectors.joining());
        throw new PauseRequest(position + e.getMessage(), batch.getStartOffsets());
      }
    }
  }

  private void commitRecords(RecordBatch batch, CompletableFuture<?> topicCheck) {
    // A producer may add a column, and then send records that have it.
    MetadataImage image = Futures.await(context.cluster().metadata().awaitReadBarrier());
    Job job = getCurrentJob(image, batch);
    Table table = image.catalog().getTable(job.getTableId());
    context.privilegeCheck().checkLoadPrivilege(image, definition, table);
    List<FetchedRecord> records = batch.listRecords();
    records.removeIf(record -> record.value().length == 0);
    Futures.await(
        context
            .loader()
            .loadRecords(
                image,
                table,
                definition.getUser(),
                headers,
                Lists.transform(records, record -> ByteBuffer.wrap(record.value())),
                new BatchAccount(job, properties, batch, records, topicCheck)));
  }

  /** Saves writing a batch that replay would refuse. */
  private Job getCurrentJob(MetadataImage image, RecordBatch batch) {
    Job job = image.jobs().get(jobId);
    if (job == null
        || job.getStep() != step
        || batch.ranges().stream()
            .anyMatch(
                range ->
                    job.getSourceOffsetsOrDefault(Integer.toString(range.partition()), -1)
                        != range.startOffset())) {
      throw new YardmasterException(
          ErrorCode.CONFLICT, "The job has changed, or another batch has loaded the records");
    }
    return job;
  }

  /** {@link RoutineLoadTask#checkTopic} pauses the job. */
  private void requireSameTopic(Optional<KafkaConnection.Topic> topic) {
    if (topic.filter(found -> found.id().equals(definition.getTopicId())).isEmpty()) {
      throw new YardmasterException(
          ErrorCode.CONFLICT, "Topic '%s' was deleted".formatted(definition.getTopic()));
    }
  }

  /** {@link RoutineLoadTask} pauses the job of a dropped table. */
  private static boolean isPermanent(ErrorCode code) {
    return !code.isTransient()
        && code != ErrorCode.TRANSACTION_ABORTED
        && code != ErrorCode.INTERNAL_ERROR
        && code != ErrorCode.TABLE_NOT_FOUND;
  }
}
