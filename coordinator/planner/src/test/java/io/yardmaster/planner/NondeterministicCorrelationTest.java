package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.yardmaster.planner.plan.LogicalPlan;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case is an outer query whose column {@code v} a subquery refers to. */
class NondeterministicCorrelationTest {
  /** An inequality below an aggregate needs a second evaluation of the outer query. */
  private static final String INEQUALITY_QUERY =
      "select (select count(*) from hubs h where h.hub < o.v) from (%s) o";

  private static final String EQUALITY_QUERY = INEQUALITY_QUERY.replace('<', '=');

  private final PlannerFixture fixture = new PlannerFixture();

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          select sum(id / 3) v from events group by hub => floating-point
          select round(avg(id / 3)) + 1 v from events => floating-point
          select stddev(id) v from events => floating-point
          select sum(id / 3) over () v from events => floating-point
          select hub v from events group by hub having sum(id / 3) > 1 => floating-point
          select rank() over (order by sum(id / 3)) v from events group by hub => floating-point
          select min_by(id, hub) v from events => MIN_BY
          select 1 v union all select max_by(id, hub) from events => MAX_BY
          select group_concat(status order by hub) v from events => GROUP_CONCAT
          select id + row_number() over (order by hub) v from events => window function
          select (select id from events e where e.hub = g.hub order by day limit 1) v from hubs g => LIMIT
          select first_value(id) over (order by hub) v from events => window function
          select sum(id) over (order by hub rows 1 preceding) v from events => window function
          select id v from (select id, lag(id) over (order by hub) n from events) t where n = 1 => window function
          select sum(id) v from (select id from events limit 5) t => LIMIT
          select max(id) v from (select id from events order by hub limit 5) t => LIMIT
          select count(*) v from (select hub from events limit 5) t group by hub => LIMIT
          select t.id v from hubs left join (select * from events limit 5) t using (hub) => LIMIT
          select (select id from events limit 1) v from hubs => LIMIT
          select hub in (select hub from events limit 5) v from hubs => LIMIT
          select id v from events limit 5 => LIMIT
          select hub v from events group by hub order by sum(id / 3) limit 5 => LIMIT
          """)
  void sharesNondeterministicValueOnlyIfEvaluatedTwice(String outerQuery, String expectedCause) {
    assertThat(findCauses(INEQUALITY_QUERY.formatted(outerQuery)))
        .anyMatch(cause -> cause.contains(expectedCause));
    assertThat(findCauses(EQUALITY_QUERY.formatted(outerQuery))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "select sum(weight) + avg(id) + median(id) + stddev(hub) v from events",
        "select hub v, sum(id / 3), group_concat(status) from events group by hub",
        "select hub + 1 v, row_number() over () from events",
        "select group_concat(status order by hub, status) v from events",
        "select rank() over (order by hub) + sum(id) over (order by hub) v from events",
        "select row_number() over (order by hub) v from hubs",
        "select (select id + 1 from events e where e.hub = g.hub order by 1 limit 1) v from hubs g",
        "select last_value(id) over (order by id) v from events",
        "select count(*) v from (select id from events limit 5) t",
        "select sum(id) v from (select id, hub from events order by id limit 5) t",
        "select hub v from events except all select hub from hubs",
        "select count(*) v from hubs where exists (select * from events)"
      })
  void plansDeterministicValue(String outerQuery) {
    assertThat(findCauses(INEQUALITY_QUERY.formatted(outerQuery))).isEmpty();
  }

  @Test
  void sharesOuterQueryThatNestedDomainsWouldMultiply() {
    String sql = "select hub v from hubs";
    for (int level = 0; level < 5; level++) {
      sql =
          "select v from (%s) o where v > (select count(*) from hubs h where h.hub < o.v)"
              .formatted(sql);
    }

    assertThat(findCauses(sql)).contains("many copies of its operators");
  }

  private List<String> findCauses(String sql) {
    return Streams.stream(
            Traverser.forTree(LogicalPlan::getInputs).breadthFirst(fixture.planQuery(sql).root()))
        .flatMap(
            node ->
                node instanceof LogicalPlan.Shared shared
                    ? Stream.of(shared.cause())
                    : Stream.empty())
        .toList();
  }
}
