package io.yardmaster.admission;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Admits the cached queries that this coordinator owns, which the connections of all coordinators
 * can send at once. A query waits here before it reads the cache, so it retains no state or delta,
 * and later reads a version that other queries need too. Thread-safe. See
 * journal/slow-coordinators.md.
 */
public final class OwnedQueryLimiter {
  // The limit of a shape follows that of all shapes between these. Each running query of a lagging
  // entry can retain one more version of it, but a hot shape whose answers wait 50 ms for the
  // network needs 50 permits for 1,000 queries a second.
  static final int MIN_SHAPE_LIMIT = 16;
  static final int MAX_SHAPE_LIMIT = 256;

  static final int MAX_LIMIT = 1_024;
  private static final int MAX_SHAPE_COUNT = 10_000;

  private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(100);

  /** A query that takes longer mostly waits for a build or a node, and must not block hits. */
  static final Duration MAX_HOLD_DURATION = Duration.ofMillis(100);

  private final EventLoop clock;
  private final LongSupplier schedulingDelayNanos;
  private final long targetDelayNanos;
  private final int minLimit;
  private final AdmissionQueue queue;
  private final LoadingCache<Long, AdmissionQueue> queuesByShape;

  /** Only one limiter may adapt the queue of {@code admission}. */
  public OwnedQueryLimiter(
      Admission admission,
      Settings settings,
      MeterRegistry registry,
      LongSupplier schedulingDelayNanos,
      int coreCount) {
    clock = admission.getClock();
    this.schedulingDelayNanos = schedulingDelayNanos;
    targetDelayNanos = settings.get(AdmissionSettings.TARGET_SCHEDULING_DELAY).toNanos();
    minLimit = Math.min(MAX_LIMIT, 2 * coreCount);
    Supplier<AdmissionQueue.Limits> limits =
        settings.getOverrides().deriveValue(() -> readShapeLimits(settings));
    queue = admission.getQueue(ResourceGroup.OWNED_QUERIES);
    queuesByShape =
        CacheBuilder.newBuilder()
            .maximumSize(MAX_SHAPE_COUNT)
            .build(
                CacheLoader.from(
                    () ->
                        new AdmissionQueue(
                            Budget.createWithoutGauges(
                                "owned_query_shapes", "concurrency", MAX_SHAPE_LIMIT, registry),
                            limits,
                            clock)));
    if (targetDelayNanos > 0) {
      clock.schedule(ADJUSTMENT_INTERVAL, this::adjustLimit);
    }
  }

  /**
   * Blocks until a query of {@code planShape} may start, and returns the result of {@code query}.
   *
   * @throws RejectedException if the queue of the shape is full, or the user's queries have waited
   *     too long for CPU time
   */
  public <T> T runQuery(long planShape, RequestControl control, Supplier<T> query) {
    try (Permit _ = control.awaitPermit(requestShapePermit(planShape, control.getUser()));
        Permit permit =
            control.awaitPermit(control.requestPermitWithinDeadline(ResourceGroup.OWNED_QUERIES))) {
      EventLoop.Cancellable timer = clock.schedule(MAX_HOLD_DURATION, permit::close);
      try {
        return query.get();
      } finally {
        timer.cancel();
      }
    }
  }

  Permit requestShapePermit(long planShape, String user) {
    AdmissionQueue shapeQueue = queuesByShape.getUnchecked(planShape);
    shapeQueue.setLimit(Math.clamp(queue.getBudget().getLimit(), MIN_SHAPE_LIMIT, MAX_SHAPE_LIMIT));
    return shapeQueue.requestPermit(user, 1);
  }

  /**
   * The running queries of a shape may wait for a build, after which the whole queue is answered at
   * once. So its delay shows no overload, and only a query's own timeout ends the wait. The
   * guarantee keeps one user's scans from blocking another user's hits.
   */
  private static AdmissionQueue.Limits readShapeLimits(Settings settings) {
    return new AdmissionQueue.Limits(
        settings.get(AdmissionSettings.MAX_QUEUE_LENGTH),
        "",
        /* maxDelay= */ RequestControl.MAX_TIMEOUT,
        /* timeout= */ RequestControl.MAX_TIMEOUT,
        /* guaranteedAmount= */ 1);
  }

  private void adjustLimit() {
    clock.schedule(ADJUSTMENT_INTERVAL, this::adjustLimit);
    Budget budget = queue.getBudget();
    long limit = budget.getLimit();
    long newLimit =
        schedulingDelayNanos.getAsLong() > targetDelayNanos
            ? Math.min(limit, 2 * budget.getUsedAmount()) * 3 / 4
            : limit + 1 + limit / 8;
    queue.setLimit(Math.clamp(newLimit, minLimit, MAX_LIMIT));
  }
}
