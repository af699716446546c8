package io.yardmaster.statement;

import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.planner.EngineErrors;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.DeepRecursion;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.security.StatementRedactor;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.SessionRegistry;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementRequest;
import io.yardmaster.statement.session.StatementResult;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Executes one client's statements. The methods block, so call them on a virtual thread, one at a
 * time. Only {@link #close} may be called concurrently.
 */
public final class SqlSession implements AutoCloseable {
  private final Session state;
  private final SessionRegistry registry;
  private final ClusterContext cluster;
  private final Admission admission;
  private final StatementDispatcher dispatcher;
  private final StatementRecorder recorder;

  SqlSession(
      Session state,
      SessionRegistry registry,
      ClusterContext cluster,
      Admission admission,
      StatementDispatcher dispatcher,
      StatementRecorder recorder) {
    this.state = state;
    this.registry = registry;
    this.cluster = cluster;
    this.admission = admission;
    this.dispatcher = dispatcher;
    this.recorder = recorder;
  }

  public Session getState() {
    return state;
  }

  /** Returns a request without parameters, in the session's current database. */
  public StatementRequest createRequest(SqlText text) {
    return new StatementRequest(text, Collections.emptyList(), state.getDatabase());
  }

  /** Throws {@link YardmasterException}; rows that {@code sink} got before it are incomplete. */
  public StatementResult executeStatement(StatementRequest request, ResultSink sink) {
    return runInContext(
        request,
        context -> {
          StatementResult result = dispatcher.executeStatement(context, sink);
          recorder.recordStatement(context, result.rowCount(), null);
          return new StatementResult(
              result.rowCount(), result.info(), context.getWarnings().size());
        });
  }

  /** Validates a statement that is being prepared, and returns its columns if they are known. */
  public List<ResultColumn> describeStatement(SqlText text) {
    List<@Nullable Object> parameters =
        Collections.<@Nullable Object>nCopies(text.parameterCount(), null);
    return runInContext(
        new StatementRequest(text, parameters, state.getDatabase()), dispatcher::describeStatement);
  }

  /** Cancels the running statement. Idempotent, and never blocks. */
  @Override
  public void close() {
    registry.closeSession(state);
  }

  private <T> T runInContext(StatementRequest request, Function<StatementContext, T> action) {
    StatementContext context = state.beginStatement(request, cluster, admission);
    try (context) {
      return context
          .getControl()
          .callAsCurrent(
              () -> {
                try {
                  return action.apply(context);
                } catch (StackOverflowError _) {
                  throw DeepRecursion.createDepthError();
                }
              });
    } catch (RuntimeException e) {
      YardmasterException unredacted =
          describeKeptWrites(
              e instanceof EngineException failure
                  ? EngineErrors.translateFailure(failure)
                  : YardmasterException.from(e));
      YardmasterException error =
          StatementRedactor.redactError(unredacted, request.text().sql(), request.parameters());
      recorder.recordStatement(context, 0, error);
      throw error;
    }
  }

  /** Clients take a conflict for the rollback of their transaction, and would repeat its writes. */
  private YardmasterException describeKeptWrites(YardmasterException error) {
    return error.getCode() == ErrorCode.CONFLICT && state.hasCommittedWrites()
        ? new YardmasterException(
            ErrorCode.TRANSACTION_ABORTED,
            "%s. The earlier statements of this transaction are committed, so repeat only this one"
                .formatted(error.getMessage()),
            error)
        : error;
  }
}
