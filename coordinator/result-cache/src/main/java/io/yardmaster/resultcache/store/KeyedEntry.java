package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.keyed.KeyedInputs;
import io.yardmaster.resultcache.keyed.KeyedState;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.store.OuterViews.OuterView;
import io.yardmaster.resultcache.view.ViewDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds, advances and drops the states of the {@link OuterViews} of one {@link KeyedView}, as its
 * account decides. Thread-safe.
 *
 * <p>They share one {@link KeyedStateQueue}, so the plan is evaluated once for each change. A build
 * has a queue of its own until it has served the queries that waited for it.
 */
final class KeyedEntry {
  private static final Logger logger = LoggerFactory.getLogger(KeyedEntry.class);

  /** Also outlasts the 15 minutes by which the next pane is built in advance. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(16);

  private static final Duration REFILL_CHECK_INTERVAL = Duration.ofMillis(200);

  /** Each is shorter than the last, since it has only the changes that arrived during that. */
  private static final int CATCH_UP_COUNT = 2;

  /** What a query does about the outer views that it needs. */
  sealed interface Access {
    /** Reads them from these queues, which may still be building. */
    record Read(Set<KeyedStateQueue> queues) implements Access {}

    /** Scans, because they may be worth building later. */
    record Scan() implements Access {}

    /** Tries other views, because these are too large. */
    record Skip() implements Access {}
  }

  private final KeyedView view;
  private final KeyedServices services;
  private final ArrangementStore arrangements;
  private final KeyedCosts costs;
  private final KeyedServices.RetainedMemory memory;
  private final AtomicBoolean isCompacting = new AtomicBoolean();

  // Guarded by this.
  private final OuterViews outerViews;

  /** The first is the one that takes over the views of the others. */
  private final List<KeyedStateQueue> queues = new ArrayList<>();

  private final List<DeltaSource.Subscription> subscriptions = new ArrayList<>();
  private long lastUseNanos;
  private long lastRefillCheckNanos;
  private long requestCount;
  private boolean isClosed;

  KeyedEntry(KeyedView view, KeyedServices services, ArrangementStore arrangements) {
    this.view = view;
    this.services = services;
    this.arrangements = arrangements;
    costs = new KeyedCosts(view, services, arrangements);
    outerViews = new OuterViews(services::getNanoTime);
    memory = services.new RetainedMemory();
    lastUseNanos = services.getNanoTime();
    lastRefillCheckNanos = lastUseNanos;
  }

  KeyedView getView() {
    return view;
  }

  KeyedCosts getCosts() {
    return costs;
  }

  /** Returns false while a build runs, since queries may be waiting for it. */
  synchronized boolean isUnusedFor(Duration duration) {
    return services.getNanoTime() - lastUseNanos >= duration.toNanos()
        && queues.stream().allMatch(queue -> queue.getBuildEnd().isDone());
  }

  synchronized boolean hasStates() {
    return !queues.isEmpty() && queues.getFirst().getState() != null;
  }

  /**
   * Records a query that needs {@code definitions}, and starts their build if it is due.
   *
   * @param minAge how long ago a query must first have needed a view that is built
   */
  Access requestViews(List<ViewDefinition> definitions, Duration minAge, MetadataImage image) {
    List<Runnable> builds = new ArrayList<>();
    Access access = selectAccess(definitions, minAge, image, builds);
    builds.forEach(Runnable::run);
    return access;
  }

  /** Forgets the state of a view that cannot answer, unless another query already has. */
  synchronized void replaceView(ViewDefinition definition, Set<KeyedStateQueue> readQueues) {
    outerViews.replaceView(definition, readQueues);
  }

  /** Returns whether the calling query should check the reserve of the views that it has read. */
  synchronized boolean claimRefillCheck() {
    long nowNanos = services.getNanoTime();
    if (queues.size() != 1 || nowNanos - lastRefillCheckNanos < REFILL_CHECK_INTERVAL.toNanos()) {
      return false;
    }
    lastRefillCheckNanos = nowNanos;
    return true;
  }

  /** Like {@link #planBuild}, for views whose present states answer until the build has ended. */
  synchronized Optional<Runnable> planRefill(
      List<ViewDefinition> definitions, MetadataImage image) {
    if (definitions.isEmpty()
        || queues.size() != 1
        || !hasStates()
        || !costs.shouldBuild(/* hasStates= */ true, image)) {
      return Optional.empty();
    }
    List<OuterView> views = outerViews.updateDefinitions(definitions);
    return views.isEmpty() ? Optional.empty() : Optional.of(planBuild(views, image));
  }

