package io.yardmaster.resultcache.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import io.yardmaster.common.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/** Decides which of the views that could have served a miss is built, and when. Thread-safe. */
final class BuildPolicy {
  /** Grouping, sending and merging a state costs about this much more than the scan alone. */
  private static final double BUILD_COST_PER_BYTE = 0.5;

  private static final int MAX_HISTORY_SIZE = 50_000;

  /** In ascending order of precedence among the views of one lookup. */
  private enum Decision {
    BUILD,
    /** The view is worth its memory, but its misses have not yet cost as much as its build. */
    DEFER,
    /** Its build has proved costly, and that of a more specific view may not be. */
    TRY_NEXT,
    REJECT,
    /** The view has not occurred before, so no more specific one has either. */
    NEW
  }

  private record TableView(HashCode fingerprint, long tableId) {}

  /** The size of a view's state in one partition, from which that in others is estimated. */
  private record SizeSample(long scanCost, long stateBytes) {
    /** A view is assumed small until its first build. */
    static final SizeSample UNKNOWN = new SizeSample(1, 0);

    /** Groups grow between not at all and linearly with the rows; this is the geometric mean. */
    long estimateStateBytes(PartitionTablets tablets) {
      return (long) (stateBytes * Math.sqrt((double) tablets.estimateScanCost() / scanCost));
    }
  }

  final SpeculationLimiter speculationLimiter;

  private final EntryStore store;
  private final EventLoop clock;
  private final CacheMetrics metrics;

  /** A view gets entries only once it recurs, so a query that never does costs one record here. */
  private final Map<TableView, SizeSample> history =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_HISTORY_SIZE)
          .<TableView, SizeSample>build()
          .asMap();

  BuildPolicy(EntryStore store, EntryServices services, SavedStates savedStates) {
    this.speculationLimiter = new SpeculationLimiter(savedStates);
    this.store = store;
    this.clock = services.clock();
    this.metrics = services.metrics();
  }

  /**
   * Records the miss, and returns the index of the first of {@code candidates} that is worth its
   * memory, unless it is too early to build it.
   *
   * @param newFingerprints the definitions that this query was the first to miss; it is updated
   */
  OptionalInt selectCandidate(
      List<List<EntryDefinition>> candidates,
      PartitionTablets tablets,
      Set<HashCode> newFingerprints) {
    for (int index = 0; index < candidates.size(); index++) {
      Decision decision = Decision.BUILD;
      for (EntryDefinition definition : candidates.get(index)) {
        decision = Comparators.max(decision, recordMiss(definition, tablets, newFingerprints));
      }
      if (index == 0 && candidates.getFirst().getFirst() instanceof MaintainedDefinition) {
        metrics.recordMiss(findMissCause(candidates.getFirst(), tablets, decision), tablets);
      }
      if (decision != Decision.REJECT && decision != Decision.TRY_NEXT) {
        return decision == Decision.BUILD ? OptionalInt.of(index) : OptionalInt.empty();
      }
    }
    return OptionalInt.empty();
  }

  /**
   * Returns whether a query of the table has had each of these views, and keeps their records from
   * eviction.
   */
  boolean hasSeenViews(List<HashCode> fingerprints, long tableId) {
    return Iterables.all(
        fingerprints, fingerprint -> history.get(new TableView(fingerprint, tableId)) != null);
  }

  /**
   * Records that a peer has had a query with these views, so that their next miss is a recurrence.
   */
  void recordSeenViews(List<HashCode> fingerprints, long tableId) {
    fingerprints.forEach(
        fingerprint ->
            history.putIfAbsent(new TableView(fingerprint, tableId), SizeSample.UNKNOWN));
  }

  void recordStateBytes(CacheEntry.Claim claim, long stateBytes) {
    claim.getEntry().getStatistics().recordBuild(stateBytes);
    history.put(
        new TableView(claim.definition.getFingerprint(), claim.tablets.partition().tableId()),
        new SizeSample(claim.tablets.estimateScanCost(), stateBytes));
  }

  private MissCause findMissCause(
      List<EntryDefinition> candidate, PartitionTablets tablets, Decision decision) {
    for (EntryDefinition definition : candidate) {
      CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
      if (entry == null) {
        return MissCause.NEW_PLAN;
      }
      if (!entry.canServe(tablets.getVersion())) {
        return switch (decision) {
          case BUILD -> entry.getMissCause();
          case NEW -> MissCause.NEW_PLAN;
          case DEFER, TRY_NEXT ->
              entry.getAccount().wasMaintainedAtALoss()
                  ? entry.getMissCause()
                  : MissCause.NOT_WORTH_BUILD;
          case REJECT ->
              entry.getStatistics().isInBackoff(clock.nanoTime())
                  ? MissCause.FAILED_BUILD
                  : MissCause.NOT_WORTH_MEMORY;
        };
      }
    }
    return MissCause.BUILDING;
  }

  private Decision recordMiss(
      EntryDefinition definition, PartitionTablets tablets, Set<HashCode> newFingerprints) {
    if (newFingerprints.contains(definition.getFingerprint())) {
      return Decision.NEW;
    }
    SizeSample sample =
        history.putIfAbsent(
            new TableView(definition.getFingerprint(), tablets.partition().tableId()),
            SizeSample.UNKNOWN);
    if (sample == null) {
      newFingerprints.add(definition.getFingerprint());
      return Decision.NEW;
    }
    CacheEntry entry = store.findOrCreateEntry(new EntryKey(definition, tablets));
    if (entry == null) {
      return Decision.REJECT;
    }

    long nowNanos = clock.nanoTime();
    EntryStatistics statistics = entry.getStatistics();
    statistics.recordMiss(tablets.estimateScanCost(), nowNanos);
    CostAccount account = entry.getAccount();
    account.recordMiss(tablets.estimateScanNanos());
    if (entry.canServe(tablets.getVersion())) {
      return Decision.BUILD;
    }
    long stateBytes = statistics.findStateBytes().orElse(sample.estimateStateBytes(tablets));
    if (statistics.isInBackoff(nowNanos) || !store.wouldRetain(entry, stateBytes, nowNanos)) {
      return Decision.REJECT;
    }
    if (!account.canAffordBuild()) {
      return account.wasMaintainedAtALoss() ? Decision.DEFER : Decision.TRY_NEXT;
    }
    return statistics.getMissedCost() >= stateBytes * BUILD_COST_PER_BYTE
        ? Decision.BUILD
        : Decision.DEFER;
  }
}
