package io.yardmaster.admission;

import java.time.Duration;

/**
 * The latency that {@link ScanConcurrencyLimiter} aims for. It rises while publishes are slow
 * without scans, so that slow disks do not hold the limit at its minimum. Only {@link #getNanos} is
 * thread-safe.
 *
 * <p>Scans then keep the latency at the raised target, so only a lower target shows that the cause
 * has ended. It therefore decays within seconds, and the more slowly the longer the same level has
 * proved necessary. See journal/query-floods.md.
 */
final class PublishLatencyTarget {
  private static final double MIN_HALF_LIFE_SECONDS = 2;
  private static final double MAX_HALF_LIFE_SECONDS = 300;

  /** A raise takes 7 to 20 slow publishes, and must outpace the decay however rare they are. */
  private static final double MIN_HALF_LIFE_PUBLISH_COUNT = 50;

  /**
   * The half-life grows with the square of an episode's duration, and has its maximum from this.
   */
  private static final double LONG_EPISODE_SECONDS = 300;

  /** An episode ends without a raise for this long and this many half-lives. */
  private static final double EPISODE_TIMEOUT_SECONDS = 30;

  private static final double EPISODE_TIMEOUT_HALF_LIVES = 3;

  // A raise to outside these multiples of an episode's highest target has another cause.
  private static final double MIN_EPISODE_RATIO = 0.33;
  private static final double MAX_EPISODE_RATIO = 1.5;

  private static final int MAX_TARGET_PER_MEAN_LATENCY = 5;
  private static final int AVERAGED_PUBLISH_COUNT = 128;

  private final double minNanos;
  private volatile double targetNanos;
  private double meanLatencyNanos;
  private double halfLifeSeconds = MIN_HALF_LIFE_SECONDS;
  private double secondsSinceRaise;
  private double halfLivesSinceRaise;

  // An episode is a series of raises to about the same target.
  private double episodeSeconds;
  private double episodeMaxNanos;

  PublishLatencyTarget(Duration minimum) {
    minNanos = (double) minimum.toNanos();
    targetNanos = minNanos;
    meanLatencyNanos = minNanos;
  }

  double getNanos() {
    return targetNanos;
  }

  /**
   * Doubles the target, because fewer scans have not made publishes meet it. Returns whether that
   * only undoes its decay.
   */
  boolean recordFutileDecrease() {
    double raisedNanos = 2 * targetNanos;
    boolean isNewEpisode =
        raisedNanos > MAX_EPISODE_RATIO * episodeMaxNanos
            || raisedNanos < MIN_EPISODE_RATIO * episodeMaxNanos
            || (secondsSinceRaise > EPISODE_TIMEOUT_SECONDS
                && halfLivesSinceRaise > EPISODE_TIMEOUT_HALF_LIVES);
    if (isNewEpisode) {
      episodeSeconds = 0;
      episodeMaxNanos = raisedNanos;
    } else {
      episodeSeconds += secondsSinceRaise;
      episodeMaxNanos = Math.max(episodeMaxNanos, raisedNanos);
    }
    secondsSinceRaise = 0;
    halfLivesSinceRaise = 0;
    halfLifeSeconds =
        Math.clamp(
            MAX_HALF_LIFE_SECONDS * Math.pow(episodeSeconds / LONG_EPISODE_SECONDS, 2),
            MIN_HALF_LIFE_SECONDS,
            MAX_HALF_LIFE_SECONDS);
    targetNanos = raisedNanos;
    return !isNewEpisode;
  }

  /** {@code elapsedSeconds} have passed since the previous publish. */
  void recordPublish(long latencyNanos, double elapsedSeconds) {
    secondsSinceRaise += elapsedSeconds;
    meanLatencyNanos += (latencyNanos - meanLatencyNanos) / AVERAGED_PUBLISH_COUNT;
    double halfLives = Math.min(elapsedSeconds / halfLifeSeconds, 1 / MIN_HALF_LIFE_PUBLISH_COUNT);
    halfLivesSinceRaise += halfLives;
    double decayedNanos = targetNanos * Math.pow(0.5, halfLives);
    targetNanos =
        Math.max(minNanos, Math.min(decayedNanos, MAX_TARGET_PER_MEAN_LATENCY * meanLatencyNanos));
  }
}
