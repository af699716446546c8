package io.yardmaster.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.common.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * By default the queues have no room, so a query that would wait is rejected, and one thread
 * suffices.
 */
class OwnedQueryLimiterTest {
  private static final int CORE_COUNT = 4;
  private static final int MAX_NESTED_COUNT = 100;

  private final ManualClock clock = new ManualClock();
  private final Settings settings = Settings.DEFAULTS.with(AdmissionSettings.MAX_QUEUE_LENGTH, "0");
  private final Admission admission = new Admission(settings, new SimpleMeterRegistry(), clock);
  private Duration schedulingDelay = Duration.ZERO;
  private final OwnedQueryLimiter limiter = createLimiter(admission, settings);

  @Test
  void limitsEachShapeByItself() {
    assertThat(countAdmittedQueries(1, /* shapeStep= */ 0))
        .isEqualTo(OwnedQueryLimiter.MAX_SHAPE_LIMIT);
    assertThat(runNested(OwnedQueryLimiter.MAX_SHAPE_LIMIT, () -> countAdmittedQueries(2, 0)))
        .isEqualTo(OwnedQueryLimiter.MAX_SHAPE_LIMIT);
  }

  @Test
  void lowersTheLimitOfAShapeOnlyWhileTasksWaitForACore() {
    assertThat(countShapePermits()).isEqualTo(OwnedQueryLimiter.MAX_SHAPE_LIMIT);

    schedulingDelay = Duration.ofMillis(50);
    clock.advanceTime(Duration.ofMillis(200));
    assertThat(countShapePermits()).isEqualTo(OwnedQueryLimiter.MIN_SHAPE_LIMIT);

    schedulingDelay = Duration.ofMillis(1);
    clock.advanceTime(Duration.ofSeconds(3));
    assertThat(countShapePermits()).isEqualTo(OwnedQueryLimiter.MAX_SHAPE_LIMIT);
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

  @Test
  void rejectsNoQueryOfAShapeDuringALongBuild() {
    OwnedQueryLimiter defaultLimiter =
        createLimiter(
            new Admission(Settings.DEFAULTS, new SimpleMeterRegistry(), clock), Settings.DEFAULTS);
    List<Permit> runningPermits = acquireAllShapePermits(defaultLimiter);
    Permit earlyPermit = defaultLimiter.requestShapePermit(1, "user");

    clock.advanceTime(Duration.ofSeconds(45));
    Permit latePermit = defaultLimiter.requestShapePermit(1, "user");
    clock.advanceTime(Duration.ofMinutes(10));

    assertThat(List.of(earlyPermit, latePermit)).noneMatch(permit -> permit.getGrant().isDone());
    runningPermits.forEach(Permit::close);
    assertThat(List.of(earlyPermit, latePermit)).allMatch(Permit::isGranted);
  }

  @Test
  void admitsOneQueryOfAnotherUserWhileAShapeHasNoFreePermit() {
    assertThat(acquireAllShapePermits(limiter)).allMatch(Permit::isGranted);

    assertThat(limiter.requestShapePermit(1, "other").isGranted()).isTrue();
    assertThatThrownBy(() -> limiter.requestShapePermit(1, "other"))
        .isInstanceOf(RejectedException.class);
  }

  private OwnedQueryLimiter createLimiter(Admission limitedAdmission, Settings limiterSettings) {
    return new OwnedQueryLimiter(
        limitedAdmission,
        limiterSettings,
        new SimpleMeterRegistry(),
        () -> schedulingDelay.toNanos(),
        CORE_COUNT);
  }

  private static List<Permit> acquireAllShapePermits(OwnedQueryLimiter source) {
    return Stream.generate(() -> source.requestShapePermit(1, "user"))
        .limit(OwnedQueryLimiter.MAX_SHAPE_LIMIT)
        .toList();
  }

  private int countShapePermits() {
    List<Permit> permits = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (permits.size() <= OwnedQueryLimiter.MAX_LIMIT) {
                permits.add(limiter.requestShapePermit(1, "user"));
              }
            })
        .isInstanceOf(RejectedException.class);
    permits.forEach(Permit::close);
    return permits.size();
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
