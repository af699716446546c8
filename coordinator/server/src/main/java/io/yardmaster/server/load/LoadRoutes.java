package io.yardmaster.server.load;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.CoordinatorSettings;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.stream.ExpressionBinder;
import io.yardmaster.ingest.stream.StreamLoader;
import io.yardmaster.server.http.BasicAuthentication;
import io.yardmaster.server.http.HttpRoute;
import io.yardmaster.server.http.HttpRouter;
import io.yardmaster.statement.SessionManager;
import java.time.ZoneId;

/** Adds all endpoints of this package to a server. */
public final class LoadRoutes {
  private LoadRoutes() {}

  public static void addRoutes(
      HttpRouter router,
      BasicAuthentication authentication,
      ClusterContext cluster,
      LoadService loads,
      ExpressionBinder binder,
      SessionManager sessions,
      Admission admission) {
    ZoneId timeZone = cluster.settings().get(CoordinatorSettings.TIME_ZONE);
    new StreamLoadRoutes(
            cluster,
            new StreamLoader(cluster.metadata(), loads, binder, timeZone),
            sessions.getDiagnostics())
        .addRoutes(router, authentication, admission.getMemory(MemoryShare.LOADS));
    new TransactionRoutes(cluster, loads).addRoutes(router, authentication);
    new ConnectorRoutes(cluster.metadata(), cluster.health()).addRoutes(router, authentication);
    HttpRoute query = authentication.requireUser(new QueryRoute(sessions, admission));
    router.addRoute("POST", "/api/query/default_cluster/{db}", query);
    router.addRoute("POST", "/api/query/internal/{db}", query);
  }
}
