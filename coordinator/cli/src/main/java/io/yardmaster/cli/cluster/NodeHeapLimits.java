package io.yardmaster.cli.cluster;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Chooses the settings whose defaults assume a heap of 1 GiB on the storage nodes. */
record NodeHeapLimits(long heapBytes) {
  private static final long DEFAULT_HEAP_BYTES = 1L << 30;
  private static final long MAX_EXPRESSION_BYTES = 128 << 20;
  private static final Pattern HEAP_OPTION =
      Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,15})([kKmMgGtT]?)");

  /** As in the JVM, the last of {@code jvmOptions} that sets the heap counts. */
  static NodeHeapLimits fromJvmOptions(List<String> jvmOptions) {
    long heapBytes = DEFAULT_HEAP_BYTES;
    for (String option : jvmOptions) {
      Matcher matcher = HEAP_OPTION.matcher(option);
      if (matcher.matches()) {
        String unit = matcher.group(2).toLowerCase(Locale.ROOT);
        int exponent = unit.isEmpty() ? 0 : "kmgt".indexOf(unit) + 1;
        heapBytes = Long.parseLong(matcher.group(1)) << (10 * exponent);
      }
    }
    return new NodeHeapLimits(heapBytes);
  }

  Map<String, String> getCoordinatorSettings() {
    return heapBytes >= DEFAULT_HEAP_BYTES
        ? Map.of()
        : Map.of(
            "max_delete_predicate_bytes_per_node", formatBytes(heapBytes / 8),
            "query_max_fragment_memory_bytes", formatBytes(heapBytes / 6),
            "query_max_expression_memory_bytes",
                formatBytes(Math.min(MAX_EXPRESSION_BYTES, heapBytes / 4)));
  }

  private static String formatBytes(long byteCount) {
    return Math.max(1, byteCount >> 20) + "MiB";
  }
}
