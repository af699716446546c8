package io.yardmaster.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Times loads by their outcome. Thread-safe. */
final class LoadMetrics {
  private enum Outcome {
    SUCCESS,
    LABEL_EXISTS,
    PUBLISH_TIMEOUT,
    FAIL,
    UNKNOWN
  }

  private final Map<Outcome, Timer> timers;

  LoadMetrics(MeterRegistry registry) {
    timers =
        Maps.toMap(
            EnumSet.allOf(Outcome.class),
            outcome ->
                registry.timer(
                    "yardmaster.load.duration", "status", Ascii.toLowerCase(outcome.name())));
  }

  void recordLoad(long durationNanos, @Nullable LoadResult result, @Nullable Throwable failure) {
    requireNonNull(timers.get(classifyOutcome(result, failure)))
        .record(durationNanos, TimeUnit.NANOSECONDS);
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
    return result.state() == TransactionState.COMMITTED ? Outcome.PUBLISH_TIMEOUT : Outcome.SUCCESS;
  }
}
