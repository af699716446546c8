package io.yardmaster.planner;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.engine.type.Types;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.SqlExpression;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Plans sample queries, so that no client waits while Calcite loads its classes and the parser
 * fills its prediction cache.
 */
public final class PlannerWarmUp {
  private static final List<String> QUERIES =
      List.of(
          "SELECT @@version AS version, database() LIMIT 1",
          "SELECT * FROM sample.events WHERE id = 1 AND day = '2024-01-01'",
          "SELECT id, weight FROM events WHERE hub IN ('a', 'b') ORDER BY weight DESC, id LIMIT 10",
          """
          SELECT e.day, count(*), sum(e.weight * 2), avg(h.id), count(DISTINCT h.hub)
          FROM events e JOIN hubs h ON e.hub = h.hub
          WHERE e.day BETWEEN curdate() - INTERVAL 7 DAY AND now() GROUP BY e.day ORDER BY 1
          """,
          """
          WITH recent AS (SELECT * FROM events UNION ALL SELECT * FROM archive)
          SELECT CASE WHEN id > 0 THEN rank() OVER (PARTITION BY hub ORDER BY day) END FROM recent r
          WHERE weight > (SELECT avg(weight) FROM hubs h WHERE h.hub = r.hub)
          """);

  private PlannerWarmUp() {}

  /** Takes about a second of CPU time, so a coordinator runs it in the background as it starts. */
  public static void planSampleQueries(SqlTextParser parser) {
    QueryPlanner planner =
        new QueryPlanner(parser, /* cacheBytes= */ 1 << 20, new SimpleMeterRegistry());
    QUERIES.forEach(
        sql -> planner.planQuery(SqlText.tokenize(sql), List.of(), new SampleContext()));
  }

  /** Resolves every name to the same empty table. */
  private static final class SampleContext implements PlanningContext {
    @Override
    public CatalogRelation resolveRelation(String database, String name, boolean insideView) {
      return new CatalogRelation.VirtualTable(
          List.of(
              new NamedColumn("id", Types.BIGINT),
              new NamedColumn("day", Types.DATE),
              new NamedColumn("hub", Types.STRING),
              new NamedColumn("weight", Types.createDecimal(10, 2))),
          _ -> List.of());
    }

    @Override
    public MetadataImage getImage() {
      return MetadataImage.EMPTY;
    }

    @Override
    public String getCurrentDatabase() {
      return "sample";
    }

    @Override
    public ZoneId getTimeZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Instant getStartTime() {
      return Instant.EPOCH;
    }

    @Override
    public String getUser() {
      return "";
    }

    @Override
    public long getConnectionId() {
      return 0;
    }

    @Override
    public Object getVariable(SqlExpression.Variable variable) {
      return "";
    }
  }
}
