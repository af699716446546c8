package io.yardmaster.statement.rewrite;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.TargetWriter;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.JobUpdate;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.statement.proto.RewriteDefinition;
import io.yardmaster.statement.proto.RewriteState;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The state of a rewrite during one step. Each record of the step carries all of it, on the
 * condition that the job has had no other record since (S15). Discard it after a failure.
 */
final class RewriteProgress {
  static final String PUBLICATION_MESSAGE = "Waiting for a commit to become visible";

  private static final int MAX_MESSAGE_LENGTH = 2_000;

  private final RewriteServices services;
  private final Job job;
  private final RewriteDefinition definition;
  private final RewriteState.Builder state;
  private long expectedStep;

  RewriteProgress(RewriteServices services, Job job) {
    this.services = services;
    this.job = job;
    definition = JobCodec.decodeDefinition(job, RewriteDefinition.parser());
    state = JobCodec.decodeState(job, RewriteState.parser()).toBuilder();
    expectedStep = job.getStep();
  }

  /** Returns the partitions that still have to be switched, oldest first. */
  static List<Partition> listSources(
      Table table, Rewrite rewrite, RewriteDefinition definition, MetadataImage image) {
    Set<Long> selectedIds = Set.copyOf(definition.getPartitionIdsList());
    return Rewrites.listSourceIds(table, image).stream()
        .sorted()
        .map(image::getPartition)
        .filter(
            source ->
                rewrite.hasDefinition()
                    || (!image.catalog().recycleBin().containsKey(source.id())
                        && (selectedIds.isEmpty() || selectedIds.contains(source.id()))
                        && source.layout().getBucketCount() != rewrite.getBucketCount()))
        .toList();
  }

  List<Partition> listSources(MetadataImage image) {
    return listSources(getTable(image), getRewrite(image), definition, image);
  }

  RewriteDefinition getDefinition() {
    return definition;
  }

  Table getTable(MetadataImage image) {
    return image.catalog().getTable(job.getTableId());
  }

  Rewrite getRewrite(MetadataImage image) {
    return image
        .catalog()
        .rewrites()
        .find(job.getTableId())
        .filter(rewrite -> rewrite.getJobId() == job.getId())
        .orElseThrow(() -> new YardmasterException(ErrorCode.CONFLICT, "The rewrite has ended"));
  }

  /** Returns the target of a source in {@code image}. */
  Partition getTarget(long sourceId, MetadataImage image) {
    return image.getPartition(getRewrite(image).getTargetIdsOrDefault(sourceId, 0));
  }

  List<Partition> listTargets(List<Partition> sources, MetadataImage image) {
    return sources.stream().map(source -> getTarget(source.id(), image)).toList();
  }

  /** Returns the state from before this step, whose records fail if this one has had any. */
  RewriteProgress copyInitialState() {
    return new RewriteProgress(services, job);
  }

  RewriteState.Target getState(long sourceId) {
    return state.getTargetsOrDefault(sourceId, RewriteState.Target.getDefaultInstance());
  }

  boolean isCopied(Partition source) {
    return getState(source.id()).getCopiedBucketCount() == source.layout().getBucketCount();
  }

  void setState(long sourceId, RewriteState.Target.Builder target) {
    state.putTargets(sourceId, target.build());
  }

  void addCopiedRows(long rowCount) {
    state.setCopiedRowCount(state.getCopiedRowCount() + rowCount);
  }

  void commitRows(TargetWriter writer) {
    writer.commit(createUpdate(null));
    expectedStep++;
  }

  void executeCommand(Command.Builder command) {
    Futures.await(
        services
            .getCluster()
            .master()
            .execute(
                command
                    .addJobUpdates(
                        createUpdate(
                            command.hasSwitchPartitions() ? command.getSwitchPartitions() : null))
                    .build()));
    expectedStep++;
  }

  /** Journals the state. {@code message} tells users what the job waits for, if it is not empty. */
  void updateJob(String message) {
    if (message.isEmpty() || !message.equals(job.getMessage()) || expectedStep != job.getStep()) {
      sendUpdate(createUpdate(null).toBuilder().setMessage(message));
    }
  }

  /** Returns {@code failure}, once the job has failed with it. */
  YardmasterException failJob(YardmasterException failure) {
    sendUpdate(
        JobUpdate.newBuilder()
            .setJobId(job.getId())
            .setExpectedStep(expectedStep)
            .setState(Job.State.FAILED)
            .setMessage(Ascii.truncate(failure.getMessage(), MAX_MESSAGE_LENGTH, "...")));
    return new YardmasterException(ErrorCode.CONFLICT, failure.getMessage(), failure);
  }

  private void sendUpdate(JobUpdate.Builder update) {
    Futures.await(
        services.getCluster().master().execute(Command.newBuilder().setUpdateJob(update).build()));
    expectedStep++;
  }

  /** {@code switched} is the command that the update belongs to, if that is a switch. */
  private JobUpdate createUpdate(Command.@Nullable SwitchPartitions switched) {
    MetadataImage image = services.getTransactions().getImage();
    Set<Long> switchedIds = switched == null ? Set.of() : switched.getSourceVersionsMap().keySet();
    RewriteState.Builder stored = state.clone();
    for (long sourceId : state.getTargetsMap().keySet()) {
      if (switchedIds.contains(sourceId) || !image.partitions().containsKey(sourceId)) {
        stored.removeTargets(sourceId);
      }
    }
    List<Partition> sources =
        listSources(image).stream().filter(source -> !switchedIds.contains(source.id())).toList();
    long remainingRowCount = sources.stream().mapToLong(this::estimateRemainingRows).sum();
    long copiedRowCount = state.getCopiedRowCount();
    return JobUpdate.newBuilder()
        .setJobId(job.getId())
        .setExpectedStep(expectedStep)
        .setMessage("")
        .setProgress(
            JobProgress.newBuilder()
                .setPercent(
                    switched != null && switched.getIsLast()
                        ? 100
                        : (int) (100 * copiedRowCount / (copiedRowCount + remainingRowCount + 1)))
                .setDetail(
                    "%d rows copied, %d partitions left"
                        .formatted(
                            copiedRowCount,
                            sources.stream().filter(source -> !isCopied(source)).count()))
                .setState(stored.build().toByteString())
                .build()
                .toByteString())
        .build();
  }

  private long estimateRemainingRows(Partition source) {
    int bucketCount = source.layout().getBucketCount();
    return source.rowCount()
        / bucketCount
        * (bucketCount - getState(source.id()).getCopiedBucketCount());
  }
}
