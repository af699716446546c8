package io.yardmaster.statement.index;

import com.google.protobuf.ByteString;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.IndexBackfill;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.jobs.JobCodec;
import io.yardmaster.jobs.JobKind;
import io.yardmaster.jobs.JobStep;
import io.yardmaster.jobs.StepContext;
import io.yardmaster.jobs.proto.IndexBuildDefinition;
import io.yardmaster.jobs.proto.IndexBuildState;
import io.yardmaster.jobs.proto.JobProgress;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.query.execution.DistributedQueryExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The job that completes an index. For each partition with a missed version, it reads the tablets
 * at that version or a later one, and writes their entries. Loads continue, and write their own.
 */
public final class IndexBuild implements JobKind {
  public static final String NAME = "INDEX_BUILD";

  /** A step reads whole tablets, at least one, with about this many rows. */
  private static final long TARGET_ROWS_PER_STEP = 2_000_000;

  /** Bounds the buffers of one coordinator. */
  private static final int MAX_RUNNING_STEP_COUNT = 2;

  /** A partition that loads keep making incomplete is read for at most a tenth of the time. */
  private static final int REPEAT_DELAY_FACTOR = 9;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration STEP_TIMEOUT = Duration.ofHours(1);
  private static final String USER = "<index build>";

  private final TransactionContext transactions;
  private final DistributedQueryExecutor executor;
  private final Admission admission;

  /** Confined to the jobs' loop. */
  private int runningStepCount;

  public IndexBuild(
      TransactionContext transactions, DistributedQueryExecutor executor, Admission admission) {
    this.transactions = transactions;
    this.executor = executor;
    this.admission = admission;
  }

  /** Returns a new job. Its name lets replay refuse a second one for {@code index}. */
  static Job defineJob(Table table, Companion index) {
    return Job.newBuilder()
        .setKind(NAME)
        .setName("index " + index.getId())
        .setDatabaseId(table.databaseId())
        .setTableId(table.id())
        .setDefinition(
            IndexBuildDefinition.newBuilder()
                .setCompanionId(index.getId())
                .setColumnName(table.getColumn(index.getIndexedColumnId()).getName())
                .build()
                .toByteString())
        .build();
  }

