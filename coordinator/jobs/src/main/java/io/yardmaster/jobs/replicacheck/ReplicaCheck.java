package io.yardmaster.jobs.replicacheck;

import com.google.common.collect.Comparators;
import io.yardmaster.common.Setting;
import io.yardmaster.common.Settings;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.JobKind;
import io.yardmaster.jobs.JobStep;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.jobs.proto.ReplicaCheckDefinition;
import io.yardmaster.jobs.proto.ReplicaCheckState;
import io.yardmaster.jobs.proto.ReplicaCheckState.Inconsistency;
import io.yardmaster.jobs.proto.ReplicaCheckState.TabletKey;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.proto.Job;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Reads every loaded tablet once in {@link #INTERVAL}, with one job for each pass. A node finds
 * damage only in what it reads (T3); it then reports the replica, and repair replaces it. Replicas
 * with different rows raise an alert.
 *
 * <p>A hash of its id places each tablet on a ring, which a pass traverses at a constant rate. The
 * wall clock gives the start position, so a pass that replaces a soft job continues where that was.
 */
public final class ReplicaCheck implements JobKind {
  public static final Setting<Duration> INTERVAL =
      Setting.ofDuration(
          "replica_check_interval",
          "7d",
          "Time in which a job reads each replica once, to find damage and differing rows. 0s turns it off.");

  static final long RING_SIZE = 1L << 62;
  static final int MAX_TABLETS_PER_STEP = 256;
  private static final int STEPS_PER_INTERVAL = 1_000;
  private static final long MIN_STEP_MILLIS = 500;

  private record Candidate(long offset, long partitionId, int bucket) {}

  private final long intervalMillis;
  private final long stepMillis;
  private final long processStartMillis;

  public ReplicaCheck(Settings settings, long processStartMillis) {
    intervalMillis = settings.get(INTERVAL).toMillis();
    stepMillis = Math.max(MIN_STEP_MILLIS, intervalMillis / STEPS_PER_INTERVAL);
    this.processStartMillis = processStartMillis;
  }

  @Override
  public String getName() {
    return "REPLICA_CHECK";
  }

  /** A pass is due one interval after the start of the previous one, even if that was cancelled. */
  @Override
  public Optional<Job> planNextJob(Optional<Job> previous, long nowMillis) {
    // A coordinator that has just started builds its cache first.
    if (intervalMillis == 0 || getElapsedMillis(processStartMillis, nowMillis) < stepMillis) {
      return Optional.empty();
    }
    long startMillis = nowMillis;
    ReplicaCheckState.Builder state = ReplicaCheckState.newBuilder();
    Optional<ReplicaCheckDefinition> previousPass =
        previous.flatMap(job -> JobCodec.tryDecode(job, ReplicaCheck::decodeDefinition));
    if (previousPass.isPresent()) {
      long previousStartMillis = previousPass.get().getStartTimeMillis();
      if (getElapsedMillis(previousStartMillis, nowMillis) < intervalMillis) {
        return Optional.empty();
      }
      long delayMillis = nowMillis - previousStartMillis - intervalMillis;
      if (delayMillis >= 0 && delayMillis < intervalMillis) {
        startMillis -= delayMillis; // Each tablet keeps its time.
      }
    }
    previous
        .flatMap(job -> JobCodec.tryDecode(job, ReplicaCheck::decodeState))
        .ifPresent(
            previousState ->
                state
                    .addAllInconsistencies(previousState.getInconsistenciesList())
                    .addAllRetries(previousState.getRetriesList()));
    return Optional.of(
        Job.newBuilder()
            .setDefinition(
                ReplicaCheckDefinition.newBuilder()
                    .setStartTimeMillis(startMillis)
                    .setStartPosition(convertToOffset(startMillis % intervalMillis))
                    .build()
                    .toByteString())
            .setProgress(createProgress(state.build()).toByteString())
            .build());
  }

  @Override
  public JobStep planStep(Job job, MetadataImage image, long nowMillis) {
    if (intervalMillis == 0) {
      return context ->
          context.updateJob(
              context
                  .newUpdate()
                  .setState(Job.State.CANCELLED)
                  .setMessage(INTERVAL.name() + " is 0s"));
    }
    ReplicaCheckDefinition pass = decodeDefinition(job);
    ReplicaCheckState state = decodeState(job);
    long elapsedMillis = getElapsedMillis(pass.getStartTimeMillis(), nowMillis);
    long dueMillis = (long) ((double) state.getNextOffset() / RING_SIZE * intervalMillis);
    if (elapsedMillis < dueMillis) {
      return new JobStep.Wait(Duration.ofMillis(Math.min(stepMillis, dueMillis - elapsedMillis)));
    }
    RetryQueue retries = new RetryQueue(state.getRetriesList(), stepMillis, nowMillis);
    int maxTabletCount = Math.min(MAX_TABLETS_PER_STEP, retries.getFreeCapacity());
    if (maxTabletCount <= 0) {
      JobStep retryStep = new TabletScanStep(state, retries, List.of(), state.getNextOffset());
      return context ->
          new JobStep.Wait(Duration.ofMillis(stepMillis))
              .execute(context)
              .thenCompose(_ -> retryStep.execute(context));
    }
    long endOffset = convertToOffset(elapsedMillis + stepMillis);
    List<Candidate> candidates =
        listCandidates(image, pass.getStartPosition(), state.getNextOffset(), endOffset).stream()
            .collect(
                Comparators.least(maxTabletCount, Comparator.comparingLong(Candidate::offset)));
    return new TabletScanStep(
        state,
        retries,
        candidates.stream()
            .map(
                candidate ->
                    TabletKey.newBuilder()
                        .setPartitionId(candidate.partitionId())
                        .setBucket(candidate.bucket())
                        .build())
            .toList(),
        candidates.size() < maxTabletCount ? endOffset : candidates.getLast().offset() + 1);
  }

  @Override
  public Optional<String> findAlert(Job job, MetadataImage image) {
    return listInconsistencies(job).stream()
        .filter(found -> image.partitions().containsKey(found.getTablet().getPartitionId()))
        .map(Inconsistency::getMessage)
        .findFirst()
        .filter(_ -> intervalMillis > 0);
  }

  static JobProgress createProgress(ReplicaCheckState state) {
    return JobProgress.newBuilder()
        .setPercent((int) (100.0 * state.getNextOffset() / RING_SIZE))
        .setDetail(
            "%d tablets checked, %d incomplete, %d inconsistent"
                .formatted(
                    state.getCheckedTabletCount(),
                    state.getRetriesCount() + state.getEvictedRetryCount(),
                    state.getInconsistenciesCount()))
        .setState(state.toByteString())
        .build();
  }

  private static List<Candidate> listCandidates(
      MetadataImage image, long startPosition, long startOffset, long endOffset) {
    List<Candidate> candidates = new ArrayList<>();
    for (Partition partition : image.partitions().values()) {
      int bucketCount = partition.isEmpty() ? 0 : partition.layout().getBucketCount();
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        long position = HashCommon.murmurHash3(partition.layout().getTabletId(bucket));
        long offset = (position - startPosition) & (RING_SIZE - 1);
        if (offset >= startOffset && offset < endOffset) {
          candidates.add(new Candidate(offset, partition.id(), bucket));
        }
      }
    }
    return candidates;
  }

  private long convertToOffset(long elapsedMillis) {
    return (long) (Math.min(1, (double) elapsedMillis / intervalMillis) * RING_SIZE);
  }

  /** A start time from a clock that was far ahead must not stop the check until then. */
  static long getElapsedMillis(long startMillis, long nowMillis) {
    return Math.abs(nowMillis - startMillis);
  }

  private static List<Inconsistency> listInconsistencies(Job job) {
    return JobCodec.tryDecode(job, ReplicaCheck::decodeState)
        .map(ReplicaCheckState::getInconsistenciesList)
        .orElse(List.of());
  }

  private static ReplicaCheckDefinition decodeDefinition(Job job) {
    return JobCodec.decodeDefinition(job, ReplicaCheckDefinition.parser());
  }

  private static ReplicaCheckState decodeState(Job job) {
    return JobCodec.decodeState(job, ReplicaCheckState.parser());
  }
}
