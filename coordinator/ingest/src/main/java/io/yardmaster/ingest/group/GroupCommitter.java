package io.yardmaster.ingest.group;

import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Longs;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.yardmaster.admission.version.VersionDelay;
import io.yardmaster.admission.version.VersionRateLimiter;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.lookup.KeyLookup;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.CommitDecision;
import io.yardmaster.ingest.transaction.CommitLogWriter;
import io.yardmaster.ingest.transaction.IndexWrites;
import io.yardmaster.ingest.transaction.LabelKey;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.PhaseTimes;
import io.yardmaster.ingest.transaction.SharedIndexEntries;
import io.yardmaster.ingest.transaction.TransactionContext;
import io.yardmaster.ingest.transaction.WriteSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits buffered loads in groups. There is no fixed window: a group is dispatched as soon as its
 * {@link TableQueue} allows, no further load is known to be arriving, and the {@link
 * VersionRateLimiter} allows a version.
 */
public final class GroupCommitter implements LoadCommitter {
  /** A waiting group is looked at again this often, because delays change and deadlines pass. */
  private static final long RECHECK_NANOS = Duration.ofMillis(250).toNanos();

  private static final int MAX_FAILURES = 4;

  private record Wakeup(long dueNanos, EventLoop.Cancellable timer) {}

  private record ActiveLabel(long attemptId, CompletableFuture<LoadResult> result) {}

  private final TransactionContext context;
  private final KeyLookup lookup;
  private final long maxGroupBytes;
  private final DistributionSummary groupSizes;
  private final Counter overlappingGroups;
  private final Map<Long, TableQueue> queuesByTableId = new HashMap<>();
  private final Map<Long, Wakeup> wakeupsByTableId = new HashMap<>();
  private final Map<LabelKey, ActiveLabel> activeLabels = new HashMap<>();
  private long nextSequenceNumber;

  public GroupCommitter(TransactionContext context, KeyLookup lookup, long maxGroupBytes) {
    this.maxGroupBytes = maxGroupBytes;
    this.context = context;
    this.lookup = lookup;
    groupSizes = context.cluster().meterRegistry().summary("yardmaster.load.group.size");
    overlappingGroups = context.cluster().meterRegistry().counter("yardmaster.load.group.overlaps");
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    return context.callOnLoop(() -> resolveLabel(load));
  }

  /** Keeps known duplicates out of groups: one would make all the other loads be written again. */
  private CompletableFuture<LoadResult> resolveLabel(BufferedLoad load) {
    context.loop().checkThread();
    ActiveLabel earlier = activeLabels.get(load.getLabelKey());
    if (earlier == null || earlier.result().isCompletedExceptionally()) {
      return context
          .findEarlierResult(load.schema().databaseId(), load.label())
          .orElseGet(() -> enqueueLoad(load));
    }
    if (earlier.attemptId() == load.label().getAttemptId()) {
      return earlier.result();
    }
    // If the earlier attempt is a duplicate too, the label may belong to this load's own forward.
    return earlier
        .result()
        .handle(
            (result, failure) ->
                failure == null && !result.duplicate()
                    ? CompletableFuture.completedFuture(
                        new LoadResult(result.txnId(), result.state(), /* duplicate= */ true))
                    : commitLoad(load))
        .thenCompose(result -> result);
  }

