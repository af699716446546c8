package io.yardmaster.statement.session;

import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The last query and the last load that a statement started. Confined to the statement's thread.
 */
public final class StatementTrace {
  /** A plan and its execution. */
  public record StartedQuery(LogicalPlan plan, QueryResult result) {}

  private @Nullable StartedQuery query;
  private @Nullable LoadRequest load;
  private long sendNanos;
  private boolean readsHiddenRelation;

  /**
   * Returns whether the statement reads, through a view, a relation that its user may not. Its plan
   * and statistics then describe rows that the view hides.
   */
  public boolean readsHiddenRelation() {
    return readsHiddenRelation;
  }

  public void markHiddenRelation() {
    readsHiddenRelation = true;
  }

  public @Nullable StartedQuery getQuery() {
    return query;
  }

  public void setQuery(LogicalPlan plan, QueryResult result) {
    query = new StartedQuery(plan, result);
  }

  public @Nullable LoadRequest getLoad() {
    return load;
  }

  public void setLoad(LoadRequest request) {
    load = request;
  }

  /** Returns the time spent on encoding rows and on waiting for the client to read them. */
  public Duration getSendTime() {
    return Duration.ofNanos(sendNanos);
  }

  public void addSendNanos(long nanos) {
    sendNanos += nanos;
  }
}
