package io.yardmaster.statement;

import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.statement.activity.ActivityRecorder;
import io.yardmaster.statement.activity.TableMetrics;
import io.yardmaster.statement.diagnostics.Diagnostics;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.diagnostics.TrafficCounters;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Authenticator;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.SessionRegistry;
import io.yardmaster.statement.session.SessionVariables;
import io.yardmaster.statement.write.PredicateBudget;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** The entry point of the SQL front end: opens sessions for authenticated clients. Thread-safe. */
public final class SessionManager {
  private final ClusterContext cluster;
  private final Admission admission;
  private final SessionRegistry registry;
  private final SessionVariables globalVariables;
  private final StatementDispatcher dispatcher;
  private final StatementRecorder recorder;
  private final Diagnostics diagnostics;
  private final QuerySample sample;

  public SessionManager(
      ClusterContext cluster,
      Admission admission,
      Authenticator authenticator,
      SqlTextParser parser,
      QueryPlanner planner,
      QueryExecutor executor,
      LoadService loads,
      RoutineLoadService routineLoads) {

    this.cluster = cluster;
    this.admission = admission;
    this.registry = new SessionRegistry(cluster);
    this.globalVariables = SessionVariables.fromSettings(cluster.settings());
    this.diagnostics =
        new Diagnostics(
            new Incidents(cluster, loads),
            new TrafficCounters(),
            new ActivityRecorder(System.currentTimeMillis()),
            new TableMetrics(cluster.meterRegistry(), cluster.metadata()::getImage));
    loads.setObserver(diagnostics);
    this.dispatcher =
        new StatementDispatcher(
            parser,
            registry,
            authenticator.getCodec(),
            new QueryRunner(parser, planner, executor),
            loads,
            new PredicateBudget(cluster),
            diagnostics.incidents(),
            routineLoads);
    this.sample = new QuerySample(cluster);
    this.recorder =
        new StatementRecorder(cluster.settings(), cluster.meterRegistry(), diagnostics, sample);
  }

  /** Warms this coordinator up with its peers' recent queries, for a few seconds at most. */
  public CompletableFuture<?> replayPeerQueries() {
    return sample
        .fetchPeerQueries()
        .thenCompose(
            new QueryWarmUp(cluster, admission, globalVariables, dispatcher)::replayQueries);
  }

  /** Separate from {@link #openSession}, because MySQL sends the id before authentication. */
  public int allocateConnectionId() {
    return registry.allocateConnectionId();
  }

  /** {@code disconnectAction} closes the client's connection for KILL, and must not block. */
  public SqlSession openSession(int connectionId, Identity identity, Runnable disconnectAction) {
    Session session =
        new Session(connectionId, identity, globalVariables, admission, disconnectAction);
    registry.addSession(session);
    return new SqlSession(session, registry, cluster, admission, dispatcher, recorder);
  }

  public Diagnostics getDiagnostics() {
    return diagnostics;
  }

  public Collection<Session> listSessions() {
    return registry.listSessions();
  }
}
