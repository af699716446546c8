package io.yardmaster.statement.diagnostics;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadObserver;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.QueryResult;
import io.yardmaster.statement.activity.ActivityRecorder;
import io.yardmaster.statement.activity.TableMetrics;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.StatementRedactor;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementTrace;
import io.yardmaster.statement.session.SystemVariables;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The incidents and measurements of one coordinator. Thread-safe. */
public record Diagnostics(
    Incidents incidents,
    TrafficCounters traffic,
    ActivityRecorder activity,
    TableMetrics tableMetrics)
    implements LoadObserver {
  @Override
  public void recordLoad(
      long tableId, long rowCount, long durationNanos, @Nullable LoadResult result) {
    if (result != null && result.duplicate()) {
      return;
    }
    if (result != null) {
      traffic.countLoad(tableId, rowCount, result.state() == TransactionState.PRECOMMITTED);
    }
    activity.recordLoad(tableId, rowCount, durationNanos, result == null ? null : result.times());
    tableMetrics.recordLoad(tableId, rowCount, durationNanos, result == null);
  }

  public void recordFailedLoad(
      Identity identity, YardmasterException failure, Incident.Builder load) {
    traffic.countFailedLoad();
    incidents.recordIncident(
        identity,
        load.setKind(Incident.Kind.FAILED_LOAD)
            .setErrorCode(failure.getCode().name())
            .setErrorMessage(failure.getMessage()));
  }

  /** {@code failure} is null on success. */
  public void recordStatement(
      StatementContext context,
      long rowCount,
      @Nullable YardmasterException failure,
      boolean isSlow) {
    StatementTrace.StartedQuery query = context.getTrace().getQuery();
    if (query != null) {
      recordQuery(query.plan(), context.getElapsedTime().toNanos(), failure != null);
      if (isSlow || context.getVariables().isEnabled(SystemVariables.ENABLE_PROFILE)) {
        recordProfile(context, query.result(), rowCount, failure);
      }
    }
    if (failure != null && context.getText().isQuery()) {
      traffic.countFailedQuery();
    }
    LoadRequest load = context.getTrace().getLoad();
    if (load != null && failure != null) {
      recordFailedSqlLoad(context, load, failure);
    }
    // Such a statement has been parsed and bound, so each of its words is a keyword or a name.
    if (query != null || load != null) {
      recordRun(context, query == null ? null : query.result(), rowCount, failure != null);
    }
  }

  private void recordQuery(LogicalPlan plan, long durationNanos, boolean hasFailed) {
    Set<Long> tableIds = traffic.countQuery(plan);
    activity.recordQuery(tableIds, durationNanos, hasFailed);
    tableMetrics.recordQuery(tableIds, durationNanos, hasFailed);
  }

  private void recordRun(
      StatementContext context, @Nullable QueryResult result, long rowCount, boolean hasFailed) {
    // Whether a run has scanned can depend on the rows that a view hides.
    String scanReason =
        result == null || hasFailed || context.getTrace().readsHiddenRelation()
            ? ""
            : result.getScanReason();
    activity.recordStatement(
        new ActivityRecorder.StatementRun(
            context.getIdentity(),
            context.findCurrentDatabase().orElse(""),
            context.getText(),
            context.getElapsedTime(),
            result == null ? Duration.ZERO : result.getQueueTime(),
            rowCount,
            hasFailed,
            scanReason));
  }

  private void recordFailedSqlLoad(
      StatementContext context, LoadRequest load, YardmasterException failure) {
    Database database =
        context.getImageWithoutBarrier().catalog().databases().get(load.table().databaseId());
    recordFailedLoad(
        context.getIdentity(),
        failure,
        Incident.newBuilder()
            .setId(load.label())
            .setDatabase(database == null ? "" : database.name())
            .setTable(load.table().name())
            .setDurationMillis(context.getElapsedTime().toMillis()));
  }

  private void recordProfile(
      StatementContext context,
      QueryResult result,
      long rowCount,
      @Nullable YardmasterException failure) {
    Incident.Builder profile =
        Incident.newBuilder()
            .setKind(Incident.Kind.QUERY_PROFILE)
            .setId(UUID.randomUUID().toString())
            .setDatabase(context.findCurrentDatabase().orElse(""))
            .setStatement(StatementRedactor.redactText(context.getText().sql()))
            .setRowCount(rowCount)
            .setDurationMillis(context.getElapsedTime().toMillis())
            .setQueueMillis(result.getQueueTime().toMillis())
            .setSendMillis(context.getTrace().getSendTime().toMillis())
            .setDetails(
                context.getTrace().readsHiddenRelation()
                    ? "Not recorded: the user lacks SELECT_PRIV on a table that a view reads"
                    : String.join(
                        "\n",
                        StatementRedactor.redactOperators(
                            result.describeExecution(), context.getText().sql())));
    if (failure != null) {
      profile.setErrorCode(failure.getCode().name()).setErrorMessage(failure.getMessage());
    }
    incidents.recordIncident(context.getIdentity(), profile);
  }
}