  synchronized boolean hasRejectedView(List<ViewDefinition> definitions) {
    return outerViews.hasRejectedView(definitions);
  }

  synchronized void rejectViews(List<ViewDefinition> definitions) {
    outerViews.rejectViews(definitions);
  }

  /**
   * Follows {@code image}, and builds the next panes. Returns false if the entry should be closed.
   */
  boolean sweepViews(MetadataImage image) {
    if (isIdle() || !view.existsIn(image)) {
      return false;
    }
    KeyedStateQueue queue = findFirstQueue();
    if (queue == null) {
      return true;
    }
    arrangements.recordUses(view);
    KeyedState state = queue.getState();
    if (state == null) {
      return true;
    }
    if (!costs.account.auditMaintenance()) {
      dropStates();
      return true;
    }
    if (queue.isIdle()) {
      var _ = readState(image);
    }
    if (!isCompacting.getAndSet(true)) {
      try {
        compactStates(queue, state);
      } finally {
        isCompacting.set(false);
      }
    }
    planNextPanes(image).ifPresent(Runnable::run);
    return true;
  }

  /** Fails unless the entry has states. {@code image} must have the view's partitions. */
  CompletableFuture<KeyedState> readState(MetadataImage image) {
    KeyedStateQueue queue = findFirstQueue();
    return queue == null || queue.getState() == null
        ? KeyedServices.createFailure("The keyed view has no state")
        : queue.readState(readInputs(image, null));
  }

