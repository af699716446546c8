package io.yardmaster.planner;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.plan.QueryPlan;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanCacheTest {
  private static final String LOOKUP = "select * from events where id = 1";

  private final PlannerFixture fixture = new PlannerFixture();
  private final FakeSession session = fixture.session;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          select status from events where id = %s                         | 1            | 2                  | 1
          select status from events where id = %s                         | 1            | 9000000000         | 0
          select status from events where id = %s                         | 1            | '1'                | 0
          select id from events where day >= %s                           | '2024-01-01' | '2024-03-05'       | 1
          select id from events where day >= %s                           | '2024-01-01 00:00:00' | '2024-01-01 10:00:00' | 1
          select id from events where seen > %s + interval 1 day          | '2024-01-01' | '2024-01-01 10:00' | 0
          select id from events where day > curdate() - interval %s day   | 1            | 7                  | 1
          select id from events where weight > %s                         | 1.5          | 1.555              | 0
          select id from events where round(weight, %s) > 1               | 0            | 1                  | 0
          select id from events where date_trunc(seen, %s) = day          | 'day'        | 'year'             | 0
          select id from events e join hubs h on e.hub = h.hub + %s       | 1            | 2                  | 1
          select id, hub from events order by %s                          | 1            | 2                  | 0
          select id from events limit %s                                  | 1            | 2                  | 0
          select id + %s from events                                      | 1            | 2                  | 0
          select (select max(hub) from hubs where hub < %s)               | 1            | 2                  | 0
          select cast(weight as decimal(9, %s)) w from events             | 1            | 2                  | 0
          select sum(id) over (rows %s preceding) s from events           | 1            | 2                  | 0
          select id from events where status = 'a' %s                     | 'b'          | 'c'                | 0
          /* trace %s */ select id from events                            | a            | b                  | 1
          """)
  void givesTheUncachedPlanForOtherLiterals(
      String format, String first, String second, int expectedHitCount) {
    fixture.planQuery(format.formatted(first));

    assertSameAsUncached(format.formatted(second));

    assertThat(fixture.getCacheHitCount()).isEqualTo(expectedHitCount);
  }

  @Test
  void keepsOnePlanForEachPinnedValue() {
    for (int limit : List.of(10, 20, 10, 20)) {
      assertSameAsUncached("select id from events limit " + limit);
    }

    assertThat(fixture.getCacheHitCount()).isEqualTo(2);
  }

  @Test
  void namesColumnsByTheSpellingOfTheirOwnLiterals() {
    for (String item : List.of("id * 0.5", "id * .5", "7", "07", "upper('a')", "upper(\"a\")")) {
      assertSameAsUncached("select %s from events".formatted(item));
      assertSameAsUncached("select * from (select %s from events) t".formatted(item));
    }
  }

  @Test
  void treatsParametersLikeLiterals() {
    String sql = "select id from events where id = ? limit ?";

    assertSameAsUncached(sql, null, null);
    assertSameAsUncached(sql, 1L, 5L);
    assertSameAsUncached(sql, 2L, 5L);
    assertSameAsUncached(sql, null, 5L);
    assertSameAsUncached(sql, 2L, 6L);

    assertThat(fixture.getCacheHitCount()).isEqualTo(1);
  }

  @Test
  void tellsAParameterFromAPosition() {
    fixture.planQuery("select id from events order by 1");

    assertSameAsUncached("select id from events order by ?", 1L);
  }

  @Test
  void readsTimeZoneUserAndVariablesAtEachUse() {
    String sql = "select user(), @hub, unix_timestamp(seen) from events where seen < now()";
    session.variables.put("hub", 1L);
    QueryPlan first = fixture.planQuery(sql);
    session.startTime = session.startTime.plusSeconds(1);
    session.timeZone = ZoneId.of("Asia/Tokyo");
    session.user = "dispatcher";
    session.variables.put("hub", 2L);

    assertThat(fixture.planQuery(sql)).isNotEqualTo(first).isEqualTo(fixture.planWithoutCache(sql));
    assertThat(fixture.getCacheHitCount()).isEqualTo(1);

    session.variables.put("hub", "now a string");
    assertSameAsUncached(sql);
  }

  @Test
  void plansAgainAfterTheTableIsReplacedOrAltered() {
    fixture.planQuery(LOOKUP);

    session.createTable("freight.events", 10, "id BIGINT, note STRING");
    assertSameAsUncached(LOOKUP);
    Table table = session.getTable("freight.events");
    TableDefinition altered = table.definition().toBuilder().removeColumns(1).build();
    session.relations.put(
        "freight.events", new CatalogRelation.StoredTable(table.withDefinition(altered)));
    assertSameAsUncached(LOOKUP);

    assertThat(fixture.getCacheHitCount()).isZero();
  }

  @Test
  void plansAgainAfterAViewChanges() {
    String sql = "select * from recent where id = 7";
    session.createView("freight.recent", "select * from events where hub = 1");
    assertSameAsUncached(sql);

    session.createView("freight.recent", "select * from events where hub = 2");

    assertThat(fixture.describePlan(sql)).contains("equal(hub, 2)", "equal(id, 7)");
  }

  @Test
  void separatesDatabases() {
    session.createTable("archive.events", 10, "id BIGINT");
    fixture.planQuery(LOOKUP);

    session.database = "archive";

    assertSameAsUncached(LOOKUP);
  }

  @Test
  void checksPrivilegesForACachedPlan() {
    fixture.planQuery(LOOKUP);

    session.deniedRelations.add("freight.events");

    assertThatThrownBy(() -> fixture.planQuery(LOOKUP)).hasMessageContaining("Access denied");
  }

  @Test
  void reordersAJoinAfterATableGrows() {
    String sql = "select 1 from customers join hubs using (hub)";
    assertThat(fixture.describePlan(sql)).isEqualTo("INNER/1(customers[hub], hubs[hub])");

    session.setRowCount("freight.hubs", 50_000);

    assertThat(fixture.describePlan(sql)).isEqualTo("INNER/1(hubs[hub], customers[hub])");
  }

  @Test
  void readsAVirtualTableAtEachUse() {
    List<List<Object>> rows = new ArrayList<>();
    session.relations.put(
        "freight.live",
        new CatalogRelation.VirtualTable(List.of(new NamedColumn("id", Types.INT)), _ -> rows));
    fixture.planQuery("select * from live");

    rows.add(List.of(1L));

    assertThat(fixture.describePlan("select * from live")).isEqualTo("1 rows");
  }

  @Test
  void evictsPlansBeyondItsSize() {
    PlannerFixture small = new PlannerFixture(/* cacheBytes= */ 20_000);

    for (int index = 0; index < 200; index++) {
      small.planQuery("select id from events limit " + index % 100);
    }

    assertThat(small.getCacheHitCount()).isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"100, 1", "100000, 0"})
  void countsStringsOfAViewTowardsItsSize(int length, int expectedHitCount) {
    PlannerFixture small = new PlannerFixture(/* cacheBytes= */ 100_000);
    small.session.createView(
        "freight.v", "select id from events where status = '%s'".formatted("x".repeat(length)));

    small.planQuery("select * from v");
    small.planQuery("select * from v");

    assertThat(small.getCacheHitCount()).isEqualTo(expectedHitCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 5, 1", "false, 6, 0", "true, 5, 0"})
  void sharesOnePlanBetweenConcurrentMisses(
      boolean firstMissFails, int secondLimit, int expectedHitCount) throws Exception {
    PlannerFixture fixture = new PlannerFixture(/* cacheBytes= */ 1);
    FakeSession session = fixture.session;
    session.createView("freight.v", "select id from events");
    FutureTask<QueryPlan> firstMiss =
        new FutureTask<>(() -> fixture.planQuery("select * from v where id = 1 limit 5"));
    String secondSql = "select * from v where id = 2 limit " + secondLimit;
    FutureTask<QueryPlan> secondMiss = new FutureTask<>(() -> fixture.planQuery(secondSql));
    session.beforeViewParsing =
        () -> {
          session.beforeViewParsing = () -> {};
          Thread thread = Thread.ofPlatform().daemon().start(secondMiss);
          while (thread.isAlive() && thread.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          checkState(!firstMissFails);
        };

    firstMiss.run();

    assertThat(secondMiss.get()).isEqualTo(fixture.planWithoutCache(secondSql));
    assertThat(fixture.getCacheHitCount()).isEqualTo(expectedHitCount);
  }

  private void assertSameAsUncached(String sql, Object... parameters) {
    assertThat(fixture.planQuery(sql, parameters))
        .isEqualTo(fixture.planWithoutCache(sql, parameters));
  }
}
