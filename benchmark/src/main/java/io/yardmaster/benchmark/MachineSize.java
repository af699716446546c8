package io.yardmaster.benchmark;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The resources of the machine that runs both the driver and the cluster. */
record MachineSize(int coreCount, long memoryBytes, long freeDiskBytes) {
  private static final int FULL_CORE_COUNT = 32;
  private static final double FULL_MEMORY_BYTES = 96L << 30;

  /** On fewer cores, the members' JIT compilers take most of a short run's CPU time. */
  private static final int MIN_PROPORTIONAL_CORE_COUNT = 8;

  /** While they compact, the nodes hold about four times the input. */
  private static final double DISK_BYTES_PER_INPUT_BYTE = 4.5;

  /** Measures the disk of {@code directory}, or of its nearest ancestor that exists. */
  static MachineSize measureMachine(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    return new MachineSize(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        existing.toFile().getUsableSpace());
  }

  /** Returns the share of a full-size run, which loads {@code fullInputBytes}, that fits. */
  double computeScale(double fullInputBytes) {
    double coreScale =
        (double) coreCount / FULL_CORE_COUNT * (coreCount < MIN_PROPORTIONAL_CORE_COUNT ? 0.5 : 1);
    double diskScale = freeDiskBytes / DISK_BYTES_PER_INPUT_BYTE / fullInputBytes;
    return Math.min(Math.min(1, coreScale), Math.min(memoryBytes / FULL_MEMORY_BYTES, diskScale));
  }

  /** Returns 8 GiB on a full-size machine, and a share of the memory on a smaller one. */
  String formatCoordinatorHeapOption() {
    return formatHeapOption(memoryBytes / 12, 512, 8192);
  }

  /** Returns 3 GiB for each of 12 nodes on a full-size machine. */
  String formatNodeHeapOption(int nodeCount) {
    return formatHeapOption(memoryBytes * 3 / 8 / nodeCount, 256, 3072);
  }

  private static String formatHeapOption(long byteCount, int minMib, int maxMib) {
    return "-Xmx" + Math.clamp(byteCount >> 20, minMib, maxMib) + "m";
  }
}
