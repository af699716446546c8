package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.yardmaster.admission.Reservation;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The states of one view over one partition at its recent versions. Thread-safe.
 *
 * <p>Each state is a future, which never fails, and is empty if the state could not be computed. A
 * running build is the future of its version, and a later version is the future of the one before
 * it plus the deltas between them. An earlier version is the oldest one minus the deltas. So
 * queries at any version share one build.
 */
final class CacheEntry {
  /** The map's node, the statistics, the futures and the objects of a small state. */
  static final int OVERHEAD_BYTES = 1_024;

  /** A superseded state serves the queries that pinned their image before the next one. */
  private static final Duration SUPERSEDED_RETENTION = Duration.ofSeconds(3);

  /** The cost of applying one small delta. */
  private static final long COST_PER_DELTA = 50;

  private static final class Version {
    final CompletableFuture<Optional<EntryState>> state = new CompletableFuture<>();
    boolean isStored;
    long storedNanos;
    long requestedNanos;

    /** The stored state, or the one whose rewrite is running. */
    @Nullable EntryState retainedState;

    private WeakReference<EntryState> comparedSuccessor = new WeakReference<>(null);
    private long unsharedBytes;

    /** Memoized, because each advance asks all versions. */
    @SuppressWarnings("ReferenceEquality")
    long getUnsharedBytes(EntryState ownState, EntryState successor) {
      if (comparedSuccessor.get() != successor) {
        comparedSuccessor = new WeakReference<>(successor);
        unsharedBytes = ownState.getUnsharedBytes(successor);
      }
      return unsharedBytes;
    }
  }

  private final EntryKey key;
  private final EntryServices services;
  private final EntryStatistics statistics;
  private final CostAccount account = new CostAccount();
  private final EntryAdvancer advancer;

  // Guarded by this.
  private final NavigableMap<Long, Version> versions = new TreeMap<>();
  private final Reservation memory;
  private DeltaSource.@Nullable Subscription subscription;
  private @Nullable ViewDefinition maintainedView;
  private @Nullable MaintainedDefinition replacement;
  private IntList buckets = IntList.of();
  private long reservedBytes;
  private long claimNanos;
  private long builtNanos;
  private boolean wasBuilt;
  private boolean hasAdvanced;
  private boolean isClosed;
  private volatile double buildPriority;
  private MissCause dropCause = MissCause.FIRST_USE;

  CacheEntry(EntryKey key, EntryServices services) {
    this.key = key;
    this.services = services;
    this.statistics = new EntryStatistics(services.clock().nanoTime());
    this.memory = new Reservation(services.memory());
    this.advancer = new EntryAdvancer(key, services, account, statistics);
  }

  /** The right to compute the state from which an entry advances. */
  final class Claim {
    final EntryDefinition definition;
    final PartitionTablets tablets;
    final boolean isReplacement;
    private final Version version = new Version();

    private Claim(EntryDefinition definition, PartitionTablets tablets, boolean isReplacement) {
      this.definition = definition;
      this.tablets = tablets;
      this.isReplacement = isReplacement;
    }

    CacheEntry getEntry() {
      return CacheEntry.this;
    }

    CompletableFuture<Optional<EntryState>> getState() {
      return version.state;
    }

    void fulfill(EntryState state) {
      completeVersion(tablets.getVersion(), version, state);
    }

    /** Has no effect after {@link #fulfill}. */
    void abandon() {
      if (!version.state.isDone()) {
        completeVersion(tablets.getVersion(), version, null);
      }
    }
  }

  EntryKey getKey() {
    return key;
  }

  EntryStatistics getStatistics() {
    return statistics;
  }

  CostAccount getAccount() {
    return account;
  }

  /** Returns the entry's tablets in {@code image}, unless their partition has been purged. */
  synchronized @Nullable PartitionTablets findTablets(MetadataImage image) {
    Partition partition = image.partitions().get(key.partitionId());
    return partition == null ? null : new PartitionTablets(partition, buckets);
  }

  synchronized boolean hasAdvanced() {
    return hasAdvanced;
  }

  /** Returns the bytes of the newest state, which is 0 until a build has finished. */
  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized boolean isMaintained() {
    return subscription != null;
  }

  synchronized boolean isBuilding() {
    return !versions.isEmpty() && reservedBytes == 0;
  }

  /**
   * Returns a future that completes once the running build has ended, if that is the entry's first.
   * Queries wait longer for such a build than for others, since a restart needs them to share it.
   */
  synchronized CompletableFuture<?> awaitFirstBuild() {
    return isBuilding() && !wasBuilt
        ? requireNonNull(versions.firstEntry()).getValue().state
        : CompletableFuture.allOf();
  }

