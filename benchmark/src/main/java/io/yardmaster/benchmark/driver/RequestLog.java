package io.yardmaster.benchmark.driver;

import io.yardmaster.testing.history.LoadRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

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
  private long refusalCount;
  private long connectionFailureCount;

  synchronized void recordTiming(Timing timing) {
    timings.add(timing);
  }

  /** Records an attempt that a coordinator answered with an error. */
  synchronized void recordRefusal(String message) {
    refusalCount++;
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