  private CompletableFuture<LoadResult> enqueueLoad(BufferedLoad load) {
    long tableId = load.schema().tableId();
    long nowNanos = context.loop().nanoTime();
    TableQueue queue = getQueue(tableId);
    Set<Long> partitionIds =
        ImmutableSet.<Long>builder()
            .addAll(load.getPartitionIds())
            .addAll(CommitLogWriter.listLogIds(load.label(), context.getImage()))
            .build();
    if (queue.getQueueDelayNanos(partitionIds, nowNanos) > context.maxQueueDelay().toNanos()) {
      throw OverloadedPartitions.createRefusal(context.maxQueueDelay());
    }
    CompletableFuture<LoadResult> result = new CompletableFuture<>();
    LabelKey label = load.getLabelKey();
    ActiveLabel active = new ActiveLabel(load.label().getAttemptId(), result);
    activeLabels.put(label, active);
    result.whenComplete((_, _) -> activeLabels.remove(label, active));
    QueuedLoad queued =
        new QueuedLoad(
            load,
            partitionIds,
            IndexWrites.listSegmentIds(load.schema(), context.getImage()),
            result,
            nextSequenceNumber++,
            nowNanos,
            0);
    if (load.isSecondPhase()) {
      queue
          .getExpectedCommits()
          .recordArrival(queued, context.getImage(), activeLabels::containsKey);
    }
    queue.addLoad(queued);
    startDueGroups(tableId);
    return result;
  }

  private void startDueGroups(long tableId) {
    context.loop().checkThread();
    TableQueue queue = getQueue(tableId);
    long nowNanos = context.loop().nanoTime();
    long nextCheckDelay = RECHECK_NANOS;
    Map<LoadGroup, VersionDelay> delaysByDueGroup = new LinkedHashMap<>();
    for (LoadGroup group : queue.findUnblockedGroups()) {
      long arrivalNanos = group.getFirstLoad().arrivalNanos();
      // The rate limiter's delay alone must not make a load with a short timeout fail.
      long maxDelayNanos = (group.getFirstLoad().load().deadlineNanos() - arrivalNanos) / 2;
      VersionDelay delay = getVersionDelay(queue, group).limitTo(arrivalNanos + maxDelayNanos);
      long remainingNanos =
          Longs.max(
              delay.getNanosAfter(nowNanos),
              queue.getLingerNanos(group, nowNanos),
              queue.getOverlapDelayNanos(group, nowNanos),
              queue.getSegmentDelayNanos(group, nowNanos));
      if (remainingNanos <= 0) {
        delaysByDueGroup.put(group, delay);
      }
      // A start can unblock the next group at once.
      nextCheckDelay = Math.clamp(remainingNanos, 0, nextCheckDelay);
    }
    Map<LoadGroup, CompletableFuture<SharedIndexEntries>> entriesByGroup =
        shareIndexEntries(delaysByDueGroup.keySet());
    delaysByDueGroup.forEach(
        (group, delay) ->
            startGroup(queue.startGroup(group, nowNanos), delay, entriesByGroup.get(group)));
    if (queue.hasWaitingGroups()) {
      scheduleWakeup(tableId, nowNanos + nextCheckDelay);
    } else if (queue.isIdle()) {
      queuesByTableId.remove(tableId);
    }
  }

  /**
   * Starts one write of index entries for those of {@code groups} that have the same schema. A
   * lookup changes the rows, and so a group that may need one writes its own entries.
   */
  private Map<LoadGroup, CompletableFuture<SharedIndexEntries>> shareIndexEntries(
      Set<LoadGroup> groups) {
    if (groups.size() < 2) {
      return Map.of();
    }
    Map<WriteSchema, List<LoadGroup>> groupsBySchema = new LinkedHashMap<>();
    for (LoadGroup group : groups) {
      if (!group.getSegmentIds().isEmpty()
          && !group.getFirstLoad().mayLookUpKeys()
          && group.getSegmentIds().stream().allMatch(context.guard()::isWritable)) {
        groupsBySchema.computeIfAbsent(group.getSchema(), _ -> new ArrayList<>()).add(group);
      }
    }
    Map<LoadGroup, CompletableFuture<SharedIndexEntries>> entriesByGroup = new HashMap<>();
    for (List<LoadGroup> sharing : groupsBySchema.values()) {
      if (sharing.size() > 1) {
        CompletableFuture<SharedIndexEntries> entries =
            SharedIndexEntries.startWrite(
                context,
                sharing.stream()
                    .flatMap(group -> group.getLoads().stream())
                    .map(QueuedLoad::load)
                    .toList());
        sharing.forEach(group -> entriesByGroup.put(group, entries));
      }
    }
    return entriesByGroup;
  }

