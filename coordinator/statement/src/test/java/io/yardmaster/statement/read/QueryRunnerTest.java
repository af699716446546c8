package io.yardmaster.statement.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.cluster.MetadataView;
import io.yardmaster.common.Settings;
import io.yardmaster.common.ThreadEventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryResult;
import io.yardmaster.sql.SqlText;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.session.Session;
import io.yardmaster.statement.session.SessionVariables;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementRequest;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryRunnerTest {
  /** A DELETE can run thousands of queries, each with a copy of its predicate. */
  @Test
  void statementDoesNotRetainClosedResults() {
    QueryExecutor executor =
        Reflection.newProxy(
            QueryExecutor.class,
            (_, _, _) -> Reflection.newProxy(QueryResult.class, (_, _, _) -> null));
    QueryRunner runner = new QueryRunner(/* parser= */ null, /* planner= */ null, executor);
    QueryPlan plan = new QueryPlan(/* root= */ null, List.of());
    try (ThreadEventLoop clock = new ThreadEventLoop("clock");
        StatementContext context = beginStatement(clock)) {
      WeakReference<QueryResult> firstResult =
          new WeakReference<>(runner.openResult(context, plan));
      firstResult.get().close();
      runner.openResult(context, plan).close();

      System.gc();

      assertThat(firstResult.refersTo(null)).isTrue();
    }
  }

  private static StatementContext beginStatement(ThreadEventLoop clock) {
    Settings settings = Settings.DEFAULTS;
    Admission admission =
        new Admission(settings, new SimpleMeterRegistry(), clock, /* heapBytes= */ 1 << 20);
    MetadataView metadata =
        Reflection.newProxy(MetadataView.class, (_, _, _) -> MetadataImage.EMPTY);
    Identity identity = new Identity("root", "localhost", 0);
    return new Session(1, identity, SessionVariables.fromSettings(settings), admission, () -> {})
        .beginStatement(
            new StatementRequest(SqlText.tokenize("SELECT 1"), List.of(), /* database= */ null),
            new ClusterContext(
                settings, null, null, null, null, metadata, null, null, null, null, null, null),
            admission);
  }
}
