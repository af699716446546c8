package io.yardmaster.query.routing;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.OwnedQueryLimiter;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchCodec;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.proto.CancelQueryReply;
import io.yardmaster.query.proto.CancelQueryRequest;
import io.yardmaster.query.proto.RunQueryReply;
import io.yardmaster.query.proto.RunQueryRequest;
import io.yardmaster.rpc.PeerTrafficClass;
import io.yardmaster.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the queries that this coordinator owns, for its peers and for itself. Each has a thread of
 * its own, and passes the {@link OwnedQueryLimiter} and then the usual admission under its user's
 * name. Thread-safe, and never blocks.
 */
final class QueryServer {
  static final RpcMethod<RunQueryRequest, RunQueryReply> RUN_QUERY =
      new RpcMethod<>(
          "query.run", RunQueryRequest.parser(), RunQueryReply.parser(), PeerTrafficClass.QUERY);
  static final RpcMethod<CancelQueryRequest, CancelQueryReply> CANCEL_QUERY =
      new RpcMethod<>(
          "query.cancel",
          CancelQueryRequest.parser(),
          CancelQueryReply.parser(),
          PeerTrafficClass.QUERY);

  /** A result is one reply, so that an owner's death never ends a query after its first row. */
  static final long MAX_RESULT_BYTES = 4 << 20;

  private static final Duration IMAGE_TIMEOUT = Duration.ofSeconds(2);

  /** The caller may list such a query as slow, with its profile. */
  private static final Duration MIN_PROFILED_DURATION = Duration.ofMillis(100);

  /** {@link QueryResult#getComputeTime} omits the last, partial time slice. */
  private static final Duration UNCOUNTED_COMPUTE_TIME = Duration.ofMillis(2);

  /**
   * Once admitted, it decodes {@code plan}, and reads the newest image at which that plan from
   * {@code image} is valid.
   */
  record OwnedQuery(
      WorkKey key,
      long planShape,
      Supplier<LogicalPlan> plan,
      MetadataImage image,
      QueryOptions options) {}

  private final ClusterContext cluster;
  private final OwnedQueryLimiter limiter;
  private final Admission admission;
  private final QueryExecutor executor;
  private final CallerWatchdog callerWatchdog;
  private final Counter servedQueries;

  /** Each future completes when its query is cancelled, or has ended. */
  private final Map<Long, CompletableFuture<Void>> cancellationsByQueryId =
      new ConcurrentHashMap<>();

  QueryServer(
      ClusterContext cluster,
      Admission admission,
      OwnedQueryLimiter limiter,
      QueryExecutor executor) {
    this.limiter = limiter;
    this.cluster = cluster;
    this.admission = admission;
    this.executor = executor;
    callerWatchdog = new CallerWatchdog(admission.getClock(), cluster.health()::getStatus);
    servedQueries = cluster.meterRegistry().counter("yardmaster.query.routing.served");
    Gauge.builder("yardmaster.query.routing.running", cancellationsByQueryId::size)
        .register(cluster.meterRegistry());
    cluster.peerServer().register(RUN_QUERY, this::answerPeer);
    cluster.peerServer().register(CANCEL_QUERY, this::cancelQuery);
  }

  /** Runs a query of this coordinator, which {@link #CANCEL_QUERY} can end as well. */
  CompletableFuture<OwnerReply> startQuery(long queryId, OwnedQuery query) {
    return runCancellable(
        queryId,
        cancellation ->
            CompletableFuture.supplyAsync(
                () -> admitQuery(query, cancellation), Thread::startVirtualThread));
  }

  private CompletableFuture<RunQueryReply> answerPeer(RunQueryRequest request) {
    return runCancellable(
        request.getQueryId(),
        cancellation -> {
          callerWatchdog.watchCaller(request.getCallerAddress(), cancellation);
          return cluster
              .metadata()
              .awaitImage(image -> image.journalIndex() >= request.getJournalIndex(), IMAGE_TIMEOUT)
              .thenApplyAsync(_ -> runPeerQuery(request, cancellation), Thread::startVirtualThread);
        });
  }

  private CompletableFuture<CancelQueryReply> cancelQuery(CancelQueryRequest request) {
    CompletableFuture<Void> cancellation = cancellationsByQueryId.get(request.getQueryId());
    if (cancellation != null) {
      cancellation.complete(null);
    }
    return CompletableFuture.completedFuture(CancelQueryReply.getDefaultInstance());
  }

