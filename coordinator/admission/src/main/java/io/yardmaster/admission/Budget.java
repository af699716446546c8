package io.yardmaster.admission;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.admission.RejectedException.Reason;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A limited amount of one resource: bytes, running queries or connections. Thread-safe.
 *
 * <p>Budgets form a tree. A child always gets its guaranteed amount, and borrows the rest from its
 * parent, in competition with its siblings.
 *
 * <p>It takes no lock: an event loop that queues for one behind virtual threads waits until each of
 * them has been scheduled, which in a burst takes hundreds of milliseconds.
 */
public final class Budget {

  static final String USED_METRIC_NAME = "yardmaster.admission.used";
  static final String LIMIT_METRIC_NAME = "yardmaster.admission.limit";
  private final String name;
  private final String limitName;
  private final long guaranteedAmount;
  private final @Nullable Budget parent;
  private final MeterRegistry registry;
  private final boolean hasGauges;
  private final AtomicLong usedAmount = new AtomicLong();
  private volatile long limit;

  /**
   * Creates a budget without a parent.
   *
   * @param name the tag {@code resource} in metrics and rejections
   * @param limitName names {@code limit} in rejections; the setting, if there is one
   */
  Budget(String name, String limitName, long limit, MeterRegistry registry) {
    this(name, limitName, limit, Long.MAX_VALUE, null, registry, /* hasGauges= */ true);
  }

  /** Creates one of many budgets with this {@code name}, whose owner reports their sums. */
  static Budget createWithoutGauges(
      String name, String limitName, long limit, MeterRegistry registry) {
    return new Budget(
        name, limitName, limit, Long.MAX_VALUE, null, registry, /* hasGauges= */ false);
  }

  private Budget(
      String name,
      String limitName,
      long limit,
      long guaranteedAmount,
      @Nullable Budget parent,
      MeterRegistry registry,
      boolean hasGauges) {
    this.name = name;
    this.limitName = limitName;
    this.limit = limit;
    this.guaranteedAmount = guaranteedAmount;
    this.parent = parent;
    this.registry = registry;
    this.hasGauges = hasGauges;
    registerGauge(USED_METRIC_NAME, usedAmount::get);
    registerGauge(LIMIT_METRIC_NAME, this::getLimit);
    RejectedException.registerCounters(registry, name);
  }

  public long getLimit() {
    return limit;
  }

  public long getUsedAmount() {
    return usedAmount.get();
  }

  /** Returns the largest amount that could be reserved now. */
  public long getFreeAmount() {
    long used = usedAmount.get();
    long borrowable = parent == null ? 0 : parent.getFreeAmount();
    return Math.min(limit - used, Math.max(0, guaranteedAmount - used) + borrowable);
  }

  /** Reserves all of {@code amount}, or throws {@link RejectedException}. */
  public void reserve(long amount) {
    if (!tryReserve(amount)) {
      throw rejectAmount(amount);
    }
  }

  /** Reserves all of {@code amount} or nothing. */
  public boolean tryReserve(long amount) {
    while (true) {
      long used = usedAmount.get();
      long borrowed = getBorrowedAmount(used + amount) - getBorrowedAmount(used);
      if (amount > limit - used || (borrowed > 0 && !requireNonNull(parent).tryReserve(borrowed))) {
        return false;
      }
      if (usedAmount.compareAndSet(used, used + amount)) {
        return true;
      }
      releaseBorrowed(borrowed);
    }
  }

  public void release(long amount) {
    long used = usedAmount.getAndAdd(-amount);
    checkState(amount <= used, "Released amount=%s of %s, but used=%s", amount, name, used);
    releaseBorrowed(getBorrowedAmount(used) - getBorrowedAmount(used - amount));
  }

  /** Counts and returns the rejection of a request for {@code amount} that did not fit. */
  public RejectedException rejectAmount(long amount) {
    boolean isParentFull = parent != null && amount <= limit - usedAmount.get();
    return reject(
        isParentFull ? Reason.HEAP_EXHAUSTED : Reason.EXHAUSTED,
        "requested=%d does not fit".formatted(amount));
  }

  /** Counts and returns a rejection, whose message adds the usage and limit to {@code detail}. */
  public RejectedException reject(Reason reason, String detail) {
    return RejectedException.createCounted(
        registry,
        name,
        reason,
        "%s, with used=%d of %s=%d".formatted(detail, usedAmount.get(), limitName, limit));
  }

  /** Amounts that are reserved stay so, even above {@code newLimit}. */
  void setLimit(long newLimit) {
    limit = newLimit;
  }

  /** Ignores the limit. Only for a budget without a parent. */
  void forceReserve(long amount) {
    usedAmount.addAndGet(amount);
  }

  void countRejection(Reason reason) {
    RejectedException.countRejection(registry, name, reason);
  }

  /** The child's guarantee is in addition to this budget's limit. */
  Budget createChild(String childName, String childLimitName, long childLimit, long guarantee) {
    return new Budget(
        childName,
        childLimitName,
        Math.min(childLimit, guarantee + limit),
        guarantee,
        this,
        registry,
        hasGauges);
  }

  String getName() {
    return name;
  }

  boolean hasParent() {
    return parent != null;
  }

  void registerGauge(String metricName, Supplier<Number> value) {
    if (hasGauges) {
      registerGauge(registry, name, metricName, value);
    }
  }

  static void registerGauge(
      MeterRegistry registry, String resource, String metricName, Supplier<Number> value) {
    Gauge.builder(metricName, value).tag("resource", resource).register(registry);
  }

  Timer registerTimer(String metricName) {
    return registry.timer(metricName, "resource", name);
  }

  static String formatName(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }

  private long getBorrowedAmount(long used) {
    return Math.max(0, used - guaranteedAmount);
  }

  private void releaseBorrowed(long amount) {
    if (amount > 0) {
      requireNonNull(parent).release(amount);
    }
  }
}
