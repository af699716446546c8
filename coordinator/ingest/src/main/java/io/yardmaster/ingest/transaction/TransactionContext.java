package io.yardmaster.ingest.transaction;

import com.google.common.collect.Comparators;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.version.VersionRateLimiter;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.EventLoop;
import io.yardmaster.ingest.IngestSettings;
import io.yardmaster.ingest.rewrite.RewriteLog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.TransactionState;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * What the transactions of one coordinator share. Its methods are thread-safe.
 *
 * @param workers runs computations that would hold up the event loop
 */
public record TransactionContext(
    ClusterContext cluster,
    EventLoop loop,
    Executor workers,
    PartitionGuard guard,
    VersionRateLimiter limiter,
    WriteResources writes,
    RewriteLog rewriteLog,
    Duration precommitTimeout,
    CommitSink sink) {

  /** Fewer bytes of rows take less time to process than to hand to another thread. */
  private static final long MIN_WORKER_BYTES = 64 * 1024;

  public TransactionContext(
      ClusterContext cluster, Admission admission, EventLoop loop, Executor workers) {
    this(
        cluster,
        loop,
        workers,
        new PartitionGuard(cluster.metadata(), cluster.topology(), loop),
        new VersionRateLimiter(loop, cluster.meterRegistry()),
        new WriteResources(admission),
        new RewriteLog(cluster, admission, loop, workers),
        cluster.settings().get(IngestSettings.LOAD_PRECOMMIT_TIMEOUT),
        new CommitSink.Direct(cluster.master()));
  }

  public TransactionContext withSink(CommitSink otherSink) {
    return new TransactionContext(
        cluster, loop, workers, guard, limiter, writes, rewriteLog, precommitTimeout, otherSink);
  }

  public Duration commitTimeout() {
    return cluster.settings().get(IngestSettings.LOAD_COMMIT_TIMEOUT);
  }

  public Duration publishTimeout() {
    return cluster.settings().get(IngestSettings.LOAD_PUBLISH_TIMEOUT);
  }

  public Duration maxQueueDelay() {
    return cluster.settings().get(IngestSettings.MAX_LOAD_QUEUE_DELAY);
  }

  /** Returns false if all transactions get the same txn_id, which must have one content (S4). */
  public boolean canRepeatWrites() {
    return sink instanceof CommitSink.Direct;
  }

  public MetadataImage getImage() {
    return cluster.metadata().getImage();
  }

  /** Returns the deadline for a write or commit that starts now, within the load's own timeout. */
  public long createDeadline(Duration loadTimeout) {
    return loop.nanoTime() + Comparators.min(loadTimeout, commitTimeout()).toNanos();
  }

  public long getElapsedNanos(long startNanos) {
    return loop.nanoTime() - startNanos;
  }

  public Duration getRemainingTime(long deadlineNanos) {
    return Duration.ofNanos(Math.max(0, deadlineNanos - loop.nanoTime()));
  }

  /** Returns where to encode or decode {@code byteCount} bytes of rows. */
  public Executor getRowExecutor(long byteCount) {
    return byteCount < MIN_WORKER_BYTES ? loop : workers;
  }

  /** Starts {@code action} on the event loop. What it throws fails the returned future. */
  public <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, loop).thenCompose(future -> future);
  }

  /**
   * A partition is in the image a moment before the nodes have created its replicas. If this waits,
   * it completes on the event loop.
   */
  CompletableFuture<?> awaitReplicas(Collection<Long> partitionIds, long deadlineNanos) {
    Predicate<MetadataImage> hasReplicas = image -> image.areReplicasCreated(partitionIds);
    if (hasReplicas.test(getImage())) {
      return CompletableFuture.allOf();
    }
    return cluster
        .metadata()
        .awaitImage(hasReplicas, getRemainingTime(deadlineNanos))
        .thenApplyAsync(image -> image, loop);
  }

  /**
   * Returns the result for {@code attempt} if the local index shows its label as taken or, for a
   * second phase, its pre-commit as decided.
   */
  public Optional<CompletableFuture<LoadResult>> findEarlierResult(
      long databaseId, LoadLabel attempt) {
    long precommitTxnId = attempt.getPrecommitTxnId();
    if (precommitTxnId != 0) {
      return Optional.of(cluster.metadata().getTransaction(precommitTxnId).getState())
          .filter(state -> state != TransactionState.PRECOMMITTED)
          .map(state -> awaitResult(precommitTxnId, state, /* duplicate= */ true));
    }
    return cluster
        .metadata()
        .findLabel(databaseId, attempt.getLabel())
        .filter(status -> status.getState() != TransactionState.ABORTED)
        .map(status -> awaitLabelResult(status, attempt));
  }

  /** A label that {@code attempt} took itself, through another coordinator, is no duplicate. */
  CompletableFuture<LoadResult> awaitLabelResult(LabelStatus status, LoadLabel attempt) {
    return awaitResult(
        status.getTxnId(), status.getState(), status.getAttemptId() != attempt.getAttemptId());
  }

  /** Waits, up to the publish timeout, until a committed transaction is visible (S7). */
  public CompletableFuture<LoadResult> awaitResult(
      long txnId, TransactionState state, boolean duplicate) {
    if (state != TransactionState.COMMITTED) {
      return CompletableFuture.completedFuture(new LoadResult(txnId, state, duplicate));
    }
    return cluster
        .master()
        .awaitVisible(txnId, publishTimeout())
        .thenApply(
            visible ->
                new LoadResult(txnId, visible ? TransactionState.VISIBLE : state, duplicate));
  }
}
