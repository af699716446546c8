package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class CorrelatedNotInTest {
  @Test
  @ExpectedToFail(
      value = "SQL-46: a MARK join with a strict key pairs NULLs across all correlation keys",
      withExceptions = AssertionError.class)
  void avoidsStrictKeyBesideCorrelationKey() {
    String plan =
        new PlannerFixture()
            .describePlan(
                "select 1 from events e where hub not in (select hub from events i where i.id = e.id)");

    assertThat(plan).doesNotContain("MARK/2");
  }
}
