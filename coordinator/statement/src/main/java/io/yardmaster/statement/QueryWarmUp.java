package io.yardmaster.statement;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Strings;
import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.proto.SampledQuery;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.SessionVariables;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the peers' {@link QuerySample}s and discards their rows. That compiles the code of this
 * cluster's queries, and fills the plan cache and the result cache with the most requested entries.
 * Each query has its user's privileges, and is neither counted nor audited as a statement.
 */
final class QueryWarmUp {
  private static final Logger logger = LoggerFactory.getLogger(QueryWarmUp.class);

  private static final Duration MAX_DURATION = Duration.ofSeconds(8);
  private static final int CONCURRENCY = 4;

  private static final ResultSink DISCARDING_SINK =
      new ResultSink() {
        @Override
        public void acceptColumns(List<ResultColumn> columns) {}

        @Override
        public void acceptRows(Batch batch) {}
      };

  private final ClusterContext cluster;
  private final Admission admission;
  private final SessionVariables variables;
  private final StatementDispatcher dispatcher;

  QueryWarmUp(
      ClusterContext cluster,
      Admission admission,
      SessionVariables variables,
      StatementDispatcher dispatcher) {
    this.cluster = cluster;
    this.admission = admission;
    this.variables = variables;
    this.dispatcher = dispatcher;
  }

  /** Completes once {@code queries} have run, or after {@link #MAX_DURATION}. */
  CompletableFuture<?> replayQueries(Queue<SampledQuery> queries) {
    int queryCount = queries.size();
    Runnable worker =
        () -> {
          for (SampledQuery query = queries.poll(); query != null; query = queries.poll()) {
            replayQuery(query);
          }
        };
    return CompletableFuture.allOf(
            Stream.generate(() -> CompletableFuture.runAsync(worker, Thread::startVirtualThread))
                .limit(CONCURRENCY)
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(MAX_DURATION.toMillis(), TimeUnit.MILLISECONDS)
        .handle(
            (_, _) -> {
              logger.info(
                  "The warm-up replayed {} of the peers' {} sampled queries",
                  queryCount - queries.size(),
                  queryCount);
              queries.clear();
              return queries;
            });
  }

  private void replayQuery(SampledQuery query) {
    Session session =
        new Session(
            0,
            Identity.of(cluster.metadata().getImage(), query.getUser(), "localhost"),
            variables,
            admission,
            () -> {});
    StatementRequest request =
        new StatementRequest(
            SqlText.tokenize(query.getSql()),
            Collections.emptyList(),
            Strings.emptyToNull(query.getDatabase()));
    try (StatementContext context = session.beginStatement(request, cluster, admission)) {
      checkState(request.text().isQuery(), "A sampled statement is not a query");
      var _ =
          context
              .getControl()
              .callAsCurrent(() -> dispatcher.executeStatement(context, DISCARDING_SINK));
    } catch (RuntimeException e) {
      // It may depend on its session's variables, or on a table that has been dropped.
      logger.debug("Cannot replay a sampled query", e);
    }
  }
}
