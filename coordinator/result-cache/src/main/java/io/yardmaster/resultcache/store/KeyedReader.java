package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.RejectedException;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.EventLoop;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.keyed.KeyedInputs;
import io.yardmaster.resultcache.keyed.KeyedState;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.keyed.OuterViewBuild;
import io.yardmaster.resultcache.view.Answer;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the keyed subplans of one query. Whatever fails in the cache ends in the query's own
 * scan. Confined to the query's thread, which it blocks.
 */
public final class KeyedReader implements AutoCloseable {
  /** A specific view may have a literal from a clock, and would then serve for a second. */
  private static final Duration MIN_AGE_OF_SPECIFIC_VIEW = Duration.ofMinutes(1);

  /** The second attempt waits for the rebuild of a view whose reserve is used up. */
  private static final int MAX_ATTEMPT_COUNT = 2;

  /** Smaller answers take about as much as the buffers of their connection, and are not counted. */
  private static final long MAX_UNRESERVED_ANSWER_BYTES = 64 << 10;

  /**
   * An aggregate or top-N over a keyed view.
   *
   * @param candidates from the most general to the most specific
   */
  public record Request(
      KeyedView view,
      List<KeyedView.UpperBound> upperBounds,
      KeyedView.@Nullable KeyFilter keyFilter,
      List<ViewLookup> candidates) {}

  /** The result of one way to answer. Without rows, {@code triesNext} says how to go on. */
  private record Outcome(@Nullable Batch rows, boolean triesNext) {
    static final Outcome SCAN = new Outcome(null, false);
    static final Outcome NEXT = new Outcome(null, true);
  }

  private final KeyedServices services;
  private final Function<KeyedView, KeyedEntry> entries;
  private final MetadataImage image;
  private final RequestControl control;
  private long lastMissNanos;
  private long workingBytes;
  private final Reservation memory;
  private final Budget queryBudget;
  private final Reservation answerMemory;
  private long answerBytes;
  private final Set<KeyedEntry> missedEntries = new LinkedHashSet<>();

  KeyedReader(
      KeyedServices services,
      Function<KeyedView, KeyedEntry> entries,
      MetadataImage image,
      RequestControl control) {
    this.services = services;
    this.entries = entries;
    this.image = image;
    this.control = control;
    queryBudget = services.environment.admission().getMemory(MemoryShare.QUERIES);
    memory = new Reservation(queryBudget);
    answerMemory = new Reservation(queryBudget);
  }

  /** Returns the rows of the candidates' answer, or null if the query must compute them itself. */
  public @Nullable Batch findAnswer(Request request) {
    KeyedEntry entry = entries.apply(request.view());
    Outcome outcome = readViews(entry, request, request.candidates().getFirst(), Duration.ZERO);
    if (outcome.triesNext() && request.keyFilter() != null) {
      outcome = readFilteredKeys(request, request.keyFilter());
    }
    for (int index = 1; outcome.triesNext() && index < request.candidates().size(); index++) {
      outcome =
          readViews(entry, request, request.candidates().get(index), MIN_AGE_OF_SPECIFIC_VIEW);
    }
    CacheMetrics metrics = services.entries.metrics();
    (outcome.rows() == null ? metrics.misses : metrics.hits).increment();
    services.missHistory.recordRun(request, /* isMiss= */ outcome.rows() == null);
    if (outcome.rows() == null) {
      lastMissNanos = services.getNanoTime();
      missedEntries.add(entry);
    }
    return outcome.rows();
  }

  /** Tells the entries that could not answer how long the query has taken since. */
  public void finishScans() {
    long elapsedNanos = services.getNanoTime() - lastMissNanos;
    missedEntries.forEach(entry -> entry.getCosts().recordScan(elapsedNanos));
  }

  /** Releases the memory of the answers. Idempotent. */
  @Override
  public void close() {
    answerMemory.release();
  }

