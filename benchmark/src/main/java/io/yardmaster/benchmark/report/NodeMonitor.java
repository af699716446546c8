package io.yardmaster.benchmark.report;

import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.testing.NodeProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;

/**
 * Samples the storage nodes once a second, each from its own thread, so a paused one delays none.
 */
public final class NodeMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** The rowset totals count from the start of the monitor. */
  public record Sample(
      int highestRowsetCount, long publishedRowsetCount, long compactedRowsetCount) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<NodeProbe, Integer> highestRowsetCounts = new ConcurrentHashMap<>();
  private final LongAdder publishedRowsetCount = new LongAdder();
  private final LongAdder compactedRowsetCount = new LongAdder();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>(List.of(new Sample(0, 0, 0)));

  public NodeMonitor(List<NodeProbe> probes) {
    for (int index = 0; index < probes.size(); index++) {
      NodeProbe probe = probes.get(index);
      Duration offset = INTERVAL.multipliedBy(index).dividedBy(probes.size());
      threads.submit(() -> pollNode(probe, offset));
    }
    threads.submit(this::collectSamples);
  }

  public List<Sample> getSamples() {
    return List.copyOf(samples);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Void collectSamples() throws InterruptedException {
    while (true) {
      Thread.sleep(INTERVAL);
      samples.add(
          new Sample(
              highestRowsetCounts.values().stream().reduce(0, Math::max),
              publishedRowsetCount.sum(),
              compactedRowsetCount.sum()));
    }
  }

  /** {@code offset} spreads the calls, which would otherwise wake all nodes in the same instant. */
  private Void pollNode(NodeProbe probe, Duration offset) throws InterruptedException {
    Thread.sleep(offset);
    GetCountersReply previous = null;
    while (true) {
      try {
        highestRowsetCounts.put(probe, probe.fetchNodeInfo().getHighestRowsetCount());
        GetCountersReply counters = probe.fetchCounters();
        if (previous != null) {
          // A restart resets the counters.
          publishedRowsetCount.add(
              Math.max(0, counters.getPublishedRowsetCount() - previous.getPublishedRowsetCount()));
          compactedRowsetCount.add(
              Math.max(0, counters.getCompactedRowsetCount() - previous.getCompactedRowsetCount()));
        }
        previous = counters;
      } catch (IOException e) {
        highestRowsetCounts.remove(probe);
      }
      Thread.sleep(INTERVAL);
    }
  }
}
