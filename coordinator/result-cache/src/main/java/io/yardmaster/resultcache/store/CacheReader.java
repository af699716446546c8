package io.yardmaster.resultcache.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The lookups of one stage of one query, and the builds that its misses cause. Confined to one
 * thread, and never blocks.
 *
 * <p>A <i>candidate</i> is a list of definitions whose states together answer for a partition.
 */
public final class CacheReader implements AutoCloseable {
  /**
   * A query that misses fewer rows is faster without the build, which groups more columns and may
   * be queued. Larger scans would overload the nodes if every miss ran one.
   */
  private static final long MIN_ROW_COUNT_TO_AWAIT_BUILD = 100_000;

  /**
   * Most first builds end within this time, and one of a hundred scans' cost must not stop a panel.
   */
  private static final Duration MAX_FIRST_BUILD_WAIT = Duration.ofSeconds(3);

  private final EntryServices services;
  private final EntryStore store;
  private final BuildPolicy policy;
  private final BuildScheduler scheduler;
  private final BypassLimiter bypassLimiter;
  private final MetadataImage image;
  private final ViewScanner queryScanner;
  private final Set<HashCode> newFingerprints = new HashSet<>();
  private final Map<EntryDefinition, List<CacheEntry.Claim>> unstartedClaims =
      new LinkedHashMap<>();
  private final List<CacheEntry.Claim> ownedClaims = new ArrayList<>();
  private final List<CacheEntry> missedEntries = new ArrayList<>();
  private long missedCost;

  /** The partitions that the query may scan although they have entries. Timers add to it. */
  private final Set<Long> bypassedPartitionIds = ConcurrentHashMap.newKeySet();

  private volatile boolean isClosed;

  /** Has the versions at which maintained entries are built. */
  private MetadataImage buildImage;

  private boolean hasAwaitedBuilds;

  /** Empty unless {@link #limitSpeculativeBuilds} was called. */
  private OptionalLong shape = OptionalLong.empty();

  private boolean maySpeculate;
  private boolean canScanPartitions;

  /** The views that this query would have built, if one with them had scanned before. */
  private final Set<HashCode> speculativeFingerprints = new HashSet<>();

  CacheReader(
      EntryServices services,
      EntryStore store,
      BuildPolicy policy,
      BuildScheduler scheduler,
      BypassLimiter bypassLimiter,
      MetadataImage image,
      ViewScanner queryScanner) {
    this.bypassLimiter = bypassLimiter;
    this.services = services;
    this.store = store;
    this.policy = policy;
    this.scheduler = scheduler;
    this.image = image;
    this.buildImage = image;
    this.queryScanner = queryScanner;
  }

  /** Returns whether a query that misses {@code partitions} should wait for their builds. */
  public static boolean shouldAwaitBuilds(List<PartitionTablets> partitions) {
    return partitions.stream().mapToLong(PartitionTablets::estimateRowCount).sum()
        >= MIN_ROW_COUNT_TO_AWAIT_BUILD;
  }

  /** Returns the states of the first of {@code candidates} whose entries are all built. */
  public @Nullable CacheRead findStates(
      List<List<EntryDefinition>> candidates, PartitionTablets tablets) {
    for (int index = 0; index < candidates.size(); index++) {
      List<CacheEntry> entries = findEntries(candidates.get(index), tablets);
      if (entries != null && !Iterables.any(entries, CacheEntry::isBuilding)) {
        long nowNanos = services.clock().nanoTime();
        entries.forEach(
            entry -> entry.getStatistics().recordHit(tablets.estimateScanCost(), nowNanos));
        return new CacheRead(index, getStates(entries, tablets), /* awaitsBuild= */ false);
      }
      // Deriving the other candidates is costly, and none has entries before the first has
      // occurred.
      if (index == 0 && candidates.size() > 1 && isNew(candidates.getFirst(), tablets)) {
        break;
      }
    }
    return null;
  }

  /**
   * Finds out whether {@code candidate} has occurred on a peer, so that a plan is scanned once in
   * the cluster, and not once on each coordinator. Await the future before {@link #handleMiss}.
   */
  public CompletableFuture<?> exchangeHistory(
      List<EntryDefinition> candidate, PartitionTablets tablets) {
    return scheduler.exchangeHistory(
        List.copyOf(Lists.transform(candidate, EntryDefinition::getFingerprint)),
        tablets.partition().tableId(),
        image);
  }

  /**
   * Subjects the later misses to the {@link SpeculationLimiter}, as those of a plan with {@code
   * planShape}. {@link #recordAdmission} must follow if the query then runs without its views.
   */
  public void limitSpeculativeBuilds(long planShape) {
    shape = OptionalLong.of(planShape);
  }

  /** Declares that a missing state costs only its partition's scan, and not another plan. */
  public void allowPartitionScans() {
    canScanPartitions = true;
  }

  /** Declares that the query scans for its misses, so that their next ones are true recurrences. */
  public void recordAdmission() {
    shape.ifPresent(
        value ->
            policy.speculationLimiter.recordScan(
                value, Sets.union(newFingerprints, speculativeFingerprints)));
  }

