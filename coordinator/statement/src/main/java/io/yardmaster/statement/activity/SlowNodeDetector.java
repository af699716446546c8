package io.yardmaster.statement.activity;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Multimaps;
import io.yardmaster.statement.activity.NodeCallMeter.CallGroup;
import io.yardmaster.statement.proto.NodeLatency;
import io.yardmaster.statement.proto.SlowPeriod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the nodes that answer this coordinator much more slowly than the median node, and keeps an
 * hour of those periods. What slows all nodes, or the coordinator itself, also moves the median.
 * Thread-safe.
 */
final class SlowNodeDetector {
  static final Duration WINDOW = Duration.ofSeconds(5);

  private static final int MIN_LATENCY_RATIO = 3;

  /** One pause falls into at most two windows. */
  private static final int MIN_SLOW_WINDOW_COUNT = 3;

  private static final int JUDGED_WINDOW_COUNT = 6;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_ENDED_PERIOD_COUNT = 1_000;

  /** A node and phase that was slow in one of its latest windows. */
  private static final class Suspect {
    /** One bit for each of its latest windows with comparable calls, set if that was slow. */
    int verdicts;

    long lastVerdictMillis;
    SlowPeriod period;

    Suspect(SlowPeriod period) {
      this.period = period;
    }
  }

  private final String coordinatorName;
  private final LongPredicate isAlive;
  private final LongFunction<Optional<Long>> tableIdFinder;
  private final Map<NodePhase, Suspect> suspects = new HashMap<>();
  private final Queue<SlowPeriod> endedPeriods = EvictingQueue.create(MAX_ENDED_PERIOD_COUNT);

  /** {@code tableIdFinder} takes the id of a tablet or partition. */
  SlowNodeDetector(
      String coordinatorName, LongPredicate isAlive, LongFunction<Optional<Long>> tableIdFinder) {
    this.coordinatorName = coordinatorName;
    this.isAlive = isAlive;
    this.tableIdFinder = tableIdFinder;
  }

  /**
   * Judges the window that ends at {@code nowMillis}, and returns its latencies.
   *
   * @param threshold the least excess of a slow node's mean call over the median node's
   */
  synchronized List<NodeLatency> judgeWindow(
      List<CallGroup> groups, long nowMillis, Duration threshold) {
    List<NodeLatency> comparable = new ArrayList<>();
    List<NodeLatency> incomparable = new ArrayList<>();
    for (Collection<CallGroup> similar :
        Multimaps.index(groups, group -> List.of(group.node().phase(), group.sizeClass()))
            .asMap()
            .values()) {
      double[] meanMicros =
          similar.stream()
              .mapToDouble(group -> (double) group.totalMicros() / (double) group.callCount())
              .sorted()
              .toArray();
      double medianMicros = meanMicros[(meanMicros.length - 1) / 2];
      similar.forEach(
          group ->
              (similar.size() > 1 ? comparable : incomparable)
                  .add(describeGroup(group, medianMicros)));
    }
    var groupsByNode = Multimaps.index(groups, CallGroup::node);
    for (NodeLatency latency : ActivitySums.sumNodes(comparable.stream())) {
      NodePhase node = NodePhase.of(latency);
      recordVerdict(
          node,
          isSlow(latency, threshold)
              ? createPeriod(latency, groupsByNode.get(node), nowMillis)
              : null,
          nowMillis);
    }
    endPeriods(nowMillis);
    return ActivitySums.sumNodes(Stream.concat(comparable.stream(), incomparable.stream()));
  }

  synchronized List<SlowPeriod> listPeriods() {
    return Stream.concat(
            endedPeriods.stream(),
            suspects.values().stream()
                .map(suspect -> suspect.period)
                .filter(SlowPeriod::getOngoing))
        .toList();
  }

  private static NodeLatency describeGroup(CallGroup group, double medianMicros) {
    return group
        .node()
        .createLatency()
        .setCallCount(group.callCount())
        .setTotalMicros(group.totalMicros())
        .setExpectedMicros(Math.round(medianMicros * (double) group.callCount()))
        .setMaxMicros(group.maxMicros())
        .build();
  }

  private static boolean isSlow(NodeLatency latency, Duration threshold) {
    long excessMicros = latency.getTotalMicros() - latency.getExpectedMicros();
    return latency.getTotalMicros() > MIN_LATENCY_RATIO * latency.getExpectedMicros()
        && excessMicros / latency.getCallCount() >= TimeUnit.MICROSECONDS.convert(threshold);
  }

  private SlowPeriod createPeriod(NodeLatency latency, List<CallGroup> groups, long nowMillis) {
    return SlowPeriod.newBuilder()
        .setLatency(latency)
        .setStartMillis(nowMillis - WINDOW.toMillis())
        .setEndMillis(nowMillis)
        .addCoordinatorNames(coordinatorName)
        .addAllTableIds(
            groups.stream()
                .flatMap(group -> group.delayedStorageIds().stream())
                .flatMap(storageId -> tableIdFinder.apply(storageId).stream())
                .distinct()
                .limit(ActivitySums.MAX_AFFECTED_TABLE_COUNT)
                .toList())
        .build();
  }

  /** {@code slowWindow} is null if the node was not slow. */
  private void recordVerdict(NodePhase node, @Nullable SlowPeriod slowWindow, long nowMillis) {
    Suspect suspect = suspects.get(node);
    if (suspect == null) {
      if (slowWindow == null) {
        return;
      }
      suspect = new Suspect(slowWindow);
      suspects.put(node, suspect);
    } else if (slowWindow != null) {
      suspect.period = ActivitySums.addPeriods(suspect.period, slowWindow);
    }
    suspect.verdicts =
        ((suspect.verdicts << 1) | (slowWindow == null ? 0 : 1)) % (1 << JUDGED_WINDOW_COUNT);
    suspect.lastVerdictMillis = nowMillis;
    if (Integer.bitCount(suspect.verdicts) >= MIN_SLOW_WINDOW_COUNT
        && isAlive.test(node.nodeId())) {
      suspect.period = suspect.period.toBuilder().setOngoing(true).build();
    }
  }

  private void endPeriods(long nowMillis) {
    suspects
        .entrySet()
        .removeIf(
            entry -> {
              Suspect suspect = entry.getValue();
              boolean hasEnded =
                  suspect.verdicts == 0
                      || nowMillis - suspect.lastVerdictMillis > IDLE_TIMEOUT.toMillis()
                      || !isAlive.test(entry.getKey().nodeId());
              if (hasEnded && suspect.period.getOngoing()) {
                endedPeriods.add(suspect.period.toBuilder().setOngoing(false).build());
              }
              return hasEnded;
            });
    endedPeriods.removeIf(
        period -> nowMillis - period.getEndMillis() > ActivityRecorder.RETENTION.toMillis());
  }
}