  /**
   * Returns for how long the rebuild, or the oldest unfinished advance since it, has been running.
   */
  synchronized long getLagNanos() {
    long nowNanos = services.clock().nanoTime();
    if (isBuilding()) {
      return nowNanos - claimNanos;
    }
    for (Version version : versions.values()) {
      if (version.retainedState == null) {
        return Math.min(nowNanos - version.requestedNanos, nowNanos - builtNanos);
      }
    }
    return 0;
  }

  double getBuildPriority() {
    return buildPriority;
  }

  /** Makes the entry's current build more urgent, because a query has missed it. */
  synchronized void raiseBuildPriority(double amount) {
    buildPriority += amount;
  }

  /** Returns why a query finds no stored state. */
  synchronized MissCause getMissCause() {
    return versions.isEmpty() ? dropCause : MissCause.BUILDING;
  }

  /** Returns whether {@code version} follows from a stored state or a running build. */
  synchronized boolean canServe(long version) {
    return isMaintained() || versions.containsKey(version);
  }

  /** Returns null if the entry has a state or a build that makes another build useless. */
  synchronized @Nullable Claim tryClaim(EntryDefinition requested, PartitionTablets tablets) {
    if (isClosed || isMaintained() || versions.ceilingKey(tablets.getVersion()) != null) {
      return null;
    }
    buckets = tablets.buckets();
    buildPriority = 0;
    account.beginBuild();
    claimNanos = services.clock().nanoTime();
    EntryDefinition definition = requireNonNullElse(replacement, requested);
    if (definition instanceof MaintainedDefinition(ViewDefinition view)) {
      maintainedView = view;
      subscription = services.deltas().subscribe(key.partitionId(), view.getInputColumns());
    }
    Claim claim = new Claim(definition, tablets, replacement != null);
    versions.put(tablets.getVersion(), claim.version);
    return claim;
  }

  /**
   * Returns the state at {@code version}. If its predecessor and the deltas are available, the
   * calling thread computes it. The entry is dropped if that costs more than {@code maxCost}.
   */
  CompletableFuture<Optional<EntryState>> getState(long version, long maxCost) {
    Map.Entry<Long, Version> base;
    ViewDefinition view;
    Version next;
    synchronized (this) {
      base = versions.floorEntry(version);
      if (base != null && base.getKey() == version) {
        return base.getValue().state;
      }
      if (!isMaintained()) {
        return completedFuture(Optional.empty());
      }
      view = requireNonNull(maintainedView);
      next = new Version();
      if (base == null) {
        base = requireNonNull(versions.firstEntry());
      } else {
        hasAdvanced = true;
        next.requestedNanos = services.clock().nanoTime();
        versions.put(version, next);
      }
    }

    CompletableFuture<Optional<EntryState>> baseState = base.getValue().state;
    if (version < base.getKey()) {
      return revertState(view, baseState, readDeltas(version, base.getKey(), view, maxCost));
    }
    var _ =
        advancer
            .advanceState(view, baseState, readDeltas(base.getKey(), version, view, maxCost))
            .thenAccept(state -> completeVersion(version, next, state.orElse(null)));
    return next.state;
  }

  /**
   * Drops the states unless they are newer than {@code version}; later builds then use {@code
   * newDefinition}.
   */
  synchronized void replaceDefinition(long version, MaintainedDefinition newDefinition) {
    if (versions.floorKey(version) != null && !isBuilding()) {
      replacement = newDefinition;
      dropStates(MissCause.DEPLETED);
    }
  }

  /** Returns the newest state that is stored, if the entry is maintained. */
  synchronized Optional<ViewState> findNewestState() {
    for (Version version : versions.descendingMap().values()) {
      if (isMaintained() && version.isStored) {
        return version.state.getNow(Optional.empty()).map(EntryState::getViewState);
      }
    }
    return Optional.empty();
  }

  /** Like {@link #findNewestState}, with its version. */
  synchronized Optional<Snapshot> findSnapshot() {
    return versions.descendingMap().entrySet().stream()
        .filter(version -> isMaintained() && version.getValue().isStored)
        .findFirst()
        .map(
            version ->
                SavedStates.createSnapshot(
                    key,
                    version.getKey(),
                    requireNonNull(version.getValue().retainedState).getViewState()));
  }

  /** Replaces the newest state, once it is computed, by an equivalent one from {@code rewrite}. */
  void rewriteNewestState(UnaryOperator<ViewState> rewrite) {
    Map.Entry<Long, Version> newest;
    Version rewritten = new Version();
    synchronized (this) {
      newest = versions.lastEntry();
      if (newest == null) {
        return;
      }
      rewritten.retainedState = newest.getValue().retainedState;
      rewritten.requestedNanos = newest.getValue().requestedNanos;
      versions.put(newest.getKey(), rewritten);
    }
    var _ =
        newest
            .getValue()
            .state
            .thenApply(
                state ->
                    state
                        .map(EntryState::getViewState)
                        .map(rewrite)
                        .map(EntryState.Maintained::new))
            .thenAccept(state -> completeVersion(newest.getKey(), rewritten, state.orElse(null)));
  }