  /** A failure means that an arrangement is lost, so the next miss must build it again. */
  CompletableFuture<KeyedInputs> readInputs(MetadataImage image, @Nullable KeyedInputs previous) {
    KeyedStateQueue queue = findFirstQueue();
    return arrangements
        .readInputs(view, image, previous)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && !arrangements.hasInputs(view)) {
                dropStatesOf(queue);
              }
            });
  }

  synchronized void close() {
    isClosed = true;
    dropStates();
  }

  private synchronized Access selectAccess(
      List<ViewDefinition> definitions,
      Duration minAge,
      MetadataImage image,
      List<Runnable> builds) {
    long nowNanos = services.getNanoTime();
    lastUseNanos = nowNanos;
    boolean recurs = requestCount++ > 0;
    List<OuterView> needed = new ArrayList<>();
    for (ViewDefinition definition : definitions) {
      OuterView outer = outerViews.findOrCreateView(definition);
      recurs &=
          outer.queue != null
              || (outer.isQueried && nowNanos - outer.firstUseNanos >= minAge.toNanos());
      outer.isQueried = true;
      outer.lastUseNanos = nowNanos;
      needed.add(outer);
    }
    if (hasRejectedView(definitions)) {
      needed.forEach(OuterView::releaseState);
      return new Access.Skip();
    }
    List<OuterView> missing =
        needed.stream().filter(outer -> outer.queue == null).distinct().toList();
    if (queues.isEmpty() || !missing.isEmpty()) {
      arrangements.recordMiss(view);
      // After a restart, a scan of each panel before its build would cost more than all restores.
      recurs |= minAge.isZero() && arrangements.wereInputsSaved(view);
      if (!recurs || !canBuild(missing.size()) || !costs.shouldBuild(!queues.isEmpty(), image)) {
        return new Access.Scan();
      }
      builds.add(
          planBuild(
              ImmutableList.copyOf(Iterables.concat(missing, outerViews.findNextPanes(missing))),
              image));
    }
    Set<KeyedStateQueue> readQueues = new LinkedHashSet<>();
    needed.forEach(outer -> readQueues.add(requireNonNull(outer.queue)));
    if (!hasStates() && !costs.shouldAwaitBuild(image)) {
      return new Access.Scan();
    }
    return new Access.Read(needed.isEmpty() ? Set.of(queues.getFirst()) : readQueues);
  }

  private synchronized boolean canBuild(int viewCount) {
    return !isClosed && outerViews.hasCapacity(viewCount);
  }

  private synchronized Optional<Runnable> planNextPanes(MetadataImage image) {
    List<OuterView> panes = outerViews.findPanesToPrefetch();
    return !panes.isEmpty() && hasStates() && canBuild(panes.size())
        ? Optional.of(planBuild(panes, image))
        : Optional.empty();
  }

  /**
   * Claims {@code views}, and returns the start of their build, which must run without the lock.
   */
  private synchronized Runnable planBuild(List<OuterView> views, MetadataImage image) {
    boolean isFirstBuild = queues.isEmpty();
    if (isFirstBuild) {
      costs.account.beginBuild();
      for (KeyedView.Source source : view.sources()) {
        for (long partitionId : source.partitionIds()) {
          subscriptions.add(
              services.entries.deltas().subscribe(partitionId, source.layout().columns()));
        }
      }
    }
    KeyedStateQueue queue = new KeyedStateQueue(services, costs.account, this::handleStateChange);
    queues.add(queue);
    views.forEach(outer -> outer.assignQueue(queue));
    List<ViewDefinition> definitions = views.stream().map(outer -> outer.definition).toList();
    KeyedBuild build = new KeyedBuild(view, definitions, services, arrangements);
    return () -> {
      var _ =
          build
              .computeState(image)
              .whenComplete(
                  (state, failure) -> {
                    costs.recordBuild(isFirstBuild, build.getSpentNanos(), failure);
                    if (failure != null) {
                      logger.info(
                          "Cannot build a keyed view: {}",
                          Throwables.getRootCause(failure).toString());
                      if (KeyedBuild.isOversized(failure)) {
                        rejectViews(definitions);
                      }
                    }
                    queue.finishBuild(state);
                    mergeQueue(queue);
                  });
    };
  }

  private void mergeQueue(KeyedStateQueue built) {
    KeyedStateQueue first = findFirstQueue();
    if (first != null && !first.equals(built) && built.getState() != null) {
      // The takeover delays the queries of the first queue, so few changes must remain for it.
      CompletableFuture<?> catchUp = CompletableFuture.allOf();
      for (int count = 0; count < CATCH_UP_COUNT; count++) {
        catchUp =
            catchUp.thenCompose(
                _ ->
                    built.readState(
                        previous ->
                            readInputs(services.environment.newestImage().get(), previous)));
      }
      var _ =
          catchUp
              .handle((_, _) -> true)
              .thenCompose(
                  _ -> first.takeOverViews(built, fingerprint -> isInQueue(fingerprint, built)))
              .whenComplete((_, failure) -> removeQueue(built, failure == null ? first : null));
    }
  }

  private synchronized boolean isInQueue(HashCode fingerprint, KeyedStateQueue queue) {
    return outerViews.isInQueue(fingerprint, queue);
  }

  private synchronized void removeQueue(
      KeyedStateQueue queue, @Nullable KeyedStateQueue successor) {
    if (successor == null || queues.contains(successor)) {
      queues.remove(queue);
      outerViews.replaceQueue(queue, successor);
    }
    if (queues.isEmpty()) {
      dropStates();
    }
  }

  private synchronized void handleStateChange() {
    long byteCount = 0;
    for (KeyedStateQueue queue : List.copyOf(queues)) {
      KeyedState state = queue.getState();
      if (queue.hasFailed()) {
        removeQueue(queue, null);
      } else if (state != null) {
        byteCount += state.getRetainedBytes();
      }
    }
    if (!memory.tryResize(byteCount)) {
      dropStates();
    }
  }

  /** Also forgets the idle outer views. A rejection lasts for as long as queries meet it. */
  private synchronized boolean isIdle() {
    long minUseNanos = services.getNanoTime() - MAX_IDLE_TIME.toNanos();
    outerViews.removeIdleViews(minUseNanos);
    return lastUseNanos - minUseNanos < 0;
  }

  private void compactStates(KeyedStateQueue queue, KeyedState state) {
    state
        .outerStates()
        .forEach(
            (fingerprint, outerState) ->
                services
                    .compactState(outerState)
                    .ifPresent(
                        rewrite ->
                            queue.updateOuterStates(
                                states ->
                                    states.computeIfPresent(
                                        fingerprint, (_, newest) -> rewrite.apply(newest)))));
  }

  private synchronized @Nullable KeyedStateQueue findFirstQueue() {
    return queues.isEmpty() ? null : queues.getFirst();
  }

  private synchronized void dropStatesOf(@Nullable KeyedStateQueue queue) {
    if (queue != null && queue.getState() != null && queues.contains(queue)) {
      dropStates();
    }
  }

  private synchronized void dropStates() {
    costs.account.settleStates();
    queues.clear();
    outerViews.clearQueues();
    subscriptions.forEach(DeltaSource.Subscription::close);
    subscriptions.clear();
    memory.release();
  }
}
