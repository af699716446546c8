package io.yardmaster.statement.read;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.listing.VisibleCatalog;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A statement as the planner sees it.
 *
 * @param anonymousRelation what {@link #ANONYMOUS_NAME} denotes in a query that the server composed
 */
record SessionPlanningContext(
    StatementContext statement, VisibleCatalog catalog, @Nullable CatalogRelation anonymousRelation)
    implements PlanningContext {
  static final TableName ANONYMOUS_NAME =
      new TableName(TableName.INFORMATION_SCHEMA, "anonymous_relation");

  /** {@link #resolveRelation} pins the snapshot before any table is known to the planner. */
  @Override
  public MetadataImage getImage() {
    return statement.getImageWithoutBarrier();
  }

  @Override
  public @Nullable String getCurrentDatabase() {
    return statement.findCurrentDatabase().orElse(null);
  }

  @Override
  public ZoneId getTimeZone() {
    return statement.getVariables().getTimeZone();
  }

  @Override
  public Instant getStartTime() {
    return statement.getStartTime();
  }

  @Override
  public String getUser() {
    return statement.getIdentity().toString();
  }

  @Override
  public long getConnectionId() {
    return statement.getConnectionId();
  }

  @Override
  public @Nullable Object getVariable(SqlExpression.Variable variable) {
    return statement.getVariable(variable);
  }

  @Override
  public CatalogRelation resolveRelation(String database, String name, boolean insideView) {
    TableName tableName = new TableName(database, name);
    if (anonymousRelation != null && tableName.equals(ANONYMOUS_NAME)) {
      return anonymousRelation;
    }
    CatalogRelation relation = catalog.getReadableRelation(tableName, insideView);
    // An anonymous view is planned only for its columns. Computing rows for it would recurse
    // without end if it reads information_schema.columns.
    return anonymousRelation instanceof CatalogRelation.View
            && relation instanceof CatalogRelation.VirtualTable table
        ? new CatalogRelation.VirtualTable(table.columns(), _ -> List.of())
        : relation;
  }
}
