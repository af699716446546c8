package io.yardmaster.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.LoadPhase;
import io.yardmaster.ingest.transaction.LoadResult;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times loads by their outcome, and the phases of the successful ones. Thread-safe. */
final class LoadMetrics {
  private enum Outcome {
    SUCCESS,
    PRECOMMITTED,
    LABEL_EXISTS,
    PUBLISH_TIMEOUT,
    FAIL,
    UNKNOWN
  }

  private final Map<Outcome, Timer> timers;
  private final Map<LoadPhase, Timer> phaseTimers;

  LoadMetrics(MeterRegistry registry) {
    timers =
        Maps.toMap(
            EnumSet.allOf(Outcome.class),
            outcome ->
                registry.timer(
                    "yardmaster.load.duration", "status", Ascii.toLowerCase(outcome.name())));
    phaseTimers =
        Maps.toMap(
            EnumSet.allOf(LoadPhase.class),
            phase ->
                registry.timer("yardmaster.load.phase", "phase", Ascii.toLowerCase(phase.name())));
  }

  void recordLoad(long durationNanos, @Nullable LoadResult result, @Nullable Throwable failure) {
    Outcome outcome = classifyOutcome(result, failure);
    requireNonNull(timers.get(outcome)).record(durationNanos, TimeUnit.NANOSECONDS);
    if (result != null && (outcome == Outcome.SUCCESS || outcome == Outcome.PRECOMMITTED)) {
      phaseTimers.forEach(
          (phase, timer) -> timer.record(result.times().getNanos(phase), TimeUnit.NANOSECONDS));
    }
  }

  private static Outcome classifyOutcome(@Nullable LoadResult result, @Nullable Throwable failure) {
    if (result == null) {
      return failure != null
              && YardmasterException.from(failure).getCode() == ErrorCode.OUTCOME_UNKNOWN
          ? Outcome.UNKNOWN
          : Outcome.FAIL;
    }
    if (result.duplicate()) {
      return Outcome.LABEL_EXISTS;
    }
    return switch (result.state()) {
      case COMMITTED -> Outcome.PUBLISH_TIMEOUT;
      case PRECOMMITTED -> Outcome.PRECOMMITTED;
      default -> Outcome.SUCCESS;
    };
  }
}
