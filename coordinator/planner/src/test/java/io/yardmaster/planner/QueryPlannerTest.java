package io.yardmaster.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryPlannerTest {
  private final PlannerFixture fixture = new PlannerFixture();

  @Test
  void storedViewKeepsSkippingItsExecutableComment() {
    fixture.session.createView("freight.old", "select hub from hubs /*! where hub = 1 */ limit 5");

    assertThat(fixture.describePlan("select * from old")).isEqualTo("Sort(hubs[hub])");
  }

  @Test
  void letsAVirtualTableSkipTheRowsThatItsFilterExcludes() {
    List<NamedColumn> columns =
        List.of(new NamedColumn("name", Types.STRING), new NamedColumn("hub", Types.INT));
    fixture.session.relations.put(
        "freight.names",
        new CatalogRelation.VirtualTable(
            columns,
            filter ->
                Stream.of("a1", "a2", "b1")
                    .filter(name -> filter.mayMatch("name", name))
                    .map(name -> List.<Object>of(name, 1L))
                    .toList()));

    assertThat(fixture.describePlan("select 1 from names where name like 'a%' and hub = 2"))
        .isEqualTo("Filter(2 rows)");
    assertThat(fixture.describePlan("select 1 from names where name like 'a%' or hub = 1"))
        .isEqualTo("Filter(3 rows)");
    assertThat(fixture.describePlan("select 1 from names n left join hubs h on name = 'a1'"))
        .contains("3 rows");
  }

  @Test
  void namesResultColumnsAsMysqlDoes() {
    QueryPlan plan =
        fixture.planQuery("select e.ID, 1 +  1, 'text', hub AS \"time\" from events e");

    assertThat(plan.columns())
        .map(ResultColumn::name)
        .containsExactly("ID", "1 +  1", "text", "time");
    assertThat(plan.columns().getLast().origin().definition().getName()).isEqualTo("hub");
  }

  @Test
  void putsUsingColumnsFirstAndLeavesHiddenOnesOut() {
    fixture.session.createTable("freight.depots", 1, "city STRING, hub INT, __deleted BOOLEAN");

    QueryPlan plan =
        fixture.planQuery("select *, depots.*, __deleted from depots natural join hubs");

    assertThat(plan.columns())
        .map(ResultColumn::name)
        .containsExactly("hub", "city", "region", "city", "hub", "__deleted");
  }

  @Test
  void resolvesAViewInItsOwnDatabaseAndWithoutTheUsersTablePrivileges() {
    fixture.session.createView("freight.regions", "select region from hubs");
    fixture.session.deniedRelations.add("freight.hubs");
    fixture.session.database = null;

    String plan = fixture.describePlan("with hubs as (select 1) select * from freight.regions");

    assertThat(plan).isEqualTo("hubs[region]");
  }

  @Test
  void compilesAPredicateOverNamedColumns() {
    SqlExpression predicate =
        fixture.parser.parseExpression(SqlText.tokenize("t.Day < curdate() - interval 1 day"));

    Expr compiled =
        fixture.planner.compilePredicate(
            predicate,
            List.of("t"),
            List.of(new NamedColumn("day", Types.DATE)),
            List.of(),
            fixture.session);

    assertThat(PlannerFixture.describeExpression(compiled, List.of("day")))
        .isEqualTo("less(day, 2024-02-29)");
  }

  @Test
  void plansTheWarmUpQueries() {
    assertThatCode(() -> PlannerWarmUp.planSampleQueries(fixture.parser))
        .doesNotThrowAnyException();
  }

  @Test
  void keepsTheMeaningOfStoredViews() {
    PlannerFixture views = new PlannerFixture();
    views.session.createView(
        "freight.aliased", "select anti.region from hubs anti join customers using (hub)");
    views.session.createView("freight.negated", "select hub from hubs where hub in (1,\n--2)");

    assertThat(views.describePlan("select * from aliased")).startsWith("INNER/1");
    assertThat(views.describePlan("select * from negated"))
        .isEqualTo("hubs[hub] where in(hub, 1, 2)");
  }
}
