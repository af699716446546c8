package io.yardmaster.statement.read;

import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.listing.VisibleCatalog;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.TableName;
import java.time.Instant;
import java.time.ZoneId;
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
  public String getAccount() {
    return statement.getIdentity().formatAccount(statement.getImageWithoutBarrier());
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
    return catalog.getReadableRelation(tableName, insideView);
  }

  @Override
  public boolean isHidden(String database, String name) {
    return catalog.isHidden(new TableName(database, name));
  }

  @Override
  public void reserveViewMemory(int tokenCount) {
    statement.getParseTreeMemory().reserveTokens(ResourceGroup.PARSE_TREES, tokenCount);
  }
}
