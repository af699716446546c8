package io.yardmaster.resultcache.delta;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Switches between the designs that journal/deltas.md compares, while a benchmark runs. */
final class DeltaExperiment {
  private static volatile String mode = "";

  private DeltaExperiment() {}

  /** The names are "lazy", "parallel", "unshared" and "unfolded". */
  static boolean isEnabled(String name) {
    return mode.contains(name);
  }

  static void reloadMode() {
    String file = System.getenv("YARDMASTER_DELTA_MODE_FILE");
    try {
      mode = file == null ? "" : Files.readString(Path.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