  private <T> CompletableFuture<T> runCancellable(
      long queryId, Function<CompletableFuture<Void>, CompletableFuture<T>> task) {
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    cancellationsByQueryId.put(queryId, cancellation);
    return task.apply(cancellation)
        .whenComplete(
            (_, _) -> {
              cancellationsByQueryId.remove(queryId);
              cancellation.complete(null);
            });
  }

  /** The image is at or after the caller's read barrier (S8), and has the caller's catalog. */
  private RunQueryReply runPeerQuery(
      RunQueryRequest request, CompletableFuture<Void> cancellation) {
    long startNanos = admission.getClock().nanoTime();
    MetadataImage image =
        cluster
            .metadata()
            .findImageWithCatalogOf(request.getJournalIndex())
            .orElseThrow(
                () ->
                    new YardmasterException(
                        ErrorCode.UNAVAILABLE,
                        "The catalog of journalIndex=%d is no longer retained"
                            .formatted(request.getJournalIndex())));
    OwnedQuery query =
        new OwnedQuery(
            new WorkKey(request.getTableId(), request.getQueryGroup()),
            request.getPlanShape(),
            () -> PlanCodec.decodePlan(request.getOperatorsList()),
            image,
            new QueryOptions(
                request.getUser(),
                Duration.ofMillis(request.getTimeoutMillis()),
                /* resultCacheEnabled= */ true,
                request.getMemoryLimitBytes()));
    servedQueries.increment();
    return admitQuery(query, cancellation)
        .encodeReply(
            request.getNeedsProfile()
                || admission.getClock().nanoTime() - startNanos >= MIN_PROFILED_DURATION.toNanos());
  }

  private OwnerReply admitQuery(OwnedQuery query, CompletableFuture<Void> cancellation) {
    QueryOptions options = query.options();
    RequestControl control = new RequestControl(admission, options.user(), options.timeout());
    var _ = cancellation.thenRun(control::cancel);
    try {
      return limiter.runQuery(
          query.planShape(),
          control,
          () -> {
            LogicalPlan plan = query.plan().get();
            return runQuery(
                query.key(),
                plan,
                selectImage(plan, query.image()),
                options.withTimeout(control.getRemainingTime()),
                control.getQueueTime(),
                cancellation);
          });
    } catch (YardmasterException e) {
      return new OwnerReply.Failure(e);
    }
  }

  /** The cache has no states of the versions from before a long wait, so those need a scan. */
  private MetadataImage selectImage(LogicalPlan plan, MetadataImage planned) {
    MetadataImage newest = cluster.metadata().getImage();
    return newest.journalIndex() >= planned.journalIndex()
            && PlanImages.isValidAt(plan, planned, newest)
        ? newest
        : cluster.metadata().findImageWithCatalogOf(planned.journalIndex()).orElse(planned);
  }

  private OwnerReply runQuery(
      WorkKey key,
      LogicalPlan plan,
      MetadataImage image,
      QueryOptions options,
      Duration queueTime,
      CompletableFuture<Void> cancellation) {
    long startNanos = admission.getClock().nanoTime();
    QueryResult result = executor.execute(plan, image, options);
    var _ = cancellation.thenRun(result::cancel);
    try (result) {
      return collectRows(result, queueTime);
    } catch (RuntimeException e) {
      return new OwnerReply.Failure(YardmasterException.from(e));
    } finally {
      long maxNanos = result.getComputeTime().plus(UNCOUNTED_COMPUTE_TIME).toNanos();
      cluster
          .ownership()
          .recordQuery(key, Math.min(admission.getClock().nanoTime() - startNanos, maxNanos));
    }
  }

  private OwnerReply collectRows(QueryResult result, Duration queueTime) {
    Reservation memory = new Reservation(admission.getMemory(MemoryShare.QUERIES));
    try {
      List<Batch> batches = new ArrayList<>();
      long byteCount = 0;
      for (Batch batch = result.nextBatch(); batch != null; batch = result.nextBatch()) {
        batches.add(batch.compact());
        byteCount +=
            Math.max(batches.getLast().getRetainedBytes(), BatchCodec.getEncodedSize(batch));
        if (byteCount > MAX_RESULT_BYTES) {
          return new OwnerReply.Oversized();
        }
        memory.growTo(byteCount);
      }
      return new OwnerReply.Rows(
          batches,
          queueTime.plus(result.getQueueTime()),
          result.getScanReason(),
          result::describeExecution);
    } finally {
      memory.release();
    }
  }
}
