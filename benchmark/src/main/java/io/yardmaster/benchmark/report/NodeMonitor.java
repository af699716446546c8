package io.yardmaster.benchmark.report;

import com.google.common.util.concurrent.AtomicLongMap;
import io.yardmaster.protocol.GetCountersReply;
import io.yardmaster.testing.NodeProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Samples the storage nodes once a second, each from its own thread, so a paused one delays none.
 */
public final class NodeMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final String PUBLISHED_ROWSETS = "published_rowsets";
  private static final String COMPACTED_ROWSETS = "compacted_rowsets";

  /** The rowset totals count from the start of the monitor. */
  public record Sample(
      int highestRowsetCount, long publishedRowsetCount, long compactedRowsetCount) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<NodeProbe, Integer> highestRowsetCounts = new ConcurrentHashMap<>();
  private final AtomicLongMap<String> totals = AtomicLongMap.create();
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

  /** Returns the rowsets, fsyncs and calls by method of all nodes since the monitor's start. */
  public Map<String, Long> getTotals() {
    return new TreeMap<>(totals.asMap());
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
              totals.get(PUBLISHED_ROWSETS),
              totals.get(COMPACTED_ROWSETS)));
    }
  }

  private static Map<String, Long> indexCounters(GetCountersReply reply) {
    Map<String, Long> counters = new HashMap<>();
    counters.put(PUBLISHED_ROWSETS, reply.getPublishedRowsetCount());
    counters.put(COMPACTED_ROWSETS, reply.getCompactedRowsetCount());
    counters.put("fsyncs", reply.getFsyncCount());
    reply
        .getRequestCountsList()
        .forEach(calls -> counters.merge(calls.getMethod(), calls.getCount(), Long::sum));
    return counters;
  }

  /** {@code offset} spreads the calls, which would otherwise wake all nodes in the same instant. */
  private Void pollNode(NodeProbe probe, Duration offset) throws InterruptedException {
    Thread.sleep(offset);
    Map<String, Long> previous = null;
    while (true) {
      try {
        highestRowsetCounts.put(probe, probe.fetchNodeInfo().getHighestRowsetCount());
        Map<String, Long> counters = indexCounters(probe.fetchCounters());
        if (previous != null) {
          // A restart resets the counters.
          for (Map.Entry<String, Long> counter : counters.entrySet()) {
            long increase = counter.getValue() - previous.getOrDefault(counter.getKey(), 0L);
            totals.addAndGet(counter.getKey(), Math.max(0, increase));
          }
        }
        previous = counters;
      } catch (IOException e) {
        highestRowsetCounts.remove(probe);
      }
      Thread.sleep(INTERVAL);
    }
  }
}
