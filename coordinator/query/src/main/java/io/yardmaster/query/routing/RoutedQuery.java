package io.yardmaster.query.routing;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
import io.yardmaster.cluster.ownership.WorkKey;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.proto.CancelQueryRequest;
import io.yardmaster.query.proto.RunQueryRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One query that its owners answer. It goes to the second owner if the first fails or is late, and
 * runs here if neither can be reached, or if its result is too large for a reply.
 */
final class RoutedQuery implements QueryResult {
  /** The other owner may not have these. */
  private static final ImmutableSet<ErrorCode> OWNER_SPECIFIC_ERRORS =
      ImmutableSet.of(
          ErrorCode.OVERLOADED,
          ErrorCode.UNAVAILABLE,
          ErrorCode.REPLICA_UNAVAILABLE,
          ErrorCode.CANCELLED,
          ErrorCode.INTERNAL_ERROR);

  /** For this long after an oversized result, the queries of its shape run where they arrive. */
  private static final Duration OVERSIZED_BACKOFF = Duration.ofMinutes(10);

  private static final Duration CANCEL_TIMEOUT = Duration.ofSeconds(5);

  /** The caller's own deadline ends the query first, with the session's timeout in its message. */
  private static final Duration TIMEOUT_MARGIN = Duration.ofMillis(100);

  /** A smaller result is not counted as unread. */
  private static final long MIN_RESERVED_BYTES = 64 << 10;

  /** A query, and how its execution may be observed. */
  record Request(
      LogicalPlan plan,
      long planShape,
      MetadataImage image,
      QueryOptions options,
      boolean needsProfile) {}

  /** The future of {@code reply} fails if the owner has not answered. */
  private record Call(
      String address,
      long queryId,
      long startNanos,
      CompletableFuture<Supplier<OwnerReply>> reply) {}

  private final RoutingServices services;
  private final Request request;
  private final WorkKey key;
  private final Route route;
  private final RequestControl control;
  private final EventLoop clock;
  private final Queue<Batch> batches = new ArrayDeque<>();
  private boolean isStarted;
  private Duration queueTime = Duration.ZERO;
  private String scanReason = "";
  private Supplier<List<String>> profile = List::of;
  private @Nullable Reservation unreadMemory;
  private volatile @Nullable QueryResult localResult;

  RoutedQuery(RoutingServices services, Request request, WorkKey key, Route route) {
    this.services = services;
    this.request = request;
    this.key = key;
    this.route = route;
    control =
        new RequestControl(
            services.admission, request.options().user(), request.options().timeout());
    clock = services.admission.getClock();
  }

  @Override
  public @Nullable Batch nextBatch() {
    if (!isStarted) {
      isStarted = true;
      if (!tryOwners()) {
        localResult =
            services.localExecutor.execute(request.plan(), request.image(), createOptions());
      }
    }
    control.checkRunning();
    QueryResult local = localResult;
    return local == null ? batches.poll() : local.nextBatch();
  }

  @Override
  public void cancel() {
    control.cancel();
    Optional.ofNullable(localResult).ifPresent(QueryResult::cancel);
  }

  @Override
  public List<String> describeExecution() {
    return Optional.ofNullable(localResult).map(QueryResult::describeExecution).orElseGet(profile);
  }

  @Override
  public String getScanReason() {
    return Optional.ofNullable(localResult).map(QueryResult::getScanReason).orElse(scanReason);
  }

  @Override
  public Duration getQueueTime() {
    return Optional.ofNullable(localResult).map(QueryResult::getQueueTime).orElse(queueTime);
  }

  @Override
  public Duration getComputeTime() {
    return Optional.ofNullable(localResult).map(QueryResult::getComputeTime).orElse(Duration.ZERO);
  }

  @Override
  public void close() {
    control.cancel();
    batches.clear();
    Optional.ofNullable(unreadMemory).ifPresent(Reservation::release);
    Optional.ofNullable(localResult).ifPresent(QueryResult::close);
  }

  /**
   * Returns false if the query must run here. The loser of a hedge is left running if it is the
   * only one of its shape there: until it answers, {@link OwnerSelector} avoids that owner. More of
   * them would pile up, since no client's connection limits them.
   */
  private boolean tryOwners() {
    Queue<String> owners =
        new ArrayDeque<>(
            services.selector.orderOwners(
                services.cluster.ownership().listQueryOwners(key), key, route));
    List<Call> calls = new ArrayList<>(owners.size());
    YardmasterException lastFailure = null;
    while (!calls.isEmpty() || !owners.isEmpty()) {
      if (calls.isEmpty()) {
        calls.add(startCall(owners.remove()));
      }
      Call call = awaitCall(calls, /* mayHedge= */ !owners.isEmpty());
      if (call == null) {
        if (services.selector.tryAcquireHedge(
            calls.getFirst().address(), owners.element(), route)) {
          services.hedges.increment();
          calls.add(startCall(owners.remove()));
        }
        continue;
      }
      calls.remove(call);
      switch (call.reply().isCompletedExceptionally() ? null : call.reply().resultNow().get()) {
        case OwnerReply.Rows rows -> {
          calls.stream()
              .filter(loser -> route.getRunningAddresses().count(loser.address()) > 1)
              .forEach(this::cancelCall);
          acceptRows(call, rows);
          return true;
        }
        case OwnerReply.Oversized _ -> {
          services.oversizedResults.increment();
          route.setKey(null, clock.nanoTime() + OVERSIZED_BACKOFF.toNanos());
          calls.forEach(this::cancelCall);
          return false;
        }
        case OwnerReply.Failure(YardmasterException cause) -> {
          if (!OWNER_SPECIFIC_ERRORS.contains(cause.getCode())) {
            calls.forEach(this::cancelCall);
            throw cause;
          }
          lastFailure = cause;
        }
        case null -> {}
      }
      services.failovers.increment();
    }
    if (lastFailure != null && lastFailure.getCode() != ErrorCode.CANCELLED) {
      throw lastFailure;
    }
    return false;
  }

