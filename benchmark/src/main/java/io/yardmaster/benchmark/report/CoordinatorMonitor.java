package io.yardmaster.benchmark.report;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.yardmaster.cli.cluster.CoordinatorClient;
import io.yardmaster.testing.MetricsPage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Reads each coordinator's metrics once a second, to find leaks and outages. Thread-safe. */
public final class CoordinatorMonitor implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Above the stall that a failover may cause, so that a slow survivor is not taken for failed. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final double BYTES_PER_MIB = 1 << 20;

  /** {@code second} counts from the start of the monitor; {@code heapMib} follows a collection. */
  public record Sample(
      long second,
      double uptimeSeconds,
      double heapMib,
      double residentMib,
      double threads,
      double openFiles,
      double journalLogMib,
      double snapshotMib) {
    static Sample parseMetrics(long second, MetricsPage page) {
      return new Sample(
          second,
          page.sumValues("process_uptime_seconds"),
          page.sumValues("jvm_memory_used_after_last_gc_bytes") / BYTES_PER_MIB,
          page.sumValues("process_resident_memory_bytes") / BYTES_PER_MIB,
          page.sumValues("jvm_threads_live_threads"),
          page.sumValues("process_files_open_files"),
          page.sumValues("yardmaster_journal_log_bytes") / BYTES_PER_MIB,
          page.sumValues("yardmaster_journal_snapshot_bytes") / BYTES_PER_MIB);
    }
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<String, Queue<Sample>> samples = new LinkedHashMap<>();
  private final Set<String> failedCoordinators = ConcurrentHashMap.newKeySet();
  private final long startNanos = System.nanoTime();

  public CoordinatorMonitor(List<CoordinatorClient> coordinators) {
    for (CoordinatorClient coordinator : coordinators) {
      Queue<Sample> series = new ConcurrentLinkedQueue<>();
      samples.put(coordinator.mysqlAddress(), series);
      threads.submit(() -> pollCoordinator(coordinator, series));
    }
  }

  /** Returns the samples by MySQL address. */
  public Map<String, List<Sample>> getSamples() {
    return ImmutableMap.copyOf(Maps.transformValues(samples, List::copyOf));
  }

  /** Returns the MySQL addresses of the coordinators that have left a request unanswered. */
  public Set<String> getFailedCoordinators() {
    return Set.copyOf(failedCoordinators);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private Void pollCoordinator(CoordinatorClient coordinator, Queue<Sample> series)
      throws InterruptedException {
    while (true) {
      long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
      MetricsPage.fetch(coordinator, TIMEOUT)
          .ifPresentOrElse(
              page -> series.add(Sample.parseMetrics(second, page)),
              () -> failedCoordinators.add(coordinator.mysqlAddress()));
      Thread.sleep(INTERVAL);
    }
  }
}
