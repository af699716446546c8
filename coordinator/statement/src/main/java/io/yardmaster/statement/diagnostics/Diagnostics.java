package io.yardmaster.statement.diagnostics;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.metadata.Database;
import io.yardmaster.query.QueryResult;
import io.yardmaster.statement.proto.Incident;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.StatementRedactor;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementTrace;
import io.yardmaster.statement.session.SystemVariables;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The incidents and traffic counters of one coordinator. Thread-safe. */
public record Diagnostics(Incidents incidents, TrafficCounters traffic) {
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
      traffic.countQuery(query.plan());
      if (isSlow || context.getVariables().isEnabled(SystemVariables.ENABLE_PROFILE)) {
        recordProfile(context, query.result(), rowCount, failure);
      }
    }
    if (failure != null && context.getText().isQuery()) {
      traffic.countFailedQuery();
    }
    LoadRequest load = context.getTrace().getLoad();
    if (load != null) {
      recordLoad(context, load, rowCount, failure);
    }
  }

  private void recordLoad(
      StatementContext context,
      LoadRequest load,
      long rowCount,
      @Nullable YardmasterException failure) {
    if (failure == null) {
      traffic.countLoad(load.table().id(), rowCount, /* isPrecommit= */ false);
      return;
    }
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
