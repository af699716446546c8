package io.yardmaster.query.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import io.yardmaster.admission.AdmissionSettings;
import io.yardmaster.common.Settings;
import io.yardmaster.metadata.Table;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QuerySettings;
import io.yardmaster.query.testing.ExecutorFixture;
import io.yardmaster.query.testing.Plans;
import io.yardmaster.query.testing.TestWarehouse;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanHistoryTest {

  private static final long SHAPE = 7;
  private static final ImmutableSet<Integer> LARGE_INDEXES = ImmutableSet.of(2);

  private final PlanHistory history = new PlanHistory();

  /**
   * An input is L if it is large. A run is s if it assumes a small input, and r if it reuses the
   * feedback.
   */
  @ParameterizedTest
  @CsvSource({
    "LL.., ssss",
    "LL.LL.LL, ssssssss",
    "LLLLLLLLLL, sssrrrrsrr",
    "LLL.......L, sssrrrrssss",
  })
  void reusesLargeOperatorsOnlyWhileRunsKeepFindingThem(String inputs, String expectedRuns) {
    StringBuilder runs = new StringBuilder();
    for (int index = 0; index < inputs.length(); index++) {
      PlanHistory.Expectation expected = history.getExpectation(SHAPE);
      runs.append(expected.largeOperatorIndexes().isEmpty() ? 's' : 'r');
      history.recordRun(
          expected,
          0,
          inputs.charAt(index) == 'L' ? LARGE_INDEXES : expected.largeOperatorIndexes());
    }

    assertThat(runs).hasToString(expectedRuns);
  }

  @ParameterizedTest
  @CsvSource({
    "900 900, false",
    "900 900 60, true",
    "900 900 900 20, false",
    "900 20 900 900, false"
  })
  void expectsALongComputationAfterThreeInARow(String computeMillis, boolean expected) {
    for (String millis : Splitter.on(' ').split(computeMillis)) {
      history.recordRun(
          history.getExpectation(SHAPE),
          Duration.ofMillis(Long.parseLong(millis)).toNanos(),
          ImmutableSet.of());
    }

    assertThat(history.getExpectation(SHAPE).isLongComputation()).isEqualTo(expected);
  }

  @Test
  void stopsRestartingAPlanWhoseGroupsAreAlwaysTooMany() {
    TestWarehouse warehouse = new TestWarehouse();
    Table events = warehouse.createDailyTable("events");
    warehouse.loadRandomRows(events, 300, new Random(1));
    ExecutorFixture fixture =
        new ExecutorFixture(
            warehouse,
            Settings.DEFAULTS
                .with(AdmissionSettings.RESULT_CACHE_BYTES, "0")
                .with(QuerySettings.MAX_GATHER_BYTES, "1"));

    for (long literal = 0; literal < 7; literal++) {
      LogicalPlan plan =
          Plans.sumWeights(
              Plans.scanTable(
                  events, Plans.compareColumn(TestWarehouse.WEIGHT, "not_equal", literal)),
              TestWarehouse.HUB);
      assertThat(fixture.runQuery(plan))
          .isEqualTo(warehouse.computeExpectedRows(plan, warehouse.getImage()));
    }

    assertThat(fixture.getCount("yardmaster.query.restarts")).isEqualTo(3);
  }
}
