package io.yardmaster.server.monitoring;

import static com.google.common.io.Files.fileTraverser;

import com.google.common.collect.Streams;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.BaseUnits;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.yardmaster.consensus.storage.JournalDirectory;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The memory and disk space that the JVM's own metrics do not show. */
record FootprintMetrics(Path dataDirectory) implements MeterBinder {
  private static final Pattern RESIDENT_SET_SIZE = Pattern.compile("VmRSS:\\s+(\\d+) kB");

  @Override
  public void bindTo(MeterRegistry registry) {
    JournalDirectory journal = JournalDirectory.inDataDirectory(dataDirectory);
    registerGauge(registry, "process.resident.memory", FootprintMetrics::readResidentBytes);
    registerGauge(registry, "yardmaster.journal.log", () -> sumFileSizes(journal.logDirectory()));
    registerGauge(
        registry, "yardmaster.journal.snapshot", () -> sumFileSizes(journal.snapshotsDirectory()));
  }

  private static void registerGauge(MeterRegistry registry, String name, Supplier<Number> bytes) {
    Gauge.builder(name, bytes).baseUnit(BaseUnits.BYTES).register(registry);
  }

  private static double readResidentBytes() {
    try {
      Matcher matcher = RESIDENT_SET_SIZE.matcher(Files.readString(Path.of("/proc/self/status")));
      return matcher.find() ? 1024.0 * Long.parseLong(matcher.group(1)) : Double.NaN;
    } catch (IOException e) {
      return Double.NaN; // This is not Linux.
    }
  }

  /** Unlike {@link Files#walk}, this traversal does not fail if a file is deleted meanwhile. */
  private static long sumFileSizes(Path directory) {
    return Streams.stream(fileTraverser().breadthFirst(directory.toFile()))
        .filter(File::isFile)
        .mapToLong(File::length)
        .sum();
  }
}