  /**
   * Records a miss, and claims the entries of the candidate that is worth building, if any. {@link
   * #startBuilds} must follow.
   *
   * @param awaitsBuild if false, it returns null, as it does if a scan is cheaper than the wait
   * @return the states of that candidate, which may be those of another query's build
   */
  public @Nullable CacheRead handleMiss(
      List<List<EntryDefinition>> candidates, PartitionTablets tablets, boolean awaitsBuild) {
    OptionalInt index = policy.selectCandidate(candidates, tablets, newFingerprints);
    if (index.isEmpty()) {
      return null;
    }
    List<EntryDefinition> candidate = candidates.get(index.getAsInt());
    if (!mayBuild(candidate, tablets)) {
      return null;
    }
    if (hasAwaitedBuilds && missedEntries.isEmpty() && unstartedClaims.isEmpty()) {
      // The query may have waited for so long that the nodes no longer have its versions.
      buildImage = scheduler.getNewestImage();
    }
    boolean hasClaim = false;
    for (EntryDefinition definition : candidate) {
      hasClaim |= tryClaim(definition, tablets);
    }
    List<CacheEntry> entries = findEntries(candidate, tablets);
    if (entries == null) {
      return null;
    }
    missedEntries.addAll(entries);
    missedCost += entries.size() * tablets.estimateScanCost();
    if (!awaitsBuild || !shouldAwaitEntries(entries, tablets)) {
      return null;
    }
    hasAwaitedBuilds = true;
    if (!hasClaim) {
      services.metrics().sharedBuilds.increment();
    }
    return new CacheRead(index.getAsInt(), getStates(entries, tablets), /* awaitsBuild= */ true);
  }

  /** Starts the builds of the entries that were claimed since the last call. */
  public void startBuilds() {
    // The builds that answer the most queries for each scanned row go first.
    double priority = 1.0 / Math.max(missedCost, MIN_ROW_COUNT_TO_AWAIT_BUILD);
    missedEntries.forEach(entry -> entry.raiseBuildPriority(priority));
    missedEntries.clear();
    missedCost = 0;

    unstartedClaims.forEach(
        (definition, claims) -> {
          if (definition instanceof MaintainedDefinition) {
            scheduler.startMaintainedBuilds(claims, buildImage);
          } else {
            scheduler.startSingleVersionBuilds(claims, queryScanner);
          }
        });
    unstartedClaims.clear();
  }

  /** Drops an entry whose state could not answer, so that its next miss builds {@code newView}. */
  public void replaceView(ViewDefinition newView, PartitionTablets tablets) {
    MaintainedDefinition definition = new MaintainedDefinition(newView);
    CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
    if (entry != null) {
      entry.replaceDefinition(tablets.getVersion(), definition);
    }
  }

  /** Declares that the query scans although it got the states of {@code candidate}. */
  public void revokeSavings(List<EntryDefinition> candidate, PartitionTablets tablets) {
    for (EntryDefinition definition : candidate) {
      CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
      if (entry != null) {
        entry.getAccount().revokeSaving(tablets.estimateScanNanos() / candidate.size());
      }
    }
  }

  /** Counts the partitions that the stage took from the cache, and those that caused a scan. */
  public void recordRequests(int hitCount, int missCount) {
    services.metrics().hits.increment(hitCount);
    services.metrics().misses.increment(missCount);
  }

  /** Ends the unfinished builds of single versions. Those of maintained views continue. */
  @Override
  public void close() {
    isClosed = true;
    unstartedClaims.values().forEach(ownedClaims::addAll);
    unstartedClaims.clear();
    ownedClaims.forEach(CacheEntry.Claim::abandon);
    ownedClaims.clear();
  }

  private boolean mayBuild(List<EntryDefinition> candidate, PartitionTablets tablets) {
    if (shape.isEmpty() || maySpeculate) {
      return true;
    }
    SpeculationLimiter limiter = policy.speculationLimiter;
    for (EntryDefinition definition : candidate) {
      CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
      if (definition instanceof MaintainedDefinition
          && entry != null
          && !entry.canServe(tablets.getVersion())
          && limiter.isSpeculative(shape.getAsLong(), entry)) {
        speculativeFingerprints.addAll(Lists.transform(candidate, EntryDefinition::getFingerprint));
        maySpeculate = limiter.tryAcquire(shape.getAsLong(), entry, services.clock().nanoTime());
        return maySpeculate;
      }
    }
    return true;
  }

  private boolean shouldAwaitEntries(List<CacheEntry> entries, PartitionTablets tablets) {
    boolean shouldAwait = true;
    for (CacheEntry entry : entries) {
      shouldAwait &=
          !entry.isBuilding() || entry.getAccount().shouldAwaitBuild(tablets.estimateScanNanos());
    }
    return shouldAwait || !tryBypassEntries(tablets);
  }

