package io.yardmaster.master.scale;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedThread;
import jdk.jfr.consumer.RecordingFile;

/**
 * The CPU time and the allocation of some threads. Their totals are exact, and samples divide them
 * among activities, each of which is the outermost class of the product on a stack.
 */
final class ActivityProfile {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Pattern PLUMBING_CLASSES =
      Pattern.compile(".*\\.(common\\..*|scale\\..*|MasterContext|JournalWriter|Master)");
  private static final double MIN_LISTED_SHARE = 0.01;

  private final List<Thread> threads;
  private final Recording recording = new Recording();
  private final Map<String, Long> startCpuNanos = new HashMap<>();
  private final Map<String, Long> startBytes = new HashMap<>();
  private final Map<String, Double> cpuNanosByActivity = new HashMap<>();
  private final Map<String, Double> bytesByActivity = new HashMap<>();
  private final long startNanos;

  /** Starts to measure. */
  ActivityProfile(List<Thread> threads) {
    this.threads = threads;
    recording.enable("jdk.ExecutionSample").withPeriod(Duration.ofMillis(2));
    recording.enable("jdk.ObjectAllocationSample").with("throttle", "500/s");
    recording.start();
    for (Thread thread : threads) {
      startCpuNanos.put(thread.getName(), THREADS.getThreadCpuTime(thread.threadId()));
      startBytes.put(thread.getName(), THREADS.getThreadAllocatedBytes(thread.threadId()));
    }
    startNanos = System.nanoTime();
  }

  /** Stops, prints the activities, and returns the CPU nanoseconds by thread name. */
  Map<String, Long> printActivities(String title) throws IOException {
    double elapsedNanos = System.nanoTime() - startNanos;
    Map<String, Long> cpuNanos = new HashMap<>();
    Map<String, Long> bytes = new HashMap<>();
    for (Thread thread : threads) {
      String name = thread.getName();
      cpuNanos.put(name, THREADS.getThreadCpuTime(thread.threadId()) - startCpuNanos.get(name));
      bytes.put(name, THREADS.getThreadAllocatedBytes(thread.threadId()) - startBytes.get(name));
    }
    List<RecordedEvent> events = stopRecording();
    cpuNanos.forEach(
        (name, total) -> divide(events, "jdk.ExecutionSample", name, total, cpuNanosByActivity));
    bytes.forEach(
        (name, total) ->
            divide(events, "jdk.ObjectAllocationSample", name, total, bytesByActivity));

    double totalNanos = cpuNanos.values().stream().mapToLong(Long::longValue).sum();
    double totalBytes = bytes.values().stream().mapToLong(Long::longValue).sum();
    String format = "%-52s %7.4f cores %8.1f MB/s%n";
    System.out.printf(format, title, totalNanos / elapsedNanos, 1e3 * totalBytes / elapsedNanos);
    cpuNanosByActivity.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_LISTED_SHARE * totalNanos)
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .forEach(
            entry ->
                System.out.printf(
                    format,
                    "  " + entry.getKey(),
                    entry.getValue() / elapsedNanos,
                    1e3 * bytesByActivity.getOrDefault(entry.getKey(), 0.0) / elapsedNanos));
    return cpuNanos;
  }

  private List<RecordedEvent> stopRecording() throws IOException {
    Path file = Files.createTempFile("master-benchmark", ".jfr");
    try (recording) {
      recording.stop();
      recording.dump(file);
      return RecordingFile.readAllEvents(file);
    } finally {
      Files.delete(file);
    }
  }

  private static void divide(
      List<RecordedEvent> events,
      String eventName,
      String threadName,
      long total,
      Map<String, Double> sharesByActivity) {
    List<RecordedEvent> samples =
        events.stream()
            .filter(event -> event.getEventType().getName().equals(eventName))
            .filter(event -> threadName.equals(getThread(event).getJavaName()))
            .toList();
    for (RecordedEvent sample : samples) {
      sharesByActivity.merge(
          threadName + ": " + findActivity(sample), (double) total / samples.size(), Double::sum);
    }
  }

  private static RecordedThread getThread(RecordedEvent event) {
    return event.hasField("sampledThread") ? event.getThread("sampledThread") : event.getThread();
  }

  private static String findActivity(RecordedEvent sample) {
    return sample.getStackTrace().getFrames().reversed().stream()
        .map(frame -> frame.getMethod().getType().getName().replaceAll("\\$.*", ""))
        .filter(name -> name.startsWith("io.yardmaster."))
        .filter(name -> !PLUMBING_CLASSES.matcher(name).matches())
        .map(name -> name.substring(name.lastIndexOf('.') + 1))
        .findFirst()
        .orElse("scheduling");
  }
}
