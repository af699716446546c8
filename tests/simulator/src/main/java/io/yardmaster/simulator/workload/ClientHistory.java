package io.yardmaster.simulator.workload;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.simulator.runtime.Rule;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks each query against what clients had sent and been told, without looking at the journal.
 * Every attempt of a label has rows of its own, so a result shows which attempt took effect.
 */
final class ClientHistory {
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final List<LabeledLoad> loads = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final UpsertHistory upserts;

  /** Orders acknowledgments and query starts, also within one instant of virtual time. */
  private long logicalTime;

  /** A row's value is its index in {@link #rows}. */
  private record Row(Attempt attempt, long partitionId, boolean hasSharedKey) {}

  /** All requests with one label. */
  static final class LabeledLoad {
    final String label;
    final boolean twoPhase;
    private final List<Attempt> attempts = new ArrayList<>();
    private final long startNanos;
    private int unrefusedCommitCount;
    private boolean abortRequested;
    private long visibleSince = NEVER;
    private @Nullable Attempt effectiveAttempt;

    private LabeledLoad(String label, boolean twoPhase, long startNanos) {
      this.startNanos = startNanos;
      this.label = label;
      this.twoPhase = twoPhase;
      unrefusedCommitCount = twoPhase ? 0 : 1;
    }
  }

  /** One request. */
  static final class Attempt {
    final LabeledLoad load;
    private final List<Long> rowPartitionIds = new ArrayList<>();
    private final long startTime;
    private boolean refused;

    private Attempt(LabeledLoad load, long startTime) {
      this.load = load;
      this.startTime = startTime;
    }

    boolean wasVisibleBefore(Attempt other) {
      return load.visibleSince < other.startTime;
    }

    private int countRowsIn(Set<Long> partitionIds) {
      int rowCount = 0;
      for (Long partitionId : rowPartitionIds) {
        rowCount += partitionIds.contains(partitionId) ? 1 : 0;
      }
      return rowCount;
    }

    @Override
    public String toString() {
      return "attempt %d of label=%s".formatted(load.attempts.indexOf(this), load.label);
    }
  }

  ClientHistory(Scheduler scheduler) {
    this.scheduler = scheduler;
    upserts = new UpsertHistory(scheduler);
  }

  LabeledLoad addLoad(boolean twoPhase) {
    loads.add(new LabeledLoad("load-" + loads.size(), twoPhase, scheduler.nanoTime()));
    return loads.getLast();
  }

  Attempt addAttempt(LabeledLoad load) {
    load.attempts.add(new Attempt(load, logicalTime++));
    return load.attempts.getLast();
  }

  /** Returns the unique value of a new row. */
  long addRow(Attempt attempt, long partitionId) {
    attempt.rowPartitionIds.add(partitionId);
    rows.add(new Row(attempt, partitionId, /* hasSharedKey= */ false));
    return rows.size() - 1L;
  }

  /**
   * Like {@link #addRow}, for a key that other loads write too. The attempt needs a row of its own
   * in that partition.
   */
  long addUpsert(Attempt attempt, UpsertHistory.Key key) {
    upserts.recordWrite(attempt, key, rows.size());
    rows.add(new Row(attempt, key.partitionId(), /* hasSharedKey= */ true));
    return rows.size() - 1L;
  }

  void recordSecondPhase(LabeledLoad load, boolean commit) {
    load.unrefusedCommitCount += commit ? 1 : 0;
    load.abortRequested |= !commit;
  }

  /** The client was told that its commit left the load pre-committed. */
  void recordCommitRejection(LabeledLoad load) {
    load.unrefusedCommitCount--;
  }

  /** A pre-commit that a client was told about ends only by request, timeout or FORCE. */
  void checkPrecommitAbort(LabeledLoad load, Duration precommitTimeout, boolean wasPurgedByForce) {
    scheduler.checkRule(
        load.abortRequested
            || wasPurgedByForce
            || scheduler.nanoTime() - load.startNanos >= precommitTimeout.toNanos(),
        Rule.S5,
        "The acknowledged pre-commit of label=%s was aborted without cause",
        load.label);
  }

  /** The client was told that {@code attempt} failed, or that its label was taken. */
  void recordRefusal(Attempt attempt) {
    attempt.refused = true;
    scheduler.checkRule(
        !attempt.equals(attempt.load.effectiveAttempt),
        Rule.S5,
        "%s took effect and was then refused",
        attempt);
  }

  /** The client was told that {@code attempt} committed, or a query has seen it. */
  void recordEffect(Attempt attempt) {
    Attempt earlierAttempt = attempt.load.effectiveAttempt;
    scheduler.checkRule(
        earlierAttempt == null || earlierAttempt.equals(attempt),
        Rule.PROMISE_2,
        "Both %s and %s took effect",
        earlierAttempt,
        attempt);
    scheduler.checkRule(!attempt.refused, Rule.S5, "%s was refused and took effect", attempt);
    scheduler.checkRule(
        attempt.load.unrefusedCommitCount > 0,
        Rule.PROMISE_3,
        "%s took effect without a second phase, or by a refused one",
        attempt);
    attempt.load.effectiveAttempt = attempt;
  }

  void recordVisibility(LabeledLoad load) {
    load.visibleSince = Math.min(load.visibleSince, logicalTime++);
  }

  /** Returns the start time to pass to {@link #checkQuery}. */
  long startQuery() {
    return logicalTime++;
  }

  /** Checks the {@code values} that a query read from {@code partitionIds}. */
  void checkQuery(long startTime, Set<Long> partitionIds, long[] values) {
    BitSet seenRows = new BitSet();
    List<Long> sharedKeyValues = new ArrayList<>();
    Multiset<Attempt> rowCounts = LinkedHashMultiset.create();
    for (long value : values) {
      int index = Math.toIntExact(value);
      Row row = rows.get(index);
      scheduler.checkRule(
          !seenRows.get(index) && partitionIds.contains(row.partitionId()),
          Rule.PROMISE_2,
          "A row of %s is duplicated or misplaced",
          row.attempt());
      seenRows.set(index);
      if (row.hasSharedKey()) {
        sharedKeyValues.add(value);
      } else {
        rowCounts.add(row.attempt());
      }
    }
    upserts.checkValues(partitionIds, rowCounts.elementSet(), sharedKeyValues);
    for (Attempt attempt : rowCounts.elementSet()) {
      scheduler.checkRule(
          rowCounts.count(attempt) == attempt.countRowsIn(partitionIds),
          Rule.PROMISE_3,
          "A query saw part of %s",
          attempt);
      recordEffect(attempt);
      recordVisibility(attempt.load);
    }
    for (LabeledLoad load : loads) {
      if (load.visibleSince < startTime && !rowCounts.contains(load.effectiveAttempt)) {
        // Its rows may be in other tables, or in partitions that were dropped.
        List<Attempt> candidates =
            load.effectiveAttempt == null ? load.attempts : List.of(load.effectiveAttempt);
        scheduler.checkRule(
            candidates.stream()
                .anyMatch(
                    attempt ->
                        !attempt.refused
                            && !attempt.rowPartitionIds.isEmpty()
                            && attempt.countRowsIn(partitionIds) == 0),
            Rule.PROMISE_1,
            "A query missed label=%s, which had been acknowledged or read",
            load.label);
      }
    }
  }
}
