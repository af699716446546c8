package io.yardmaster.benchmark.production.traffic;

import io.yardmaster.benchmark.driver.RequestLog;
import java.util.Map;

/**
 * The size and the timing of a finished or abandoned load.
 *
 * @param byteCount before compression
 * @param microsByPhase from the coordinator's reply, and from the driver for a two-phase load
 */
public record LoadSample(
    LoadSpec spec,
    boolean isTwoPhase,
    int rowCount,
    int existingKeyCount,
    int byteCount,
    RequestLog.Timing timing,
    Map<String, Long> microsByPhase) {
  private static final int MAX_SMALL_BYTES = 100_000;
  private static final int MAX_LARGE_BYTES = 5_500_000;

  /** Returns the group of loads in which the report lists this one. */
  public String getCategory() {
    return isTwoPhase
        ? "two_phase"
        : byteCount <= MAX_SMALL_BYTES
            ? "small"
            : byteCount <= MAX_LARGE_BYTES ? "large" : "very_large";
  }
}
