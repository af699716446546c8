package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

/** The queues have no room, so a query that would wait is rejected, and one thread suffices. */
class OwnedQueryLimiterTest {
  private static final int CORE_COUNT = 4;
  private static final int MAX_NESTED_COUNT = 100;

  private final ManualClock clock = new ManualClock();
  private final Settings settings = Settings.DEFAULTS.with(AdmissionSettings.MAX_QUEUE_LENGTH, "0");
  private final Admission admission = new Admission(settings, new SimpleMeterRegistry(), clock);
  private Duration schedulingDelay = Duration.ZERO;
  private final OwnedQueryLimiter limiter =
      new OwnedQueryLimiter(
          admission,
          settings,
          new SimpleMeterRegistry(),
          () -> schedulingDelay.toNanos(),
          CORE_COUNT);

  @Test
  void limitsEachShapeByItself() {
    assertThat(countAdmittedQueries(1, /* shapeStep= */ 0))
        .isEqualTo(OwnedQueryLimiter.MAX_RUNNING_PER_SHAPE);
    assertThat(runNested(OwnedQueryLimiter.MAX_RUNNING_PER_SHAPE, () -> countAdmittedQueries(2, 0)))
        .isEqualTo(OwnedQueryLimiter.MAX_RUNNING_PER_SHAPE);
  }

  @Test
  void limitsAllShapesOnlyWhileTasksWaitForACore() {
    clock.advanceTime(Duration.ofSeconds(10));
    assertThat(countAdmittedQueries(1, /* shapeStep= */ 1)).isEqualTo(MAX_NESTED_COUNT);

    schedulingDelay = Duration.ofMillis(50);
    clock.advanceTime(Duration.ofMillis(200));
    assertThat(countAdmittedQueries(1, /* shapeStep= */ 1)).isEqualTo(2 * CORE_COUNT);

    schedulingDelay = Duration.ofMillis(1);
    clock.advanceTime(Duration.ofSeconds(3));
    assertThat(countAdmittedQueries(1, /* shapeStep= */ 1)).isEqualTo(MAX_NESTED_COUNT);
  }

  @Test
  void queriesThatWaitForABuildDoNotBlockOtherShapes() {
    schedulingDelay = Duration.ofMillis(50);
    clock.advanceTime(Duration.ofSeconds(1));

    int admittedCount =
        runNested(
            2 * CORE_COUNT,
            () -> {
              assertThat(countAdmittedQueries(2, /* shapeStep= */ 1)).isZero();
              clock.advanceTime(OwnedQueryLimiter.MAX_HOLD_DURATION);
              return countAdmittedQueries(2, /* shapeStep= */ 1);
            });

    assertThat(admittedCount).isEqualTo(2 * CORE_COUNT);
  }

  /** Calls {@code action} while {@code queryCount} queries of shape 1 are running. */
  private int runNested(int queryCount, IntSupplier action) {
    return queryCount == 0
        ? action.getAsInt()
        : limiter.runQuery(1, createControl(), () -> runNested(queryCount - 1, action));
  }

  private int countAdmittedQueries(long shape, int shapeStep) {
    try {
      return shape > MAX_NESTED_COUNT
          ? 0
          : limiter.runQuery(
              shape, createControl(), () -> 1 + countAdmittedQueries(shape + shapeStep, shapeStep));
    } catch (RejectedException _) {
      return 0;
    }
  }

  private RequestControl createControl() {
    return new RequestControl(admission, "user", Duration.ofMinutes(5));
  }
}