  private VersionDelay getVersionDelay(TableQueue queue, LoadGroup group) {
    long arrivalNanos = group.getFirstLoad().arrivalNanos();
    return group.isSecondPhase()
        ? context
            .limiter()
            .getSecondPhaseDelay(
                group.getVersionedIds(), arrivalNanos, queue.getExpectedCommits().mayJoin(group))
        : context.limiter().getGroupDelay(group.getVersionedIds(), arrivalNanos);
  }

  private void startGroup(
      RunningGroup running,
      VersionDelay delay,
      @Nullable CompletableFuture<SharedIndexEntries> sharedEntries) {
    LoadGroup group = running.getGroup();
    context.limiter().recordGroupStart(group.getVersionedIds());
    if (group.isSecondPhase()) {
      context.limiter().recordSecondPhaseStart(group.getVersionedIds());
    }
    if (!running.getPredecessorsFinished().isDone()) {
      overlappingGroups.increment();
    }
    GroupWriter writer = new GroupWriter(context, lookup, running);
    writer
        .commitGroup(sharedEntries)
        .whenCompleteAsync(
            (decision, failure) ->
                finishGroup(running, failInvalidLoads(group, writer), delay, decision, failure),
            context.loop());
  }

  /** Returns the other loads, which were part of the transaction. */
  private List<QueuedLoad> failInvalidLoads(LoadGroup group, GroupWriter writer) {
    List<QueuedLoad> written = new ArrayList<>();
    for (QueuedLoad queued : group.getLoads()) {
      BufferedLoad load = queued.load();
      // The lookup may have read the rows of another attempt with the same label.
      writer
          .findFailure(load)
          .map(
              failure ->
                  context
                      .findEarlierResult(load.schema().databaseId(), load.label())
                      .orElseGet(() -> CompletableFuture.failedFuture(failure)))
          .ifPresentOrElse(result -> completeLoad(queued, result), () -> written.add(queued));
    }
    return written;
  }

  private void finishGroup(
      RunningGroup running,
      List<QueuedLoad> loads,
      VersionDelay delay,
      CommitDecision decision,
      @Nullable Throwable thrown) {
    context.loop().checkThread();
    List<QueuedLoad> retries =
        thrown == null
            ? applyDecision(running, loads, delay, decision)
            : applyFailure(running, loads, YardmasterException.from(thrown));
    long tableId = running.getGroup().getSchema().tableId();
    TableQueue queue = getQueue(tableId);
    queue.recordDuration(running, context.loop().nanoTime(), /* isWritten= */ thrown == null);
    queue.finishGroup(running, retries);
    startDueGroups(tableId);
  }

  /** Returns the loads to write again under a new txn_id (S4). */
  private List<QueuedLoad> applyDecision(
      RunningGroup running, List<QueuedLoad> loads, VersionDelay delay, CommitDecision decision) {
    LoadGroup group = running.getGroup();
    List<QueuedLoad> remaining = new ArrayList<>();
    Optional<CompletableFuture<LoadResult>> sharedResult = decision.findSharedResult();
    if (sharedResult.isPresent()) {
      groupSizes.record(loads.size());
      completeLoads(loads, sharedResult.get(), delay);
      sharedResult
          .get()
          .thenRunAsync(
              () -> context.limiter().recordGroupEnd(running.getStartNanos(), group.getRowBytes()),
              context.loop());
      return remaining;
    }
    for (QueuedLoad queued : loads) {
      decision
          .findResult(queued.load().label())
          .ifPresentOrElse(result -> completeLoad(queued, result), () -> remaining.add(queued));
    }
    return remaining.size() < loads.size()
        ? remaining
        : retryOrFailLoads(
            remaining,
            decision.isRetryable()
                || decision.createFailure().getCode() == ErrorCode.CONFLICT
                || !group.isUniform(),
            decision.createFailure());
  }