  private Outcome readViews(KeyedEntry entry, Request request, ViewLookup lookup, Duration minAge) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      KeyedEntry.Access access = entry.requestViews(lookup.getViews(), minAge, image);
      if (!(access instanceof KeyedEntry.Access.Read(Set<KeyedStateQueue> queues))) {
        return access instanceof KeyedEntry.Access.Skip ? Outcome.NEXT : Outcome.SCAN;
      }
      KeyedState state = awaitState(entry, queues, lookup.getViews());
      if (state == null) {
        return entry.hasRejectedView(lookup.getViews()) ? Outcome.NEXT : Outcome.SCAN;
      }
      switch (computeAnswer(state, request, lookup)) {
        case Answer.Rows(Batch rows) -> {
          if (entry.claimRefillCheck()) {
            refillViews(entry, state, lookup);
          }
          return recordAnswer(entry, rows);
        }
        case Answer.Rebuild(List<ViewDefinition> views) ->
            views.forEach(view -> entry.replaceView(view, queues));
        case Answer.Unavailable _ -> {
          if (request.keyFilter() != null && request.upperBounds().isEmpty()) {
            entry.rejectViews(lookup.getViews()); // They would be maintained in vain.
          }
          return Outcome.NEXT;
        }
      }
    }
    return Outcome.SCAN;
  }

  private Answer computeAnswer(KeyedState state, Request request, ViewLookup lookup) {
    List<ViewDefinition> lostViews =
        lookup.getViews().stream()
            .filter(view -> !state.outerStates().containsKey(view.getFingerprint()))
            .toList();
    if (!lostViews.isEmpty()) {
      return new Answer.Rebuild(lostViews);
    }
    return callOrSkip(
        () -> {
          Map<HashCode, ViewState> states =
              state.excludeRows(request.upperBounds(), services.workingMemory).outerStates();
          List<ViewState> selected = new ArrayList<>();
          for (ViewDefinition view : lookup.getViews()) {
            ViewState outerState = states.get(view.getFingerprint());
            if (outerState == null) {
              return new Answer.Unavailable();
            }
            selected.add(outerState);
          }
          return lookup.computeAnswer(selected, this::reserveBytes);
        });
  }

  /** Replaces the views whose first rows keep leaving, while they can still answer. */
  private void refillViews(KeyedEntry entry, KeyedState state, ViewLookup lookup) {
    List<ViewState> states =
        Lists.transform(
            lookup.getViews(),
            view -> requireNonNull(state.outerStates().get(view.getFingerprint())));
    if (callOrSkip(() -> new Answer.Rebuild(lookup.listRefills(states, this::reserveBytes)))
        instanceof Answer.Rebuild(List<ViewDefinition> views)) {
      entry.planRefill(views, image).ifPresent(Runnable::run);
    }
  }

  /** Evaluates the plan for the few keys that a filter selects, and stores no outer view. */
  private Outcome readFilteredKeys(Request request, KeyedView.KeyFilter filter) {
    KeyedEntry entry = entries.apply(request.view().withIndex(filter.index()));
    KeyedState state =
        entry.requestViews(List.of(), Duration.ZERO, image)
                instanceof KeyedEntry.Access.Read(Set<KeyedStateQueue> queues)
            ? awaitState(entry, queues, List.of())
            : null;
    if (state == null) {
      missedEntries.add(entry);
      return Outcome.SCAN;
    }
    ViewLookup lookup = request.candidates().getLast();
    Answer answer =
        callOrSkip(
            () ->
                lookup.computeAnswer(
                    state
                        .excludeRows(request.upperBounds(), services.workingMemory)
                        .buildFilteredStates(filter, lookup.getViews(), services.workingMemory),
                    this::reserveBytes));
    return answer instanceof Answer.Rows(Batch rows) ? recordAnswer(entry, rows) : Outcome.NEXT;
  }

  /**
   * An error may concern a row that the query excludes, so only its scan decides whether it fails.
   */
  private Answer callOrSkip(Supplier<Answer> computation) {
    try {
      return computation.get();
    } catch (EngineException
        | IllegalStateException
        | RejectedException
        | OuterViewBuild.OversizedViewException _) {
      return new Answer.Unavailable();
    } finally {
      workingBytes = 0;
      memory.release();
    }
  }

  private void reserveBytes(long byteCount) {
    workingBytes += byteCount;
    memory.growTo(workingBytes);
  }

  /**
   * A slow client keeps its answer for long, so such answers must leave memory to other queries.
   */
  private Outcome recordAnswer(KeyedEntry entry, Batch rows) {
    long newAnswerBytes = answerBytes + rows.getRetainedBytes();
    if (newAnswerBytes > MAX_UNRESERVED_ANSWER_BYTES
        && !answerMemory.tryGrowTo(
            newAnswerBytes, /* headroomBytes= */ queryBudget.getLimit() / 2)) {
      return Outcome.SCAN;
    }
    answerBytes = newAnswerBytes;
    entry.getCosts().account.recordSaving(entry.getCosts().estimateMissNanos(image));
    // A derived batch would also retain the larger ones that it was computed from.
    Vector[] columns = new Vector[rows.getColumnCount()];
    Arrays.setAll(columns, rows::getColumn);
    return new Outcome(Batch.of(rows.getRowCount(), columns), /* triesNext= */ false);
  }

  /** Returns a state with at most {@code views}, or null if a queue fails or lags. */
  private @Nullable KeyedState awaitState(
      KeyedEntry entry, Set<KeyedStateQueue> queues, List<ViewDefinition> views) {
    // Only a finished first build has its arrangements. Otherwise they are read while they are new.
    CompletableFuture<KeyedInputs> inputs =
        entry.hasStates() ? entry.readInputs(image, null) : null;
    List<CompletableFuture<KeyedState>> reads = new ArrayList<>();
    for (KeyedStateQueue queue : queues) {
      reads.add(
          inputs != null
              ? queue.readState(inputs)
              : queue.readState(previous -> entry.readInputs(image, previous)));
    }
    CompletableFuture<List<KeyedState>> result =
        KeyedServices.collectResults(reads).exceptionally(_ -> List.of());
    if (!result.isDone()) {
      // The changes that arrive during a build take at most as long again.
      long startNanos = services.getNanoTime();
      long missNanos = entry.getCosts().estimateMissNanos(image);
      Duration maxLag = entry.getCosts().getMaxLag(image);
      var _ =
          CompletableFuture.allOf(
                  queues.stream()
                      .map(KeyedStateQueue::getBuildEnd)
                      .toArray(CompletableFuture[]::new))
              .thenRun(
                  () ->
                      bypassAfter(
                          result,
                          missNanos,
                          maxLag.plusNanos(services.getNanoTime() - startNanos)));
    }
    List<KeyedState> states = control.awaitResult(result);
    if (states.isEmpty()) {
      return null;
    }
    Map<HashCode, ViewState> outerStates = new HashMap<>();
    states.forEach(state -> outerStates.putAll(state.outerStates()));
    outerStates.keySet().retainAll(Lists.transform(views, ViewDefinition::getFingerprint));
    return states.getFirst().withOuterStates(outerStates);
  }

  /** Ends the wait after {@code delay}, once the {@link BypassLimiter} allows the query's scan. */
  private void bypassAfter(
      CompletableFuture<List<KeyedState>> result, long missNanos, Duration delay) {
    Runnable tryBypass =
        () -> {
          if (services.bypassLimiter.tryAcquire(missNanos)) {
            result.complete(List.of());
          } else {
            bypassAfter(result, missNanos, BypassLimiter.RETRY_INTERVAL);
          }
        };
    EventLoop.Cancellable timer = services.entries.clock().schedule(delay, tryBypass);
    var _ = result.thenRun(timer::cancel);
  }
}
