package io.yardmaster.simulator.runtime;

import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import io.yardmaster.common.EventLoop;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Collection;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The virtual clock, the only source of randomness, and the record of one run. */
public final class Scheduler {
  private final SplittableRandom random;
  private final @Nullable PrintStream traceOutput;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Multiset<String> counters = HashMultiset.create();
  private long nowNanos;
  private long eventCount;
  private long fingerprint;
  private @Nullable Violation violation;

  private static final class Event implements Comparable<Event>, EventLoop.Cancellable {
    private final long timeNanos;
    private final long sequence;
    private @Nullable Runnable task;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos == other.timeNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeNanos, other.timeNanos);
    }

    @Override
    public void cancel() {
      task = null;
    }
  }

  public Scheduler(long seed, @Nullable PrintStream traceOutput) {
    this.random = new SplittableRandom(seed);
    this.traceOutput = traceOutput;
  }

  public long nanoTime() {
    return nowNanos;
  }

  /** Tasks that are due at the same time run in the order of these calls. */
  @CanIgnoreReturnValue
  public EventLoop.Cancellable schedule(Duration delay, Runnable task) {
    Event event = new Event(nowNanos + Math.max(0, delay.toNanos()), eventCount++, task);
    events.add(event);
    return event;
  }

  /** Advances the clock by {@code duration}, and throws after the first step with a violation. */
  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (violation == null && !events.isEmpty() && events.element().timeNanos <= endNanos) {
      Event event = events.remove();
      nowNanos = event.timeNanos;
      if (event.task != null) {
        fingerprint = 31 * (31 * fingerprint + nowNanos) + event.sequence;
        try {
          event.task.run();
        } catch (RuntimeException e) {
          reportException(e);
        }
      }
    }
    if (violation != null) {
      throw violation;
    }
    nowNanos = endNanos;
  }

  /**
   * Ends the run after this step unless {@code holds}. It does not throw: a future would swallow
   * that.
   */
  @FormatMethod
  public void checkRule(boolean holds, Rule rule, String format, @Nullable Object... arguments) {
    if (!holds && violation == null) {
      violation = new Violation(rule, nowNanos, format.formatted(arguments), null);
    }
  }

  /** Ends the run because of an exception that no fault explains. */
  public void reportException(Throwable exception) {
    if (violation == null) {
      violation = new Violation(Rule.NO_EXCEPTION, nowNanos, exception.toString(), exception);
    }
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(Collection<T> elements) {
    return Iterables.get(elements, random.nextInt(elements.size()));
  }

  /** Draws log-uniformly, so that each order of magnitude in the range is equally likely. */
  public Duration drawDuration(double minMillis, double maxMillis) {
    return Duration.ofNanos(
        (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble())));
  }

  /** Draws the time between two arrivals of a Poisson process. */
  public Duration drawInterval(Duration mean) {
    return Duration.ofNanos((long) (random.nextExponential() * mean.toNanos()));
  }

  public ByteString drawUniqueId() {
    byte[] id = new byte[16];
    random.nextBytes(id);
    return ByteString.copyFrom(id);
  }

  /** Counts a situation, so that a report can show that runs reach it. */
  public void incrementCounter(String name) {
    counters.add(name);
  }

  public Multiset<String> getCounters() {
    return counters;
  }

  /** Returns a hash of the times and the order of all steps so far. */
  public long getFingerprint() {
    return fingerprint;
  }

  /** Prints {@code parts} on one line if the run is traced. */
  public void traceEvent(@Nullable Object... parts) {
    if (traceOutput != null) {
      traceOutput.printf(
          Locale.ROOT,
          "%10.6f %s%n",
          nowNanos / 1e9,
          CharMatcher.whitespace().collapseFrom(Joiner.on(' ').skipNulls().join(parts), ' '));
    }
  }
}