  /** Returns the incomplete partitions, newest first. A recycled one waits for its recovery. */
  public static List<Long> listIncompletePartitionIds(Companion index, Catalog catalog) {
    return index.getMissedVersionsMap().keySet().stream()
        .filter(partitionId -> !catalog.recycleBin().containsKey(partitionId))
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<Job> listRequiredJobs(Catalog catalog) {
    List<Job> jobs = new ArrayList<>();
    for (Table table : catalog.tables().values()) {
      for (Companion index : table.companions()) {
        if (!listIncompletePartitionIds(index, catalog).isEmpty()
            && catalog.findTable(table.id()).isPresent()) {
          jobs.add(defineJob(table, index));
        }
      }
    }
    return jobs;
  }

  @Override
  public JobStep planStep(Job job, MetadataImage image, long nowMillis) {
    Table table = image.catalog().findTable(job.getTableId()).orElse(null);
    if (table == null) {
      return new JobStep.Wait(POLL_INTERVAL.multipliedBy(10)); // It can be recovered.
    }
    long companionId =
        JobCodec.decodeDefinition(job, IndexBuildDefinition.parser()).getCompanionId();
    Companion index = table.findCompanion(companionId).orElse(null);
    if (index == null) {
      return context ->
          context.updateJob(
              context
                  .newUpdate()
                  .setState(Job.State.CANCELLED)
                  .setMessage("The index was dropped"));
    }
    IndexBuildState state = JobCodec.decodeState(job, IndexBuildState.parser());
    List<Long> incompleteIds = listIncompletePartitionIds(index, image.catalog());
    if (incompleteIds.isEmpty()) {
      return context ->
          context.updateJob(
              context
                  .newUpdate()
                  .setState(Job.State.SUCCEEDED)
                  .setProgress(encodeProgress(state, List.of(), image)));
    }
    if (state.getNextBucket() > 0 && incompleteIds.contains(state.getPartitionId())) {
      return new TabletStep(image, index, state);
    }
    return incompleteIds.stream()
        .map(image::getPartition)
        .filter(
            partition ->
                partition.visibleVersion() >= index.getMissedVersionsOrThrow(partition.id()))
        .filter(
            partition ->
                partition.id() != state.getPartitionId()
                    || nowMillis >= state.getRepeatTimeMillis())
        // Those with loads during the job come last, since they may become incomplete again.
        .min(
            Comparator.comparing(
                partition -> partition.statistics().updateTimeMillis() > job.getCreateTimeMillis()))
        .<JobStep>map(
            partition ->
                new TabletStep(
                    image,
                    index,
                    state.toBuilder()
                        .setPartitionId(partition.id())
                        .setNextBucket(0)
                        .setVersion(partition.visibleVersion())
                        .setPartitionStartTimeMillis(nowMillis)
                        .build()))
        .orElseGet(() -> new JobStep.Wait(POLL_INTERVAL));
  }

  private static ByteString encodeProgress(
      IndexBuildState state, List<Long> incompleteIds, MetadataImage image) {
    long remainingRowCount = 0;
    for (long partitionId : incompleteIds) {
      Partition partition = image.getPartition(partitionId);
      int bucketCount = partition.layout().getBucketCount();
      int readBucketCount = partitionId == state.getPartitionId() ? state.getNextBucket() : 0;
      remainingRowCount +=
          Math.max(1, partition.rowCount() / bucketCount * (bucketCount - readBucketCount));
    }
    long readRowCount = state.getReadRowCount();
    return JobProgress.newBuilder()
        .setPercent(
            remainingRowCount == 0
                ? 100
                : (int) (100 * readRowCount / (readRowCount + remainingRowCount)))
        .setDetail("%d rows read, %d partitions left".formatted(readRowCount, incompleteIds.size()))
        .setState(state.toByteString())
        .build()
        .toByteString();
  }

  /** Writes the entries of the next tablets of one partition. */
  private final class TabletStep implements JobStep {
    private final MetadataImage image;
    private final Companion index;
    private final IndexBuildState state;
    private final Partition partition;
    private final int endBucket;
    private final AtomicLong readRowCount = new AtomicLong();

    TabletStep(MetadataImage image, Companion index, IndexBuildState state) {
      this.image = image;
      this.index = index;
      this.state = state;
      partition = image.getPartition(state.getPartitionId());
      int bucketCount = partition.layout().getBucketCount();
      long tabletCount =
          Math.max(1, TARGET_ROWS_PER_STEP * bucketCount / Math.max(1, partition.rowCount()));
      endBucket = (int) Math.min(bucketCount, state.getNextBucket() + tabletCount);
    }

    @Override
    public CompletableFuture<?> execute(StepContext context) {
      if (runningStepCount == MAX_RUNNING_STEP_COUNT) {
        return new JobStep.Wait(POLL_INTERVAL).execute(context);
      }
      runningStepCount++;
      Supplier<CompletableFuture<?>> fragment =
          () -> CompletableFuture.runAsync(this::writeEntries, transactions.workers());
      return context
          .runFragments(List.of(fragment).iterator(), 1)
          .whenCompleteAsync((_, _) -> runningStepCount--, context.getLoop())
          .thenComposeAsync(_ -> recordProgress(context), context.getLoop());
    }

    private void writeEntries() {
      RequestControl control = new RequestControl(admission, USER, STEP_TIMEOUT);
      try (IndexBackfill backfill =
          new IndexBackfill(
              transactions, admission.getMemory(MemoryShare.LOADS), image, index, partition)) {
        for (int bucket = state.getNextBucket(); bucket < endBucket; bucket++) {
          // Nodes keep an old version only for minutes, and any later one serves too.
          MetadataImage newest = transactions.getImage();
          executor.readTablet(
              newest,
              newest.getPartition(partition.id()),
              bucket,
              backfill.getColumns(),
              control,
              rows -> {
                readRowCount.addAndGet(rows.getRowCount());
                backfill.appendRows(rows);
              });
        }
        backfill.commit();
      } catch (YardmasterException e) {
        // DDL has removed the partition or the index, which the next plan sees.
        throw e.getCode() == ErrorCode.TRANSACTION_ABORTED
                || e.getCode() == ErrorCode.PARTITION_NOT_FOUND
            ? new YardmasterException(ErrorCode.UNAVAILABLE, e.getMessage(), e)
            : e;
      }
    }

    private CompletableFuture<?> recordProgress(StepContext context) {
      IndexBuildState.Builder next =
          state.toBuilder()
              .setNextBucket(endBucket)
              .setReadRowCount(state.getReadRowCount() + readRowCount.get());
      List<Long> incompleteIds =
          new ArrayList<>(listIncompletePartitionIds(index, image.catalog()));
      if (endBucket < partition.layout().getBucketCount()) {
        return context.updateJob(
            context.newUpdate().setProgress(encodeProgress(next.build(), incompleteIds, image)));
      }
      long nowMillis = context.getLoop().currentTimeMillis();
      long elapsedMillis =
          Math.clamp(nowMillis - state.getPartitionStartTimeMillis(), 0, STEP_TIMEOUT.toMillis());
      next.setNextBucket(0).setRepeatTimeMillis(nowMillis + REPEAT_DELAY_FACTOR * elapsedMillis);
      incompleteIds.remove(partition.id());
      return context
          .getCluster()
          .master()
          .execute(
              Command.newBuilder()
                  .addJobUpdates(
                      context
                          .newUpdate()
                          .setProgress(encodeProgress(next.build(), incompleteIds, image)))
                  .setCompleteCompanion(
                      Command.CompleteCompanion.newBuilder()
                          .setTableId(partition.tableId())
                          .setCompanionId(index.getId())
                          .putVersionsByPartitionId(partition.id(), state.getVersion()))
                  .build());
    }
  }
}
