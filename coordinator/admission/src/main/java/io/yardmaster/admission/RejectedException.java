package io.yardmaster.admission;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** A rejection for overload. The request has had no effect, so the client may retry it. */
public final class RejectedException extends YardmasterException {
  private static final long serialVersionUID = 1;

  /** Why a resource was not granted. Metrics and replies show the name in lower case. */
  public enum Reason {
    /** The resource is at its limit. */
    EXHAUSTED,
    /** A memory share is below its limit, but other shares hold the memory that it would borrow. */
    HEAP_EXHAUSTED,
    /** The user or table holds too much in relation to what is free. */
    FAIR_SHARE,
    /** The queue is full, and the user has the most requests in it. */
    QUEUE_FULL,
    /** An earlier request of the user has waited too long for a new one to join it. */
    QUEUE_DELAY,
    /** The request has waited for the queue's timeout. */
    QUEUE_TIMEOUT,
    /** A new connection replaced this one, which had not authenticated. */
    UNAUTHENTICATED
  }

  private final String resource;
  private final Reason reason;

  RejectedException(String resource, Reason reason, String detail) {
    super(
        ErrorCode.OVERLOADED,
        "Overloaded (resource=%s, reason=%s): %s; retry later"
            .formatted(resource, Budget.formatName(reason), detail));
    this.resource = resource;
    this.reason = reason;
  }

  /** Counts the rejection in {@code registry}, and returns it. */
  public static RejectedException createCounted(
      MeterRegistry registry, String resource, Reason reason, String detail) {
    countRejection(registry, resource, reason);
    return new RejectedException(resource, reason, detail);
  }

  static void countRejection(MeterRegistry registry, String resource, Reason reason) {
    getCounter(registry, resource, reason).increment();
  }

  /** Prometheus sees no increase in the first sample of a counter, so each must start at 0. */
  static void registerCounters(MeterRegistry registry, String resource) {
    for (Reason reason : Reason.values()) {
      getCounter(registry, resource, reason);
    }
  }

  private static Counter getCounter(MeterRegistry registry, String resource, Reason reason) {
    return registry.counter(
        "yardmaster.admission.rejections",
        "resource",
        resource,
        "reason",
        Budget.formatName(reason));
  }

  /** Returns whether {@code budget}, or its queue, rejected the request. */
  public boolean isFrom(Budget budget) {
    return resource.equals(budget.getName());
  }

  public Reason getReason() {
    return reason;
  }
}
