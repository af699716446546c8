package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs: correlated subqueries that group or scan a large table despite an outer filter. */
class CorrelationKnownIssuesTest {
  private final PlannerFixture fixture = new PlannerFixture();

  @Test
  @ExpectedToFail(
      value = "SQL-25: an enclosing filter on other columns does not reach a domain",
      withExceptions = AssertionError.class)
  void appliesEnclosingFilterToDomain() {
    String sql =
        """
        SELECT * FROM (
          SELECT status, (SELECT max(repeat(region, 2)) FROM hubs h WHERE h.hub = e.hub) FROM events e) v
        WHERE status = 'lost'
        """;

    assertThat(fixture.describePlan(sql)).doesNotContain("events[hub],");
  }

  @Test
  @ExpectedToFail(
      value = "SQL-29: with a filter on other columns, a reduced domain holds all inner keys",
      withExceptions = AssertionError.class)
  void holdsOnlySelectedInnerKeys() {
    String sql =
        """
        SELECT (SELECT max(i.id * i.hub) FROM events i WHERE i.customer = e.customer)
        FROM events e WHERE status = 'lost'
        """;

    assertThat(fixture.describePlan(sql)).doesNotContain("Aggregate(events[customer])");
  }

  @Test
  @ExpectedToFail(
      value = "SQL-30: with a filter on other columns, the whole inner table is grouped",
      withExceptions = AssertionError.class)
  void groupsOnlySelectedInnerRows() {
    String sql =
        "SELECT (SELECT sum(id) FROM events e WHERE e.hub = h.hub) FROM hubs h WHERE region = 'west'";

    assertThat(fixture.describePlan(sql)).doesNotContain("Aggregate(events[id, hub])");
  }
}