  /** Running builds and advances still complete their futures, but store nothing. */
  synchronized void dropStates(MissCause cause) {
    dropCause = cause;
    account.settleStates();
    versions.clear();
    memory.release();
    reservedBytes = 0;
    hasAdvanced = false;
    if (subscription != null) {
      subscription.close();
      subscription = null;
      maintainedView = null;
    }
  }

  /** Drops the states, and refuses further claims. */
  synchronized void close() {
    isClosed = true;
    dropStates(MissCause.EVICTED);
  }

  synchronized void dropSupersededStates(long nowNanos) {
    int versionCount = versions.size();
    dropExpiredVersions(nowNanos);
    if (versions.size() < versionCount) {
      var _ = tryReserveStates(); // It only shrinks.
    }
  }

  private void dropExpiredVersions(long nowNanos) {
    while (versions.size() > 1) {
      Version second = requireNonNull(versions.higherEntry(versions.firstKey())).getValue();
      long retentionNanos = isMaintained() ? SUPERSEDED_RETENTION.toNanos() : 0;
      if (!second.isStored || nowNanos - second.storedNanos < retentionNanos) {
        return;
      }
      versions.pollFirstEntry();
    }
  }

  private CompletableFuture<Optional<List<Delta>>> readDeltas(
      long fromVersion, long toVersion, ViewDefinition view, long maxCost) {
    return (toVersion - fromVersion) * COST_PER_DELTA > maxCost
        ? completedFuture(Optional.empty())
        : services
            .deltas()
            .readDeltas(key.partitionId(), fromVersion, toVersion, view.getInputColumns());
  }

  /** Returns the state before {@code deltas}. It is not stored, so a failure drops nothing. */
  private CompletableFuture<Optional<EntryState>> revertState(
      ViewDefinition view,
      CompletableFuture<Optional<EntryState>> laterState,
      CompletableFuture<Optional<List<Delta>>> deltas) {
    return deltas
        .thenApply(changes -> changes.map(present -> Lists.transform(present, Delta::invert)))
        .thenCompose(
            inverted ->
                inverted.isEmpty()
                    ? completedFuture(Optional.empty())
                    : advancer.advanceInBackground(view, laterState, completedFuture(inverted)));
  }

  /** Completes the future outside the lock, because its dependent actions run on this thread. */
  private void completeVersion(long number, Version version, @Nullable EntryState state) {
    synchronized (this) {
      if (version.equals(versions.get(number))) {
        storeVersion(number, version, state);
      }
    }
    version.state.complete(Optional.ofNullable(state));
  }

  private void storeVersion(long number, Version version, @Nullable EntryState state) {
    if (state != null) {
      version.isStored = true;
      version.storedNanos = services.clock().nanoTime();
      if (reservedBytes == 0) {
        builtNanos = version.storedNanos;
        wasBuilt = true;
      }
      if (version.retainedState != null) {
        // Older states would retain the large runs that this rewrite has replaced.
        versions.headMap(number, false).clear();
      }
      version.retainedState = state;
      dropExpiredVersions(version.storedNanos);
      if (tryReserveStates()) {
        return;
      }
    }
    boolean hadState = reservedBytes > 0;
    versions.headMap(number, true).clear();
    if (versions.values().stream().noneMatch(later -> later.isStored) || !tryReserveStates()) {
      dropStates(hadState ? MissCause.GAP : MissCause.FAILED_BUILD);
    }
  }

  /**
   * Reserves the newest state, and what older ones do not share with their successors. Drops the
   * older ones whose memory would evict entries. Returns false if the newest does not fit.
   */
  private boolean tryReserveStates() {
    EntryState successor = null;
    long byteCount = 0;
    for (Map.Entry<Long, Version> entry : versions.descendingMap().entrySet()) {
      EntryState state = entry.getValue().retainedState;
      if (state == null) {
        continue;
      }
      if (successor == null) {
        byteCount = Math.max(1, state.getRetainedBytes());
        if (!memory.tryGrowTo(byteCount, 0)) {
          return false;
        }
        reservedBytes = byteCount;
      } else {
        long totalBytes = byteCount + entry.getValue().getUnsharedBytes(state, successor);
        if (!memory.tryGrowTo(totalBytes, EntryStore.getHeadroomBytes(services.memory()))) {
          versions.headMap(entry.getKey(), true).clear();
          break;
        }
        byteCount = totalBytes;
      }
      successor = state;
    }
    memory.shrinkTo(byteCount);
    return true;
  }
}
