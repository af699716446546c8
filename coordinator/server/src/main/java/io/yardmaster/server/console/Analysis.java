package io.yardmaster.server.console;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The part of the console that explains slowness, from the measurements of all coordinators.
 *
 * @param nodeMillis the mean duration of calls, by node id and phase
 */
record Analysis(
    List<SlowNodeRow> slowNodes,
    Map<Long, Map<String, Double>> nodeMillis,
    List<MinuteRow> minutes,
    List<TableRow> tables,
    List<StatementRow> statements) {
  record SlowNodeRow(
      long nodeId,
      String address,
      String phase,
      boolean ongoing,
      long startMillis,
      long endMillis,
      @Nullable Double meanMillis,
      @Nullable Double medianNodeMillis,
      List<String> tables) {}

  record Latencies(
      @Nullable Double loadP99Millis,
      @Nullable String longestPhase,
      @Nullable Double queryP99Millis) {}

  record MinuteRow(long startMillis, Latencies latencies) {}

  record TableRow(
      long id, Latencies latencies, @Nullable Double freshnessSeconds, @Nullable Double skew) {}

  record StatementRow(
      String text,
      String user,
      long runCount,
      double totalMillis,
      @Nullable Double p99Millis,
      long uncachedRunCount,
      String uncachedReason) {}
}