  /** Returns whether the query may scan {@code tablets} instead of waiting for their entries. */
  private boolean tryBypassEntries(PartitionTablets tablets) {
    long partitionId = tablets.partition().id();
    if (tablets.estimateRowCount() < MIN_ROW_COUNT_TO_AWAIT_BUILD
        || bypassedPartitionIds.contains(partitionId)) {
      return true;
    }
    return bypassLimiter.tryAcquire(tablets.estimateScanNanos())
        && bypassedPartitionIds.add(partitionId);
  }

  private boolean isNew(List<EntryDefinition> candidate, PartitionTablets tablets) {
    List<HashCode> fingerprints = Lists.transform(candidate, EntryDefinition::getFingerprint);
    return !Collections.disjoint(newFingerprints, fingerprints)
        || !policy.hasSeenViews(fingerprints, tablets.partition().tableId());
  }

  private boolean tryClaim(EntryDefinition definition, PartitionTablets tablets) {
    boolean isOwned = !(definition instanceof MaintainedDefinition);
    if (isOwned && ownedClaims.size() >= BuildScheduler.getMaxPartitionsPerScan(definition)) {
      return false; // A wider stage fills the cache over several runs.
    }
    CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
    Partition partition =
        isOwned ? tablets.partition() : buildImage.partitions().get(tablets.partition().id());
    CacheEntry.Claim claim =
        entry == null || partition == null
            ? null
            : entry.tryClaim(definition, tablets.withPartition(partition));
    if (claim == null) {
      return false;
    }
    unstartedClaims.computeIfAbsent(claim.definition, _ -> new ArrayList<>()).add(claim);
    if (isOwned) {
      ownedClaims.add(claim);
    }
    return true;
  }

  /** Returns null unless an entry can serve each view of {@code candidate}. */
  private @Nullable List<CacheEntry> findEntries(
      List<EntryDefinition> candidate, PartitionTablets tablets) {
    List<CacheEntry> entries = new ArrayList<>(candidate.size());
    for (EntryDefinition definition : candidate) {
      CacheEntry entry = store.findEntry(new EntryKey(definition, tablets));
      if (entry == null || !entry.canServe(tablets.getVersion())) {
        return null;
      }
      entries.add(entry);
    }
    return entries;
  }

  private List<CompletableFuture<Optional<EntryState>>> getStates(
      List<CacheEntry> entries, PartitionTablets tablets) {
    long savedNanos = tablets.estimateScanNanos() / entries.size();
    return List.copyOf(Lists.transform(entries, entry -> getState(entry, tablets, savedNanos)));
  }

  private CompletableFuture<Optional<EntryState>> getState(
      CacheEntry entry, PartitionTablets tablets, long savedNanos) {
    CostAccount account = entry.getAccount();
    CompletableFuture<Optional<EntryState>> state =
        entry.getState(tablets.getVersion(), tablets.estimateScanCost());
    if (!state.isDone() && entry.isMaintained()) {
      state = limitLag(state, entry, tablets);
    }
    if (!state.isDone()) {
      account.beginWait(savedNanos);
      var _ = state.thenRun(() -> account.endWait(savedNanos));
    }
    var _ = state.thenAccept(value -> value.ifPresent(_ -> account.recordSaving(savedNanos)));
    return state;
  }

  /**
   * Returns a copy of {@code state} that is empty once the entry lags too much and the query may
   * bypass it. The advance continues. The time of a first build is lag only beyond {@link
   * #MAX_FIRST_BUILD_WAIT}, and only if a scan has been measured: with an assumed cost, the {@link
   * BypassLimiter} could admit a hundred times too many.
   */
  private CompletableFuture<Optional<EntryState>> limitLag(
      CompletableFuture<Optional<EntryState>> state, CacheEntry entry, PartitionTablets tablets) {
    CompletableFuture<Optional<EntryState>> copy = state.copy();
    long maxLagNanos = Math.max(services.maxLag().toNanos(), tablets.estimateScanNanos());
    CompletableFuture<?> firstBuild = entry.awaitFirstBuild();
    if (canScanPartitions && tablets.rate().isMeasured() && !firstBuild.isDone()) {
      bypassAfter(
          copy, tablets, MAX_FIRST_BUILD_WAIT.toNanos() + maxLagNanos - entry.getLagNanos());
    }
    var _ = firstBuild.thenRun(() -> bypassAfter(copy, tablets, maxLagNanos - entry.getLagNanos()));
    return copy;
  }

  private void bypassAfter(
      CompletableFuture<Optional<EntryState>> state, PartitionTablets tablets, long delayNanos) {
    if (state.isDone()) {
      return;
    }
    if (delayNanos <= 0 && (isClosed || tryBypassEntries(tablets))) {
      state.complete(Optional.empty());
      return;
    }
    EventLoop.Cancellable timer =
        services
            .clock()
            .schedule(
                delayNanos <= 0 ? BypassLimiter.RETRY_INTERVAL : Duration.ofNanos(delayNanos),
                () -> bypassAfter(state, tablets, /* delayNanos= */ 0));
    var _ = state.thenRun(timer::cancel);
  }
}
