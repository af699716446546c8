package io.yardmaster.planner;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.common.ErrorCode;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Large statements within the limits are planned, and those that expand past them are refused. */
class PlanLimitsTest {
  private final PlannerFixture fixture = new PlannerFixture();

  static Stream<Named<String>> listLargeQueries() {
    return Stream.of(
        Named.of(
            "IN list", "select id from events where id in (" + repeat(50_000, "%d", ",") + ")"),
        Named.of(
            "OR list",
            "select id from events where " + repeat(3_000, "id = %d and hub = %<d", " or ")),
        Named.of(
            "AND list",
            "select id from events join hubs using (hub) where "
                + repeat(3_000, "id <> %d", " and ")),
        Named.of("UNION ALL", repeat(1_000, "select %d", " union all ")),
        Named.of("columns", "select " + repeat(4_096, "sum(id + %d)", ",") + " from events"),
        Named.of("joins", "select 1 from hubs " + repeat(64, "join hubs h%d using (hub)", " ")),
        Named.of(
            "subqueries",
            "select "
                + repeat(40, "(select count(*) from hubs h where h.hub < e.hub + %d)", ",")
                + " from events e"),
        Named.of(
            "semi joins with domains",
            "select id from events e where "
                + repeat(
                    40,
                    "id in (select count(*) from hubs h where h.hub < e.hub + %d group by region)",
                    " and ")),
        Named.of(
            "derived tables", nest(60, "select id + 1 id from (%s) t", "select id from events")),
        Named.of("operators", "select " + repeat(190, "id", " + ") + " from events"));
  }

  @ParameterizedTest
  @MethodSource("listLargeQueries")
  void plansLargeQuery(String sql) {
    assertThat(fixture.planQuery(sql).columns()).isNotEmpty();
  }

  @Test
  void refusesAnExpressionThatDoublesAtEachLevel() {
    assertRefused(
        "select " + nest(40, "nullif(%s, 1)", "id") + " from events", "size of an expression");
  }

  @Test
  void refusesManyLargeExpressions() {
    assertRefused(
        "select " + repeat(100, nest(15, "nullif(%s, 1)", "id"), ",") + " from events",
        "total size");
  }

  @Test
  void refusesCommonTablesThatDoubleAtEachLevel() {
    String definitions =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    "t%d as (select * from t%d union all select * from t%<d)"
                        .formatted(index + 1, index))
            .collect(joining(","));

    assertRefused(
        "with t0 as (select 1), " + definitions + " select * from t40", "table references");
  }

  @Test
  void refusesAViewThatRefersToItself() {
    fixture.session.createView("freight.cycle", "select * from cycle");

    assertRefused("select * from cycle", "depth of queries and views");
  }

  @Test
  void refusesNestedGroupingSetsThatMultiply() {
    String level = "select id, hub, day from (%s) t group by cube (id, hub, day)";

    assertRefused(nest(10, level, "select * from events"), "number of operators");
  }

  @Test
  void refusesConstantsThatGrowWhenFolded() {
    assertRefused("select " + repeat(100, "repeat('x', 1000000 + %d)", ","), "constant strings");
  }

  @Test
  void refusesALargePredicateOverManyTables() {
    String union = repeat(900, "select id + %d id from events", " union all ");

    assertRefused(
        "select 1 from (%s) t where id in (%s)".formatted(union, repeat(20_000, "%d", ",")),
        "size of predicates");
  }

  @Test
  void refusesManyNamesOverManyColumns() {
    String wideTable = "(select " + repeat(4_000, "1 c%d", ",") + ") t";

    assertRefused(
        "select least(%s) from %s".formatted(repeat(26_000, "c0", ","), wideTable),
        "number of names");
  }

  @Test
  void refusesTooManyJoinsConjunctsAndColumns() {
    assertRefused("select 1 from " + repeat(130, "hubs h%d", ","), "number of joins");
    assertRefused(
        "select 1 from hubs where " + repeat(5_001, "hub <> %d", " and "), "joined by AND");
    assertRefused("select " + repeat(4_097, "%d", ","), "number of columns");
  }

  private void assertRefused(String sql, String quantity) {
    assertThatThrownBy(() -> fixture.planQuery(sql))
        .hasMessageContaining(quantity)
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  private static String repeat(int count, String format, String separator) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(joining(separator));
  }

  private static String nest(int depth, String format, String innermost) {
    return depth == 0 ? innermost : format.formatted(nest(depth - 1, format, innermost));
  }
}