  /** Returns one of {@code calls} that has ended, or null after the delay of a hedge. */
  private @Nullable Call awaitCall(List<Call> calls, boolean mayHedge) {
    CompletableFuture<Optional<Call>> first = new CompletableFuture<>();
    for (Call call : calls) {
      var _ = call.reply().whenComplete((_, _) -> first.complete(Optional.of(call)));
    }
    Optional<EventLoop.Cancellable> timer =
        route
            .findHedgeDelay()
            .filter(_ -> mayHedge)
            .map(delay -> clock.schedule(delay, () -> first.complete(Optional.empty())));
    try {
      return control.awaitResult(first).orElse(null);
    } catch (YardmasterException e) {
      calls.forEach(this::cancelCall);
      throw e;
    } finally {
      timer.ifPresent(EventLoop.Cancellable::cancel);
    }
  }

  private Call startCall(String address) {
    long queryId = ThreadLocalRandom.current().nextLong();
    long startNanos = clock.nanoTime();
    QueryOptions options = createOptions();
    CompletableFuture<Supplier<OwnerReply>> reply =
        address.equals(services.ownAddress)
            ? services
                .server
                .startQuery(
                    queryId,
                    new QueryServer.OwnedQuery(
                        key, request.planShape(), request::plan, request.image(), options))
                .thenApply(Suppliers::ofInstance)
            : services
                .cluster
                .peerHealth()
                .callPeer(
                    address,
                    QueryServer.RUN_QUERY,
                    encodeRequest(queryId, options),
                    options.timeout())
                // The query's thread decodes the rows, and not the connection's.
                .thenApply(
                    encoded -> () -> OwnerReply.decodeReply(encoded, request.plan().types()));
    services.selector.trackQuery(address, route, reply);
    return new Call(address, queryId, startNanos, reply);
  }

  private void cancelCall(Call call) {
    var _ =
        services
            .cluster
            .peerClient()
            .call(
                call.address(),
                QueryServer.CANCEL_QUERY,
                CancelQueryRequest.newBuilder().setQueryId(call.queryId()).build(),
                CANCEL_TIMEOUT);
  }

  private QueryOptions createOptions() {
    return request.options().withTimeout(control.getRemainingTime().plus(TIMEOUT_MARGIN));
  }

  private RunQueryRequest encodeRequest(long queryId, QueryOptions options) {
    return RunQueryRequest.newBuilder()
        .setQueryId(queryId)
        .setJournalIndex(request.image().journalIndex())
        .addAllOperators(PlanCodec.encodePlan(request.plan()))
        .setUser(options.user())
        .setTimeoutMillis(options.timeout().toMillis())
        .setMemoryLimitBytes(options.memoryLimitBytes())
        .setNeedsProfile(request.needsProfile())
        .setCallerAddress(services.ownAddress)
        .setPlanShape(request.planShape())
        .setTableId(key.tableId())
        .setQueryGroup(key.queryGroup())
        .build();
  }

  private void acceptRows(Call call, OwnerReply.Rows rows) {
    boolean isOwn = call.address().equals(services.ownAddress);
    long latencyNanos = clock.nanoTime() - call.startNanos();
    route.recordLatency(latencyNanos);
    (isOwn ? services.ownAnswers : services.peerAnswers).record(Duration.ofNanos(latencyNanos));
    long byteCount = rows.batches().stream().mapToLong(Batch::getRetainedBytes).sum();
    if (byteCount >= MIN_RESERVED_BYTES) {
      unreadMemory = services.admission.createUnreadResultReservation(control.getUser());
      unreadMemory.growTo(byteCount);
    }
    batches.addAll(rows.batches());
    queueTime = rows.queueTime();
    scanReason = rows.scanReason();
    Supplier<List<String>> ownerProfile = rows.profile();
    List<String> ownerLines = isOwn ? List.of() : List.of("Routed owner=" + call.address());
    profile = () -> ImmutableList.copyOf(Iterables.concat(ownerProfile.get(), ownerLines));
  }
}
