package io.yardmaster.statement.rewrite;

import static io.yardmaster.statement.support.Errors.createError;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.Futures;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.row.RowTranslator;
import io.yardmaster.ingest.transaction.TargetWriter;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Rewrite;
import io.yardmaster.statement.proto.RewriteState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * One step of a rewrite. Between any two of its records, each target has exactly the rows that its
 * source had in the copied buckets at the applied version. A step advances the versions from the
 * {@link RewriteLog}s, and then copies further buckets at that version, or else switches. Blocks.
 */
record RewriteStep(RewriteServices services, RewriteProgress progress) {
  /** A step copies whole tablets, at least one, with about this many rows. */
  private static final long TARGET_ROWS_PER_STEP = 8_000_000;

  private static final int MAX_TARGETS_PER_COMMAND = 16;
  private static final int MAX_RESTART_COUNT = 50;
  private static final int BACKLOG_DELAY_FACTOR = 4;
  private static final Duration STEP_TIMEOUT = Duration.ofHours(1);
  private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DISK_POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(10);
  private static final String USER = "<rewrite>";

  /** Returns the time to wait before the next step. */
  Duration run() {
    MetadataImage image = services.getTransactions().getImage();
    Rewrite rewrite = progress.getRewrite(image);
    Map<Boolean, List<Partition>> sourcesByHasTarget =
        progress.listSources(image).stream()
            .collect(Collectors.partitioningBy(source -> rewrite.containsTargetIds(source.id())));
    List<Partition> started = requireNonNull(sourcesByHasTarget.get(true));
    List<Partition> unstarted = requireNonNull(sourcesByHasTarget.get(false));
    LogApplier log = new LogApplier(services, progress);
    try {
      log.applyEntries(started, image, /* isUrgent= */ false);
      Optional<Partition> uncopied =
          started.stream().filter(source -> !progress.isCopied(source)).findFirst();
      if (uncopied.isPresent()) {
        return copyBuckets(uncopied.get(), image);
      }
      if (unstarted.isEmpty() || (!started.isEmpty() && !rewrite.hasDefinition())) {
        return new PartitionSwitch(
                services,
                progress,
                log,
                Lists.transform(started, Partition::id),
                unstarted.isEmpty())
            .run();
      }
      addTargets(
          unstarted.stream()
              .limit(rewrite.hasDefinition() ? MAX_TARGETS_PER_COMMAND : 1)
              .map(Partition::id)
              .toList(),
          image);
    } catch (LogApplier.MissingVersionException e) {
      restartCopies(e.getSourceIds());
    } catch (YardmasterException e) {
      // A target that has lost a tablet takes no further write.
      List<Long> lostSourceIds =
          e.getCode() == ErrorCode.REPLICA_UNAVAILABLE
              ? TargetAudit.auditTargets(services, progress.listTargets(started, image), image)
                  .getLostSourceIds()
              : List.of();
      if (lostSourceIds.isEmpty()) {
        throw e;
      }
      new RewriteStep(services, progress.copyInitialState()).restartCopies(lostSourceIds);
    }
    return Duration.ZERO;
  }

  private void addTargets(List<Long> sourceIds, MetadataImage image) {
    progress.executeCommand(
        Command.newBuilder()
            .setAddRewriteTargets(
                Command.AddRewriteTargets.newBuilder()
                    .setTableId(progress.getTable(image).id())
                    .addAllSourceIds(sourceIds)));
  }