  private List<QueuedLoad> applyFailure(
      RunningGroup running, List<QueuedLoad> loads, YardmasterException failure) {
    if (running.getPredecessorsFinished().isCompletedExceptionally()) {
      // Its commit was never sent, and the failure is not its own.
      return loads;
    }
    boolean reachedRowsetLimit = failure.getCode() == ErrorCode.OVERLOADED;
    // The next attempt leaves out a segment that has lost its majority.
    boolean maySkipSegment =
        failure.getCode() == ErrorCode.REPLICA_UNAVAILABLE && running.getGroup().writesSegments();
    boolean retryable =
        failure.getCode() != ErrorCode.OUTCOME_UNKNOWN
            && (reachedRowsetLimit || maySkipSegment || !running.getGroup().isUniform());
    return retryOrFailLoads(loads, retryable, failure);
  }

  private static List<QueuedLoad> retryOrFailLoads(
      List<QueuedLoad> loads, boolean retryable, YardmasterException failure) {
    List<QueuedLoad> retries = new ArrayList<>();
    for (QueuedLoad queued : loads) {
      if (retryable && queued.failureCount() < MAX_FAILURES) {
        retries.add(queued.withFailureCounted());
      } else {
        queued.result().completeExceptionally(failure);
      }
    }
    return retries;
  }

  private void completeLoad(QueuedLoad queued, CompletableFuture<LoadResult> result) {
    completeLoads(List.of(queued), result, VersionDelay.createNone(queued.arrivalNanos()));
  }

  private void completeLoads(
      List<QueuedLoad> loads, CompletableFuture<LoadResult> result, VersionDelay delay) {
    result.whenCompleteAsync(
        (value, failure) -> {
          for (QueuedLoad queued : loads) {
            if (failure == null) {
              PhaseTimes times =
                  value
                      .times()
                      .plus(LoadPhase.ofDelay(delay), delay.getNanosAfter(queued.arrivalNanos()))
                      .plusRemainder(
                          LoadPhase.QUEUE, context.getElapsedNanos(queued.arrivalNanos()));
              queued.result().complete(value.withTimes(times));
            } else {
              queued.result().completeExceptionally(failure);
            }
          }
        },
        context.loop());
  }

  private void scheduleWakeup(long tableId, long dueNanos) {
    Wakeup scheduled = wakeupsByTableId.get(tableId);
    if (scheduled != null) {
      if (scheduled.dueNanos() - dueNanos <= 0) {
        return;
      }
      scheduled.timer().cancel();
    }
    wakeupsByTableId.put(
        tableId,
        new Wakeup(
            dueNanos,
            context
                .loop()
                .schedule(context.getRemainingTime(dueNanos), () -> handleWakeup(tableId))));
  }

  private void handleWakeup(long tableId) {
    wakeupsByTableId.remove(tableId);
    getQueue(tableId).resolveLoads(this::findResultWithoutCommit, this::completeLoad);
    startDueGroups(tableId);
  }

  /** While a load waits, its deadline can pass, and another coordinator can commit its label. */
  private Optional<CompletableFuture<LoadResult>> findResultWithoutCommit(BufferedLoad load) {
    if (context.getRemainingTime(load.deadlineNanos()).isZero()) {
      return Optional.of(
          CompletableFuture.failedFuture(
              new YardmasterException(
                  ErrorCode.TIMEOUT, "The load timed out while it waited for a transaction")));
    }
    return context.findEarlierResult(load.schema().databaseId(), load.label());
  }

  private TableQueue getQueue(long tableId) {
    return queuesByTableId.computeIfAbsent(tableId, _ -> new TableQueue(maxGroupBytes));
  }
}
