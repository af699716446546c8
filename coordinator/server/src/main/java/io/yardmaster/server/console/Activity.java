package io.yardmaster.server.console;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.CountAtBucket;
import io.yardmaster.statement.session.Session;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** What one coordinator has served. The page derives rates and percentiles from two of these. */
record Activity(Latencies loads, Latencies queries, List<RunningStatement> statements) {
  private static final int MAX_STATEMENT_COUNT = 20;
  private static final int MAX_TEXT_LENGTH = 500;

  /** Requests since the process started: all, and those that took at most each number of ms. */
  record Latencies(long count, Map<Long, Long> countsAtMostMillis) {
    static Latencies ofTimers(Collection<Timer> timers) {
      Map<Long, Long> counts = new TreeMap<>();
      for (Timer timer : timers) {
        for (CountAtBucket bucket : timer.takeSnapshot().histogramCounts()) {
          counts.merge(
              (long) bucket.bucket(TimeUnit.MILLISECONDS), (long) bucket.count(), Long::sum);
        }
      }
      return new Latencies(timers.stream().mapToLong(Timer::count).sum(), counts);
    }
  }

  record RunningStatement(int connectionId, String user, long elapsedMillis, String text) {}

  static Activity collect(MeterRegistry registry, Collection<Session> sessions) {
    return new Activity(
        Latencies.ofTimers(
            ImmutableList.<Timer>builder()
                .addAll(registry.find("yardmaster.load.duration").tag("status", "success").timers())
                .addAll(registry.find("yardmaster.load.second.phase").timers())
                .build()),
        Latencies.ofTimers(
            registry.find("yardmaster.statement.duration").tag("kind", "query").timers()),
        sessions.stream()
            .flatMap(
                session ->
                    session
                        .findRunningText()
                        .map(text -> describeStatement(session, text))
                        .stream())
            .sorted(Comparator.comparingLong(RunningStatement::elapsedMillis).reversed())
            .limit(MAX_STATEMENT_COUNT)
            .toList());
  }

  private static RunningStatement describeStatement(Session session, String text) {
    return new RunningStatement(
        session.getConnectionId(),
        session.getIdentity().user(),
        session.getTimeInState().toMillis(),
        Ascii.truncate(text, MAX_TEXT_LENGTH, "..."));
  }
}
