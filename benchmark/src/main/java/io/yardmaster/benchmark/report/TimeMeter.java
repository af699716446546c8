package io.yardmaster.benchmark.report;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Measures from Linux's {@code /proc} where a local cluster's time goes, from its construction on.
 */
public final class TimeMeter {
  private static final double TICKS_PER_SECOND = 100;
  private static final String COMPILER_POOL = "JIT";
  private static final double MIN_LISTED_CORES = 0.02;
  private static final ImmutableList<String> MACHINE_STATES =
      ImmutableList.of(
          "user", "user", "kernel", "idle", "disk_wait", "kernel", "kernel", "other_tenants");

  /**
   * The use of the machine. All maps are empty on other systems than Linux.
   *
   * @param machineShares of the time of all its cores, including what other programs use
   * @param coordinatorMicrosPerRow their CPU time without the JIT compiler's, for each loaded row
   * @param coresByNode ascending
   * @param threadsWaitingForCore the mean number of the members' threads that were runnable but not
   *     running
   */
  public record Usage(
      Map<String, Double> machineShares,
      double coordinatorMicrosPerRow,
      Map<String, Double> coordinatorCoresByThreadPool,
      List<Double> coresByCoordinator,
      List<Double> coresByNode,
      double threadsWaitingForCore,
      double nodeDiskWriteMegabytesPerSecond) {}

  private final List<ProcessHandle> coordinators;
  private final List<ProcessHandle> nodes;
  private final List<ResourceMeter> coordinatorMeters;
  private final List<ResourceMeter> nodeMeters;
  private final Map<String, Double> initialMachineTicks = readMachineTicks();
  private final Map<String, Double> initialThreadTicks;
  private final Map<Path, Double> initialWaitNanos;
  private final double initialWrittenBytes;
  private final long startNanos = System.nanoTime();

  public TimeMeter(List<ProcessHandle> coordinators, List<ProcessHandle> nodes) {
    this.coordinators = coordinators;
    this.nodes = nodes;
    coordinatorMeters = startMeters(coordinators);
    nodeMeters = startMeters(nodes);
    initialThreadTicks = readThreadTicks();
    initialWaitNanos = readWaitNanos();
    initialWrittenBytes = readWrittenBytes();
  }

  public Usage measureUsage(double rowsPerSecond) {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Map<String, Double> machineShares = readMachineTicks();
    machineShares.replaceAll(
        (state, ticks) -> ticks - initialMachineTicks.getOrDefault(state, 0.0));
    double totalTicks = machineShares.values().stream().mapToDouble(Double::doubleValue).sum();
    machineShares.replaceAll((_, ticks) -> ticks / totalTicks);
    Map<String, Double> coresByPool = new TreeMap<>();
    readThreadTicks()
        .forEach(
            (thread, ticks) ->
                coresByPool.merge(
                    thread.substring(thread.indexOf(' ') + 1),
                    (ticks - initialThreadTicks.getOrDefault(thread, 0.0))
                        / TICKS_PER_SECOND
                        / seconds,
                    Double::sum));
    List<Double> coresByCoordinator = measureCores(coordinatorMeters, seconds);
    double cores =
        coresByCoordinator.stream().mapToDouble(Double::doubleValue).sum()
            - coresByPool.getOrDefault(COMPILER_POOL, 0.0);
    coresByPool.values().removeIf(poolCores -> poolCores < MIN_LISTED_CORES);
    return new Usage(
        machineShares,
        cores * 1e6 / rowsPerSecond,
        coresByPool,
        coresByCoordinator,
        measureCores(nodeMeters, seconds).stream().sorted().toList(),
        readWaitNanos().entrySet().stream()
                .mapToDouble(
                    task -> task.getValue() - initialWaitNanos.getOrDefault(task.getKey(), 0.0))
                .sum()
            / 1e9
            / seconds,
        (readWrittenBytes() - initialWrittenBytes) / 1e6 / seconds);
  }

  private static List<ResourceMeter> startMeters(List<ProcessHandle> processes) {
    return processes.stream().map(process -> new ResourceMeter(() -> List.of(process))).toList();
  }

  private static List<Double> measureCores(List<ResourceMeter> meters, double seconds) {
    return meters.stream().map(meter -> meter.measureCpuNanos() / 1e9 / seconds).toList();
  }

  private static Map<String, Double> readMachineTicks() {
    Map<String, Double> ticks = new TreeMap<>();
    List<String> fields = splitFields(readFile(Path.of("/proc/stat")));
    for (int index = 0; index < MACHINE_STATES.size() && !fields.isEmpty(); index++) {
      ticks.merge(
          MACHINE_STATES.get(index), Double.parseDouble(fields.get(index + 1)), Double::sum);
    }
    return ticks;
  }

  /** The keys are a thread's id, a space, and its name without numbers. */
  private Map<String, Double> readThreadTicks() {
    Map<String, Double> ticks = new HashMap<>();
    for (Path task : listTasks(coordinators)) {
      String status = readFile(task.resolve("stat"));
      if (!status.isEmpty()) {
        String name = status.substring(status.indexOf('(') + 1, status.lastIndexOf(')'));
        String pool =
            name.contains(" Compiler")
                ? COMPILER_POOL
                : name.replaceAll("[-#]?\\d+$|-\\d.*|-$", "");
        List<String> fields = splitFields(status.substring(status.lastIndexOf(')') + 1));
        // These are utime and stime, the 14th and 15th fields of the whole line.
        ticks.put(
            task.getFileName() + " " + pool,
            Double.parseDouble(fields.get(11)) + Double.parseDouble(fields.get(12)));
      }
    }
    return ticks;
  }

  private Map<Path, Double> readWaitNanos() {
    Map<Path, Double> nanos = new HashMap<>();
    for (Path task : Iterables.concat(listTasks(coordinators), listTasks(nodes))) {
      List<String> fields = splitFields(readFile(task.resolve("schedstat")));
      if (!fields.isEmpty()) {
        nanos.put(task, Double.parseDouble(fields.get(1)));
      }
    }
    return nanos;
  }

  private static List<Path> listTasks(List<ProcessHandle> processes) {
    return processes.stream()
        .map(process -> new File("/proc/" + process.pid() + "/task").listFiles())
        .filter(Objects::nonNull)
        .flatMap(tasks -> Stream.of(tasks).map(File::toPath))
        .toList();
  }

  private double readWrittenBytes() {
    return nodes.stream()
        .flatMap(node -> readFile(Path.of("/proc/" + node.pid() + "/io")).lines())
        .filter(line -> line.startsWith("write_bytes:"))
        .mapToDouble(line -> Double.parseDouble(splitFields(line).getLast()))
        .sum();
  }

  private static List<String> splitFields(String text) {
    return Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(text);
  }

  private static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      return ""; // The thread or process has exited, or this is not Linux.
    }
  }
}
