package io.yardmaster.benchmark.production.traffic;

import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Loads that arrive independently of all others.
 *
 * @param maxLoadBytes about the size of the largest load, which decides how early bodies are
 *     generated
 */
public record LoadStream(
    Arrivals arrivals,
    double loadsPerSecond,
    double maxLoadBytes,
    Function<RandomGenerator, LoadSpec> generator) {
  /** How the loads are spread over time. */
  public enum Arrivals {
    POISSON,
    PERIODIC,
    /** Two-phase loads, whose bodies all stream from one checkpoint to the next. */
    CHECKPOINTS
  }
}