  private void restartCopies(List<Long> sourceIds) {
    MetadataImage image = services.getTransactions().getImage();
    // A copy reads the visible version. While the missing one is later, a new copy lacks it too.
    if (!services.awaitPublication(
        Lists.transform(sourceIds, image::getPartition), image, PUBLICATION_TIMEOUT)) {
      progress.updateJob(RewriteProgress.PUBLICATION_MESSAGE);
      return;
    }
    for (long sourceId : sourceIds) {
      int restartCount = progress.getState(sourceId).getRestartCount() + 1;
      if (restartCount > MAX_RESTART_COUNT) {
        throw createError(
            ErrorCode.LIMIT_EXCEEDED,
            "Partition '%s' was copied %d times, and each time a concurrent write could not be repeated. Check that the coordinators keep running and have space in query_spill_directory, and pause DELETE statements with long lists or on a changed column",
            image.getPartition(sourceId).definition().getName(),
            restartCount);
      }
      progress.setState(sourceId, RewriteState.Target.newBuilder().setRestartCount(restartCount));
      services.getCluster().meterRegistry().counter("yardmaster.rewrite.restarts").increment();
    }
    addTargets(sourceIds, image);
  }

  private Duration copyBuckets(Partition source, MetadataImage image) {
    Table table = progress.getTable(image);
    RewriteChecks.checkDeletedKeys(table, source, progress.getDefinition());
    Partition target = progress.getTarget(source.id(), image);
    if (!target.created()) {
      Futures.await(
          services
              .getCluster()
              .metadata()
              .awaitImage(
                  later -> later.areReplicasCreated(List.of(target.id())), CREATION_TIMEOUT));
      return Duration.ZERO;
    }
    RewriteState.Target state = progress.getState(source.id());
    int bucketCount = source.layout().getBucketCount();
    int startBucket = state.getCopiedBucketCount();
    int endBucket =
        (int) Math.min(bucketCount, startBucket + chooseTabletCount(source, startBucket));
    Optional<String> shortage =
        RewriteChecks.findFullNode(
            target,
            source.statistics().sizeBytes() / bucketCount * (endBucket - startBucket),
            services.getCluster().health().getStatus());
    if (shortage.isPresent()) {
      progress.updateJob("Waiting for disk space: " + shortage.get());
      return DISK_POLL_INTERVAL;
    }
    WriteSchema schema = WriteSchema.ofAllColumns(table);
    RowTranslator translator = services.createTranslator(schema, image);
    RequestControl control = new RequestControl(services.admission(), USER, STEP_TIMEOUT);
    try (TargetWriter writer = services.openWriter(translator.getSchema(), /* isUrgent= */ false)) {
      for (int bucket = startBucket; bucket < endBucket && !source.isEmpty(); bucket++) {
        services
            .executor()
            .readTablet(
                image,
                source,
                bucket,
                schema.columns(),
                control,
                rows -> {
                  writer.appendRows(target.id(), translator.translateRows(rows));
                  progress.addCopiedRows(rows.getRowCount());
                });
      }
      progress.setState(
          source.id(),
          state.toBuilder()
              .setSourceVersion(source.visibleVersion())
              .setCopiedBucketCount(endBucket));
      progress.commitRows(writer);
    } catch (YardmasterException e) {
      if (e.getCode() == ErrorCode.INVALID_DATA
          && image.catalog().recycleBin().containsKey(source.id())) {
        throw createError(
            e.getCode(),
            "%s. The row is in partition '%s' in the recycle bin, which DROP CATALOG RECYCLE BIN WHERE 'PartitionId' = %d removes",
            e.getMessage(),
            source.definition().getName(),
            source.id());
      }
      throw e;
    }
    // A step adds a rowset to every tablet of its target, and loads would wait for their merging.
    return services
        .getTransactions()
        .limiter()
        .getClusterDelay()
        .multipliedBy(BACKLOG_DELAY_FACTOR);
  }

  /**
   * A load that began before the target existed is not logged, and restarts the copy. So the steps
   * of a partition that is being loaded start small.
   */
  private long chooseTabletCount(Partition source, int copiedBucketCount) {
    long tabletCount =
        TARGET_ROWS_PER_STEP * source.layout().getBucketCount() / Math.max(1, source.rowCount());
    long idleMillis =
        services.getTransactions().loop().currentTimeMillis()
            - source.statistics().updateTimeMillis();
    return Math.max(
        1,
        idleMillis < MIN_IDLE_TIME.toMillis()
            ? Math.min(tabletCount, copiedBucketCount)
            : tabletCount);
  }
}
