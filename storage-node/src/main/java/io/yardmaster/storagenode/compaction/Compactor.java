package io.yardmaster.storagenode.compaction;

import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.store.DiskSpace;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Starts and finishes merges, in rounds that one thread runs. A round looks only at replicas that
 * have changed, and its merges normally share the fsync of the next order.
 */
public final class Compactor {
  public static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

  /** A larger merge runs on another thread, so that it does not delay the rounds. */
  private static final long MAX_INLINE_MERGE_BYTES = 1 << 20;

  // A replica without a full tier is merged once it is idle. That copies the same rows again and
  // again if it receives a trickle of loads, so the more it holds, the longer it must be idle.
  private static final long MIN_IDLE_SECONDS = 2;
  private static final long MAX_IDLE_SECONDS = 60;
  private static final long BYTES_PER_IDLE_SECOND = 2 << 10;

  /** A replica that may have something to merge. */
  private static final class Candidate {
    final Replica replica;
    final List<Rowset> mergeable;
    final long idleAtNanos;

    /** Set once the policy has found nothing to do before the replica is idle. */
    boolean waitsUntilIdle;

    Candidate(Replica replica, List<Rowset> mergeable, long idleAtNanos) {
      this.replica = replica;
      this.mergeable = mergeable;
      this.idleAtNanos = idleAtNanos;
    }
  }

  private final Store store;
  private final ExpressionCompiler compiler;
  private final DiskSpace diskSpace;
  private final CompactionRates rates;
  private final MergePolicy policy;
  private final Executor largeMergeExecutor;
  private final Map<Long, Candidate> candidates = new HashMap<>();
  private final List<Merge> waitingMerges = new ArrayList<>();
  private final Set<Long> mergingTabletIds = new HashSet<>();
  private final BlockingQueue<Long> finishedTabletIds = new LinkedBlockingQueue<>();
  private final AtomicLong compactedRowsetCount = new AtomicLong();
  private long lastMergeSequence;

  public Compactor(
      Store store,
      ExpressionCompiler compiler,
      DiskSpace diskSpace,
      CompactionRates rates,
      int maxRowsetCount,
      Executor largeMergeExecutor) {
    this.store = store;
    this.compiler = compiler;
    this.diskSpace = diskSpace;
    this.rates = rates;
    this.largeMergeExecutor = largeMergeExecutor;
    policy = new MergePolicy(rates.getMaxInputCount(), maxRowsetCount);
  }

  /** Returns the number of rowsets merged away. Any thread may call it. */
  public long getCompactedRowsetCount() {
    return compactedRowsetCount.get();
  }

  public void runRound() {
    if (store.getDurableState().getChangeSequence() < lastMergeSequence) {
      store.commit();
    }
    long nowNanos = System.nanoTime();
    boolean hadMerges = !mergingTabletIds.isEmpty();
    executeDueMerges(nowNanos);
    updateCandidates(nowNanos);
    startMerges(nowNanos);
    if (!hadMerges && waitingMerges.isEmpty()) {
      return;
    }
    if (waitingMerges.stream().anyMatch(merge -> merge.dueNanos() == nowNanos)) {
      store.commit(); // The inputs of the other merges are committed by the next round.
      executeDueMerges(nowNanos);
    }
    lastMergeSequence = store.getChangeSequence();
  }

  private void updateCandidates(long nowNanos) {
    Set<Long> tabletIds = new HashSet<>();
    finishedTabletIds.drainTo(tabletIds);
    mergingTabletIds.removeAll(tabletIds);
    store.update(mutation -> tabletIds.addAll(mutation.getState().takeChangedTabletIds()));
    tabletIds.removeAll(mergingTabletIds);
    for (Long tabletId : tabletIds) {
      candidates.remove(tabletId);
      Replica replica = store.getLatestState().findReplica(tabletId);
      if (replica != null && !replica.isCorrupt()) {
        considerReplica(replica, nowNanos);
      }
    }
  }

  private void considerReplica(Replica replica, long nowNanos) {
    long limit =
        Math.min(
            replica.getContiguousVersion(),
            store.getLatestState().getCompactionLimit(replica.getIds().partitionId()));
    List<Rowset> mergeable = replica.getLiveRowsets().getRowsetsEndingIn(1, limit);
    if (mergeable.size() >= MergePolicy.MIN_INPUT_COUNT
        || !selectFragmentedRowset(replica).isEmpty()) {
      long idleSeconds =
          Math.clamp(
              Rowset.sumSizeBytes(mergeable) / BYTES_PER_IDLE_SECOND,
              MIN_IDLE_SECONDS,
              MAX_IDLE_SECONDS);
      candidates.put(
          replica.getTabletId(),
          new Candidate(replica, mergeable, nowNanos + TimeUnit.SECONDS.toNanos(idleSeconds)));
    }
  }

  private void startMerges(long nowNanos) {
    List<Candidate> ready = new ArrayList<>(candidates.values());
    ready.removeIf(candidate -> candidate.waitsUntilIdle && nowNanos - candidate.idleAtNanos < 0);
    ready.sort(Comparator.comparingInt(candidate -> -candidate.replica.getRowsetCount()));
    for (int index = 0; index < ready.size() && rates.canStartMerge(nowNanos); index++) {
      Candidate candidate = ready.get(index);
      List<Rowset> inputs = selectInputs(candidate, nowNanos);
      // A merge in several passes holds two copies besides its inputs.
      candidate.waitsUntilIdle =
          inputs.isEmpty() || 2 * Rowset.sumSizeBytes(inputs) > diskSpace.getAvailableBytes();
      if (!candidate.waitsUntilIdle) {
        ReplicaIds ids = candidate.replica.getIds();
        candidates.remove(ids.tabletId());
        mergingTabletIds.add(ids.tabletId());
        waitingMerges.add(new Merge(ids, inputs, rates.startMerge(inputs.size(), nowNanos)));
      }
    }
  }

  private List<Rowset> selectInputs(Candidate candidate, long nowNanos) {
    List<Rowset> inputs =
        policy.selectInputs(
            candidate.mergeable,
            candidate.replica.getSchema().keyModel(),
            nowNanos - candidate.idleAtNanos >= 0);
    return inputs.isEmpty() ? selectFragmentedRowset(candidate.replica) : inputs;
  }

  /** A large write has many runs, and every look-up and fold pays for each of them. */
  private static List<Rowset> selectFragmentedRowset(Replica replica) {
    for (Rowset rowset : replica.getLiveRowsets().asList()) {
      if (PartMerger.hasMergeableRuns(rowset.parts())) {
        return List.of(rowset);
      }
    }
    return List.of();
  }

  private void executeDueMerges(long nowNanos) {
    for (Iterator<Merge> iterator = waitingMerges.iterator(); iterator.hasNext(); ) {
      Merge merge = iterator.next();
      if (nowNanos - merge.dueNanos() >= 0) {
        iterator.remove();
        Executor executor =
            Rowset.sumSizeBytes(merge.inputs()) > MAX_INLINE_MERGE_BYTES
                ? largeMergeExecutor
                : Runnable::run;
        executor.execute(() -> executeMerge(merge));
      }
    }
  }

  private void executeMerge(Merge merge) {
    if (merge.execute(store, compiler)) {
      compactedRowsetCount.addAndGet(merge.inputs().size() - 1);
    }
    finishedTabletIds.add(merge.ids().tabletId());
  }
}
