package io.yardmaster.benchmark.driver;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.yardmaster.testing.history.LoadRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** The timing of every load, or of every query, and the errors on the way. Thread-safe. */
public final class RequestLog {
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final int MAX_ERROR_KIND_COUNT = 20;

  /**
   * A request with all its retries.
   *
   * @param completedNanos {@link LoadRecord#NEVER} if the request never succeeded
   * @param coordinator the MySQL address of the coordinator that got a load first, or answered a
   *     query
   */
  public record Timing(long scheduledNanos, long completedNanos, String coordinator) {
    public boolean succeeded() {
      return completedNanos != LoadRecord.NEVER;
    }

    public double latencyMillis() {
      return succeeded() ? (completedNanos - scheduledNanos) / 1e6 : Double.POSITIVE_INFINITY;
    }
  }

  /** Errors whose messages differ only in numbers. */
  public record ErrorKind(long count, String example) {}

  private final List<Timing> timings = new ArrayList<>();
  private final Map<String, ErrorKind> errorKinds = new HashMap<>();
  private final Map<String, RequestLog> parts = new ConcurrentSkipListMap<>();
  private final Map<String, Histogram> microsByPhase = new LinkedHashMap<>();
  private final Optional<RequestLog> parent;
  private long refusalCount;
  private long connectionFailureCount;
  private final LongAdder rowCount = new LongAdder();
  private final LongAdder backlogAnswerCount = new LongAdder();

  public RequestLog() {
    this(Optional.empty());
  }

  private RequestLog(Optional<RequestLog> parent) {
    this.parent = parent;
  }

  /** Returns the log of one kind of these requests. Its timings and errors also count here. */
  public RequestLog getPart(String name) {
    return parts.computeIfAbsent(name, _ -> new RequestLog(Optional.of(this)));
  }

  /** Returns the parts that have recorded anything, by name. */
  public Map<String, RequestLog> getParts() {
    return Maps.filterValues(
        parts,
        part ->
            part.getFinishedCount()
                    + part.getRowCount()
                    + part.getRefusalCount()
                    + part.getConnectionFailureCount()
                > 0);
  }

  public synchronized void recordTiming(Timing timing) {
    timings.add(timing);
    parent.ifPresent(log -> log.recordTiming(timing));
  }

  /** Records the times that a coordinator reported for the phases of one request. */
  public synchronized void recordPhases(Map<String, Long> phaseMicros) {
    phaseMicros.forEach(
        (phase, micros) ->
            microsByPhase.computeIfAbsent(phase, _ -> new Histogram(3)).recordValue(micros));
  }

  public synchronized Map<String, Histogram> getMicrosByPhase() {
    return ImmutableMap.copyOf(Maps.transformValues(microsByPhase, Histogram::copy));
  }

  /** Counts rows that became visible, or that a background reader received. */
  public void recordRows(long count) {
    rowCount.add(count);
  }

  /** Counts a request that succeeded during the window, but was scheduled before it. */
  public void recordBacklogAnswer() {
    backlogAnswerCount.increment();
  }

  public long getBacklogAnswerCount() {
    return backlogAnswerCount.sum();
  }

  /** Records an attempt that a coordinator answered with an error. */
  synchronized void recordRefusal(String message) {
    refusalCount++;
    parent.ifPresent(log -> log.recordRefusal(message));
    String key = NUMBER.matcher(message).replaceAll("");
    if (errorKinds.size() < MAX_ERROR_KIND_COUNT || errorKinds.containsKey(key)) {
      errorKinds.merge(
          key,
          new ErrorKind(1, message),
          (kind, _) -> new ErrorKind(kind.count() + 1, kind.example()));
    }
  }

  /** Records an attempt that got no answer. */
  synchronized void recordConnectionFailure() {
    connectionFailureCount++;
    parent.ifPresent(RequestLog::recordConnectionFailure);
  }

  public long getRowCount() {
    return rowCount.sum();
  }

  public synchronized List<Timing> getTimings() {
    return List.copyOf(timings);
  }

  public synchronized int getFinishedCount() {
    return timings.size();
  }

  public synchronized long getRefusalCount() {
    return refusalCount;
  }

  public synchronized long getConnectionFailureCount() {
    return connectionFailureCount;
  }

  /** Returns the kinds of refusal, most frequent first. */
  public synchronized List<ErrorKind> getErrorKinds() {
    return errorKinds.values().stream()
        .sorted(Comparator.comparingLong(ErrorKind::count).reversed())
        .toList();
  }
}
