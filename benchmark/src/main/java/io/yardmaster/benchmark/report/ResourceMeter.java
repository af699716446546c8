package io.yardmaster.benchmark.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Measures the CPU time and memory of a group of local processes, from its construction on. */
public final class ResourceMeter {
  private static final Pattern PROPORTIONAL_SET_SIZE =
      Pattern.compile("^Pss: +(\\d+) kB", Pattern.MULTILINE);

  /** {@code memoryMib} is the proportional set size, which counts shared pages once. */
  public record Usage(double cores, long memoryMib) {}

  private final Supplier<List<ProcessHandle>> processes;
  private final Map<ProcessHandle, Long> initialCpuNanos;
  private final long startNanos = System.nanoTime();

  public ResourceMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
    initialCpuNanos =
        processes.get().stream()
            .collect(Collectors.toMap(process -> process, ResourceMeter::readCpuNanos));
  }

  /** Returns the usage of the processes that are running now. */
  public Usage measureUsage() {
    return new Usage(
        (double) measureCpuNanos() / (System.nanoTime() - startNanos),
        processes.get().stream().mapToLong(ResourceMeter::readMemoryKib).sum() / 1024);
  }

  public long measureCpuNanos() {
    return processes.get().stream()
        .mapToLong(process -> readCpuNanos(process) - initialCpuNanos.getOrDefault(process, 0L))
        .sum();
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  private static long readMemoryKib(ProcessHandle process) {
    try {
      Matcher matcher =
          PROPORTIONAL_SET_SIZE.matcher(
              Files.readString(Path.of("/proc/" + process.pid() + "/smaps_rollup")));
      return matcher.find() ? Long.parseLong(matcher.group(1)) : 0;
    } catch (IOException e) {
      return 0; // The process has exited, or this is not Linux.
    }
  }
}
